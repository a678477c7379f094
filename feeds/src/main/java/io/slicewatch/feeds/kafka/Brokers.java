package io.slicewatch.feeds.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Questions to the brokers, from any thread. A failure is the cause of a CompletionException. */
final class Brokers implements AutoCloseable {
  /** The oldest record that a partition still has. Its offset is negative if there is none. */
  record Oldest(long offset, long timeNs) {}

  private final Admin admin;

  Brokers(Map<String, String> client) {
    Map<String, Object> settings = new HashMap<>(client);
    // Kafka refuses a call's timeout that is shorter than a request's, unless it is its own
    // default.
    if (settings.putIfAbsent("request.timeout.ms", "5000") == null) {
      settings.putIfAbsent("default.api.timeout.ms", "15000");
    }
    admin = Admin.create(settings);
  }

  /** A topic that is deleted and made again has a new ID. */
  Uuid idOf(String topic) {
    return of(admin.describeTopics(List.of(topic)).allTopicNames())
        .join()
        .values()
        .iterator()
        .next()
        .topicId();
  }

  Oldest oldest(TopicPartition partition) {
    ListOffsetsResultInfo first = offset(partition, OffsetSpec.forTimestamp(0));
    return new Oldest(first.offset(), MILLISECONDS.toNanos(first.timestamp()));
  }

  long start(TopicPartition partition) {
    return offset(partition, OffsetSpec.earliest()).offset();
  }

  /** The offset of the first record from a time on, or else of the next that will be committed. */
  long firstFrom(TopicPartition partition, long timeNs) {
    long end = offset(partition, OffsetSpec.latest()).offset();
    long found = offset(partition, OffsetSpec.forTimestamp(NANOSECONDS.toMillis(timeNs))).offset();
    return found < 0 ? end : Math.min(found, end);
  }

  /** Asks where partitions end, with their open transactions. Each has its own answer. */
  Map<TopicPartition, CompletableFuture<Long>> ends(Collection<TopicPartition> partitions) {
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream().collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest())),
            new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED));
    return partitions.stream()
        .collect(
            Collectors.toMap(
                each -> each,
                each -> of(result.partitionResult(each)).thenApply(ListOffsetsResultInfo::offset)));
  }

  private ListOffsetsResultInfo offset(TopicPartition partition, OffsetSpec which) {
    ListOffsetsOptions options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    return of(admin.listOffsets(Map.of(partition, which), options).partitionResult(partition))
        .join();
  }

  private static <T> CompletableFuture<T> of(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
