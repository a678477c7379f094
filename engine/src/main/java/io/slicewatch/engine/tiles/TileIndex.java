package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.memory.LargePage;
import io.slicewatch.engine.memory.Memory;
import java.util.function.IntConsumer;

/**
 * Tells in which block of one section of a tile a row is, by its hash or its number. It is off the
 * heap and never changes, so any thread may read it.
 *
 * <p>The hashes' span is cut evenly into blocks of about 32 rows. An index of rows that no {@link
 * TileDirectory} has also keeps 16 bits of each one's hash, its <em>tag</em>.
 *
 * <pre>
 * memory = for each block and for the end: its first row (4) and its offset in the file (4); [tags]
 * </pre>
 */
final class TileIndex {
  private static final int ROWS_IN_A_BLOCK = 32;

  /** A row is then read with a quarter of the copying, for six more bits of memory. */
  private static final int ROWS_IN_A_BLOCK_IN_USE = 8;

  private static final int MOST_BYTES_IN_A_BLOCK = 4096;
  private static final int MOST_GUESSES = 6;

  /** The least and the greatest hash, unsigned. */
  final long first;

  final long last;
  final int rows;
  final int blocks;

  private final int shift;
  private final long scale;
  private final float blocksPerRow;
  private final int storedBytes;
  private final LargePage memory;

  private TileIndex(long first, long last, int rows, long scale, boolean hasTags) {
    this.first = first;
    this.last = last;
    this.rows = rows;
    this.shift = Long.numberOfLeadingZeros(last - first);
    this.scale = scale;
    this.blocks = blockOf(last) + 1;
    this.blocksPerRow = (float) blocks / rows;
    this.storedBytes = (blocks + 1) * Long.BYTES + (hasTags ? rows * Short.BYTES : 0);
    this.memory = LargePage.unaligned(storedBytes + Short.BYTES);
  }

  /** Makes an index for a batch that is not empty, which is yet to be filled. */
  static TileIndex forRowsOf(TileBatch batch, boolean hasTags) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = 0; i < batch.count(); i++) {
      least = Math.min(least, batch.hash(i) ^ Long.MIN_VALUE);
      greatest = Math.max(greatest, batch.hash(i) ^ Long.MIN_VALUE);
    }
    long span = greatest - least;
    double filled =
        Math.max(0.5, (double) (span << Long.numberOfLeadingZeros(span) >>> 1) / Long.MAX_VALUE);
    int rows = batch.count();
    int leastBlocks = rows / (batch.isInUse ? ROWS_IN_A_BLOCK_IN_USE : ROWS_IN_A_BLOCK);
    int blocks = Math.clamp(batch.bytes() / MOST_BYTES_IN_A_BLOCK, leastBlocks, rows);
    return new TileIndex(
        least ^ Long.MIN_VALUE, greatest ^ Long.MIN_VALUE, rows, (long) (blocks / filled), hasTags);
  }

  static TileIndex read(ByteReader in, boolean hasTags) {
    TileIndex index =
        new TileIndex(in.readLong(), in.readLong(), in.readCount(), in.readVarint(), hasTags);
    Memory.write(index.memory.address, in.array(), in.skip(index.storedBytes), index.storedBytes);
    return index;
  }

  void write(ByteWriter out) {
    out.writeLong(first);
    out.writeLong(last);
    out.writeVarint(rows);
    out.writeVarint(scale);
    int at = out.skip(storedBytes);
    Memory.read(memory.address, out.array(), at, storedBytes);
  }

  void setBlock(int block, int firstRow, int offset) {
    Memory.putInt(blockAt(block), firstRow);
    Memory.putInt(blockAt(block) + Integer.BYTES, offset);
  }

  /** The index must have tags, which are set in the rows' order. */
  void setTag(int row, long hash) {
    Memory.putInt(tagAt(row), (char) hash);
  }

  private long blockAt(int block) {
    return memory.address + (long) block * Long.BYTES;
  }

  private long tagAt(int row) {
    return blockAt(blocks + 1) + (long) row * Short.BYTES;
  }

  boolean spans(long hash) {
    return Long.compareUnsigned(hash - first, last - first) <= 0;
  }

  /** The hash must be in the span. */
  int blockOf(long hash) {
    return (int) Math.unsignedMultiplyHigh((hash - first) << shift, scale);
  }

  int firstRow(int block) {
    return Memory.getInt(blockAt(block));
  }

  int offset(int block) {
    return Memory.getInt(blockAt(block) + Integer.BYTES);
  }

  /**
   * Returns a row's block, which is not before one that is given. Rows are spread evenly, so it
   * guesses by their numbers a few times before it halves what is left.
   */
  int blockOfRow(int row, int leastBlock) {
    int low = leastBlock;
    int high = blocks;
    for (int block = low, guesses = 0; ; guesses++) {
      int beyond = row - firstRow(block);
      if (beyond < 0) {
        high = block;
      } else if (row >= firstRow(block + 1)) {
        low = block + 1;
      } else {
        return block;
      }
      block =
          guesses < MOST_GUESSES
              ? Math.clamp(block + (long) (beyond * blocksPerRow), low, high - 1)
              : (low + high) >>> 1;
    }
  }

  /** Gives each row that may have a hash. The index must have tags. */
  void forEachRow(long hash, IntConsumer visitor) {
    if (spans(hash)) {
      int block = blockOf(hash);
      for (int row = firstRow(block), end = firstRow(block + 1); row < end; row++) {
        if ((char) Memory.getInt(tagAt(row)) == (char) hash) {
          visitor.accept(row);
        }
      }
    }
  }

  long memoryBytes() {
    return memory.heldBytes();
  }

  void free() {
    memory.free();
  }
}
