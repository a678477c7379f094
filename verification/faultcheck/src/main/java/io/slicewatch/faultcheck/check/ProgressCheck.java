package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.Entry.Survivable.PATIENCE_MS;
import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import java.util.List;

/** Checks that the cluster's time keeps pace with true time, and that its judging keeps up. */
final class ProgressCheck {
  private static final long LONGEST_TIMER_NS = 30 * SECOND;

  /** The documented drift of the cluster's time against any host's, in parts of a million. */
  private static final long DRIFT_PPM = 1250;

  /** A lag that was explained takes a while to be worked off, and may still grow by this much. */
  private static final long SLACK_MS = 5000;

  private ProgressCheck() {}

  static void check(List<Entry> history, PromiseResults findings) {
    checkClock(only(Entry.Clocked.class, history), findings);
    checkStatus(only(Entry.Lagged.class, history), findings);
    for (Entry.Survivable fault : only(Entry.Survivable.class, history)) {
      if (fault.untilMs() - fault.fromMs() > PATIENCE_MS) {
        long waitMs = Timings.longestAlertWaitMs(history, fault.fromMs(), fault.untilMs());
        findings.require(
            Promise.ALERTS_GO_ON,
            waitMs <= PATIENCE_MS,
            () -> "an alert waited for " + waitMs + " ms in " + fault);
      }
    }
  }

  /**
   * The other checks go by the cluster's stamps, so only this one sees a timer run short or long.
   */
  private static void checkClock(List<Entry.Clocked> readings, PromiseResults findings) {
    for (int last = 1, first = 0; last < readings.size(); last++) {
      Entry.Clocked now = readings.get(last);
      while (first + 1 < last
          && now.own().latestNs() - readings.get(first).own().earliestNs() > LONGEST_TIMER_NS) {
        first++;
      }
      List<Entry.Clocked> apart =
          readings.subList(first, last).stream().filter(then -> !agree(then, now)).toList();
      findings.require(
          Promise.TIME_RUNS_TRUE, apart.isEmpty(), () -> apart.getLast() + " and then " + now);
    }
  }

  private static boolean agree(Entry.Clocked then, Entry.Clocked now) {
    long driftNs = (now.own().latestNs() - then.own().earliestNs()) / 1_000_000 * DRIFT_PPM;
    return then.offset().widened(driftNs).overlaps(now.offset());
  }

  private static void checkStatus(List<Entry.Lagged> samples, PromiseResults findings) {
    long explainedMs = 0;
    for (Entry.Lagged sample : samples) {
      explainedMs = sample.explained() ? sample.lagMs() : Math.min(explainedMs, sample.lagMs());
      findings.require(
          Promise.STATUS_IS_TRUE,
          sample.lagMs() <= Math.max(PATIENCE_MS, explainedMs + SLACK_MS),
          () -> "no wait explains " + sample);
    }
  }
}
