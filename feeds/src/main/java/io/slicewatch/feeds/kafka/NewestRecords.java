package io.slicewatch.feeds.kafka;

import io.slicewatch.traces.Events;
import io.slicewatch.traces.RowChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/**
 * Samples the times of the records that producers are writing now, for {@link Standstill}. It looks
 * at every partition, since a producer's backlog may be in one that another command reads. So it
 * does at a connector's other tables. It reads only while it is being asked.
 */
final class NewestRecords implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(300);
  private static final long RECENT_NS = Duration.ofSeconds(2).toNanos();

  private static final int POLLS_PER_LISTING = 16;

  /** Connectors may share a partition, so its very last record may be another's. */
  private static final int MOST_SEARCHED = 100;

  /** Most standstills end sooner, and for those no topic of anyone else's is read. */
  private static final long SEARCH_AFTER_NS = Duration.ofSeconds(8).toNanos();

  private record Sample(NavigableSet<Long> timesNs, long takenNs) {}

  private final List<String> topics;

  /** What the names of all of each connector's topics start with. */
  private final List<String> prefixes;

  /** The topics that may not be read, or hold no changes. Each sampling finds them anew. */
  private final Set<String> useless = ConcurrentHashMap.newKeySet();

  private final boolean followsConnectors;
  private final Predicate<String> isFollowed;
  private final Consumers consumers;
  private final RecordReader reader;
  private CompletableFuture<Void> sampling = CompletableFuture.allOf();
  private volatile Sample latest = new Sample(new TreeSet<>(), 0);
  private volatile long wantedUntilNs;

  /** Takes a test of whether a connector, by its name, is one whose heartbeats are followed. */
  NewestRecords(
      KafkaSettings settings,
      Consumers consumers,
      RecordReader reader,
      Predicate<String> isFollowed) {
    this.isFollowed = isFollowed;
    this.followsConnectors = settings.format().isDebezium() && !settings.heartbeats().isEmpty();
    this.topics = settings.topics();
    this.prefixes =
        settings.heartbeats().stream()
            .filter(name -> settings.format().isDebezium() && name.matches("[^:.]+\\..*"))
            .map(name -> name.substring(0, name.indexOf('.') + 1))
            .toList();
    this.consumers = consumers;
    this.reader = reader;
  }

  /** The latest time up to this one among the records that have just come, or 0. */
  long latestUpTo(long timeNs) {
    wantedUntilNs = System.nanoTime() + RECENT_NS;
    if (sampling.isDone()) {
      sampling.join();
      sampling =
          CompletableFuture.runAsync(
              this::sample, Thread.ofPlatform().daemon().name("newest-records")::start);
    }
    Sample sample = latest;
    return System.nanoTime() - sample.takenNs < RECENT_NS
        ? Objects.requireNonNullElse(sample.timesNs.floor(timeNs), 0L)
        : 0;
  }

  private void sample() {
    long startNs = System.nanoTime();
    useless.clear();
    try (Consumer<byte[], byte[]> consumer = consumers.alone("latest")) {
      Map<String, List<PartitionInfo>> all = Map.of();
      for (int polls = 0; System.nanoTime() - wantedUntilNs < 0; polls++) {
        if (polls % POLLS_PER_LISTING == 0) {
          all = consumer.listTopics(Duration.ofNanos(RECENT_NS));
        }
        NavigableSet<Long> timesNs =
            poll(consumer, all, System.nanoTime() - startNs > SEARCH_AFTER_NS);
        if (!timesNs.isEmpty()) {
          latest = new Sample(timesNs, System.nanoTime());
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    } catch (TimeoutException _) {
      // The next question starts another sampling.
    }
  }

  /**
   * Gives the time of the last record that has come to each partition.
   *
   * @param searches whether topics count whose names do not show that they are a connector's
   */
  NavigableSet<Long> poll(
      Consumer<byte[], byte[]> consumer, Map<String, List<PartitionInfo>> all, boolean searches) {
    Set<TopicPartition> sampled =
        all.entrySet().stream()
            .filter(
                topic -> isNamed(topic.getKey()) || (searches && mayBeAConnectors(topic.getKey())))
            .filter(topic -> !useless.contains(topic.getKey()))
            .flatMap(topic -> topic.getValue().stream())
            .map(each -> new TopicPartition(each.topic(), each.partition()))
            .collect(Collectors.toSet());
    NavigableSet<Long> timesNs = new TreeSet<>();
    if (sampled.isEmpty()) {
      return timesNs;
    }
    consumer.assign(sampled);
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(PAUSE);
      for (TopicPartition id : records.partitions()) {
        records.records(id).reversed().stream()
            .filter(record -> record.value() != null)
            .limit(MOST_SEARCHED)
            .map(this::timeOf)
            .filter(timeNs -> timeNs > 0)
            .findFirst()
            .ifPresent(timesNs::add);
        consumer.seekToEnd(Set.of(id));
      }
    } catch (TopicAuthorizationException e) {
      useless.addAll(e.unauthorizedTopics());
    }
    return timesNs;
  }

  /** Kafka's own topics start with two underscores. */
  private boolean mayBeAConnectors(String topic) {
    return followsConnectors && !topic.startsWith("__");
  }

  private boolean isNamed(String topic) {
    return topics.contains(topic) || prefixes.stream().anyMatch(topic::startsWith);
  }

  /** A schema that cannot be used stops the command only if a record that it relays needs it. */
  private long timeOf(ConsumerRecord<byte[], byte[]> record) {
    try {
      RecordReader.Content content = reader.read(record, null);
      RowChange change = content.change();
      if (isNamed(record.topic()) || (change != null && isFollowed.test(change.connector()))) {
        return reader.timeOf(content.json());
      }
      if (change == null) {
        useless.add(record.topic());
      }
      return Events.ABSENT;
    } catch (SchemaRegistry.Awaited | CompletionException _) {
      return Events.ABSENT;
    }
  }

  @Override
  public void close() {
    wantedUntilNs = System.nanoTime();
  }
}
