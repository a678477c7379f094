package io.slicewatch.feeds.kafka;

import io.slicewatch.traces.Events;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Samples the times of the records that producers are writing now, for {@link Standstill}. It looks
 * at every partition, since a producer's backlog may be in one that another command reads. It reads
 * only while it is being asked.
 */
final class NewestRecords implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(300);
  private static final long RECENT_NS = Duration.ofSeconds(2).toNanos();

  private record Sample(long timeNs, long takenNs) {}

  private final List<String> topics;
  private final Consumers consumers;
  private final RecordReader reader;
  private CompletableFuture<Void> sampling = CompletableFuture.allOf();
  private volatile Sample latest = new Sample(Long.MAX_VALUE, 0);
  private volatile long wantedUntilNs;

  NewestRecords(List<String> topics, Consumers consumers, RecordReader reader) {
    this.topics = topics;
    this.consumers = consumers;
    this.reader = reader;
  }

  /** The earliest time among the records that have just come, or {@link Long#MAX_VALUE}. */
  long oldestNs() {
    wantedUntilNs = System.nanoTime() + RECENT_NS;
    if (sampling.isDone()) {
      sampling.join();
      sampling =
          CompletableFuture.runAsync(
              this::sample, Thread.ofPlatform().daemon().name("newest-records")::start);
    }
    Sample sample = latest;
    return System.nanoTime() - sample.takenNs < RECENT_NS ? sample.timeNs : Long.MAX_VALUE;
  }

  private void sample() {
    try (Consumer<byte[], byte[]> consumer = consumers.alone("latest")) {
      while (System.nanoTime() - wantedUntilNs < 0) {
        ConsumerRecords<byte[], byte[]> records = Consumers.pollAll(consumer, topics, PAUSE);
        long oldestNs = Long.MAX_VALUE;
        for (TopicPartition id : records.partitions()) {
          oldestNs =
              records.records(id).reversed().stream()
                  .filter(record -> record.value() != null)
                  .limit(1)
                  .mapToLong(record -> reader.timeOf(reader.readOrWait(record).json()))
                  .filter(timeNs -> timeNs != Events.ABSENT)
                  .reduce(oldestNs, Math::min);
        }
        if (!records.isEmpty()) {
          latest = new Sample(oldestNs, System.nanoTime());
          consumer.seekToEnd(records.partitions());
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  @Override
  public void close() {
    wantedUntilNs = System.nanoTime();
  }
}
