package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** What the audit makes of a broker's answers about the offset 5. */
class OffsetAuditTest {
  @Test
  void aThrottledAnswerSaysNothing() {
    assertThatThrownBy(() -> hasAll(new FetchResponseData().setThrottleTimeMs(1)))
        .isInstanceOf(RetriableException.class);
  }

  @Test
  void norDoesALeaderWhoseHighWatermarkTrails() {
    assertThatThrownBy(() -> hasAll(answer(nothingBefore(5))))
        .isInstanceOf(RetriableException.class);
  }

  @Test
  void anOffsetThatIsNoLongerStoredIsALoss() throws IOException {
    assertThat(hasAll(answer(nothingBefore(6)))).isFalse();
    assertThat(hasAll(answer(nothingBefore(-1).setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code()))))
        .isFalse();
    assertThat(hasAll(answer(recordAt(6)))).isFalse();
  }

  @Test
  void oneThatIsStoredIsNone() throws IOException {
    assertThat(hasAll(answer(recordAt(5)))).isTrue();
  }

  /** An answer has room for ten, and the broker waits with its first until all have been asked. */
  @Test
  void manyPartitionsShareRequestsAndOneThatFindsNoRoomIsNoLoss() throws Exception {
    List<Thread> callers = new CopyOnWriteArrayList<>();
    AtomicInteger requests = new AtomicInteger();
    Function<FetchRequest, FetchResponseData> broker =
        request -> {
          while (requests.get() == 0
              && callers.stream().filter(each -> each.getState() == Thread.State.WAITING).count()
                  < 50) {
            LockSupport.parkNanos(1_000_000);
          }
          requests.incrementAndGet();
          List<PartitionData> parts = new ArrayList<>();
          for (var asked : request.data().topics().getFirst().partitions()) {
            PartitionData part =
                parts.size() >= 10 ? nothingBefore(9) : recordAt(asked.partition() == 33 ? 6 : 5);
            parts.add(part.setPartitionIndex(asked.partition()));
          }
          return answer(parts.toArray(PartitionData[]::new));
        };

    List<Boolean> found =
        with(
            broker,
            (audit, leader) ->
                IntStream.range(0, 50)
                    .mapToObj(number ->
                        CompletableFuture.supplyAsync(
                            () -> hasAll(audit, leader, number),
                            work -> callers.add(Thread.ofPlatform().start(work))))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList());

    assertThat(IntStream.range(0, 50).filter(number -> !found.get(number))).containsExactly(33);
    assertThat(requests).hasValueLessThan(10);
  }

  private static PartitionData nothingBefore(long highWatermark) {
    return new PartitionData().setHighWatermark(highWatermark).setRecords(MemoryRecords.EMPTY);
  }

  private static PartitionData recordAt(long offset) {
    return nothingBefore(offset + 1)
        .setRecords(
            MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1])));
  }

  private static FetchResponseData answer(PartitionData... parts) {
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchableTopicResponse()
                    .setTopicId(Uuid.ONE_UUID)
                    .setPartitions(List.of(parts))));
  }

  private static boolean hasAll(FetchResponseData answer) throws IOException {
    return with(_ -> answer, (audit, leader) -> hasAll(audit, leader, 0));
  }

  private static boolean hasAll(OffsetAudit audit, Node leader, int partition) {
    return audit.hasAll(leader, Uuid.ONE_UUID, new TopicPartition("pay", partition), 5, 6);
  }

  private static <T> T with(
      Function<FetchRequest, FetchResponseData> answer, BiFunction<OffsetAudit, Node, T> use)
      throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> serve(broker, answer));
      Node leader = new Node(0, broker.getInetAddress().getHostAddress(), broker.getLocalPort());
      var settings = Map.of("bootstrap.servers", leader.host() + ":" + leader.port());
      try (OffsetAudit audit = new OffsetAudit(new Consumers(settings)::config)) {
        return use.apply(audit, leader);
      }
    }
  }

  private static void serve(ServerSocket broker, Function<FetchRequest, FetchResponseData> answer) {
    ApiVersionsResponseData versions = new ApiVersionsResponseData();
    versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.FETCH));
    try (Socket link = broker.accept()) {
      DataInputStream in = new DataInputStream(link.getInputStream());
      DataOutputStream out = new DataOutputStream(link.getOutputStream());
      while (true) {
        ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader asked = RequestHeader.parse(request);
        ResponseHeader header = asked.toResponseHeader();
        byte[] bytes =
            Utils.toArray(
                RequestUtils.serialize(
                    header.data(),
                    header.headerVersion(),
                    asked.apiKey() == ApiKeys.FETCH
                        ? answer.apply(
                            FetchRequest.parse(new ByteBufferAccessor(request), asked.apiVersion()))
                        : versions,
                    asked.apiVersion()));
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    } catch (IOException _) {
      // The audit has hung up.
    }
  }
}
