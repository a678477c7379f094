package io.slicewatch.wire;

/**
 * Writes a block of records, whose times never decrease. {@link EventCursor} reads it.
 *
 * <pre>
 * record  = head:varint  time:varint  body      the time is added to the previous record's, or to 0
 * head    = schema index * 4 + kind
 * kind 0    an event               values
 * kind 1    an event in a trace    traceId:16  values
 * kind 2    a lost event           reason:1  the values of its keys
 * kind 3    an unknown stretch     reason:1  durationNs:varint  events:varint
 * </pre>
 *
 * <p>A stretch's head has its schema index plus one, or 0 when it may hold any of the source's
 * types. The next record's time counts from the stretch's end.
 *
 * <p>Each method writes up to a record's values and returns the offset at which the caller puts
 * them.
 */
public final class BlockWriter {
  /** The most that a record takes besides its values. */
  public static final int MAX_OVERHEAD_BYTES = 40;

  static final int EVENT = 0;
  static final int TRACED = 1;
  static final int LOST = 2;
  static final int UNKNOWN = 3;

  private long previousNs;

  /** Starts a new block. */
  public void reset() {
    previousNs = 0;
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

  private int head(byte[] target, int offset, int index, int kind, long timeNs) {
    return Varints.write(
        advanceTo(timeNs), target, Varints.write(index << 2 | kind, target, offset));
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
