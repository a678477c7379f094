package io.slicewatch.emitter.spool;

/**
 * The one word that writers share, which says where the next record goes.
 *
 * <pre>
 * version:20  closed:1  blind:1  chunk:17  offset:25
 * </pre>
 *
 * <p>The offset may run past the chunk's end, by one record for each thread that raced there. The
 * version changes with every compare-and-set, so that a delayed one cannot succeed on a chunk that
 * has since been reused.
 */
final class TailWord {
  static final int CHUNK_BITS = 17;

  /** Events have been dropped without a record since this chunk filled. */
  static final long BLIND = 1L << 42;

  static final long CLOSED = 1L << 43;

  private static final int OFFSET_BITS = 25;
  private static final long VERSION = 1L << 44;

  private TailWord() {}

  static int offset(long tail) {
    return (int) tail & ((1 << OFFSET_BITS) - 1);
  }

  static int chunk(long tail) {
    return (int) (tail >>> OFFSET_BITS) & ((1 << CHUNK_BITS) - 1);
  }

  static boolean has(long tail, long flag) {
    return (tail & flag) != 0;
  }

  static long with(long tail, long flag) {
    return (tail | flag) + VERSION;
  }

  static long movedTo(long tail, int chunk, int offset) {
    return ((tail & -VERSION) + VERSION) | (long) chunk << OFFSET_BITS | offset;
  }
}
