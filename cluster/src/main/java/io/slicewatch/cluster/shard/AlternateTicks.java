package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/**
 * Has busy twins check on alternate ticks of the feeds. Each then takes half as many passes, twice
 * as long, and whichever has its turn raises the verdicts that are due. A pass has costs that do
 * not grow with its length: its surroundings, and every rule's cold state. See
 * journal/event-cost.md.
 */
final class AlternateTicks {
  private static final long REVIEW_NS = TimeUnit.SECONDS.toNanos(1);

  /** A copy that works for less of its time has nothing worth saving. */
  private static final double LEAST_SHARE = 0.02;

  /** With more, the longer passes would delay alerts by over a third of a tick. */
  private static final double MOST_SHARE = 0.33;

  /** With bounds that add up to this, the surroundings of a tick are about twice its length. */
  private static final long WIDE_BOUNDS_NS = TimeUnit.MILLISECONDS.toNanos(80);

  /** One badly timed source widens the bounds for fewer reviews than this. */
  private static final int WIDE_REVIEWS = 5;

  /** Under wide bounds, ticks in which neither twin checks make a pass up to this long. */
  private static final long WIDE_PASS_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private long reviewedNs;
  private long workedAtReviewNs;
  private int wideReviews;
  private boolean pays;

  AlternateTicks(long nowNs) {
    this.reviewedNs = nowNs;
  }

  /**
   * Takes the end of a turn.
   *
   * @param workedNs for how long the copy has so far been working, or had work waiting
   * @param boundsNs the widest early and late bounds around its cut, added up
   */
  void review(long workedNs, long boundsNs, long nowNs) {
    wideReviews = boundsNs < WIDE_BOUNDS_NS ? 0 : wideReviews;
    if (nowNs - reviewedNs >= REVIEW_NS) {
      double share = (double) (workedNs - workedAtReviewNs) / (double) (nowNs - reviewedNs);
      wideReviews = Math.min(wideReviews + 1, WIDE_REVIEWS);
      pays = share >= LEAST_SHARE && (share <= MOST_SHARE || wideReviews == WIDE_REVIEWS);
      reviewedNs = nowNs;
      workedAtReviewNs = workedNs;
    }
  }

  /**
   * Returns how long input that comes now may wait for that of the copy's own tick, or 0 if this is
   * such a tick. If no more comes, the wait ends within that tick.
   */
  long waitNs(boolean isFirstTwin, long tickNs, long clusterNs) {
    long ticks = wideReviews == WIDE_REVIEWS ? Math.max(1, WIDE_PASS_NS / tickNs / 2) : 1;
    long passNs = 2 * ticks * tickNs;
    long sinceOwnNs = (clusterNs + (isFirstTwin ? 0 : passNs / 2)) % passNs;
    return !pays || sinceOwnNs < tickNs ? 0 : passNs - sinceOwnNs + tickNs * 3 / 4;
  }
}
