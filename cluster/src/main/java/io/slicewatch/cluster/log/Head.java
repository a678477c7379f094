package io.slicewatch.cluster.log;

/**
 * An owner's state after the entries below an offset, all of which are committed. An empty one is
 * that of a new owner.
 */
public record Head(long offset, byte[] state) {
  /** The head of a log without entries. */
  static final Head FIRST = new Head(0, new byte[0]);

  /** Whether it has no state to restore. */
  public boolean isOfNewOwner() {
    return offset == 0 || state.length == 0;
  }

  void restoreInto(LogOwner owner) {
    if (!isOfNewOwner()) {
      owner.restore(state);
    }
  }
}
