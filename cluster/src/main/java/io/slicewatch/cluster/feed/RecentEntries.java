package io.slicewatch.cluster.feed;

import java.util.ArrayList;
import java.util.List;

/** The end of a lane's log, in memory, for subscribers that are a moment behind. */
final class RecentEntries {
  private static final int MAX_ENTRIES = 32;

  private final List<byte[]> entries = new ArrayList<>();
  private final long maxBytes;
  private long firstOffset;
  private long bytes;

  RecentEntries(long endOffset, long maxBytes) {
    this.firstOffset = endOffset;
    this.maxBytes = maxBytes;
  }

  void add(long offset, byte[] entry) {
    if (offset != endOffset()) {
      entries.clear();
      bytes = 0;
      firstOffset = offset;
    }
    entries.add(entry);
    bytes += entry.length;
    while (entries.size() > MAX_ENTRIES || (bytes > maxBytes && entries.size() > 1)) {
      bytes -= entries.removeFirst().length;
      firstOffset++;
    }
  }

  /** Whether adding an entry might push out the one at an offset. */
  boolean wouldDrop(long offset, byte[] entry) {
    long keptBytes = entry.length;
    for (long each = Math.max(offset, firstOffset); each < endOffset(); each++) {
      keptBytes += entries.get((int) (each - firstOffset)).length;
    }
    return keptBytes > maxBytes || endOffset() - offset >= MAX_ENTRIES;
  }

  long firstOffset() {
    return firstOffset;
  }

  long endOffset() {
    return firstOffset + entries.size();
  }

  /** A view of the entries from an offset on, valid until the next {@link #add}. */
  List<byte[]> from(long offset) {
    return entries.subList((int) (offset - firstOffset), entries.size());
  }
}
