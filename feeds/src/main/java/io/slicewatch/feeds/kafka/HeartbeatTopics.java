package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.RowChange;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the producers' heartbeats. Every command reads them all, on a thread of its own. */
final class HeartbeatTopics implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatTopics.class);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final long WARN_AFTER_NS = Duration.ofSeconds(10).toNanos();

  private static final long CLOCKS_APART_NS = Duration.ofMinutes(1).toNanos();

  private static final class Producer {
    final ProducerProgress progress;
    final RareWarning stopped = new RareWarning(LOG);
    long movedNs = System.nanoTime();

    Producer(long delayNs, boolean isDebezium) {
      progress = new ProducerProgress(delayNs, isDebezium);
    }
  }

  private final Map<String, Producer> producers = new HashMap<>();
  private final Set<String> connectors = ConcurrentHashMap.newKeySet();
  private final RecordReader reader;

  private final long delayNs;
  private final RareWarning untimed = new RareWarning(LOG);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  private Map<TopicPartition, Long> liveFrom = Map.of();
  private volatile long missedUntilNs;

  HeartbeatTopics(KafkaSettings settings, RecordReader reader) {
    this.reader = reader;

    this.delayNs = settings.maxDelay().toNanos();
    settings
        .heartbeats()
        .forEach(
            name -> producers.put(name, new Producer(delayNs, settings.format().isDebezium())));
  }

  /** The topics to read. A producer is named as TOPIC or TOPIC:KEY. */
  List<String> topics() {
    return producers.keySet().stream().map(name -> name.split(":", 2)[0]).distinct().toList();
  }

  /**
   * Takes over a consumer that starts at the partitions' ends, and takes the cluster's clock.
   *
   * @param missesFromNs from this time on, earlier heartbeats are searched for a snapshot's
   */
  void start(Consumer<byte[], byte[]> consumer, LongSupplier clock, OptionalLong missesFromNs) {
    Thread.ofPlatform()
        .daemon()
        .name("heartbeats")
        .uncaughtExceptionHandler((_, failure) -> ended.completeExceptionally(failure))
        .start(() -> {
          try (consumer) {
            rewind(
                consumer,
                Math.min(missesFromNs.orElse(Long.MAX_VALUE), clock.getAsLong() - delayNs));

            while (!ended.isDone()) {
              Consumers.pollAll(consumer, topics(), POLL)
                  .forEach(record -> take(record, clock.getAsLong()));
              producers.forEach(this::warnIfStopped);
            }
          }
        });
  }

  private void rewind(Consumer<byte[], byte[]> consumer, long timeNs) {
    long fromMs = Math.max(0, NANOSECONDS.toMillis(timeNs - CLOCKS_APART_NS));
    while (!ended.isDone()) {
      try {
        Map<TopicPartition, Long> times = new HashMap<>();
        for (String topic : topics()) {
          consumer
              .partitionsFor(topic)
              .forEach(each -> times.put(new TopicPartition(topic, each.partition()), fromMs));
        }
        consumer.assign(times.keySet());
        liveFrom = consumer.endOffsets(times.keySet());
        Map<TopicPartition, OffsetAndTimestamp> found = consumer.offsetsForTimes(times);
        liveFrom.forEach((id, end) ->
            consumer.seek(id, found.get(id) == null ? end : Math.min(end, found.get(id).offset())));
        return;
      } catch (TimeoutException e) {
        LOG.warn("the heartbeats are waiting for Kafka: {}", e.getMessage());
      }
    }
  }

  void take(ConsumerRecord<byte[], byte[]> record, long nowNs) {
    String key = record.key() == null ? "" : new String(record.key(), UTF_8);
    for (String name : List.of(record.topic(), record.topic() + ":" + key)) {
      Producer producer = producers.get(name);
      if (producer == null || record.value() == null) {
        continue;
      }
      RecordReader.Content content = reader.readOrWait(record);
      RowChange change = content.change();
      if (change != null) {
        connectors.add(change.connector());
      }
      if (change != null && change.replacesMissedChanges()) {
        missedUntilNs = Math.max(missedUntilNs + 1, change.timeNs());
      }
      if (change != null && change.isSnapshot()) {
        // It has the connector's clock.
        continue;
      }
      long timeNs = reader.timeOf(content.json());
      if (timeNs == Events.ABSENT || timeNs > nowNs + Protocol.MAX_AHEAD_NS) {
        untimed.warn(
            ("the heartbeat at offset %d of %s-%d does not count: it must be laid out like the"
                    + " events, with a time that is not in the future")
                .formatted(record.offset(), record.topic(), record.partition()));
        continue;
      }
      if (record.offset()
          < liveFrom.getOrDefault(new TopicPartition(record.topic(), record.partition()), 0L)) {
        // Nobody saw whether a break followed it.
        producer.progress.recalled(timeNs);
        continue;
      }
      if (change != null) {
        reader.requireAssumptions(change);
      }
      long beforeNs = producer.progress.writtenUntilNs();
      producer.progress.heard(timeNs, System.nanoTime(), MILLISECONDS.toNanos(record.timestamp()));
      if (producer.progress.writtenUntilNs() > beforeNs) {
        producer.movedNs = System.nanoTime();
      }
    }
  }

  private void warnIfStopped(String name, Producer producer) {
    if (System.nanoTime() - producer.movedNs > delayNs + WARN_AFTER_NS) {
      producer.stopped.warn(
          "rules wait for the heartbeats of "
              + name
              + ", which have stopped, or come less often than once in --max-delay");
    }
  }

  /**
   * The time up to which every producer's records are in their partitions. It is {@link
   * Long#MAX_VALUE} if none is followed.
   */
  long writtenUntilNs() {
    if (ended.isDone()) {
      ended.join();
    }
    return producers.values().stream()
        .mapToLong(producer -> producer.progress.writtenUntilNs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The time of the latest snapshot of a table of heartbeats, or 0. Its connector has missed the
   * changes before it. Ask after {@link #writtenUntilNs}, so that this covers all of that time.
   */
  long missedUntilNs() {
    return missedUntilNs;
  }

  /** Whether heartbeats have come from Debezium's connector of this name. */
  boolean follows(String connector) {
    return connectors.contains(connector);
  }

  /** How far every producer's heartbeats have got, with those that do not count yet, or 0. */
  long comingNs() {
    return producers.values().stream().mapToLong(each -> each.progress.comingNs()).min().orElse(0);
  }

  @Override
  public void close() {
    ended.cancel(false);
  }
}
