package io.slicewatch.engine.tiles;

import static io.slicewatch.engine.memory.Memory.LINE_BYTES;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.memory.LargePage;
import io.slicewatch.engine.memory.Memory;
import java.util.function.IntConsumer;

/**
 * Tells which rows of one section of a tile may have a hash, and in which block each is. It is off
 * the heap and never changes, so any thread may read it.
 *
 * <p>The hashes' span is cut evenly into blocks of about two dozen rows. Memory has a cache line
 * for each block, with the low 16 bits of each row's hash, its <em>print</em>: under 3 bytes a row.
 * A Bloom filter would be smaller, but could not name the row. So it would send a key whose row has
 * left to the disk, again and again.
 *
 * <pre>
 * memory       = a line for each block and for the end, the prints that fit no line
 * line         = the first row (4), its offset in the file (4), up to 28 prints
 * crowded line = the same, with the top bit of the first row set, 26 prints, and where the others
 *                start among those that fit no line (4), with the top bit set if they are over 16
 * </pre>
 */
final class TileIndex {
  private static final int ROWS_IN_A_BLOCK = 23;
  private static final int MOST_BYTES_IN_A_BLOCK = 4096;
  private static final int PRINTS_AT = 2 * Integer.BYTES;
  private static final int MORE_AT = LINE_BYTES - Integer.BYTES;
  private static final int PRINTS_IN_A_LINE = (LINE_BYTES - PRINTS_AT) / Short.BYTES;
  private static final int PRINTS_IN_A_CROWDED_LINE = (MORE_AT - PRINTS_AT) / Short.BYTES;

  /** So much of a crowded line's other prints is compared at once. */
  private static final int WINDOW_BYTES = 32;

  private static final int MOST_GUESSES = 6;

  private static final long LANES = 0x0001_0001_0001_0001L;

  /** The least and the greatest hash, unsigned. */
  final long first;

  final long last;
  final int rows;
  final int blocks;

  private final int shift;
  private final long scale;
  private final float blocksPerRow;
  private final LargePage memory;
  private final long lines;
  private final long morePrints;

  /** How many prints fit no line. It grows only while the index is being filled. */
  private int moreCount;

  private TileIndex(long first, long last, int rows, long scale, int mostMore) {
    this.first = first;
    this.last = last;
    this.rows = rows;
    this.shift = Long.numberOfLeadingZeros(last - first);
    this.scale = scale;
    this.blocks = blockOf(last) + 1;
    this.blocksPerRow = (float) blocks / rows;
    this.memory = new LargePage((blocks + 1) * LINE_BYTES + mostMore * Short.BYTES + WINDOW_BYTES);
    this.lines = memory.address;
    this.morePrints = line(blocks + 1);
  }

  /** Makes an index for a batch that is not empty, which is yet to be filled. */
  static TileIndex forRowsOf(TileBatch batch) {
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
    int blocks = Math.clamp(batch.bytes() / MOST_BYTES_IN_A_BLOCK, rows / ROWS_IN_A_BLOCK, rows);
    return new TileIndex(
        least ^ Long.MIN_VALUE, greatest ^ Long.MIN_VALUE, rows, (long) (blocks / filled), rows);
  }

  static TileIndex read(ByteReader in) {
    int more = in.readCount();
    TileIndex index =
        new TileIndex(in.readLong(), in.readLong(), in.readCount(), in.readVarint(), more);
    index.moreCount = more;
    Memory.write(index.lines, in.array(), in.skip(index.storedBytes()), index.storedBytes());
    return index;
  }

  void write(ByteWriter out) {
    out.writeVarint(moreCount);
    out.writeLong(first);
    out.writeLong(last);
    out.writeVarint(rows);
    out.writeVarint(scale);
    int at = out.skip(storedBytes());
    Memory.read(lines, out.array(), at, storedBytes());
  }

  private int storedBytes() {
    return (blocks + 1) * LINE_BYTES + moreCount * Short.BYTES;
  }

