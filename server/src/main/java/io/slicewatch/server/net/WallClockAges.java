package io.slicewatch.server.net;

/**
 * Tells how old a stamp of the wall clock is at least. That clock may have been set since, so no
 * age reaches back past a moment at which it was seen to have moved against the monotonic one.
 */
final class WallClockAges {
  /** Reading the two clocks takes less than this, unless the thread is interrupted. */
  private static final long STEADY_WITHIN_NS = 20_000;

  /** A time daemon makes both clocks run fast by at most one part in this many. */
  private static final int FASTEST_SLEW = 10;

  private long leadNs = Long.MIN_VALUE / 2;
  private long steadySinceNs;

  /** Takes the two clocks as they are now, the wall clock read first. */
  long leastAgeNs(long stampNs, long wallNs, long monotonicNs) {
    if (Math.abs(wallNs - monotonicNs - leadNs) > STEADY_WITHIN_NS) {
      leadNs = wallNs - monotonicNs;
      steadySinceNs = monotonicNs;
    }
    long ageNs = Math.min(wallNs - stampNs, monotonicNs - steadySinceNs) - 2 * STEADY_WITHIN_NS;
    return Math.max(0, ageNs - ageNs / FASTEST_SLEW);
  }
}
