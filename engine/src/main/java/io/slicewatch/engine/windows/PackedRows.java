package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.wire.Varints;

/**
 * Rows of up to seven numbers, in bytes that are read and added to without being decoded. Each
 * number after the first row is its difference from the one there, in as many bytes as its column
 * needs.
 *
 * <pre>
 * rows = for each column, the sizes of its first number and of its differences (4 bits each),
 *        the first row, the other rows
 * </pre>
 *
 * Numbers are read as whole words, so the array must have {@link #SPARE_BYTES} after the rows. The
 * sizes and offsets here have one byte for each column.
 */
final class PackedRows {
  static final int SPARE_BYTES = Long.BYTES;

  private static final long LOW_HALVES = 0x0F0F_0F0F_0F0F_0F0FL;

  /** A product with this has in each byte the sum of the lower bytes. */
  private static final long SUM_OF_LOWER = 0x0101_0101_0101_0100L;

  private final byte[] bytes;
  private final int start;
  private final int columns;
  private final long firstSizes;
  private final long sizes;
  private final int rowBytes;

  /** Where the second row starts, and where the last ends. */
  private final int secondAt;

  private final int end;

  /** Views the next rows of a reader, of which there is at least one. */
  PackedRows(ByteReader in, int columns, int count) {
    this.bytes = in.array();
    this.start = in.skip(columns);
    this.columns = columns;
    long both = Bytes.getLong(bytes, start) & ~(-1L << (Byte.SIZE * columns));
    this.firstSizes = both & LOW_HALVES;
    this.sizes = (both >>> 4) & LOW_HALVES;
    this.rowBytes = offset(sizes, columns);
    in.skip(offset(firstSizes, columns));
    this.secondAt = in.skip((count - 1) * rowBytes);
    this.end = in.position();
  }

  long get(int row, int column) {
    long first = read(start + columns, firstSizes, column);
    return row == 0 ? first : first + read(secondAt + (row - 1) * rowBytes, sizes, column);
  }

  private long read(int rowAt, long rowSizes, int column) {
    int size = size(rowSizes, column);
    return size == 0 ? 0 : shortened(Bytes.getLong(bytes, rowAt + offset(rowSizes, column)), size);
  }

  /**
   * Writes these rows and then the first rows of an array. If those need larger sizes it writes
   * nothing, and returns false.
   */
  boolean writeWith(long[] more, int moreRows, ByteWriter out) {
    int before = out.size();
    out.writeRaw(bytes, start, end - start);
    for (int row = 0; row < moreRows; row++) {
      for (int column = 0; column < columns; column++) {
        long difference = more[row * columns + column] - get(0, column);
        if (difference != shortened(difference, size(sizes, column))) {
          out.truncate(before);
          return false;
        }
        write(difference, size(sizes, column), out);
      }
    }
    return true;
  }

  /**
   * Writes the rows that lie between two places of an array.
   *
   * @param spareBits by how many bits the differences of later rows may be longer and still fit
   */
  static void write(long[] numbers, int from, int end, int columns, int spareBits, ByteWriter out) {
    long sizes = 0;
    for (int column = 0; column < columns; column++) {
      long first = numbers[from + column];
      long spread = 0;
      for (int at = from + column; at < end; at += columns) {
        spread |= Varints.zigzag(numbers[at] - first);
      }
      int size = sizeOf(spread, spareBits);
      sizes |= (long) size << (Byte.SIZE * column);
      out.writeByte(size << 4 | sizeOf(Varints.zigzag(first), 0));
    }
    for (int at = from; at < from + columns; at++) {
      write(numbers[at], sizeOf(Varints.zigzag(numbers[at]), 0), out);
    }
    for (int at = from + columns; at < end; at += columns) {
      for (int column = 0; column < columns; column++) {
        write(numbers[at + column] - numbers[from + column], size(sizes, column), out);
      }
    }
  }

  private static void write(long number, int size, ByteWriter out) {
    if (size > 0) {
      out.writeLong(number);
      out.truncate(out.size() - Long.BYTES + size);
    }
  }

  private static int sizeOf(long zigzag, int spareBits) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(zigzag) + spareBits;
    return zigzag == 0 ? 0 : Math.min(Long.BYTES, Math.ceilDiv(bits, Byte.SIZE));
  }

  /** The signed number in a word's lowest bytes. */
  private static long shortened(long word, int size) {
    return size == 0 ? 0 : (word << (-Byte.SIZE * size)) >> (-Byte.SIZE * size);
  }

  private static int size(long sizes, int column) {
    return (int) (sizes >>> (Byte.SIZE * column)) & 0xFF;
  }

  private static int offset(long sizes, int column) {
    return size(sizes * SUM_OF_LOWER, column);
  }
}
