package io.slicewatch.emitter;

/** What became of an event in {@link Event#emit}. An application need not look. */
public enum EmitStatus {
  /** It is in the spool, and will be sent until the cluster answers for it. */
  BUFFERED,
  /** The buffer was full. The cluster is told of the gap. */
  DROPPED,
  /** A value was missing or invalid. The cluster is told of the gap, and the cause is logged. */
  MALFORMED,
  /** Its time or tag was over a second ahead of the cluster. The cluster is told of the gap. */
  FUTURE,
  /** The emitter did not declare its type. The cluster is told of the gap, and it is logged. */
  UNDECLARED,
  /** The emitter is closed. The cluster is told of the gap, if it can still be reached. */
  CLOSED
}
