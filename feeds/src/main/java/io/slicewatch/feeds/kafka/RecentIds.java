package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Recalls the IDs at a partition's latest offsets. Whether a record is a repeat depends only on the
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

  private RecentIds() {}

  /**
   * Reads the records between two offsets, with a consumer that resets to the earliest. It blocks.
   *
   * @param moved is run each time that it has got further
   * @throws CancellationException once the partition has been given up
   */
  static void recall(
      Consumer<byte[], byte[]> consumer,
      TopicPartition id,
      long from,
      long until,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> note,
      BooleanSupplier isGivenUp,
      Runnable moved) {
    consumer.assign(Set.of(id));
    long end = Math.min(until, consumer.endOffsets(Set.of(id), PATIENCE).getOrDefault(id, 0L));
    long at = from;
    consumer.seek(id, at);
    for (long movedNs = System.nanoTime(); at < end; ) {
      if (isGivenUp.getAsBoolean()) {
        throw new CancellationException();
      }
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      CompletableFuture.runAsync(
              () ->
                  records.forEach(record -> {
                    if (record.offset() < until) {
                      note.accept(record);
                    }
                  }),
              DECODERS)
          .join();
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
}
