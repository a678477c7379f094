package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a twin stops altogether, since the copy that leads it is working off a backlog. It
 * then takes no input and no turns. Giving way on its own node is not enough: twins that are level
 * share the feeds' cursor, so the leader would wait for the twin's input to be taken.
 *
 * <p>The leader may be the slower of the two. So a twin that costs little never pauses. And once
 * the leader has had time to start, the pause lasts only while it gains or holds its ground, on a
 * node that has been short of CPU.
 */
final class TwinPause {
  /** A failover makes alerts later than usual by less than this. */
  private static final long LATE_NS = TimeUnit.SECONDS.toNanos(3);

  static final long PROMPT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** After a stall, lanes wait for their sources for some seconds, and the lag still grows. */
  private static final long GRACE_NS = TimeUnit.SECONDS.toNanos(8);

  /**
   * Leaders only keep pace while the lanes take their backlog. A twin that woke then would halve
   * its leader's memory, and neither would gain. So the first lag may grow by this part of itself.
   */
  private static final int LOSS_PARTS = 3;

  private static final long REVIEW_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long LEAST_GAIN_NS = REVIEW_NS / 5;

  /** A twin that keeps up on less of a core has nothing worth giving. */
  private static final double LEAST_CORES = 0.03;

  private static final long MEASURED_NS = TimeUnit.SECONDS.toNanos(2);

  private long measuredFromNs = Long.MIN_VALUE / 2;
  private long measuredFromCpuNs;
  private boolean isBusy;

  private boolean isLeaderLate;
  private boolean wasCpuShort;
  private boolean isInGrace;
  private boolean getsOn;

  /** After a stall the CPU is sure to be short, so the twin need not wait to see that. */
  private boolean followsStall;

  /** Whether the leader has had no input lately, so that its catch-up has yet to start. */
  private boolean stoodStill;

  private long startedNs;
  private long lagAtStartNs;
  private long reviewedNs;
  private long lagAtReviewNs;

  /** Takes the event time that the twin has reached, and all the CPU time that it has used. */
  void turned(long reachedNs, long cpuNs) {
    if (reachedNs - measuredFromNs >= MEASURED_NS) {
      isBusy = cpuNs - measuredFromCpuNs >= LEAST_CORES * (double) (reachedNs - measuredFromNs);
      measuredFromNs = reachedNs;
      measuredFromCpuNs = cpuNs;
    }
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Whether a twin that is so far behind the clock needs to hear where its leader is. */
  boolean mayStart(long lagNs) {
    return isBusy && lagNs > LATE_NS;
  }

  /** Takes how far the leader is behind the clock, and tells whether to pause. */
  boolean holds(long leaderLagNs, boolean isCpuShort, long nowNs) {
    long progressNs = nowNs - reviewedNs + lagAtReviewNs - leaderLagNs;
    boolean starts = !isLeaderLate || (stoodStill && progressNs >= LEAST_GAIN_NS);
    isLeaderLate = leaderLagNs > (isLeaderLate ? PROMPT_NS : LATE_NS);
    wasCpuShort = isCpuShort || (wasCpuShort && !starts);
    if (starts) {
      startedNs = nowNs;
      lagAtStartNs = leaderLagNs;
      followsStall = stoodStill || leaderLagNs - lagAtReviewNs > LATE_NS;
    }
    if (starts || nowNs - reviewedNs >= REVIEW_NS) {
      isInGrace = nowNs - startedNs < GRACE_NS;
      boolean holdsItsGround =
          progressNs >= LEAST_GAIN_NS && leaderLagNs < lagAtStartNs + lagAtStartNs / LOSS_PARTS;
      getsOn = holdsItsGround || lagAtReviewNs - leaderLagNs >= LEAST_GAIN_NS;
      stoodStill = !isInGrace && (stoodStill || progressNs < LEAST_GAIN_NS / 10);
      reviewedNs = nowNs;
      lagAtReviewNs = leaderLagNs;
    }
    boolean pays = isInGrace ? wasCpuShort || followsStall : wasCpuShort && getsOn;
    return isBusy && isLeaderLate && pays;
  }
}
