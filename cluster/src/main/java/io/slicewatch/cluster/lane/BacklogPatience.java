package io.slicewatch.cluster.lane;

/**
 * Decides for how long a lane that is far behind the clock waits for a source that would otherwise
 * be overdue.
 *
 * <p>After a stall, sources need seconds to connect again or to read the clock well. If the lane
 * went on without one, shards could judge none of that source's types, and would have to sort all
 * that came meanwhile on disk. But a source may also be dead, or slower than the clock. So waiting
 * runs up a debt, which the frontier's progress pays off. See journal/first-seconds.md.
 */
final class BacklogPatience {
  /** What is no further behind than this fits in the shards' memory, however it comes. */
  private static final long BACKLOG_NS = 5_000_000_000L;

  private static final long LEAST_DEBT_NS = 2_000_000_000L;
  private static final long MOST_DEBT_NS = 15_000_000_000L;

  /** The debt may be larger by one such part of the backlog, since more is then at stake. */
  private static final int PARTS_OF_BACKLOG = 30;

  /** A source must be this many times as fast as the clock, to set the lane's pace for good. */
  private static final double LEAST_PACE = 1.5;

  /** A longer time between two frontiers was the lane's own doing. */
  private static final long LONGEST_TURN_NS = 500_000_000;

  private long debtNs;
  private long settledNs;

  boolean waits(long commonNs, long nowNs) {
    long backlogNs = nowNs - commonNs;
    return backlogNs > BACKLOG_NS
        && debtNs < Math.min(LEAST_DEBT_NS + backlogNs / PARTS_OF_BACKLOG, MOST_DEBT_NS);
  }

  /** Takes how far a new frontier has moved, and whether such a source has held it. */
  void advanced(long progressNs, boolean hasWaited, long nowNs) {
    long waitedNs = hasWaited ? Math.min(nowNs - settledNs, LONGEST_TURN_NS) : 0;
    debtNs = Math.max(0, debtNs + waitedNs - (long) (progressNs / LEAST_PACE));
    settledNs = nowNs;
  }
}
