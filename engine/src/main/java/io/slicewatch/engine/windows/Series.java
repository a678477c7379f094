package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A list of rows of numbers that grows at its end and is forgotten from its start. Each full chunk
 * of rows is stored once and read back only when asked for, so using a long list costs no more than
 * using a short one.
 */
final class Series {
  static final int CHUNK_ROWS = 32;

  /** Times and totals grow, so the rows after the last chunk get room for larger differences. */
  private static final int SPARE_BITS = 3;

  /** Holds the chunks of several lists, by the lists' numbers and their own. */
  interface ChunkStore {
    byte[] get(int series, long chunk);

    void put(int series, long chunk, byte[] rows);

    void remove(int series, long chunk);
  }

  private static final long[] NO_ROWS = {};

  final int number;

  private final int width;
  private final ChunkStore store;

  /** The first row that is kept, the first in no stored chunk, and the first that was not read. */
  private long first;

  private long unstored;
  private long unread;
  private long size;

  /** The rows from the second of those to the third, and the later ones. */
  private @Nullable PackedRows tail;

  private long[] added = NO_ROWS;
  private long lastChunk = -1;
  private @Nullable PackedRows lastRows;

  /** The chunks that were used before that one. */
  private @Nullable Map<Long, PackedRows> loaded;

  Series(int number, int width, ChunkStore store) {
    this.number = number;
    this.width = width;
    this.store = store;
  }

  long first() {
    return first;
  }

  long size() {
    return size;
  }

  boolean isInChunk(long row) {
    return first <= row && row < unstored;
  }

  /** Whether the rows up to one fill a chunk that has not been stored. */
  boolean fillsChunk(long endRow) {
    return endRow - unstored >= CHUNK_ROWS;
  }

  /** Adds a row, whose numbers must then be {@linkplain #set set}. */
  void grow() {
    int needed = (int) (++size - unread) * width;
    if (needed > added.length) {
      added = Arrays.copyOf(added, 2 * needed - width);
    }
  }

  /** Sets a number of the last row. */
  void set(int column, long value) {
    added[(int) (size - 1 - unread) * width + column] = value;
  }

  long get(long row, int column) {
    if (row >= unread) {
      return added[(int) (row - unread) * width + column];
    }
    PackedRows rows = row >= unstored && tail != null ? tail : chunk(row / CHUNK_ROWS);
    return rows.get((int) row & (CHUNK_ROWS - 1), column);
  }

  private PackedRows chunk(long chunk) {
    return chunk == lastChunk && lastRows != null ? lastRows : load(chunk);
  }

  private PackedRows load(long chunk) {
    PackedRows rows = null;
    if (lastRows != null) {
      loaded = loaded == null ? new HashMap<>() : loaded;
      loaded.put(lastChunk, lastRows);
      rows = loaded.get(chunk);
    }
    if (rows == null) {
      byte[] bytes = store.get(number, chunk);
      rows = new PackedRows(new ByteReader(bytes, 0, bytes.length), width, CHUNK_ROWS);
    }
    lastChunk = chunk;
    lastRows = rows;
    return rows;
  }

  /** Reads what {@link #save} wrote, from an array that has spare bytes for {@link PackedRows}. */
  void read(ByteReader in) {
    first = in.readVarint() * CHUNK_ROWS;
    size = first + in.readVarint();
    unread = size;
    unstored = size & -CHUNK_ROWS;
    tail = size == unstored ? null : new PackedRows(in, width, (int) (size - unstored));
  }

  /**
   * Keeps the chunks from one row's on, up to another row, and writes the rest. This ends its use.
   */
  void save(ByteWriter out, long fromRow, long endRow) {
    long firstChunk = Math.max(first, fromRow) / CHUNK_ROWS;
    removeChunksBefore(firstChunk);
    int start = out.size();
    for (long chunk = Math.max(firstChunk, unstored / CHUNK_ROWS);
        chunk < endRow / CHUNK_ROWS;
        chunk++) {
      writeRows(out, chunk * CHUNK_ROWS, CHUNK_ROWS);
      out.writeLong(0);
      store.put(number, chunk, Arrays.copyOfRange(out.array(), start, out.size()));
      out.truncate(start);
    }
    out.writeVarint(firstChunk);
    out.writeVarint(endRow - firstChunk * CHUNK_ROWS);
    writeRows(out, endRow & -CHUNK_ROWS, (int) endRow & (CHUNK_ROWS - 1));
  }

  /** Removes every stored chunk. This ends its use. */
  void discard() {
    removeChunksBefore(Long.MAX_VALUE);
  }

  private void removeChunksBefore(long end) {
    for (long chunk = first / CHUNK_ROWS; chunk < Math.min(end, unstored / CHUNK_ROWS); chunk++) {
      store.remove(number, chunk);
    }
  }

  private void writeRows(ByteWriter out, long fromRow, int rows) {
    int spareBits = rows < CHUNK_ROWS ? SPARE_BITS : 0;
    int inTail = (int) (unread - fromRow);
    if (rows > 0 && inTail <= 0) {
      PackedRows.write(added, -inTail * width, (rows - inTail) * width, width, spareBits, out);
    } else if (rows > 0 && tail != null && !tail.writeWith(added, rows - inTail, out)) {
      long[] all = new long[rows * width];
      Arrays.setAll(all, i -> get(fromRow + i / width, i % width));
      PackedRows.write(all, 0, all.length, width, spareBits, out);
    }
  }
}
