package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.wire.Protocol;
import java.time.Duration;

/**
 * How often the sources of a crowded lane send. A machine that spends most of its time on packets,
 * and has none to spare, asks for fewer: alerts then come up to half a second later, where they
 * would have fallen ever further behind. So does a lane whose frames queue on their way until some
 * are lost, since every rule waits for those. See journal/six-machines.md and
 * journal/six-machines-carry-it.md.
 */
final class CrowdPace {
  static final long SHORTEST_NS = 2 * Protocol.PERIOD_NS;

  /** Emitters take no longer period. */
  private static final long LONGEST_NS = 4 * Protocol.PERIOD_NS;

  private static final double MOSTLY_PACKETS = 0.5;

  /** A machine that is no busier has room for a step's more packets. */
  private static final double ROOMY = 0.65;

  private static final long ROOM_FOR_NS = Duration.ofSeconds(20).toNanos();

  /** A source learns of a change with its next answer, which comes within this time. */
  private static final long NEWS_TAKES_NS = Duration.ofSeconds(4).toNanos();

  /** A frame that is this much later than its source's usual ones has stood in a queue. */
  private static final long QUEUED_NS = Duration.ofMillis(10).toNanos();

  private static final int QUEUED_ONE_IN = 20;

  /** Rules that wait this much longer for overdue sources lose nothing by a longer period. */
  private static final long DEAR_WAIT_NS = LONGEST_NS - SHORTEST_NS;

  /** A lane that is further behind is taking a backlog, whose packets its credit paces. */
  private static final long BACKLOG_NS = Duration.ofMillis(2_500).toNanos();

  /** One is a collection, a failover or the end of a stall. */
  private static final int REVIEWS_OF_A_JAM = 2;

  /** Nothing shows whether more frames would jam again, so each jam is remembered for longer. */
  private static final long LONGEST_ROOM_FOR_NS = Duration.ofMinutes(5).toNanos();

  private long roomForNs = ROOM_FOR_NS;
  private int timed;
  private int queued;
  private int jammedReviews;
  private long periodNs = SHORTEST_NS;
  private long formerNs = SHORTEST_NS;
  private long changedNs;
  private long tightNs;

  /** Counts a tentative frame, with how much later it came than it said. */
  void timed(long overdueNs) {
    timed++;
    queued += overdueNs > QUEUED_NS ? 1 : 0;
  }

  /**
   * Call this every second or two.
   *
   * @param commonNs the lane's frontier
   * @param leastNs that of the types which overdue sources hold back
   */
  void review(CoreUse use, long commonNs, long leastNs, long nowNs) {
    boolean isJammed =
        queued > timed / QUEUED_ONE_IN
            && commonNs - leastNs > DEAR_WAIT_NS
            && nowNs - commonNs < BACKLOG_NS;
    jammedReviews = isJammed ? jammedReviews + 1 : 0;
    timed = 0;
    queued = 0;
    if (use.busy() > ROOMY || isJammed) {
      tightNs = nowNs;
    }
    if (nowNs - changedNs < NEWS_TAKES_NS) {
      return;
    }
    formerNs = periodNs;
    if (jammedReviews >= REVIEWS_OF_A_JAM && periodNs < LONGEST_NS) {
      boolean isRelapse = changedNs > nowNs - LONGEST_ROOM_FOR_NS;
      roomForNs = isRelapse ? Math.min(2 * roomForNs, LONGEST_ROOM_FOR_NS) : ROOM_FOR_NS;
      periodNs = LONGEST_NS;
    } else if (use.isSaturated() && use.kernel() >= MOSTLY_PACKETS) {
      periodNs = Math.min(LONGEST_NS, periodNs + Protocol.PERIOD_NS);
    } else if (nowNs - Math.max(tightNs, changedNs) >= roomForNs) {
      periodNs = Math.max(SHORTEST_NS, periodNs - Protocol.PERIOD_NS);
    }
    changedNs = periodNs == formerNs ? changedNs : nowNs;
  }

  /** The period that sources are told. */
  long periodNs() {
    return periodNs;
  }

  /** The longest period that a source may still be keeping. */
  long longestKeptNs() {
    return Math.max(periodNs, formerNs);
  }
}
