package io.slicewatch.traces;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Batches of a trace's events, such as the routed ones of one range. They are kept as they came,
 * and then handed back by where they start. Any thread may add, and then one takes.
 */
final class BatchPile {
  /** A batch in memory, or else its place on disk. */
  private record Entry(long firstNs, byte @Nullable [] bytes, long handle, int length, int crc) {}

  private final FileSpill disk;
  private final AtomicLong spareBytes;
  private final List<Entry> entries = new ArrayList<>();
  private long addedBytes;
  private boolean sorted;

  /** Batches stay in memory while they can take their size from {@code spareBytes}. */
  BatchPile(FileSpill disk, AtomicLong spareBytes) {
    this.disk = disk;
    this.spareBytes = spareBytes;
  }

  /** Adds a batch that has no event before {@code firstNs}. */
  void add(long firstNs, byte[] batch) {
    Entry entry =
        spareBytes.addAndGet(-batch.length) >= 0
            ? new Entry(firstNs, batch, 0, batch.length, 0)
            : new Entry(firstNs, null, disk.write(batch), batch.length, checksum(batch));
    synchronized (entries) {
      entries.add(entry);
      addedBytes += batch.length;
    }
  }

  long addedBytes() {
    return addedBytes;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** A time before every event that is still here. */
  long beforeNs() {
    return isEmpty() ? Long.MAX_VALUE : earliestLast().getLast().firstNs - 1;
  }

  /** Removes the batch that starts first. */
  byte[] take() {
    return bytesOf(earliestLast().removeLast());
  }

  /** Removes the batch that starts last. */
  byte[] takeLast() {
    return bytesOf(earliestLast().removeFirst());
  }

  private byte[] bytesOf(Entry entry) {
    if (entry.bytes != null) {
      return entry.bytes;
    }
    byte[] batch = disk.read(entry.handle, entry.length);
    if (checksum(batch) != entry.crc) {
      throw damaged();
    }
    return batch;
  }

  static UncheckedIOException damaged() {
    return new UncheckedIOException(new IOException("the temporary disk gave back damaged data"));
  }

  private List<Entry> earliestLast() {
    if (!sorted) {
      entries.sort(Comparator.comparingLong(Entry::firstNs).reversed());
      sorted = true;
    }
    return entries;
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
