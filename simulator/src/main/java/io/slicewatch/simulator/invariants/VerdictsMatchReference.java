package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleKey;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares one tenant's verdicts with what the reference interpreter makes of its whole trace. */
public final class VerdictsMatchReference {
  private static final int SHOWN = 4;

  /** A violation waits a day for a dismissal, and the cluster's time can jump that far. */
  private static final long STILL_HELD_NS = Duration.ofHours(23).toNanos();

  /** One text of a rule, for as long as it was in force. */
  private static final class Version {
    final Rule rule;
    final long fromNs;
    final boolean knowsItsPast;
    long drainFromNs = Long.MAX_VALUE;
    long untilNs = Long.MAX_VALUE;

    Version(Rule rule, long fromNs, boolean knowsItsPast) {
      this.rule = rule;
      this.fromNs = fromNs;
      this.knowsItsPast = knowsItsPast;
    }
  }

  private final Tenant tenant;
  private final long untilNs;
  private final List<TraceEvent> trace;
  private final Map<String, List<Version>> versions = new TreeMap<>();

  /** Judges verdicts with times up to {@code untilNs}, which is after the last event. */
  public VerdictsMatchReference(Tenant tenant, SimulatedCluster cluster, long untilNs) {
    this.tenant = tenant;
    this.untilNs = untilNs;
    this.trace = tenant.trace();
    cluster.map().changes().stream()
        .filter(Change::inForce)
        .forEach(change -> follow(change, cluster.ruleFilesOf(change)));
  }

  /** Returns how many violations were held to the exact ones. */
  public int check(List<Verdict> verdicts) {
    int exact = 0;
    for (Map.Entry<String, List<Version>> rule : versions.entrySet()) {
      List<Verdict> own =
          verdicts.stream().filter(verdict -> verdict.rule().name().equals(rule.getKey())).toList();
      List<Finding> expected =
          rule.getValue().stream()
              .flatMap(version -> interpret(version).stream())
              .sorted()
              .toList();
      if (!tenant.mayHaveGaps()
          && rule.getValue().stream().allMatch(version -> version.knowsItsPast)) {
        exact +=
            tenant.mayHaveEmptyGaps() ? checkReleased(expected, own) : checkExact(expected, own);
      } else {
        checkSound(expected, own);
      }
    }
    return exact;
  }

  private int checkExact(List<Finding> expected, List<Verdict> verdicts) {
    for (Verdict verdict : verdicts) {
      Invariant.NO_NEEDLESS_DOUBT.require(verdict.gaps().isEmpty(), verdict::toJson);
    }
    List<Finding> actual = judged(verdicts).sorted().toList();
    Invariant.TRACE_ORDER.require(
        actual.equals(expected),
        () -> "missing " + firstOf(expected, actual) + "\nunexpected " + firstOf(actual, expected));
    return expected.size();
  }

  /** Once gaps that held nothing are dismissed, the violations still held are the exact ones. */
  private int checkReleased(List<Finding> expected, List<Verdict> verdicts) {
    checkSound(expected, verdicts);
    List<Finding> wanted = steps(expected.stream());
    List<Finding> actual = steps(judged(verdicts));
    Invariant.HELD_BACK_IS_RELEASED.require(
        actual.equals(wanted),
        () -> "missing " + firstOf(wanted, actual) + "\nunexpected " + firstOf(actual, wanted));
    return wanted.size();
  }

  /** Leaves out messages, which show {@code ?} for a value that a gap could have changed. */
  private List<Finding> steps(Stream<Finding> findings) {
    return findings
        .filter(found -> found.isViolation() && found.timeNs() > untilNs - STILL_HELD_NS)
        .map(found -> new Finding(true, found.rule(), found.binding(), found.timeNs(), ""))
        .sorted()
        .toList();
  }

  private void checkSound(List<Finding> expected, List<Verdict> verdicts) {
    // An instance that has overflowed takes no more steps, so the trace says nothing about it.
    boolean overflows = expected.stream().anyMatch(finding -> !finding.isViolation());
    Set<Map<String, String>> violated =
        expected.stream().map(Finding::binding).collect(Collectors.toSet());
    List<Finding> violations = judged(verdicts).filter(Finding::isViolation).toList();
    for (Finding violation : violations) {
      Invariant.NO_FALSE_VIOLATION.require(
          overflows || violated.contains(violation.binding()), violation::toString);
    }
    boolean doubts = verdicts.stream().anyMatch(verdict -> !verdict.isViolation());
    Invariant.NO_SILENT_MISS.require(
        doubts
            || expected.stream()
                .filter(Finding::isViolation)
                .allMatch(new HashSet<>(violations)::contains),
        () -> "missing, and no inconclusive verdict: " + firstOf(expected, violations));
  }

  private Stream<Finding> judged(List<Verdict> verdicts) {
    return verdicts.stream()
        .filter(verdict -> verdict.timeNs() <= untilNs)
        .map(SameVerdictEverywhere::findingOf);
  }

  /** A version whose past is a gap may report only what it would had it always been in force. */
  private List<Finding> interpret(Version version) {
    Interpreter interpreter = new Interpreter(version.rule);
    for (TraceEvent event : trace) {
      if (event.timeNs() >= version.drainFromNs) {
        interpreter.drain();
      }
      if (event.timeNs() >= version.fromNs || !version.knowsItsPast) {
        interpreter.apply(event);
      }
    }
    interpreter.advance(untilNs);
    return interpreter.findings().stream()
        .filter(finding -> finding.timeNs() >= version.fromNs && finding.timeNs() < version.untilNs)
        .filter(finding -> finding.timeNs() <= untilNs)
        .toList();
  }

  private void follow(Change change, Map<String, String> files) {
    long fromNs = change.number() == 0 ? Long.MIN_VALUE : change.effectiveNs();
    RuleSet rules = RuleSet.compile(Objects.requireNonNull(files.get(tenant.name())));
    versions.forEach((name, history) -> {
      if (rules.rule(name).isEmpty()) {
        history.forEach(version -> version.untilNs = Math.min(version.untilNs, fromNs));
      }
    });
    for (Rule rule : rules.rules()) {
      List<Version> history = versions.computeIfAbsent(rule.name(), _ -> new ArrayList<>());
      Version last = history.isEmpty() ? null : history.getLast();
      if (last == null
          || last.untilNs != Long.MAX_VALUE
          || RuleKey.of(last.rule) != RuleKey.of(rule)) {
        history.forEach(version -> version.drainFromNs = Math.min(version.drainFromNs, fromNs));
        history.add(new Version(rule, fromNs, change.number() == 0 || change.fresh()));
      }
    }
  }

  private static String firstOf(List<Finding> these, List<Finding> lessThose) {
    Map<Finding, Integer> left = new HashMap<>();
    lessThose.forEach(finding -> left.merge(finding, 1, Integer::sum));
    List<Finding> rest =
        these.stream().filter(finding -> left.merge(finding, -1, Integer::sum) < 0).toList();
    return rest.size()
        + " of "
        + these.size()
        + ": "
        + rest.subList(0, Math.min(SHOWN, rest.size()));
  }
}
