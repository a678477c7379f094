package io.slicewatch.simulator.oracle;

import static io.slicewatch.simulator.invariants.SameVerdictEverywhere.doubtsTheDate;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.reference.Finding;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.oracle.RuleHistory.Version;
import io.slicewatch.simulator.oracle.Slice.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Judges the verdicts of one binding of one rule, step by step. */
final class BindingJudge {
  private static final int LISTED = 12;
  private static final long LISTED_AFTER_NS = SECONDS.toNanos(1);

  /**
   * From when gaps with unknown keys may touch every slice of the rule, in the true trace's time.
   *
   * @param anyFromNs the first gap of any kind, a new text's past included
   * @param lastingFromNs the first that never proves empty
   * @param toldLateFromNs the first that the cluster may hear of after it has judged that time
   */
  record Gaps(long anyFromNs, long lastingFromNs, long toldLateFromNs) {
    static final Gaps NONE = new Gaps(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private final Map<String, String> binding;
  private final Slice slice;
  private final TimeScale scale;
  private final Gaps gaps;
  private final List<Verdict> verdicts;
  private final List<Verdict> violations;
  private final long lossNs;

  // In the cluster's time.
  private final long lossByGuessNs;
  private final long touchedFromNs;

  private long failures;
  private long demanded;

  BindingJudge(
      Map<String, String> binding,
      Slice slice,
      TimeScale scale,
      Gaps gaps,
      List<Verdict> verdicts) {
    this.binding = binding;
    this.slice = slice;
    this.scale = scale;
    this.gaps = gaps;
    this.verdicts = verdicts;
    Set<VerdictId> withdrawn =
        verdicts.stream().map(Verdict::withdraws).filter(Objects::nonNull).collect(toSet());
    this.violations =
        verdicts.stream()
            .filter(verdict -> verdict.isViolation() && !withdrawn.contains(verdict.id()))
            .sorted(Comparator.comparingLong(Verdict::timeNs))
            .toList();
    this.lossNs = slice.firstLossNs();
    this.lossByGuessNs = scale.firstLossByGuessNs(slice.events());
    this.touchedFromNs = noLaterThanLossOr(gaps.anyFromNs());
  }

  OracleTally tally() {
    long suspects = verdicts.stream().filter(Verdict::suspect).count();
    return new OracleTally(failures, violations.size(), demanded, suspects);
  }

  /**
   * While the slice has lost no event, each failure of the accepted events in the order of their
   * effective times is a violation or a suspect, to the nanosecond. While no gap can have touched
   * it, nothing else is reported.
   *
   * @param turned the same failures if each post that was given up came after its client's later
   *     ones of the same stamp
   * @param withDrops the failures if each reported drop takes its place at its effective time.
   *     Under a wrong clock, these need not be among the true ones
   */
  void checkAgainstAccepted(
      List<Finding> expected, List<Finding> turned, List<Finding> withDrops, List<Finding> truth) {
    try {
      checkAgainstAccepted(expected, withDrops, truth);
    } catch (Invariant.Broken broken) {
      if (turned.equals(expected)) {
        throw broken;
      }
      checkAgainstAccepted(turned, withDrops, truth);
    }
  }

  private void checkAgainstAccepted(
      List<Finding> expected, List<Finding> withDrops, List<Finding> truth) {
    long completeUntilNs = lossNs == Long.MAX_VALUE ? lossNs : around(lossNs).fromNs();
    long sameWordsUntilNs = slice.firstStampAfterLossNs();
    List<Verdict> left = new ArrayList<>(verdicts);
    for (Finding finding : expected) {
      boolean touched = finding.timeNs() >= touchedFromNs;
      // After a loss the step must still be reported: with its message, with the one that the
      // drops give that very step, or with a true one.
      boolean found =
          remove(left, verdict -> reports(verdict, finding))
              || (finding.timeNs() >= sameWordsUntilNs
                  && remove(
                      left,
                      verdict ->
                          reportsStep(verdict, finding)
                              && (withDrops.stream().anyMatch(same -> reports(verdict, same))
                                  || truth.stream()
                                      .anyMatch(
                                          real -> agrees(verdict.message(), real.message())))));
      (touched ? Invariant.NO_SILENT_MISS : Invariant.TRACE_ORDER)
          .require(
              found || finding.timeNs() >= completeUntilNs,
              () -> "missing " + finding + context(finding.timeNs()));
    }
    for (Verdict verdict : left) {
      (verdict.gaps().isEmpty() ? Invariant.TRACE_ORDER : Invariant.NO_NEEDLESS_DOUBT)
          .require(
              verdict.timeNs() >= touchedFromNs,
              () -> "unexpected " + describe(verdict) + context(verdict.timeNs()));
    }
  }

  /**
   * Each violation has a true failure of its own: at its step, at one that races with it, or under
   * a gap at an earlier one.
   *
   * @param isUnjudgeable whether the true trace says nothing of this binding under a gap, as when
   *     it overflows, which a gap is taken not to do
   */
  void checkViolationsAreTrue(List<Finding> truth, boolean isUnjudgeable) {
    List<Window> unmatched = new ArrayList<>();
    truth.stream().filter(Finding::isViolation).forEach(f -> unmatched.add(around(f.timeNs())));
    unmatched.sort(Comparator.comparingLong(Window::untilNs));
    failures = unmatched.size();
    for (Verdict violation : violations) {
      long timeNs = violation.timeNs();
      boolean touched = timeNs >= touchedFromNs;
      Invariant.NO_FALSE_VIOLATION.require(
          remove(unmatched, window -> window.holds(timeNs))
              || (touched
                  && (isUnjudgeable || remove(unmatched, window -> window.fromNs() <= timeNs))),
          () ->
              "no true failure is left for %s%n    the last violations: %s%n    the last true failures: %s%s"
                  .formatted(
                      describe(violation),
                      lastUpTo(violations.stream().map(Verdict::timeNs), timeNs),
                      lastUpTo(
                          truth.stream().map(Finding::timeNs),
                          scale.toTrueTime(timeNs) + LISTED_AFTER_NS),
                      context(timeNs)));
    }
  }

  /**
   * Only a violation is withdrawn, and only if its slice lost an event that could be earlier.
   *
   * @param lateNs the earliest time of one that was accepted, but late for a part of its bound
   */
  void checkWithdrawals(long lateNs) {
    for (Verdict verdict : verdicts) {
      Invariant.NO_NEEDLESS_DOUBT.require(
          verdict.withdraws() == null
              || (verdict.timeNs() >= noLaterThanLossOr(Math.min(lateNs, gaps.toldLateFromNs()))
                  && verdicts.stream()
                      .anyMatch(
                          other -> other.isViolation() && other.id().equals(verdict.withdraws()))),
          () -> "nothing allows the withdrawal " + describe(verdict) + context(verdict.timeNs()));
    }
  }

  /**
   * Each true failure that no race and no lasting gap could have touched is a violation.
   *
   * @param lateNs the earliest time of a partly late event that can change an instance
   * @param late all that are partly late, whose own failures are excused
   * @param stamped the interpreter's findings for the accepted events at their stamps. An overflow
   *     among them stops the instance, even if the true times would have spared it
   */
  void checkConclusive(
      RuleHistory history,
      long untilNs,
      long datesInDoubtNs,
      long lateNs,
      List<TrueEvent> late,
      List<Finding> stamped) {
    long doubtedNs = Math.min(lateNs, gaps.lastingFromNs());
    List<Window> certain = new ArrayList<>();
    for (Version version : history.versions()) {
      // The slice has the matches of a rule that has seen every event, which a fresh one has not.
      if (version.knowsItsPast
          && (version.rule.lookups().isEmpty() || version.fromNs == Long.MIN_VALUE)) {
        long beforeNs = Math.min(doubtedNs, version.replacedNs);
        List<TrueEvent> seen =
            slice.events().stream().filter(event -> event.timeNs() >= version.fromNs).toList();
        RaceOracle.certainFailures(
                version, binding, seen, lossNs, Math.min(beforeNs, scale.toTrueTime(untilNs)))
            .stream()
            .map(this::around)
            .filter(window -> window.untilNs() < windowOverflowNs(version, stamped))
            // A rule that is removed forgets what a gap still holds back.
            .filter(window -> window.untilNs() < touchedFromNs || !isHeldAtRemoval(version, window))
            .forEach(certain::add);
      }
    }
    late.forEach(event -> certain.remove(around(event.timeNs())));
    certain.removeIf(window -> window.untilNs() > untilNs);
    certain.sort(Comparator.comparingLong(Window::untilNs));
    demanded = certain.size();
    List<Verdict> left = new ArrayList<>(verdicts);
    left.removeIf(verdict ->
        !verdict.isViolation() && !(verdict.timeNs() >= datesInDoubtNs && doubtsTheDate(verdict)));
    left.sort(Comparator.comparingLong(Verdict::timeNs));
    for (Window window : certain) {
      boolean held = window.untilNs() >= touchedFromNs;
      (held ? Invariant.HELD_BACK_IS_RELEASED : Invariant.NO_NEEDLESS_DOUBT)
          .require(
              remove(left, violation -> window.holds(violation.timeNs())),
              () ->
                  "%s%s fails in every order, but has no violation in %s%s"
                      .formatted(
                          history.versions().getFirst().rule.name(),
                          binding,
                          window,
                          context((window.fromNs() + window.untilNs()) / 2)));
    }
  }

  /** The first overflow since a version with windows began, or the end of time. */
  private static long windowOverflowNs(Version version, List<Finding> stamped) {
    return stamped.stream()
        .filter(finding -> !finding.isViolation() && !version.rule.windows().isEmpty())
        .mapToLong(Finding::timeNs)
        .filter(timeNs -> timeNs >= version.fromNs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean isHeldAtRemoval(Version version, Window window) {
    return version.removedNs != Long.MAX_VALUE
        && verdicts.stream()
            .filter(verdict -> verdict.suspect() && window.holds(verdict.timeNs()))
            .anyMatch(verdict ->
                verdict.gaps().stream().anyMatch(gap -> gap.untilNs() >= version.removedNs));
  }

  private static boolean reports(Verdict verdict, Finding finding) {
    return reportsStep(verdict, finding)
        && (!finding.isViolation() || agrees(verdict.message(), finding.message()));
  }

  private static boolean reportsStep(Verdict verdict, Finding finding) {
    if (verdict.timeNs() != finding.timeNs()) {
      return false;
    }
    return finding.isViolation()
        ? verdict.isViolation() || verdict.suspect()
        : !verdict.isViolation() && !verdict.suspect();
  }

  /** A value that a gap or a race could have changed may show as a question mark. */
  private static boolean agrees(String message, String expected) {
    int unknown = message.indexOf('?');
    return unknown < 0
        ? message.equals(expected)
        : expected.startsWith(message.substring(0, unknown));
  }

  private Window around(long stepNs) {
    return slice.around(stepNs, scale::toClusterTime);
  }

  /**
   * A time of the cluster's that is no later than the first loss, nor any step from a true time on.
   */
  private long noLaterThanLossOr(long trueNs) {
    long firstNs = Math.min(lossNs, trueNs);
    return firstNs == Long.MAX_VALUE ? firstNs : Math.min(around(firstNs).fromNs(), lossByGuessNs);
  }

  private static <T> boolean remove(List<T> items, Predicate<T> chosen) {
    for (int i = 0; i < items.size(); i++) {
      if (chosen.test(items.get(i))) {
        items.remove(i);
        return true;
      }
    }
    return false;
  }

  /** Where windows are wide, the violation that is left over need not be the false one. */
  private static List<Long> lastUpTo(Stream<Long> timesNs, long untilNs) {
    List<Long> before = timesNs.filter(timeNs -> timeNs <= untilNs).toList();
    return before.subList(Math.max(0, before.size() - LISTED), before.size());
  }

  private String context(long clusterNs) {
    return verdicts.stream()
            .sorted(Comparator.comparingLong(verdict -> Math.abs(verdict.timeNs() - clusterNs)))
            .limit(3)
            .map(verdict -> "\n    reported: " + describe(verdict))
            .reduce("", String::concat)
        + slice.describeUpTo(scale.toTrueTime(clusterNs));
  }

  private static String describe(Verdict verdict) {
    return "%s %s%s at %d \"%s\" %s"
        .formatted(
            verdict.kind(),
            verdict.rule().name(),
            verdict.binding(),
            verdict.timeNs(),
            verdict.message(),
            verdict.reason());
  }
}
