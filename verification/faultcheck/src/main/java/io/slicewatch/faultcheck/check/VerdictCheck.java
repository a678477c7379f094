package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.check.VerdictOracle.Slice;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Compares the verdicts that readers got with those that the {@link VerdictOracle} expects. */
final class VerdictCheck {
  static final int MOST_KEYED_DROPS = 1000;
  private static final int LEAST_SAMPLED_LOSS = 1_000_000;
  private static final int SAMPLE_SIZE = 250;

  private record Failure(Slice slice, String message) {}

  /** One source's drops in one second are one gap, which is reported at that second's start. */
  private record Gap(String rule, long second) {}

  private final List<Entry> history;
  private final PromiseResults findings;
  private final VerdictOracle oracle;
  private final GapOracle gapOracle;

  /** Slices that fail, but that a reported mass loss could have saved. */
  private final Set<Slice> inMassLoss = new HashSet<>();

  /** Holds' failures that are listed as suspects, since a mass loss could have saved them. */
  private final Set<Failure> suspectedInMassLoss = new HashSet<>();

  VerdictCheck(List<Entry> history, PromiseResults findings) {
    this.history = history;
    this.findings = findings;
    this.oracle = new VerdictOracle(history);
    this.gapOracle = new GapOracle(history, oracle);
  }

  void check(Collection<ReceivedVerdict> all) {
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    List<ReceivedVerdict> ours =
        all.stream().filter(v -> !began.shared() || isOf(began, v)).toList();
    checkMassLosses(ours);
    PaymentMassLosses losses = new PaymentMassLosses(history, oracle.bounds, ours);
    noteSuspectsOf(losses, ours);
    checkFailures(ours.stream().filter(v -> v.violation() || v.isRace()).toList());
    checkDoubts(ours.stream().filter(v -> !v.violation() && !v.isRace()).toList(), losses);
    checkSuspects(ours);
    for (Entry.RulesEdited edit : only(Entry.RulesEdited.class, history)) {
      findings.require(
          Promise.RULES_CHANGE_AT_ONE_TIME,
          edit.badFileStatus() == 400,
          () -> "a bad file got " + edit.badFileStatus());
      for (ReceivedVerdict verdict : ours) {
        if (verdict.rule().equals("edited") && verdict.timeNs() >= edit.effectiveNs()) {
          findings.require(
              Promise.RULES_CHANGE_AT_ONE_TIME,
              verdict.isOfOldText() == verdict.message().equals("edition 1"),
              () -> "the wrong mark of an old text on " + verdict);
        }
      }
    }
  }

  private void noteSuspectsOf(PaymentMassLosses losses, List<ReceivedVerdict> verdicts) {
    Map<Failure, TimeSpan> dueAt = new HashMap<>();
    oracle.failures.forEach(due -> dueAt.put(new Failure(due.slice(), due.message()), due.time()));
    for (ReceivedVerdict verdict : verdicts) {
      Failure failure = new Failure(verdict.slice(), verdict.message());
      TimeSpan time = dueAt.get(failure);
      if (time != null && time.contains(verdict.timeNs()) && losses.couldHaveSaved(verdict)) {
        suspectedInMassLoss.add(failure);
      }
    }
  }

  /** Each slice that fails has a verdict, unless a mass loss stands for it. */
  private void checkSuspects(List<ReceivedVerdict> verdicts) {
    Set<Slice> judged = verdicts.stream().map(ReceivedVerdict::slice).collect(Collectors.toSet());
    for (Slice slice : gapOracle.failing) {
      findings.require(
          Promise.NO_LOST_ALERT,
          judged.contains(slice) || inMassLoss.contains(slice),
          () -> "no verdict of any kind for " + slice);
    }
  }

