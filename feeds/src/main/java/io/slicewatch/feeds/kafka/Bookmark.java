package io.slicewatch.feeds.kafka;

import org.jspecify.annotations.Nullable;

/**
 * What the cluster keeps with a partition's position, for its next relay.
 *
 * @param recordEpoch the epoch of a leader whose records reach that position, or -1
 * @param leaderEpoch that of the last leader that was seen, or -1
 * @param hasLostLeader whether producers may still be waiting for a leader that has vanished
 */
record Bookmark(int recordEpoch, int leaderEpoch, boolean hasLostLeader) {
  static final Bookmark NONE = new Bookmark(-1, -1, false);

  static Bookmark unpack(@Nullable Long packed) {
    if (packed == null) {
      return NONE;
    }
    int recordEpoch = packed.intValue();
    int leaderEpoch = (int) ((packed & Long.MAX_VALUE) >>> Integer.SIZE) - 1;
    return new Bookmark(recordEpoch, leaderEpoch < 0 ? recordEpoch : leaderEpoch, packed < 0);
  }

  /** Logs hold this, so its layout must not change. */
  long pack() {
    return (hasLostLeader ? Long.MIN_VALUE : 0)
        | ((leaderEpoch + 1L) << Integer.SIZE)
        | Integer.toUnsignedLong(recordEpoch);
  }
}
