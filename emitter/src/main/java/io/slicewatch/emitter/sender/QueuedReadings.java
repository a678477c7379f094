package io.slicewatch.emitter.sender;

import io.slicewatch.wire.ClockReading;

/**
 * Finds the readings of the cluster's clock that were slow because they waited behind a busy
 * source's records, or those of others like it. Such a reading would give the next records bounds
 * as wide as its wait, and so make them dearer to check, just when the cluster is short of time.
 *
 * <p>Without it those records wait, so the queues empty, and a later reading is quick.
 */
final class QueuedReadings {
  /** Frames are this large only while a source is busy, or has a backlog. */
  private static final int LARGE_FRAME_BYTES = Outbox.BLOCK_BYTES / 4;

  /** After this long without a quick one, slow readings must do. */
  private static final long PATIENCE_NS = 3_000_000_000L;

  private boolean wasLastSpoilt;
  private long spoiltSinceNs;
  private long largeFrameNs;
  private boolean hasSentLargeFrame;

  void sent(int bytes, long nowNs) {
    if (bytes >= LARGE_FRAME_BYTES) {
      largeFrameNs = nowNs;
      hasSentLargeFrame = true;
    }
  }

  /** Takes an answer, and tells whether to go without it, given how well the time is known. */
  boolean spoils(ClockReading reading, long errorNs, long nowNs) {
    long tripNs = nowNs - reading.stampNs() - (reading.sentNs() - reading.receivedNs());
    boolean isSpoilt =
        hasSentLargeFrame
            && nowNs - largeFrameNs < PATIENCE_NS
            && (tripNs - ClockHistory.SHORTEST_STOP_NS) / 2 > errorNs;
    spoiltSinceNs = wasLastSpoilt ? spoiltSinceNs : nowNs;
    wasLastSpoilt = isSpoilt;
    return isSpoilt && nowNs - spoiltSinceNs < PATIENCE_NS;
  }
}
