package io.slicewatch.engine.sieve;

import static io.slicewatch.engine.rings.RingStore.MOST_ERROR_NS;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Pass;

/**
 * How far one pass goes, and which of its events the engine must see because they may race with a
 * gap, or with an event outside the pass.
 *
 * @param untilNs the events after the cut and up to this time are <em>due</em>
 * @param errorNs no event that is shown is further off
 * @param settledNs what has truly happened by this time can race with no notice, and with no event
 *     that is not shown
 */
record PassTimes(long cutNs, long untilNs, int errorNs, long settledNs) {
  /** With this many events, more input is surely about to come. */
  private static final int BUSY_EVENTS = 1024;

  /**
   * Returns where a pass should stop. Going on to the last possible instant would hand over every
   * row that is due in between, and decode events that cannot yet be settled.
   */
  static long stopNs(Pass pass, DueErrors due) {
    Pass.Extent extent = pass.extent();
    if (extent.isExact()) {
      return extent.stopNs();
    } else if (extent.isAtFrontier()
        && pass.isBehind()
        && extent.afterNs() > 0
        && pass.events() >= BUSY_EVENTS) {
      return stopInBacklogNs(extent, due);
    }
    int errorNs = Math.max(pass.usualLateNs(), Math.min(graded(pass.mostErrorNs()), MOST_ERROR_NS));
    long safeNs = Times.plus(extent.horizonNs(), -Math.max(errorNs, due.usualNs()));
    boolean stopsShort =
        safeNs < extent.stopNs()
            && (safeNs > extent.cutNs()
                ? due.areManyWide() || pass.events() >= BUSY_EVENTS
                : due.areManyWide() && extent.isAtFrontier());
    return stopsShort ? Math.max(safeNs, extent.cutNs()) : extent.stopNs();
  }

  /**
   * Close to the horizon, one race or deadline stops its rule short of the others, and the pass is
   * undone and decoded again. So a backlog stays well away, and waits for input that is worth a
   * scan of its surroundings.
   */
  private static long stopInBacklogNs(Pass.Extent extent, DueErrors due) {
    long spanNs = extent.cutNs() - extent.afterNs();
    long safeNs = Times.plus(extent.horizonNs(), -Math.max(spanNs, due.worstNs()));
    if (safeNs >= extent.stopNs()) {
      return extent.stopNs();
    }
    return safeNs - extent.cutNs() < spanNs / 2 ? extent.cutNs() : safeNs;
  }

  private static int graded(int errorNs) {
    return ErrorGrade.errorNs(ErrorGrade.of(errorNs));
  }

  /** Works out the times of a pass, and marks the matches that are odd because of theirs. */
  static PassTimes of(Pass pass, MatchWindow window) {
    Pass.Extent extent = pass.extent();
    int errorNs = graded(Math.max(window.matches.mostEarlyNs, window.matches.mostLateNs));
    long untilNs = extent.stopNs();
    if (Times.plus(untilNs, window.matches.mostLateNs) > extent.horizonNs()) {
      untilNs = beforeUnseenRivals(window, extent, untilNs);
    }
    long noticeNs = Long.MAX_VALUE;
    long gapStartNs = Long.MAX_VALUE;
    for (GapNotice notice : pass.notices()) {
      if (notice.atNs() > extent.cutNs()) {
        noticeNs = Math.min(noticeNs, notice.atNs());
        gapStartNs = notice.precedesEvents() ? Math.min(gapStartNs, notice.atNs()) : gapStartNs;
      }
    }
    long settledNs = Math.min(extent.horizonNs(), noticeNs - 1);
    PassTimes times = new PassTimes(extent.cutNs(), untilNs, errorNs, settledNs);
    if (extent.afterNs() < 0 || Times.plus(untilNs, window.matches.mostLateNs) >= noticeNs) {
      times.markOdd(window, noticeNs, gapStartNs);
    }
    return times;
  }

  private static long beforeUnseenRivals(MatchWindow window, Pass.Extent extent, long stopNs) {
    long untilNs = stopNs;
    long afterNs =
        Math.max(extent.cutNs(), Times.plus(extent.horizonNs(), -window.matches.mostLateNs));
    for (int position = 0; position < window.matches.size; position++) {
      long timeNs = window.matches.timesNs[position];
      if (timeNs > afterNs && timeNs <= untilNs && window.latestNs(position) > extent.horizonNs()) {
        untilNs = timeNs - 1;
      }
    }
    return untilNs;
  }

  private void markOdd(MatchWindow window, long noticeNs, long gapStartNs) {
    for (int position = 0; position < window.matches.size; position++) {
      long timeNs = window.matches.timesNs[position];
      boolean isNear = isDue(timeNs) && timeNs + window.matches.mostLateNs >= noticeNs;
      if (timeNs < 0
          || (isNear && (timeNs >= noticeNs || window.latestNs(position) >= gapStartNs))) {
        window.markOdd(position);
      }
    }
  }

  boolean isDue(long timeNs) {
    return timeNs > cutNs && timeNs <= untilNs;
  }

  /** The same as 1 or 0, with no branch. A pass's events are in no order of time. */
  int oneIfDue(long timeNs) {
    return (timeNs > cutNs ? 1 : 0) & (timeNs <= untilNs ? 1 : 0);
  }

  PassTimes endingAt(long earlierNs) {
    return new PassTimes(cutNs, earlierNs, errorNs, settledNs);
  }
}
