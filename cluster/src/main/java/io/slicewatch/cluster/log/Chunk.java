package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.RecordFormat.Header;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive entries.
 *
 * <p>No index is stored. Positions are learnt from writing, or by walking the headers. An entry has
 * the same size on every copy, so a damaged one is repaired by writing it again in place.
 */
final class Chunk {
  private static final int WALK_BYTES = 1 << 20;

  /** Below this, copying an entry behind its header is cheaper than a second write. */
  private static final int SMALL_ENTRY_BYTES = 16 << 10;

  /** Small entries that share a sync share a write, up to about this size. */
  private static final int GATHERED_BYTES = 256 << 10;

  /** Entries of this size are written past the system's cache, so they will not be found in it. */
  private static final int LARGE_ENTRY_BYTES = 128 << 10;

  private static final int IDLE_SWEEPS = 30;

  /** An idle chunk keeps so few positions, since walking a backlog would read it twice. */
  private static final int KEPT_POSITIONS = 256;

  private final Disk disk;
  private final RecordFormat format;
  private final String path;
  private final long firstOffset;
  private final boolean isReadOnce;

  /** Where each of the first {@code known} entries starts, and then where the last ends. */
  private int[] positions = new int[1];

  private int known;
  private @Nullable DiskFile file;
  private @Nullable ByteWriter gathered;
  private int gatheredAt;
  private long sizeBytes;
  private int pending;
  private boolean dirty;
  private int idleSweeps;
  private boolean closed;

  /**
   * @param isReadOnce whether its entries are seldom read twice, so that caching them would cost
   *     more than it saves
   */
  Chunk(Disk disk, RecordFormat format, String path, long firstOffset, boolean isReadOnce) {
    this.isReadOnce = isReadOnce;
    this.disk = disk;
    this.format = format;
    this.path = path;
    this.firstOffset = firstOffset;
  }

  long firstOffset() {
    return firstOffset;
  }

  /** The size when the file was last used, or 0 if it has not been. */
  long sizeBytes() {
    return sizeBytes;
  }

  /** Whether this entry has a known place here that does not make a full chunk longer. */
  boolean takes(long offset, int maxBytes, int maxEntries) {
    long index = offset - firstOffset;
    if (index > known) {
      return false;
    }
    int position = positions[(int) index];
    return position < endBytes() || (position < maxBytes && index < maxEntries);
  }

  void write(long offset, long committed, byte[] entry) {
    int index = (int) (offset - firstOffset);
    int position = positions[index];
    if (entry.length < SMALL_ENTRY_BYTES) {
      gather(position, format.whole(offset, committed, entry));
    } else {
      DiskFile open = flushed();
      open.write(position, format.header(offset, committed, entry), 0, RecordFormat.HEADER_BYTES);
      open.write((long) position + RecordFormat.HEADER_BYTES, entry, 0, entry.length);
    }
    learn(index, entry.length);
    sizeBytes = endBytes();
    dirty = true;
  }

  private void gather(int position, byte[] record) {
    if (gathered == null
        || position != gatheredAt + gathered.size()
        || gathered.size() >= GATHERED_BYTES) {
      flushed();
      gathered = new ByteWriter(record.length);
      gatheredAt = position;
    }
    gathered.writeRaw(record, 0, record.length);
  }

  /** The file, once it has been given every write so far. */
  private DiskFile flushed() {
    DiskFile open = file();
    if (gathered != null) {
      open.write(gatheredAt, gathered.array(), 0, gathered.size());
      gathered = null;
    }
    return open;
  }

  private long endBytes() {
    return Math.max(file().size(), gathered == null ? 0 : gatheredAt + gathered.size());
  }

  void sync(Runnable done) {
    if (closed) {
      done.run();
      return;
    }
    dirty = false;
    pending++;
    flushed()
        .sync(() -> {
          pending--;
          done.run();
        });
  }

  /** Gives the intact entries from an offset on: none if the first is missing or damaged. */
  void read(long offset, long end, int maxBytes, Consumer<List<byte[]>> done) {
    long index = offset - firstOffset;
    if (index < known) {
      readKnown((int) index, (int) Math.min(known, end - firstOffset), maxBytes, done);
    } else {
      int walkedFrom = known;
      readBytes(
          positions[known],
          WALK_BYTES,
          bytes -> {
            if (walk(bytes, walkedFrom)) {
              read(offset, end, maxBytes, done);
            } else {
              done.accept(List.of());
            }
          });
    }
  }