  /**
   * Checks the size of a rule's mass loss and the listing of its suspects, and notes their slices.
   *
   * @param dropped how many events the history shows to have been lost
   * @param lives when the slices that fail, and that those losses may have touched, were live
   */
  private void checkMassLoss(
      List<ReceivedVerdict> verdicts, String rule, long dropped, Map<Slice, TimeSpan> lives) {
    List<ReceivedVerdict> losses =
        verdicts.stream().filter(v -> v.rule().equals(rule) && v.lostEvents() > 0).toList();
    if (losses.isEmpty()) {
      return;
    }
    long size = losses.stream().mapToLong(ReceivedVerdict::lostEvents).max().orElseThrow();
    findings.require(
        Promise.DROPS_ARE_REPORTED,
        size > MOST_KEYED_DROPS && size <= dropped,
        () -> "a mass loss of " + size + " events, of " + dropped + " that were dropped");
    List<TimeSpan> stretches = losses.stream().map(ReceivedVerdict::stretch).toList();
    Set<Slice> touched =
        lives.entrySet().stream()
            .filter(life -> stretches.stream().anyMatch(life.getValue()::overlaps))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    inMassLoss.addAll(touched);
    long listed =
        verdicts.stream().map(ReceivedVerdict::slice).filter(touched::contains).distinct().count();
    double sample = (double) touched.size() * SAMPLE_SIZE / dropped;
    findings.require(
        Promise.NO_LOST_ALERT,
        listed >= (dropped < LEAST_SAMPLED_LOSS ? touched.size() : sample - 5 * Math.sqrt(sample)),
        () -> "only " + listed + " of a mass loss's " + touched.size() + " suspects are listed");
  }

  /**
   * A full buffer can make a mass loss, and so can a straggler whose backlog is refused as late.
   */
  private void checkMassLosses(List<ReceivedVerdict> verdicts) {
    long dropped = only(Entry.Sent.class, history).stream().filter(Entry.Sent::lost).count();
    Map<Slice, TimeSpan> undelivered = new HashMap<>(gapOracle.livesInOverflows);
    undelivered.keySet().retainAll(new HashSet<>(gapOracle.failing));
    checkMassLoss(verdicts, "delivered", dropped, undelivered);
    long refused =
        only(Entry.Closed.class, history).stream()
            .filter(closed -> closed.source().endsWith("straggler"))
            .mapToLong(Entry.Closed::refused)
            .sum();
    checkMassLoss(verdicts, "answered", refused, oracle.unansweredInSilence);
    for (String rule : List.of("settled", "ends_with_account")) {
      checkMassLoss(verdicts, rule, dropped, Map.of());
    }
  }

  private static boolean isOf(Entry.Began run, ReceivedVerdict verdict) {
    return VerdictOracle.RULES.contains(verdict.rule())
        && (verdict.key().isEmpty()
            ? verdict.timeNs() > run.timeNs() - SECOND
            : verdict.key().startsWith(run.run()));
  }

  /** Each failure is reported once, as a violation or as a race's suspect, and nothing else is. */
  private void checkFailures(List<ReceivedVerdict> verdicts) {
    Map<Failure, List<ReceivedVerdict>> reported =
        verdicts.stream().collect(Collectors.groupingBy(v -> new Failure(v.slice(), v.message())));
    Set<Failure> mayBeViolations = new HashSet<>();
    Set<Failure> mayBeSuspects = new HashSet<>();
    for (VerdictOracle.Due due : oracle.failures) {
      Failure failure = new Failure(due.slice(), due.message());
      List<ReceivedVerdict> found = reported.getOrDefault(failure, List.of());
      if (due.kind() != VerdictOracle.Kind.SUSPECT) {
        mayBeViolations.add(failure);
      }
      if (due.kind() == VerdictOracle.Kind.VIOLATION) {
        findings.require(
            Promise.NO_LOST_ALERT,
            found.stream().anyMatch(ReceivedVerdict::violation)
                || !due.certain()
                || inMassLoss.contains(due.slice())
                || suspectedInMassLoss.contains(failure),
            () -> "nobody got " + due);
      } else {
        mayBeSuspects.add(failure);
        findings.require(
            Promise.RACES_ARE_REPORTED,
            !found.isEmpty() || !due.certain() || suspectedInMassLoss.contains(failure),
            () -> "no verdict of either kind for " + due);
      }
      findings.require(Promise.STABLE_IDS, found.size() <= 1, () -> "two IDs for " + found);
      if (!found.isEmpty() && !due.time().equals(TimeSpan.UNKNOWN)) {
        findings.require(
            Promise.EXACT_TIMES,
            due.time().contains(found.getFirst().timeNs()),
            () -> found.getFirst() + " was due at " + due.time());
      }
    }
    for (ReceivedVerdict verdict : verdicts) {
      Failure failure = new Failure(verdict.slice(), verdict.message());
      if (verdict.violation()) {
        findings.require(promiseOf(verdict), mayBeViolations.contains(failure), verdict::toString);
      } else {
        findings.require(
            Promise.NO_NEEDLESS_DOUBT,
            mayBeSuspects.contains(failure) || oracle.doubtful.contains(verdict.slice()),
            () -> "no race explains " + verdict);
      }
    }
  }

