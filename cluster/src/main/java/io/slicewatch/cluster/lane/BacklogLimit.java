package io.slicewatch.cluster.lane;

import java.util.ArrayDeque;

/**
 * Limits how far, in event time, a lane may accept events ahead of its shards.
 *
 * <p>All that is accepted must be checked before any later alert, and one second of a surge is
 * several seconds of work. So the window of 5 s shrinks, to no less than 2 s, until it holds only
 * as many bytes as the shards have been seen to check in 5 s. A steady load keeps the whole window,
 * even while the shards stand still.
 */
final class BacklogLimit {
  static final long WINDOW_NS = 5_000_000_000L;

  /** Shards would wait for input with less. */
  private static final long LEAST_WINDOW_NS = 2_000_000_000L;

  /** This much is little work for any shards, and is always let in. */
  private static final long LEAST_BYTES = 8L << 20;

  private static final long PERIOD_NS = 1_000_000_000;

  /** What is left of the shards' best pace after a period in which they were slower. */
  private static final double FADING = 0.98;

  private static final int MOST_MARKS = 1000;

  private record Mark(long frontierNs, long writtenBytes) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private Mark taken;
  private long periodStartNs;
  private long periodStartBytes;
  private double bestBytesPerNs;

  BacklogLimit(long frontierNs) {
    taken = new Mark(frontierNs, 0);
    periodStartNs = frontierNs;
  }

  /** Takes stock, and gives the window. */
  long windowNs(long frontierNs, long writtenBytes, long takenNs, long nowNs) {
    if (marks.size() < MOST_MARKS && (marks.isEmpty() || marks.getLast().frontierNs < frontierNs)) {
      marks.add(new Mark(frontierNs, writtenBytes));
    }
    while (!marks.isEmpty() && marks.getFirst().frontierNs <= takenNs) {
      taken = marks.removeFirst();
    }
    if (nowNs - periodStartNs >= PERIOD_NS) {
      double pace =
          (double) (taken.writtenBytes - periodStartBytes) / (double) (nowNs - periodStartNs);
      bestBytesPerNs = pace == 0 ? bestBytesPerNs : Math.max(pace, FADING * bestBytesPerNs);
      periodStartNs = nowNs;
      periodStartBytes = taken.writtenBytes;
    }
    long waitingBytes = writtenBytes - taken.writtenBytes;
    if (waitingBytes <= LEAST_BYTES) {
      return WINDOW_NS;
    }
    double share = bestBytesPerNs * WINDOW_NS / (double) waitingBytes;
    return Math.clamp(
        (long) (share * (double) (frontierNs - taken.frontierNs)), LEAST_WINDOW_NS, WINDOW_NS);
  }
}
