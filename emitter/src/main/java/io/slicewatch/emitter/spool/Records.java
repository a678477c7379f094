package io.slicewatch.emitter.spool;

import io.slicewatch.wire.DropReason;

/**
 * The format of a record in the ring.
 *
 * <pre>
 * length:4  shape:4  timeNs:8  causeNs:8  origin:8  [giver:8]  body, padded to 8 bytes
 * </pre>
 *
 * <p>The length is 0 until a writer starts, negative while it writes, and positive once the record
 * is whole. The shape holds the record's kind, its event type and why it was dropped.
 *
 * <p>The origin says when the event happened, before a tag or an earlier event raised its time: a
 * {@link #moment}, which is negative, or a time. The sender <em>seals</em> a record by making its
 * time final, and then replaces the origin with the error bounds. A spool of version 1 has none. A
 * record that is sealed <em>tentatively</em> has no late bound yet, and keeps its moment instead.
 */
public final class Records {
  /** The body is the event's values. */
  public static final int EVENT = 0;

  /** The body is a trace ID and the values. */
  public static final int TRACED = 1;

  /** The body is the values of a dropped event's keys. */
  public static final int LOST = 2;

  /**
   * One dropped event with unknown keys, a jump of the clock, or a refused time. There is no body.
   */
  public static final int KEYLESS = 3;

  /** Drops that found no room at all, up to the record's time. The body will hold their number. */
  public static final int BLIND = 4;

  /** Greater words in an origin's place hold bounds. */
  public static final long MAX_ORIGIN_NS = (1L << 62) - 1;

  static final int HEADER_BYTES = 32;
  static final int V1_HEADER_BYTES = 24;
  static final int SHAPE = 4;
  static final int TIME = 8;
  static final int CAUSE = 16;
  static final int ORIGIN = 24;

  /** In place of a length: the rest of this chunk is unused. */
  static final int END_OF_CHUNK = Integer.MIN_VALUE;

  /** In a shape of version 1: the sender has made the time final. */
  static final int V1_SEALED = 1 << 7;

  /** In a shape from version 3 on: the giver of the event's tag comes before the body. */
  public static final int HAS_GIVER = 1 << 7;

  /** In a shape: the sender found the event's time or tag to be in the future. */
  static final int FUTURE = 1 << 6;

  /** In the shape of a jump, from version 3 on: the clock was behind, so its promises hold. */
  public static final int WAS_BEHIND = FUTURE;

  private static final DropReason[] REASONS = DropReason.values();

  private static final long MOMENT = Long.MIN_VALUE / 2;

  // A sealed origin, from the top: 01, the early bound's code, the late bound's, the lift. A code
  // is
  // a 6-bit exponent and a 4-bit mantissa.
  private static final int MANTISSA_BITS = 4;
  private static final int CODE_BITS = 10;
  private static final int LIFT_BITS = 42;
  private static final long MAX_BOUND_NS = 1L << 55;

  /** No bound has this code. In the late one's place, it says that a moment is in the lift's. */
  private static final long TENTATIVE = ((1L << CODE_BITS) - 1) << LIFT_BITS;

  /** Such a moment is rounded up to a multiple of this, and comes round again after 52 days. */
  public static final long MOMENT_GRAIN_NS = 1 << 10;

  private Records() {}

  /** Encodes a reading of the monotonic clock so that it cannot be taken for a time. */
  public static long moment(long monotonicNs) {
    return MOMENT + monotonicNs;
  }

  public static long monotonicNs(long moment) {
    return moment - MOMENT;
  }

  /** Rounds a bound up to four significant bits, which is how spools and batches hold it. */
  public static long roundUp(long boundNs) {
    long limitedNs = Math.max(0, Math.min(boundNs, MAX_BOUND_NS));
    long grain = 1L << exponent(limitedNs);
    return (limitedNs + grain - 1) & -grain;
  }

  private static int exponent(long boundNs) {
    return Math.max(0, Long.SIZE - MANTISSA_BITS - Long.numberOfLeadingZeros(boundNs));
  }

  /** Packs two rounded bounds and a lift. */
  static long bounds(long earlyNs, long lateNs, long liftNs) {
    if (liftNs >>> LIFT_BITS != 0) {
      return bounds(roundUp(earlyNs + liftNs), lateNs, 0);
    }
    return (MAX_ORIGIN_NS + 1) | (code(earlyNs) << CODE_BITS | code(lateNs)) << LIFT_BITS | liftNs;
  }

  /** Packs a rounded early bound and a reading of the monotonic clock. */
  static long tentative(long earlyNs, long monotonicNs) {
    long grains = Math.floorDiv(monotonicNs + MOMENT_GRAIN_NS - 1, MOMENT_GRAIN_NS);
    return bounds(earlyNs, 0, liftNs(grains)) | TENTATIVE;
  }

  static boolean isTentative(long origin) {
    return origin > MAX_ORIGIN_NS && (origin & TENTATIVE) == TENTATIVE;
  }

  /** Unpacks that reading, given the same clock's now. */
  static long tentativeMonotonicNs(long origin, long nowNs) {
    long nowGrains = Math.floorDiv(nowNs, MOMENT_GRAIN_NS);
    int unusedBits = Long.SIZE - LIFT_BITS;
    return (nowGrains + ((origin - nowGrains) << unusedBits >> unusedBits)) * MOMENT_GRAIN_NS;
  }

  private static long code(long roundedNs) {
    int exponent = exponent(roundedNs);
    return (long) exponent << MANTISSA_BITS | roundedNs >> exponent;
  }

  private static long decode(long code) {
    return (code & 15) << (code >> MANTISSA_BITS & 63);
  }

  static long earlyNs(long bounds) {
    return decode(bounds >> (LIFT_BITS + CODE_BITS));
  }

  static long lateNs(long bounds) {
    return decode(bounds >> LIFT_BITS);
  }

  static long liftNs(long bounds) {
    return bounds & ((1L << LIFT_BITS) - 1);
  }

  public static int shape(int kind, int schemaIndex) {
    return schemaIndex << 8 | kind;
  }

  public static int shape(int kind, int schemaIndex, DropReason reason) {
    return shape(kind, schemaIndex) | reason.ordinal() << 3;
  }

  static int kind(int shape) {
    return shape & 7;
  }

  static int schemaIndex(int shape) {
    return shape >> 8;
  }

  static DropReason reason(int shape) {
    return REASONS[shape >> 3 & 7];
  }

  static int align(int bytes) {
    return (bytes + 7) & ~7;
  }
}