  /** The promise that this violation breaks if it is false. Counters are named for their use. */
  private static Promise promiseOf(ReceivedVerdict verdict) {
    return switch (verdict.rule()) {
      case "counts" ->
          verdict.key().contains("relay") ? Promise.CAUSAL_ORDER : Promise.EXACTLY_ONCE_IN_ORDER;
      case "counts_restarts" -> Promise.SOURCES_RESTART_SAFELY;
      case "edited" -> Promise.RULES_CHANGE_AT_ONE_TIME;
      case "badged" -> Promise.THE_PAST_IS_A_GAP;
      case "quoted", "shipped" -> Promise.DELAYS_BLAME_NOBODY;
      case "repaid" -> Promise.GAPS_END_AS_TOLD;
      case "handed" -> Promise.RACES_BLAME_NOBODY;
      default -> Promise.NO_FALSE_ALERT;
    };
  }

  private void checkDoubts(List<ReceivedVerdict> doubts, PaymentMassLosses losses) {
    Set<Gap> gaps = new HashSet<>();
    oracle.drops.forEach(drop -> gaps.addAll(gapsOf(drop)));
    Set<Gap> reportedGaps = new HashSet<>();
    Set<Slice> reportedSlices = new HashSet<>();
    for (ReceivedVerdict doubt : doubts) {
      boolean explained;
      if (doubt.key().isEmpty()) {
        Gap gap = new Gap(doubt.rule(), doubt.timeNs() / SECOND);
        reportedGaps.add(gap);
        explained =
            gaps.contains(gap)
                || gapOracle.explains(doubt)
                || losses.isReport(doubt)
                || (doubt.rule().equals("answered") && oracle.inSilence(doubt.timeNs()));
      } else {
        reportedSlices.add(doubt.slice());
        explained =
            oracle.doubtful.contains(doubt.slice())
                || suspectedInMassLoss.contains(new Failure(doubt.slice(), doubt.message()));
      }
      findings.require(Promise.NO_NEEDLESS_DOUBT, explained, doubt::toString);
      findings.require(
          Promise.DROPS_ARE_REPORTED, doubt.hasReason(), () -> "no reason in " + doubt);
    }
    List<ReceivedVerdict> reports = doubts.stream().filter(doubt -> doubt.key().isEmpty()).toList();
    for (GapOracle.Stretch stretch : gapOracle.stretches) {
      findings.require(
          Promise.DROPS_ARE_REPORTED,
          reports.stream()
              .anyMatch(
                  r -> r.rule().equals(stretch.rule()) && stretch.time().contains(r.timeNs())),
          () -> "no report of " + stretch);
    }
    Map<String, Long> unkeyed = new HashMap<>();
    for (VerdictOracle.Drop drop : oracle.drops) {
      if (losses.standsFor(drop)) {
        String rule = drop.slice().rule();
        // A hold whose capture was lost still fails on the accepted events.
        findings.require(
            Promise.DROPS_ARE_REPORTED,
            reportedSlices.contains(drop.slice())
                || (!oracle.lostItsCapture(drop.slice())
                    && unkeyed.merge(rule, 1L, Long::sum) <= losses.mostUnkeyed(rule)),
            () -> "no verdict in a mass loss for " + drop);
        continue;
      }
      findings.require(
          Promise.DROPS_ARE_REPORTED,
          reportedSlices.contains(drop.slice()) || !drop.certain(),
          () -> "no inconclusive verdict for " + drop);
      findings.require(
          Promise.DROPS_ARE_REPORTED,
          gapsOf(drop).stream().anyMatch(reportedGaps::contains),
          () -> "no report of the gap of " + drop);
    }
  }

  /** The gaps that a drop may be part of. */
  private static List<Gap> gapsOf(VerdictOracle.Drop drop) {
    return LongStream.rangeClosed(
            drop.time().earliestNs() / SECOND, drop.time().latestNs() / SECOND)
        .mapToObj(second -> new Gap(drop.slice().rule(), second))
        .toList();
  }
}