  void setBlock(int block, int firstRow, int count, int offset) {
    boolean isCrowded = count > PRINTS_IN_A_LINE;
    Memory.putInt(line(block), isCrowded ? firstRow | Integer.MIN_VALUE : firstRow);
    Memory.putInt(line(block) + Integer.BYTES, offset);
    if (isCrowded) {
      int more = count - PRINTS_IN_A_CROWDED_LINE;
      Memory.putInt(
          line(block) + MORE_AT,
          more * Short.BYTES > WINDOW_BYTES ? moreCount | Integer.MIN_VALUE : moreCount);
      moreCount += more;
    }
  }

  /** Sets a row of a block that has been set. */
  void setRow(int block, int row, long hash) {
    long print = printAt(line(block), row - firstRow(block));
    Memory.putByte(print, (byte) hash);
    Memory.putByte(print + 1, (byte) (hash >>> Byte.SIZE));
  }

  boolean spans(long hash) {
    return Long.compareUnsigned(hash - first, last - first) <= 0;
  }

  /** The hash must be in the span. */
  int blockOf(long hash) {
    return (int) Math.unsignedMultiplyHigh((hash - first) << shift, scale);
  }

  /** Returns the address of a block's line. */
  long line(int block) {
    return lines + (long) block * LINE_BYTES;
  }

  static int oneIfCrowded(long line) {
    return Memory.getInt(line) >>> 31;
  }

  /** Returns the address of the first print that a crowded line has no room for. */
  long morePrintsOf(long line) {
    return morePrints + (long) (Memory.getInt(line + MORE_AT) & Integer.MAX_VALUE) * Short.BYTES;
  }

  private long printAt(long line, int index) {
    return index >= PRINTS_IN_A_CROWDED_LINE && oneIfCrowded(line) == 1
        ? morePrintsOf(line) + (long) (index - PRINTS_IN_A_CROWDED_LINE) * Short.BYTES
        : line + PRINTS_AT + (long) index * Short.BYTES;
  }

  int firstRow(int block) {
    return Memory.getInt(line(block)) & Integer.MAX_VALUE;
  }

  int offset(int block) {
    return Memory.getInt(line(block) + Integer.BYTES);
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

  /** Is false if none of the prints in a line itself is a hash's. */
  static boolean lineMayHave(long line, long hash) {
    return mayHave(line + PRINTS_AT, LINE_BYTES - PRINTS_AT, hash);
  }

  /** The same of the prints that a crowded line has no room for. */
  boolean moreMayHave(long line, long hash) {
    return Memory.getInt(line + MORE_AT) < 0 || mayHave(morePrintsOf(line), WINDOW_BYTES, hash);
  }

  private static boolean mayHave(long prints, int bytes, long hash) {
    long wanted = (hash & 0xFFFF) * LANES;
    long zeros = 0;
    for (int at = 0; at < bytes; at += Long.BYTES) {
      long difference = Memory.getLong(prints + at) ^ wanted;
      zeros |= (difference - LANES) & ~difference;
    }
    return (zeros & (LANES << 15)) != 0;
  }

  /** Gives each row that may have a hash. */
  void forEachRow(long hash, IntConsumer visitor) {
    if (spans(hash)) {
      int block = blockOf(hash);
      long line = line(block);
      int firstRow = firstRow(block);
      int count = firstRow(block + 1) - firstRow;
      int inLine = oneIfCrowded(line) == 1 ? PRINTS_IN_A_CROWDED_LINE : count;
      forEachMatch(line + PRINTS_AT, inLine, hash, firstRow, visitor);
      if (inLine < count) {
        forEachMatch(morePrintsOf(line), count - inLine, hash, firstRow + inLine, visitor);
      }
    }
  }

  /** Compares four prints at a time, and may read up to three past the last. */
  private static void forEachMatch(
      long prints, int count, long hash, int firstRow, IntConsumer visitor) {
    long wanted = (hash & 0xFFFF) * LANES;
    long low = 0x7FFF * LANES;
    for (int at = 0; at < count; at += Long.BYTES / Short.BYTES) {
      long difference = Memory.getLong(prints + (long) at * Short.BYTES) ^ wanted;
      for (long zeros = ~(((difference & low) + low) | difference | low);
          zeros != 0;
          zeros &= zeros - 1) {
        int index = at + Long.numberOfTrailingZeros(zeros) / Short.SIZE;
        if (index < count) {
          visitor.accept(firstRow + index);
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
