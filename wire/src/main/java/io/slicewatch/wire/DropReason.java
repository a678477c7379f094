package io.slicewatch.wire;

/** Why an event was not accepted. The order is stored. */
public enum DropReason {
  /** The emitter's buffer was full, or the caller rehearsed that. */
  OVERFLOW,
  /** A value was missing or invalid. */
  MALFORMED,
  /** Its time or tag was over a second ahead of the cluster. */
  FUTURE,
  /** It was older than what has been judged. */
  LATE,
  /** Its time was uncertain by over a second, or its clock was found to have been wrong. */
  CLOCK
}
