package io.slicewatch.cluster.control.balance;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Tells a backlog that the cluster is working off from one that only a new placement can end. A
 * step costs CPU just when there is none, and what is measured in a catch-up is not the usual load.
 *
 * <p>A catch-up begins when alerts become late. It goes on while the leading copies gain quickly,
 * and then while their twins do, which have rested meanwhile.
 */
final class CatchUpWatch {
  /** After a stall, lag grows for some seconds more. So does that of a cold node. */
  private static final int SECONDS_OF_GRACE = 15;

  /** After a longer stall the lanes take the CPU at first, for up to as long as it lasted. */
  private static final int MOST_SECONDS_OF_GRACE = 120;

  private static final int SECONDS_COMPARED = 10;

  /** With more than this to go at the present pace, a step may end the backlog sooner. */
  private static final int MOST_SECONDS_TO_GO = 120;

  private enum Behind {
    NOBODY,
    LEADERS,
    TWINS
  }

  /** The lag of those that are behind, in each of the last seconds. */
  private final ArrayDeque<Long> lagsNs = new ArrayDeque<>();

  private Behind behind = Behind.NOBODY;
  private int seconds;
  private long secondsOfGrace;
  private boolean twinsHadGrace;

  /** Moves on by a second, with the worst lag of the leading copies and that of all live ones. */
  void advance(long leadingLagNs, long anyLagNs) {
    Behind now =
        leadingLagNs > LoadHistory.LAGGING_NS
            ? Behind.LEADERS
            : anyLagNs > LoadHistory.LAGGING_NS && behind != Behind.NOBODY
                ? Behind.TWINS
                : Behind.NOBODY;
    if (now != behind) {
      // Leaders that are late on and off get no new grace, or nothing would ever move.
      boolean twinsBegin = now == Behind.TWINS && !twinsHadGrace && isCatchingUp();
      if (behind == Behind.NOBODY || twinsBegin) {
        long lagSeconds = TimeUnit.NANOSECONDS.toSeconds(leadingLagNs);
        secondsOfGrace = Math.clamp(lagSeconds, SECONDS_OF_GRACE, MOST_SECONDS_OF_GRACE);
        seconds = 0;
      }
      twinsHadGrace = now != Behind.NOBODY && (twinsHadGrace || twinsBegin);
      lagsNs.clear();
      behind = now;
    }
    seconds++;
    lagsNs.add(now == Behind.LEADERS ? leadingLagNs : anyLagNs);
    if (lagsNs.size() > SECONDS_COMPARED + 1) {
      lagsNs.remove();
    }
  }

  boolean areLeadersCatchingUp() {
    return behind == Behind.LEADERS && isCatchingUp();
  }

  boolean isCatchingUp() {
    if (behind == Behind.NOBODY) {
      return false;
    }
    long gainedNs = lagsNs.getFirst() - lagsNs.getLast();
    return seconds <= secondsOfGrace
        || gainedNs * MOST_SECONDS_TO_GO > lagsNs.getLast() * SECONDS_COMPARED;
  }
}
