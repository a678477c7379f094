package io.slicewatch.simulator.oracle;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupMiss;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleKey;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.oracle.RuleHistory.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Judges the verdicts in which one rule reports that a look-up had no match. */
final class MissJudge {
  /** A whole rule's report that a match is open stands for all such events of so long. */
  private static final long OPEN_MATCHES_NS = SECONDS.toNanos(1);

  private final List<TraceEvent> stamped;
  private final List<TrueEvent> lost;
  private final TimeScale scale;

  /** Takes the accepted events at their stamps and in that order, and the other events. */
  MissJudge(List<TraceEvent> stamped, List<TrueEvent> lost, TimeScale scale) {
    this.stamped = stamped;
    this.lost = lost;
    this.scale = scale;
  }

  /**
   * Each report is of an event that had no match, and that no earlier report stands for. Each such
   * event that was accepted has a report, unless the rule said that its match is open.
   */
  void judge(RuleHistory history, List<Verdict> reports, List<Verdict> openMatches, long untilNs) {
    List<Verdict> unfounded = new ArrayList<>(reports);
    unfounded.sort(Comparator.comparingLong(Verdict::timeNs));
    // A text that is applied again has the same key. The newer version is the one that must report.
    for (Version version : history.versions().reversed()) {
      List<LookupMiss> misses = misses(version, stamped.stream());
      List<LookupMiss> reported = new ArrayList<>();
      unfounded.removeIf(
          report -> isOf(version, report) && take(report, version, misses, reported));
      for (LookupMiss miss : misses) {
        // A replaced version stops at some time after its last instance has ended.
        Invariant.NO_SILENT_MISS.require(
            miss.timeNs() > untilNs
                || miss.timeNs() >= version.replacedNs
                || reported.stream().anyMatch(each -> each.standsFor(miss))
                || openMatches.stream().anyMatch(open -> isOf(version, open) && covers(open, miss)),
            () -> "%s did not report %s, only %s".formatted(version.rule.name(), miss, reported));
      }
    }
    Invariant.NO_NEEDLESS_DOUBT.require(
        unfounded.isEmpty(), () -> "no new miss allows " + unfounded.getFirst().toJson());
  }

  /** Adds a report to those of a version, if it is founded. */
  private boolean take(
      Verdict report, Version version, List<LookupMiss> misses, List<LookupMiss> reported) {
    for (Lookup lookup : version.rule.lookups()) {
      LookupMiss told = new LookupMiss(lookup, report.timeNs());
      if (LookupMiss.isNamed(lookup, report.message(), report.reason())
          && told.timeNs() < version.removedNs
          && reported.stream().noneMatch(earlier -> earlier.standsFor(told))
          && (misses.contains(told) || lost.stream().anyMatch(e -> isMiss(version, e, told)))) {
        return reported.add(told);
      }
    }
    return false;
  }

  /**
   * A dropped event has its keys, so it can miss too. Its stamp is within its bounds, or is just
   * what a clock that had stopped read.
   */
  private boolean isMiss(Version version, TrueEvent dropped, LookupMiss told) {
    long timeNs = told.timeNs();
    List<TraceEvent> trace =
        Stream.concat(
                stamped.stream().filter(event -> event.timeNs() < timeNs),
                Stream.of(dropped.at(timeNs)))
            .toList();
    boolean isInBounds =
        scale.toClusterTime(dropped.earliestNs()) - RuleJudge.COVER_NS <= timeNs
            && timeNs <= scale.toClusterTime(dropped.latestNs()) + RuleJudge.COVER_NS;
    return (isInBounds || timeNs == dropped.emission().readingNs())
        && (misses(version, trace.stream()).contains(told)
            || missesButForItsCondition(version, trace, told));
  }

  /**
   * The last event's condition does not hold, but the cluster has only its keys and cannot tell.
   */
  private static boolean missesButForItsCondition(
      Version version, List<TraceEvent> trace, LookupMiss told) {
    List<TraceEvent> seen =
        trace.stream().filter(event -> event.timeNs() >= version.originsFromNs).toList();
    return !seen.isEmpty()
        && seen.getLast().timeNs() >= version.fromNs
        && seen.getLast().type().equals(told.lookup().event())
        && Interpreter.failsItsCondition(version.file, seen.getLast())
        && LookupValues.hides(LookupValues.addTo(seen, version.file).getLast(), version.rule);
  }

  private static List<LookupMiss> misses(Version version, Stream<TraceEvent> trace) {
    return version.rule.lookups().isEmpty()
        ? List.of()
        : LookupMiss.in(
                trace.filter(event -> event.timeNs() >= version.originsFromNs).toList(),
                version.file,
                version.rule)
            .stream()
            .filter(miss -> miss.timeNs() >= version.fromNs)
            .toList();
  }

  private static boolean covers(Verdict open, LookupMiss miss) {
    return open.timeNs() <= miss.timeNs() && miss.timeNs() - open.timeNs() < OPEN_MATCHES_NS;
  }

  /** Whether a verdict is about the whole of a version. */
  private static boolean isOf(Version version, Verdict verdict) {
    return verdict.isAboutWholeRule() && verdict.rule().version() == RuleKey.of(version.rule);
  }
}
