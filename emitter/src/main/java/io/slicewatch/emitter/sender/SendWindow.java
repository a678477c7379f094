package io.slicewatch.emitter.sender;

/**
 * How many unacknowledged bytes a source may have in flight. Backpressure shrinks it and
 * acknowledgements grow it, so an overloaded lane is not sent the same megabytes again and again.
 */
final class SendWindow {
  private static final int MIN_BYTES = 2 << 10;
  private static final int MAX_BYTES = 16 << 20;

  private int bytes = MAX_BYTES / 4;

  /** Returns the size of the next block, which is 0 or less if the window is used up. */
  int nextBlockBytes(long bytesInFlight) {
    return (int) Math.min(Outbox.BLOCK_BYTES, bytes - bytesInFlight);
  }

  boolean isHalfUsed(long bytesInFlight) {
    return bytesInFlight >= bytes / 2;
  }

  boolean canGrow() {
    return bytes < MAX_BYTES;
  }

  void grow() {
    bytes = Math.min(MAX_BYTES, 2 * bytes);
  }

  /** Falls to a quarter of what was really in flight when the lane pushed back. */
  void shrink(long bytesInFlight) {
    bytes = (int) Math.max(MIN_BYTES, Math.min(bytes, bytesInFlight) / 4);
  }
}
