package io.slicewatch.feeds.kafka;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The IDs at a partition's latest offsets. Whether a record is a repeat depends only on the
 * partition's records, so a relay that takes over reads those again and decides alike.
 */
final class RecentIds {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(15);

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

  /** Reads the window before an offset, with a consumer that resets to the earliest. It blocks. */
  void recall(
      Consumer<byte[], byte[]> consumer, TopicPartition id, long until, RecordReader reader) {
    consumer.assign(Set.of(id));
    long end = Math.min(until, consumer.endOffsets(Set.of(id), PATIENCE).getOrDefault(id, 0L));
    long at = Math.max(0, until - window);
    consumer.seek(id, at);
    for (long movedNs = System.nanoTime(); at < end; ) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
        if (record.value() != null && record.offset() < until) {
          HashValue128 seen = reader.readOrWait(record).id();
          var _ = seen != null && isRepeat(seen, record.offset());
        }
      }
      long next = consumer.position(id, PATIENCE);
      movedNs = next > at ? System.nanoTime() : movedNs;
      at = next;
      if (System.nanoTime() - movedNs > PATIENCE.toNanos()) {
        throw new TimeoutException("its latest IDs cannot be read");
      }
    }
  }
}
