package io.slicewatch.emitter.spool;

import io.slicewatch.wire.DropReason;

/**
 * The format of a record in the ring.
 *
 * <pre>
 * length:4  shape:4  timeNs:8  causeNs:8  body, padded to 8 bytes
 * </pre>
 *
 * <p>The length is 0 until a writer starts, negative while it writes, and positive once the record
 * is whole. The shape holds the record's kind, its event type and why it was dropped.
 */
public final class Records {
  /** The body is the event's values. */
  public static final int EVENT = 0;

  /** The body is a trace ID and the values. */
  public static final int TRACED = 1;

  /** The body is the values of a dropped event's keys. */
  public static final int LOST = 2;

  /** One dropped event with unknown keys. There is no body. */
  public static final int KEYLESS = 3;

  /** Drops that found no room at all, up to the record's time. The body will hold their number. */
  public static final int BLIND = 4;

  static final int HEADER_BYTES = 24;
  static final int SHAPE = 4;
  static final int TIME = 8;
  static final int CAUSE = 16;

  /** In place of a length: the rest of this chunk is unused. */
  static final int END_OF_CHUNK = Integer.MIN_VALUE;

  /** In a shape: the sender has made the time final. */
  static final int SEALED = 1 << 7;

  /** In a shape: the sender found the event's time or tag to be in the future. */
  static final int FUTURE = 1 << 6;

  private static final DropReason[] REASONS = DropReason.values();

  private Records() {}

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
    return REASONS[shape >> 3 & 3];
  }

  static int align(int bytes) {
    return (bytes + 7) & ~7;
  }
}
