package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.opentelemetry.proto.trace.v1.TracesData;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a receiver relays of a record that comes again, by another route or from another file. */
@Timeout(60)
class RepeatedRecordsTest implements Nodes {
  private static final String TRACE = "5b8efff798038103d269b633813fc60c";
  private static final String SPAN_ID = "eee19b7ec3c1b174";
  private static final String SPAN =
      "'traceId':'%s','spanId':'%s','name':'pay','endTimeUnixNano':'5'".formatted(TRACE, SPAN_ID);
  private static final String LOG = "'eventName':'pay','timeUnixNano':'5'";

  private final List<String> relayed = new ArrayList<>();
  private final List<Boolean> isVouchedFor = new ArrayList<>();
  private @Nullable Set<Integer> uncounted;
  private final List<RelayBatch.Ids> sentIds = new ArrayList<>();
  private final ReceiverLog log =
      new ReceiverLog(
          new OtlpSettings(
              "otlp",
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              List.of("pay"),
              Duration.ZERO,
              false,
              Duration.ZERO,
              false),
          new Relay(this),
          () -> 9,
          new OpenExports(() -> 9, () -> 0));

  @Test
  void aSpanIsKnownByItsIds() throws Exception {
    send(span("a", SPAN, "order=1", "region=north"));
    send(span("b", SPAN, "region=north", "order=1", "gateway=b"));
    send(span("a", SPAN.replace(TRACE, TRACE.replace('b', 'B')), "order=1", "region=north"));
    TracesData.Builder inProtobuf = TracesData.newBuilder();
    inProtobuf
        .addResourceSpansBuilder()
        .addScopeSpansBuilder()
        .addSpansBuilder()
        .setTraceId(ByteString.copyFrom(HexFormat.of().parseHex(TRACE)))
        .setSpanId(ByteString.copyFrom(HexFormat.of().parseHex(SPAN_ID)))
        .setName("pay")
        .setEndTimeUnixNano(5);
    send(new ExportReader(false, 9).spans(inProtobuf.build().toByteArray()));
    assertThat(relayed).containsExactly("event");

    send(span("a", SPAN.replace("eee", "fff"), "order=1", "region=north"));
    send(span("a", SPAN + ",'kind':3", "order=1", "region=north"));
    assertThat(relayed).containsExactly("event", "event", "event");
  }

  /** These are what release 0.4.0 sends. A retry may go to a receiver of either release. */
  @Test
  void idsKeepTheirValuesWhileTheyKeepTheirVersion() throws Exception {
    send(span("a", SPAN, "order=1"));
    send(log("a", LOG, "order=1"));

    assertThat(sentIds).map(RelayBatch.Ids::version).containsOnly(2);
    assertThat(sentIds)
        .flatMap(RelayBatch.Ids::hashes)
        .containsExactly(-7445966048390387065L, 4771817871864852236L);
    assertThat(sentIds).map(RelayBatch.Ids::unnamed).containsExactly(Set.of(), Set.of(0));
  }

  @Test
  void aSpanWithAnothersIdsButNotItsTimeIsAGap() throws Exception {
    send(span("a", SPAN, "order=1"));
    send(span("a", SPAN.replace("'5'", "'6'"), "order=1"));

    assertThat(relayed).containsExactly("event", "gap");
  }

  @Test
  void idsOfZerosAreNone() throws Exception {
    String invalid = SPAN.replace(SPAN_ID, "0".repeat(16));
    send(span("a", invalid, "order=1"));
    send(span("a", invalid, "order=2"));

    assertThat(relayed).containsExactly("event", "event");
  }

  @Test
  void aLogIsKnownByWhatItsApplicationWrote() throws Exception {
    send(log("a", LOG + ",'observedTimeUnixNano':'6'", "order=1", "n=2", "log.file.name=x.log"));
    send(log("a", LOG + ",'observedTimeUnixNano':'6'", "n=2", "order=1", "log.file.name=x.log"));
    assertThat(relayed).containsExactly("event");

    send(log("a", LOG, "order=2", "n=2", "log.file.name=x.log"));
    send(log("a", LOG.replace("'5'", "'6'"), "order=1", "n=2", "log.file.name=x.log"));
    assertThat(relayed).containsExactly("event", "event", "event");
  }

  @Test
  void anEqualLogFromAnotherResourceOrFileIsAGap() throws Exception {
    send(log("a", LOG, "order=1", "log.file.name=x.log"));
    send(log("a", LOG, "order=1", "log.file.name=x.log.1"));
    send(log("b", LOG, "order=1", "log.file.name=x.log"));

    assertThat(relayed).containsExactly("event", "gap", "gap");
  }

  @Test
  void soIsOneWithAnothersSpanAndExactTimeThoughItsAttributesDiffer() throws Exception {
    String inSpan = LOG + ",'traceId':'%s','spanId':'%s'".formatted(TRACE, SPAN_ID);
    for (String members : List.of(inSpan, inSpan.replace("'5'", "'7000000'"))) {
      send(log("a", members, "order=1", "gateway=a"));
      send(log("a", members, "order=1", "gateway=a"));
      send(log("a", members, "order=1", "gateway=b"));
    }

    assertThat(relayed).containsExactly("event", "gap", "event", "event");
  }

