package io.slicewatch.cluster.verdicts;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The newest of the batches that were added, by offset, within a bound. */
final class RecentBatches {
  private static final int MAX_BATCHES = 4_096;

  private final TreeMap<Long, byte[]> batches = new TreeMap<>();
  private final long maxBytes;
  private long firstOffset;
  private long bytes;

  RecentBatches(long firstOffset, long maxBytes) {
    this.firstOffset = firstOffset;
    this.maxBytes = maxBytes;
  }

  void add(long offset, byte[] batch) {
    batches.put(offset, batch);
    bytes += batch.length;
    while (bytes > maxBytes || batches.size() > MAX_BATCHES) {
      Map.Entry<Long, byte[]> oldest = batches.pollFirstEntry();
      bytes -= oldest.getValue().length;
      firstOffset = oldest.getKey() + 1;
    }
  }

  /** Whether none from this offset on has been let go. */
  boolean reachBackTo(long offset) {
    return offset >= firstOffset;
  }

  /** The batches from an offset on that fit in a page, or the first alone. */
  NavigableMap<Long, byte[]> page(long offset, int pageBytes) {
    NavigableMap<Long, byte[]> page = new TreeMap<>();
    long taken = 0;
    for (Map.Entry<Long, byte[]> batch : batches.tailMap(offset).entrySet()) {
      taken += batch.getValue().length;
      if (taken > pageBytes && !page.isEmpty()) {
        break;
      }
      page.put(batch.getKey(), batch.getValue());
    }
    return page;
  }

  /** The offset of the first batch after some, or {@code end} if there is none. */
  long nextAfter(NavigableMap<Long, byte[]> page, long end) {
    Long next = page.isEmpty() ? null : batches.higherKey(page.lastKey());
    return next == null ? end : next;
  }
}