  /** Finds every valid header, also after damage. It holds one block of the file at a time. */
  void salvage(Consumer<List<Header>> done) {
    salvageFrom(0, new ArrayList<>(), done);
  }

  private void salvageFrom(int position, List<Header> found, Consumer<List<Header>> done) {
    readBytes(
        position,
        WALK_BYTES,
        bytes -> {
          // A header that the block cuts short is found in the next.
          int next = bytes.length - RecordFormat.HEADER_BYTES + 1;
          for (Header header : format.salvage(bytes)) {
            found.add(header.movedTo(position + header.at()));
            next = Math.max(next, header.end());
          }
          if (bytes.length < WALK_BYTES) {
            done.accept(found);
          } else {
            salvageFrom(position + next, found, done);
          }
        });
  }

  /** Adds the intact entries of some {@linkplain #salvage salvaged} headers, by offset. */
  void readInto(Map<Long, byte[]> entries, List<Header> headers, Runnable done) {
    if (headers.isEmpty()) {
      done.run();
    }
    for (Header header : headers) {
      readBytes(
          header.at(),
          header.end() - header.at(),
          bytes -> {
            byte[] entry = header.movedTo(0).entryIn(bytes);
            if (entry != null) {
              entries.put(header.offset(), entry);
            }
            if (header.equals(headers.getLast())) {
              done.run();
            }
          });
    }
  }

  /** Called every second. Gives back the file and the positions of a chunk that nobody uses. */
  void sweep(boolean last) {
    if (!last && file != null && !isBusy() && ++idleSweeps > IDLE_SWEEPS) {
      file.close();
      file = null;
      if (known > KEPT_POSITIONS) {
        positions = new int[1];
        known = 0;
      }
    }
  }

  boolean isBusy() {
    return pending > 0 || dirty;
  }

  void close() {
    closed = true;
    if (file != null) {
      flushed().close();
      file = null;
    }
  }

  void delete() {
    close();
    disk.delete(path);
  }

  private void readKnown(int first, int limit, int maxBytes, Consumer<List<byte[]>> done) {
    int end = first + 1;
    while (end < limit && positions[end + 1] - positions[first] <= maxBytes) {
      end++;
    }
    int length = positions[end] - positions[first];
    readBytes(
        positions[first],
        length,
        isReadOnce && length / (end - first) >= LARGE_ENTRY_BYTES,
        bytes -> done.accept(intactEntries(bytes, firstOffset + first)));
  }

  private List<byte[]> intactEntries(byte[] bytes, long offset) {
    List<byte[]> entries = new ArrayList<>();
    Header header = format.headerAt(bytes, 0);
    while (header != null && header.offset() == offset + entries.size()) {
      byte[] entry = header.entryIn(bytes);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      header = format.headerAt(bytes, header.end());
    }
    return entries;
  }

  /** Learns positions from bytes that start at an entry, and tells whether there were any. */
  private boolean walk(byte[] bytes, int from) {
    int index = from;
    Header header = format.headerAt(bytes, 0);
    while (header != null && header.offset() == firstOffset + index) {
      learn(index++, header.length());
      header = format.headerAt(bytes, header.end());
    }
    return index > from;
  }

  private void learn(int index, int entryBytes) {
    if (index == known) {
      if (++known == positions.length) {
        positions = Arrays.copyOf(positions, 2 * known);
      }
      positions[known] = positions[index] + RecordFormat.HEADER_BYTES + entryBytes;
    }
  }

  private void readBytes(int position, int length, Consumer<byte[]> done) {
    readBytes(position, length, false, done);
  }

  private void readBytes(int position, int length, boolean once, Consumer<byte[]> done) {
    if (closed) {
      done.accept(new byte[0]);
      return;
    }
    pending++;
    Consumer<byte[]> counted =
        bytes -> {
          pending--;
          done.accept(bytes);
        };
    if (once) {
      flushed().readOnce(position, length, counted);
    } else {
      flushed().read(position, length, counted);
    }
  }

  private DiskFile file() {
    idleSweeps = 0;
    if (file == null) {
      file = disk.open(path);
      sizeBytes = file.size();
    }
    return file;
  }
}
