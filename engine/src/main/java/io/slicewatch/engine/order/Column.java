package io.slicewatch.engine.order;

import io.slicewatch.engine.memory.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Numbers in a batch, each as its distance from the least of them, in as many bits as the greatest
 * distance needs. Any one is read with a load and a shift, and no branch.
 *
 * <p>The layout is the least number (8 bytes), the width (1), and the bits, lowest first. Whatever
 * follows a column must be at least 8 bytes long, since words are read whole.
 */
final class Column {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int HEAD_BYTES = Long.BYTES + 1;

  /** A wider number that starts inside a byte would not fit in one word. */
  private static final int MOST_UNALIGNED_BITS = 56;

  private static final int PROBES = 8;

  private final byte[] bytes;
  private final int start;
  private final int bits;
  private final long least;
  private final long mask;

  /** Opens the column at an offset. */
  Column(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.start = offset + HEAD_BYTES;
    this.least = (long) LONG.get(bytes, offset);
    this.bits = bytes[offset + Long.BYTES];
    this.mask = bits == Long.SIZE ? -1L : (1L << bits) - 1;
  }

  long get(int index) {
    long bit = (long) index * bits;
    return least + (((long) LONG.get(bytes, start + (int) (bit >>> 3)) >>> (bit & 7)) & mask);
  }

  /** Reads some numbers into an array, from an index of it on. */
  void read(int from, int count, long[] into, int at) {
    if (bits == 0) {
      Arrays.fill(into, at, at + count, least);
      return;
    }
    long bit = (long) from * bits;
    for (int i = at; i < at + count; i++, bit += bits) {
      into[i] = least + (((long) LONG.get(bytes, start + (int) (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /** Reads the cache lines of some numbers, and returns a sum of no use. */
  int touch(int from, int to) {
    int sum = 0;
    for (int at = end(from), end = end(to); at < end; at += Memory.LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  /**
   * Returns the index of the first of so many rising numbers that is above a value. It probes in
   * several places at once, since the cache misses of a binary search cannot overlap.
   */
  int firstAbove(long value, int count) {
    int low = 0;
    for (int high = count; low < high; ) {
      int step = (high - low) / PROBES + 1;
      int passed = 0;
      for (int probe = low + step - 1; probe < high; probe += step) {
        passed += get(probe) <= value ? step : 0;
      }
      low += passed;
      high = Math.min(high, low + step - 1);
    }
    return low;
  }

  /** The offset after a column of this many numbers. */
  int end(int count) {
    return start + packedBytes(count, bits);
  }

  private static int packedBytes(int count, int bits) {
    return (int) (((long) count * bits + 7) >>> 3);
  }

  /** Collects the numbers of a column. */
  static final class Writer {
    long[] values = new long[64];
    private int count;
    private long least;
    private int bits;

    /** Starts a column, and returns the array in which to put its numbers. */
    long[] start(int count) {
      if (values.length < count) {
        values = new long[Math.max(count, values.length * 2)];
      }
      this.count = count;
      return values;
    }

    /** Chooses the width for the numbers, and returns the column's size in bytes. */
    int measure() {
      long min = count == 0 ? 0 : values[0];
      long max = min;
      for (int i = 0; i < count; i++) {
        min = Math.min(min, values[i]);
        max = Math.max(max, values[i]);
      }
      int needed = Long.SIZE - Long.numberOfLeadingZeros(max - min);
      least = min;
      bits = needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
      return HEAD_BYTES + packedBytes(count, bits);
    }

    /** Writes the measured column, and returns the offset after it. It spoils the next 8 bytes. */
    int write(byte[] target, int offset) {
      LONG.set(target, offset, least);
      target[offset + Long.BYTES] = (byte) bits;
      int at = offset + HEAD_BYTES;
      long pending = 0;
      int pendingBits = 0;
      for (int i = 0; bits != 0 && i < count; i++) {
        pending |= (values[i] - least) << pendingBits;
        LONG.set(target, at, pending);
        int filled = pendingBits + bits;
        at += filled >>> 3;
        pendingBits = filled & 7;
        pending = (pending >>> (filled & ~7)) & ((1L << pendingBits) - 1);
      }
      return offset + HEAD_BYTES + packedBytes(count, bits);
    }
  }
}
