package io.slicewatch.wire;

/**
 * Writes a block of records, whose times never decrease. {@link EventCursor} reads it.
 *
 * <pre>
 * record  = [timing]  head:varint  time:varint  body
 * timing  = 0x80 + flags  0x00  [earlyNs:varint lateNs:varint]  [liftNs:varint]  [tag]
 * tag     = ageNs:varint  [giver:8]
 * head    = schema index * 4 + kind
 * kind 0    an event               values
 * kind 1    an event in a trace    traceId:16  values
 * kind 2    a lost event           reason:1  the values of its keys
 * kind 3    an unknown stretch     reason:1  durationNs:varint  events:varint
 * </pre>
 *
 * <p>A time is added to the previous record's, or to 0. A stretch's head has its schema index plus
 * one, or 0 when it may hold any of the source's types. The next record's time counts from the
 * stretch's end.
 *
 * <p>A timing's first two bytes are no valid varint, so a block of protocol 2 is a block without
 * any. The error bound holds for the rest of the block. The lift and the tag are one record's.
 *
 * <p>Each method writes up to a record's values and returns the offset at which the caller puts
 * them.
 */
public final class BlockWriter {
  /** The most that a record takes besides its values. */
  public static final int MAX_OVERHEAD_BYTES = 88;

  static final int EVENT = 0;
  static final int TRACED = 1;
  static final int LOST = 2;
  static final int UNKNOWN = 3;

  static final int TIMING = 0x80;
  static final int HAS_BOUND = 1;
  static final int HAS_LIFT = 2;
  static final int HAS_TAG = 4;
  static final int HAS_GIVER = 8;

  private long previousNs;
  private long earlyNs;
  private long lateNs;
  private boolean boundChanged;
  private long liftNs;
  private long tagNs;
  private long tagGiver;

  /** Starts a new block, whose records have no error until {@link #bound} is called. */
  public void reset() {
    previousNs = 0;
    earlyNs = 0;
    lateNs = 0;
    boundChanged = false;
    cause(0, Tags.NONE, Tags.NOBODY);
  }

  /**
   * Says that the next records truly happened at most {@code earlyNs} before their times and {@code
   * lateNs} after. It takes bytes only when it changes.
   */
  public BlockWriter bound(long earlyNs, long lateNs) {
    boundChanged |= earlyNs != this.earlyNs || lateNs != this.lateNs;
    this.earlyNs = earlyNs;
    this.lateNs = lateNs;
    return this;
  }

  /**
   * Describes the next record alone.
   *
   * @param liftNs how far its time was raised, which adds to its early bound
   * @param tagNs its causal tag, or {@link Tags#NONE}. One too old to decide a race is left out
   * @param tagGiver its giver. A tag of {@link Tags#NOBODY} decides no race either
   */
  public BlockWriter cause(long liftNs, long tagNs, long tagGiver) {
    this.liftNs = liftNs;
    this.tagNs = tagGiver == Tags.NOBODY ? Tags.NONE : tagNs;
    this.tagGiver = tagGiver;
    return this;
  }

  public int event(byte[] target, int offset, int schemaIndex, long timeNs) {
    return head(target, offset, schemaIndex, EVENT, timeNs);
  }

  /** Starts an event whose values the caller precedes with the 16 bytes of a trace ID. */
  public int tracedEvent(byte[] target, int offset, int schemaIndex, long timeNs) {
    return head(target, offset, schemaIndex, TRACED, timeNs);
  }

  public int lost(byte[] target, int offset, int schemaIndex, long timeNs, DropReason reason) {
    return Varints.write(reason.ordinal(), target, head(target, offset, schemaIndex, LOST, timeNs));
  }

  /**
   * Writes a whole record for events of which nothing more is known.
   *
   * @param schemaIndex their type, or -1 for any of the source's
   */
  public int unknown(
      byte[] target,
      int offset,
      int schemaIndex,
      long fromNs,
      long untilNs,
      long events,
      DropReason reason) {
    offset = head(target, offset, schemaIndex + 1, UNKNOWN, fromNs);
    offset = Varints.write(reason.ordinal(), target, offset);
    offset = Varints.write(advanceTo(untilNs), target, offset);
    return Varints.write(events, target, offset);
  }

  /**
   * Writes a whole record for a time or tag that the source refused as too far ahead. It is a
   * stretch of any type with the reason future, and has that time in place of its events.
   */
  public int refusedTime(byte[] target, int offset, long timeNs, long refusedNs) {
    return unknown(target, offset, -1, timeNs, timeNs, refusedNs, DropReason.FUTURE);
  }

  private int head(byte[] target, int offset, int index, int kind, long timeNs) {
    if (boundChanged || (liftNs | tagNs) != 0) {
      offset = timing(target, offset, timeNs);
    }
    return Varints.write(
        advanceTo(timeNs), target, Varints.write(index << 2 | kind, target, offset));
  }

  private int timing(byte[] target, int offset, long timeNs) {
    long tagAgeNs = timeNs - tagNs;
    boolean tagMatters =
        tagNs > 0 && tagAgeNs > 0 && tagAgeNs <= Protocol.MAX_ERROR_NS + earlyNs + liftNs;
    int end =
        writeTiming(
            target,
            offset,
            boundChanged,
            earlyNs,
            lateNs,
            liftNs,
            tagMatters ? tagAgeNs : 0,
            tagMatters ? tagGiver : Tags.NOBODY);
    boundChanged = false;
    cause(0, Tags.NONE, Tags.NOBODY);
    return end;
  }

  /** Writes the parts of a timing that are present, which may be nothing at all. */
  static int writeTiming(
      byte[] target,
      int offset,
      boolean hasBound,
      long earlyNs,
      long lateNs,
      long liftNs,
      long tagAgeNs,
      long tagGiver) {
    int flags =
        (hasBound ? HAS_BOUND : 0)
            | (liftNs != 0 ? HAS_LIFT : 0)
            | (tagAgeNs != 0 ? HAS_TAG : 0)
            | (tagGiver != Tags.NOBODY ? HAS_GIVER : 0);
    if (flags == 0) {
      return offset;
    }
    target[offset++] = (byte) (TIMING | flags);
    target[offset++] = 0;
    if (hasBound) {
      offset = Varints.write(lateNs, target, Varints.write(earlyNs, target, offset));
    }
    if (liftNs != 0) {
      offset = Varints.write(liftNs, target, offset);
    }
    if (tagAgeNs != 0) {
      offset = Varints.write(tagAgeNs, target, offset);
    }
    if (tagGiver != Tags.NOBODY) {
      BigEndian.putLong(target, offset, tagGiver);
      offset += Long.BYTES;
    }
    return offset;
  }

  private long advanceTo(long timeNs) {
    if (timeNs < previousNs) {
      throw new IllegalArgumentException("time goes back from " + previousNs + " to " + timeNs);
    }
    long elapsedNs = timeNs - previousNs;
    previousNs = timeNs;
    return elapsedNs;
  }
}