  /**
   * Only a lane knows which attributes rules read, and it forgets what it has had at a failover.
   */
  @Test
  void theReceiverDoesNotVouchForALogWithAnothersTypeAndTime() throws Exception {
    send(log("a", LOG, "order=1", "gateway=a"));
    send(log("a", LOG.replace("'5'", "'6'"), "order=1", "gateway=a"));
    send(log("a", LOG.replace("pay", "ship"), "order=1", "gateway=a"));
    send(log("a", LOG, "order=1", "log.record.uid=1"));
    send(log("a", LOG, "order=1", "gateway=b"));

    assertThat(isVouchedFor).containsExactly(true, true, true, true, false);
  }

  /** It may have been read twice, or written twice within one tick of a coarse clock. */
  @Test
  void soIsOneThatWasObservedAtAnotherTime() throws Exception {
    send(log("a", LOG + ",'observedTimeUnixNano':'6'", "order=1"));
    send(log("a", LOG + ",'observedTimeUnixNano':'7'", "order=1"));

    assertThat(relayed).containsExactly("event", "gap");
  }

  @Test
  void aFilesLineWithNoTimeOfItsOwnIsAGapSinceItMayBeReadAgainAtAnyTime() throws Exception {
    for (String file : List.of("log.file.name=x.log", "from=an SDK")) {
      send(log("a", "'eventName':'pay','observedTimeUnixNano':'5'", "order=1", file));
      send(log("a", "'eventName':'pay','observedTimeUnixNano':'6'", "order=1", file));
    }

    assertThat(relayed).containsExactly("gap", "gap", "event", "event");
  }

  @Test
  void aLogsOwnIdOrNumberDecides() throws Exception {
    for (String id : List.of("log.record.uid=", "slicewatch.sequence=")) {
      send(log("a", LOG, "slicewatch.source=shop", id + 1));
      send(log("b", LOG, "slicewatch.source=shop", id + 1, "gateway=b"));
      send(log("b", LOG, "slicewatch.source=shop", id + 2));
    }

    assertThat(relayed).containsExactly("event", "event", "event", "event");
  }

  /** Some of its events may have counted, and a lane forgets that at a failover. */
  @Test
  void aRejectedRecordIsRejectedAgainWithoutBeingRelayed() throws Exception {
    uncounted = Set.of(0);
    assertThat(send(log("a", LOG, "order=1")).rejected()).isEqualTo(1);
    uncounted = Set.of();

    assertThat(send(log("a", LOG, "order=1")).rejected()).isEqualTo(1);
    assertThat(relayed).containsExactly("event");
  }

  @Test
  void equalLogsWithNoTimeAreEachAGap() throws Exception {
    uncounted = Set.of(0);
    byte[] request = request("Logs", "logRecords", "a", "'eventName':'pay'", "order=1");
    send(new ExportReader(true, 8).logs(request));
    send(new ExportReader(true, 9).logs(request));

    assertThat(relayed).containsExactly("gap", "gap");
  }

  private Receipt send(List<OtlpRecord> records) throws InterruptedException {
    CompletableFuture<Receipt> answer =
        CompletableFuture.supplyAsync(() -> log.add(records), Thread::startVirtualThread);
    while (!answer.isDone()) {
      assertThat(log.step()).isTrue();
    }
    return answer.join();
  }

  private static List<OtlpRecord> span(String gateway, String members, String... attributes)
      throws IOException {
    return new ExportReader(true, 9).spans(request("Spans", "spans", gateway, members, attributes));
  }

  private static List<OtlpRecord> log(String gateway, String members, String... attributes)
      throws IOException {
    return new ExportReader(true, 9)
        .logs(request("Logs", "logRecords", gateway, members, attributes));
  }

  private static byte[] request(
      String signal, String list, String gateway, String members, String... attributes) {
    return "{'resource%s':[{'resource':{%s},'scope%1$s':[{'%s':[{%s,%s}]}]}]}"
        .formatted(signal, json("gateway=" + gateway), list, members, json(attributes))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  private static String json(String... attributes) {
    return Stream.of(attributes)
        .map(each -> "{'key':'" + each.replace("=", "','value':{'stringValue':'") + "'}}")
        .collect(Collectors.joining(",", "'attributes':[", "]"));
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    for (RelayBatch.Entry entry : batch.records()) {
      sentIds.add(requireNonNull(batch.header().ids()));
      relayed.add(new String(entry.value(), UTF_8).contains(OtlpRecord.UNUSABLE) ? "gap" : "event");
      isVouchedFor.add(entry.timeNs() > requireNonNull(batch.header().ids()).forgottenUntilNs());
    }
    return new RelayBatch.Receipt(batch.header().next(), 0, 0, 0, 0, null, null, uncounted, null);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    throw new UnsupportedOperationException();
  }
}
