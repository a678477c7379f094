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

  private long reviewedNs;
  private long workedAtReviewNs;
  private boolean pays;

  AlternateTicks(long nowNs) {
    this.reviewedNs = nowNs;
  }

  /** Takes the time for which the copy has so far been working, or had work waiting. */
  void review(long workedNs, long nowNs) {
    if (nowNs - reviewedNs >= REVIEW_NS) {
      double share = (double) (workedNs - workedAtReviewNs) / (double) (nowNs - reviewedNs);
      pays = share >= LEAST_SHARE && share <= MOST_SHARE;
      reviewedNs = nowNs;
      workedAtReviewNs = workedNs;
    }
  }

  /**
   * Returns how long input that comes now may wait for that of the copy's own tick, or 0 if this is
   * such a tick. If no more comes, the wait ends within that tick.
   */
  long waitNs(boolean takesEvenTicks, long tickNs, long clusterNs) {
    boolean isOwnTick = (clusterNs / tickNs % 2 == 0) == takesEvenTicks;
    return !pays || isOwnTick ? 0 : tickNs - clusterNs % tickNs + tickNs * 3 / 4;
  }
}
