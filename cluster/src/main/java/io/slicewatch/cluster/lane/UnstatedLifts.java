package io.slicewatch.cluster.lane;

import io.slicewatch.wire.Protocol;

/**
 * Works out how far causal tags may have raised, or <em>lifted</em>, the times of one emitter's
 * events. It is for emitters of protocol 2, which do not report that.
 *
 * <p>A tag that is ahead of such an emitter's clock lifts its event, and gives the same time to all
 * that follow until the clock gets there. So a record was lifted if it is later than its own
 * arrival, and may have been if it has the time of the record before. It then happened no earlier
 * than the source's last promise, or its last record that was not lifted.
 */
final class UnstatedLifts {
  /** Threads that emit at once get equal times too. So small a lift is inside the usual bound. */
  private static final long LEAST_NS = 1_000_000;

  /** Keeps the whole bound from being a gap, which the emitter's own limit on tags nearly does. */
  private static final long MOST_NS = Protocol.MAX_ERROR_NS - Protocol.V2_ERROR_NS;

  private long previousNs;
  private boolean previousWasLifted;
  private long lastUnliftedNs;

  /**
   * Takes the source's next record, and gives its lift.
   *
   * @param promiseNs a time that the record truly happened after
   */
  long of(long timeNs, long promiseNs, long nowNs) {
    // The first of several equal times may be the lifted one, so it counts only once it is passed.
    if (timeNs > previousNs && !previousWasLifted) {
      lastUnliftedNs = previousNs;
    }
    boolean isLifted = timeNs == previousNs || timeNs > nowNs + Protocol.V2_ERROR_NS;
    long liftNs = timeNs - Math.max(promiseNs + 1 + Protocol.V2_ERROR_NS, lastUnliftedNs);
    previousNs = timeNs;
    previousWasLifted = isLifted && liftNs >= LEAST_NS;
    return previousWasLifted ? Math.min(liftNs, MOST_NS) : 0;
  }
}
