package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.wire.Tags;

/** Reads the row of an event in a {@link Batch}, given its flags and where the row starts. */
final class EventRow {
  private static final byte[] FIELDS_OFFSET_BY_FLAGS = new byte[1 << Batch.FLAG_BITS];

  static {
    for (int flags = 0; flags < FIELDS_OFFSET_BY_FLAGS.length; flags++) {
      int traceBytes = (flags & Batch.TRACED) != 0 ? EventBlock.TRACE_ID_BYTES : 0;
      FIELDS_OFFSET_BY_FLAGS[flags] = (byte) (traceOffset(flags) + traceBytes);
    }
  }

  private EventRow() {}

  private static int tagOffset(int flags) {
    return (flags & Batch.ODD_BOUNDS) != 0 ? Long.BYTES : 0;
  }

  private static int originalTimeOffset(int flags) {
    return tagOffset(flags) + ((flags & Batch.TAGGED) != 0 ? 2 * Long.BYTES : 0);
  }

  private static int traceOffset(int flags) {
    return originalTimeOffset(flags) + ((flags & EventBlock.LATE) != 0 ? Long.BYTES : 0);
  }

  /** How far into a row its fields start. */
  static int fieldsOffset(int flags) {
    return FIELDS_OFFSET_BY_FLAGS[flags];
  }

  /** Returns the early bound, given what its column has. */
  static int earlyNs(byte[] bytes, int row, int flags, int packed) {
    return (flags & Batch.ODD_BOUNDS) == 0
        ? PackedBounds.unpack(packed)
        : (int) (longAt(bytes, row) >>> 32);
  }

  /** Returns the late bound, given what its column has. */
  static int lateNs(byte[] bytes, int row, int flags, int packed) {
    return (flags & Batch.ODD_BOUNDS) == 0 ? PackedBounds.unpack(packed) : (int) longAt(bytes, row);
  }

  /** Gives the event that was last added to a block its bounds, and all else that its row has. */
  static void complete(EventBlock block, int row, int flags, int earlyNs, int lateNs) {
    int event = block.size() - 1;
    byte[] bytes = block.bytes(event);
    int tagAt = row + tagOffset(flags);
    long tagNs = (flags & Batch.TAGGED) != 0 ? longAt(bytes, tagAt) : Tags.NONE;
    block.setTiming(event, earlyNs, lateNs, tagNs);
    if (flags == 0) {
      return;
    }
    if ((flags & Batch.TAGGED) != 0) {
      block.setTagGiver(event, longAt(bytes, tagAt + Long.BYTES));
    }
    if ((flags & Batch.INHERITED) != 0) {
      block.markTagInherited(event);
    }
    if ((flags & EventBlock.LOST) != 0) {
      block.markLost(event);
    }
    if ((flags & EventBlock.LATE) != 0) {
      block.markLate(event, longAt(bytes, row + originalTimeOffset(flags)));
    }
    if ((flags & Batch.TRACED) != 0) {
      block.setTraceOffset(event, row + traceOffset(flags));
    }
  }

  private static long longAt(byte[] bytes, int offset) {
    return new ByteReader(bytes, offset, Long.BYTES).readLong();
  }
}
