package io.slicewatch.engine.order;

/**
 * Packs an event's small numbers into two of a {@link Batch}'s columns. The widest part of each is
 * on top, so that a column is no wider than its values need.
 *
 * <pre>
 * sender  source, early bound (8 bits), late bound (8), both as {@link PackedBounds}
 * kind    the length of the row, type (as many bits as the batch says), flags (6)
 * </pre>
 */
final class EventHead {
  private static final int BOUND_BITS = 8;
  private static final int BOUND = (1 << BOUND_BITS) - 1;

  private EventHead() {}

  /** Returns the sender of source 0, given the bounds in nanoseconds. */
  static int bounds(int earlyNs, int lateNs) {
    return PackedBounds.pack(earlyNs) << BOUND_BITS | PackedBounds.pack(lateNs);
  }

  static long sender(int source, int bounds) {
    return (long) source << (2 * BOUND_BITS) | bounds;
  }

  static long withSource(long sender, int source) {
    return sender(source, (char) sender);
  }

  static int source(long sender) {
    return (int) (sender >>> (2 * BOUND_BITS));
  }

  static int packedEarly(long sender) {
    return (int) sender >>> BOUND_BITS & BOUND;
  }

  static int packedLate(long sender) {
    return (int) sender & BOUND;
  }

  static long kind(int length, int type, int typeBits, int flags) {
    return ((long) length << typeBits | type) << Batch.FLAG_BITS | flags;
  }

  static int length(long kind, int typeBits) {
    return (int) (kind >>> (Batch.FLAG_BITS + typeBits));
  }

  static int type(long kind, int typeBits) {
    return (int) (kind >>> Batch.FLAG_BITS) & ((1 << typeBits) - 1);
  }

  static int flags(long kind) {
    return (int) kind & ((1 << Batch.FLAG_BITS) - 1);
  }
}
