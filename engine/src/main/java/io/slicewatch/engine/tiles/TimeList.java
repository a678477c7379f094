package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;

/**
 * The index of one list in a tile: the numbers of its rows that have a field, in order of that
 * time. Times are rounded down to <em>steps</em> from the least, so that each fits 32 bits.
 *
 * <pre>
 * block = { a row's step less the one before, or less the block's first; its number } (varints)
 * index = the field, the least time, the shift, each block's first step, each one's offset and the
 *         last one's end, the last step
 * </pre>
 *
 * @param shift a step is 2 to this many nanoseconds
 * @param firstSteps they never fall, and there is at least one
 */
@SuppressWarnings("ArrayRecordComponent")
record TimeList(
    TimeField field, long leastNs, int shift, long[] firstSteps, int[] offsets, long lastStep) {
  static final int ROWS_IN_A_BLOCK = 512;

  static int shiftFor(long leastNs, long greatestNs) {
    return Math.max(0, Integer.SIZE - Long.numberOfLeadingZeros(greatestNs - leastNs));
  }

  static TimeList read(ByteReader in) {
    TimeField field = TimeField.read(in);
    long leastNs = in.readLong();
    int shift = in.readByte();
    long[] firstSteps = new long[in.readCount()];
    int[] offsets = new int[firstSteps.length + 1];
    Arrays.setAll(firstSteps, _ -> in.readVarint());
    Arrays.setAll(offsets, _ -> in.readCount());
    return new TimeList(field, leastNs, shift, firstSteps, offsets, in.readVarint());
  }

  void write(ByteWriter out) {
    field.write(out);
    out.writeLong(leastNs);
    out.writeByte(shift);
    out.writeVarint(blocks());
    Arrays.stream(firstSteps).forEach(out::writeVarint);
    Arrays.stream(offsets).forEach(out::writeVarint);
    out.writeVarint(lastStep);
  }

  int blocks() {
    return firstSteps.length;
  }

  /** Returns a time's step, or 0 for one before the least. */
  long stepOf(long timeNs) {
    return timeNs <= leastNs ? 0 : (timeNs - leastNs) >>> shift;
  }

  long startNs(long step) {
    return leastNs + (step << shift);
  }

  /** Returns the first block that may have a step or a later one, or {@link #blocks} if none. */
  int blockOf(long step) {
    int block = 0;
    while (block + 1 < blocks() && firstSteps[block + 1] < step) {
      block++;
    }
    return step > lastStep ? blocks() : block;
  }

  long heapBytes() {
    return 112 + 12L * blocks();
  }
}
