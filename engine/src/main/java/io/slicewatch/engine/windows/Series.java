package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A list of rows of numbers that grows at its end and is forgotten from its start. Each full chunk
 * of rows is stored once and read back only when asked for, so using a long list costs no more than
 * using a short one.
 */
final class Series {
  static final int CHUNK_ROWS = 32;

  /** Holds one list's chunks, by their numbers. */
  interface ChunkStore {
    byte[] get(long chunk);

    void put(long chunk, byte[] rows);

    void remove(long chunk);
  }

  private static final long[] NO_ROWS = {};

  private final int width;
  private final ChunkStore store;

  /** The first row that is kept, and the first that is in no stored chunk. */
  private long first;

  private long unstored;
  private long size;
  private long[] recent = NO_ROWS;
  private @Nullable Map<Long, long[]> loaded;
  private long lastChunk = -1;
  private long[] lastRows = NO_ROWS;

  Series(int width, ChunkStore store) {
    this.width = width;
    this.store = store;
  }

  long first() {
    return first;
  }

  long size() {
    return size;
  }

  /** Adds a row, whose numbers must then be {@linkplain #set set}. */
  void grow() {
    int needed = (int) (++size - unstored) * width;
    if (needed > recent.length) {
      recent = Arrays.copyOf(recent, 2 * needed);
    }
  }

  /** Sets a number of the last row. */
  void set(int column, long value) {
    recent[(int) (size - 1 - unstored) * width + column] = value;
  }

  long get(long row, int column) {
    if (row >= unstored) {
      return recent[(int) (row - unstored) * width + column];
    } else if (row / CHUNK_ROWS != lastChunk) {
      Map<Long, long[]> chunks = loaded == null ? new HashMap<>() : loaded;
      loaded = chunks;
      lastChunk = row / CHUNK_ROWS;
      lastRows = chunks.computeIfAbsent(lastChunk, this::load);
    }
    return lastRows[(int) (row % CHUNK_ROWS) * width + column];
  }

  private long[] load(long chunk) {
    byte[] bytes = store.get(chunk);
    return readRows(new ByteReader(bytes, 0, bytes.length), CHUNK_ROWS);
  }

  /** Reads what {@link #save} wrote. */
  void read(ByteReader in) {
    first = in.readVarint() * CHUNK_ROWS;
    size = first + in.readVarint();
    unstored = size - size % CHUNK_ROWS;
    recent = readRows(in, (int) (size - unstored));
  }

  /**
   * Keeps the chunks from one row's on, up to another row, and writes the rest. This ends its use.
   */
  void save(ByteWriter out, long fromRow, long endRow) {
    long firstChunk = Math.max(first, fromRow) / CHUNK_ROWS;
    LongStream.range(first / CHUNK_ROWS, Math.min(firstChunk, unstored / CHUNK_ROWS))
        .forEach(store::remove);
    for (long chunk = Math.max(firstChunk, unstored / CHUNK_ROWS);
        chunk < endRow / CHUNK_ROWS;
        chunk++) {
      ByteWriter rows = new ByteWriter(4 * CHUNK_ROWS * width);
      writeRows(rows, chunk * CHUNK_ROWS, (chunk + 1) * CHUNK_ROWS);
      store.put(chunk, rows.toArray());
    }
    out.writeVarint(firstChunk);
    out.writeVarint(endRow - firstChunk * CHUNK_ROWS);
    writeRows(out, endRow - endRow % CHUNK_ROWS, endRow);
  }

  /** Removes every stored chunk. This ends its use. */
  void discard() {
    LongStream.range(first / CHUNK_ROWS, unstored / CHUNK_ROWS).forEach(store::remove);
  }

  /** Each number is written as its difference from the one above. */
  private void writeRows(ByteWriter out, long fromRow, long endRow) {
    int start = (int) (fromRow - unstored) * width;
    for (int i = start; i < (endRow - unstored) * width; i++) {
      out.writeSigned(recent[i] - (i - start < width ? 0 : recent[i - width]));
    }
  }

  private long[] readRows(ByteReader in, int rows) {
    long[] numbers = new long[(rows + 1) * width];
    for (int i = 0; i < rows * width; i++) {
      numbers[i] = in.readSigned() + (i < width ? 0 : numbers[i - width]);
    }
    return numbers;
  }
}
