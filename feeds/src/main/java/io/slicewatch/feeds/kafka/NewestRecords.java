package io.slicewatch.feeds.kafka;

import io.slicewatch.traces.Events;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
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

  private record Sample(NavigableSet<Long> timesNs, long takenNs) {}

  private final List<String> topics;

  /** What the names of all of each connector's topics start with. */
  private final List<String> prefixes;

  private final Set<String> forbidden = ConcurrentHashMap.newKeySet();
  private final Consumers consumers;
  private final RecordReader reader;
  private CompletableFuture<Void> sampling = CompletableFuture.allOf();
  private volatile Sample latest = new Sample(new TreeSet<>(), 0);
  private volatile long wantedUntilNs;

  NewestRecords(KafkaSettings settings, Consumers consumers, RecordReader reader) {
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
    try (Consumer<byte[], byte[]> consumer = consumers.alone("latest")) {
      List<String> sampled = withOtherTables(consumer);
      while (System.nanoTime() - wantedUntilNs < 0) {
        ConsumerRecords<byte[], byte[]> records = Consumers.pollAll(consumer, sampled, PAUSE);
        NavigableSet<Long> timesNs = new TreeSet<>();
        for (TopicPartition id : records.partitions()) {
          records.records(id).reversed().stream()
              .filter(record -> record.value() != null)
              .limit(1)
              .map(this::timeOf)
              .filter(timeNs -> timeNs > 0)
              .forEach(timesNs::add);
        }
        if (!records.isEmpty()) {
          latest = new Sample(timesNs, System.nanoTime());
          consumer.seekToEnd(records.partitions());
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    } catch (TopicAuthorizationException e) {
      forbidden.addAll(e.unauthorizedTopics());
    } catch (TimeoutException _) {
      // The next question starts another sampling.
    }
  }

  private List<String> withOtherTables(Consumer<byte[], byte[]> consumer) {
    Stream<String> all =
        prefixes.isEmpty()
            ? Stream.empty()
            : consumer.listTopics(Duration.ofNanos(RECENT_NS)).keySet().stream();
    return Stream.concat(
            topics.stream(),
            all.filter(
                name -> prefixes.stream().anyMatch(name::startsWith) && !forbidden.contains(name)))
        .distinct()
        .toList();
  }

  /** A schema that cannot be used stops the command only if a record that it relays needs it. */
  private long timeOf(ConsumerRecord<byte[], byte[]> record) {
    try {
      return reader.timeOf(reader.readOrWait(record).json());
    } catch (CompletionException _) {
      return Events.ABSENT;
    }
  }

  @Override
  public void close() {
    wantedUntilNs = System.nanoTime();
  }
}
