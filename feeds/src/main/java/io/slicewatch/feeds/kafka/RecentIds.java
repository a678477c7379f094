package io.slicewatch.feeds.kafka;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The IDs at a partition's latest offsets. Whether a record is a repeat depends only on the
 * partition's records, so a relay that takes over reads those again and decides alike.
 */
final class RecentIds {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /**
   * Decoding a window takes seconds. On virtual threads, which are not preempted, it would hold up
   * the calls to the cluster, and the relay would take itself to be cut off.
   */
  private static final Executor DECODERS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().daemon().name("recent-ids-", 0).factory());

  private final int window;

  /** In order of offset. */
  private final SequencedMap<HashValue128, Long> offsets = new LinkedHashMap<>();

  RecentIds(int window) {
    this.window = window;
  }

  /** Notes a record's ID, and tells whether one of the offsets in the window before it had that. */
  boolean isRepeat(HashValue128 id, long offset) {
    while (!offsets.isEmpty() && offsets.firstEntry().getValue() < offset - window) {
      offsets.pollFirstEntry();
    }
    return offsets.putLast(id, offset) != null;
  }

  /**
   * Reads the window before an offset, with a consumer that resets to the earliest. It blocks.
   *
   * @param moved is run each time that it has got further
   * @throws CancellationException once the partition has been given up
   */
  void recall(
      Consumer<byte[], byte[]> consumer,
      TopicPartition id,
      long until,
      Function<ConsumerRecord<byte[], byte[]>, @Nullable HashValue128> idOf,
      BooleanSupplier isGivenUp,
      Runnable moved) {
    consumer.assign(Set.of(id));
    long end = Math.min(until, consumer.endOffsets(Set.of(id), PATIENCE).getOrDefault(id, 0L));
    long at = Math.max(0, until - window);
    consumer.seek(id, at);
    for (long movedNs = System.nanoTime(); at < end; ) {
      if (isGivenUp.getAsBoolean()) {
        throw new CancellationException();
      }
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      CompletableFuture.runAsync(() -> note(records, until, idOf), DECODERS).join();
      long next = consumer.position(id, PATIENCE);
      if (next > at) {
        moved.run();
        movedNs = System.nanoTime();
      }
      at = next;
      if (System.nanoTime() - movedNs > PATIENCE.toNanos()) {
        throw new TimeoutException("its latest IDs cannot be read");
      }
    }
  }

  private void note(
      ConsumerRecords<byte[], byte[]> records,
      long until,
      Function<ConsumerRecord<byte[], byte[]>, @Nullable HashValue128> idOf) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.value() != null && record.offset() < until) {
        HashValue128 seen = idOf.apply(record);
        var _ = seen != null && isRepeat(seen, record.offset());
      }
    }
  }
}
