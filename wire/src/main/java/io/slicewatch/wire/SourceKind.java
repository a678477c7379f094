package io.slicewatch.wire;

/**
 * Whether a source is a <em>bridge</em>: one that relays events from elsewhere, which do not stop
 * when it does. The order is sent, and stored in spools.
 */
public enum SourceKind {
  /** Its events stop when it does. It may use any lane. */
  PLAIN,
  /** It uses the lane that its name chooses, so that its successor finds what it left. */
  BRIDGE,
  /** A bridge that is waited for on every event type, whichever it has declared. */
  BRIDGE_OF_ANY_TYPE,
  /** It reports the events that a bridge of its name could not take, in that bridge's lane. */
  BESIDE_BRIDGE,
  /**
   * A plain source that acts on an event only once the cluster has answered for it. What it has not
   * sent has not happened, so its silence and its death are no gap.
   */
  ACTS_ONCE_ACCEPTED;

  /** Whether it must use the lane that its name chooses. */
  public boolean hasHomeLane() {
    return isBridge() || this == BESIDE_BRIDGE;
  }

  public boolean isBridge() {
    return this == BRIDGE || this == BRIDGE_OF_ANY_TYPE;
  }
}
