package io.slicewatch.server.net;

import io.slicewatch.wire.Protocol;

/**
 * Gives a lower bound on the age of a timestamp from the wall clock. That clock may have been set
 * or sped up since, so it is compared with one that nobody adjusts. What it has lately gained on
 * that one is taken off, and no age reaches back past a moment at which it was seen to have been
 * set.
 */
final class WallClockAges {
  /** The two clocks must be read within this time of each other. */
  static final long READ_WITHIN_NS = 20_000;

  /** A time daemon makes the wall clock run fast or slow by at most one part in this many. */
  private static final int FASTEST_SLEW = 10;

  /** Gains count from the start of the period before this one, and so ages reach back that far. */
  private static final long PERIOD_NS = 1_000_000_000;

  // A lead is the wall clock's reading less the other's.
  private long lastLeadNs = Long.MIN_VALUE / 2;
  private long lastNs;
  private long periodStartNs;
  private long leastLeadNs;
  private long earlierStartNs;
  private long earlierLeastLeadNs;

  /** Takes the two clocks as they are now. */
  long leastAgeNs(long stampNs, long wallNs, long unadjustedNs) {
    long leadNs = wallNs - unadjustedNs;
    if (Math.abs(leadNs - lastLeadNs) > READ_WITHIN_NS + (unadjustedNs - lastNs) / FASTEST_SLEW) {
      earlierStartNs = periodStartNs = unadjustedNs;
      earlierLeastLeadNs = leastLeadNs = leadNs;
    } else if (lastNs - periodStartNs >= PERIOD_NS) {
      earlierStartNs = periodStartNs;
      earlierLeastLeadNs = leastLeadNs;
      periodStartNs = lastNs;
      leastLeadNs = lastLeadNs;
    }
    lastNs = unadjustedNs;
    lastLeadNs = leadNs;
    leastLeadNs = Math.min(leastLeadNs, leadNs);
    long gainedNs = leadNs - Math.min(leastLeadNs, earlierLeastLeadNs);
    long ageNs = Math.min(wallNs - stampNs - gainedNs, unadjustedNs - earlierStartNs);
    return Math.max(0, ageNs - Protocol.driftNs(ageNs) - 2 * READ_WITHIN_NS);
  }
}
