package io.slicewatch.simulator.oracle;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.Lengthening;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The texts that one rule has had, and what they make of a trace. */
final class RuleHistory {
  /** One text of a rule, for as long as it was in force. */
  static final class Version {
    final Rule rule;
    final RuleSet file;
    final long fromNs;
    final boolean knowsItsPast;

    /** The first text and those that applied in place, by their times. */
    final TreeMap<Long, Rule> texts = new TreeMap<>();

    /** When another text replaced it, or it was removed. */
    long replacedNs = Long.MAX_VALUE;

    long removedNs = Long.MAX_VALUE;

    /**
     * It looks up the events from this time on, which is before its start if it has inherited some.
     */
    long originsFromNs;

    private final List<Successor> successors = new ArrayList<>();

    private Version(Rule rule, RuleSet file, long fromNs, boolean knowsItsPast) {
      this.file = file;
      this.rule = rule;
      this.fromNs = fromNs;
      this.originsFromNs = fromNs;
      this.knowsItsPast = knowsItsPast;
      texts.put(fromNs, rule);
    }

    /** A version takes eight lengthenings for each timer that can have them. */
    private boolean takesInPlace(Rule next) {
      Rule later = next;
      long lengthenings = 0;
      for (Rule earlier : texts.descendingMap().values()) {
        lengthenings += Lengthening.between(earlier, later).size();
        later = earlier;
      }
      long timers =
          rule.states().stream().filter(state -> Lengthening.isPossible(rule, state)).count();
      return RuleChange.kindOf(texts.lastEntry().getValue(), next) != RuleChange.Kind.CHANGED
          && lengthenings <= 8 * timers;
    }

    boolean readsTime() {
      List<Expr> parts = new ArrayList<>();
      rule.states()
          .forEach(state -> state.transitions().forEach(line -> line.forEachExpr(parts::add)));
      return parts.stream().anyMatch(Expr.Time.class::isInstance);
    }

    /** Tells an interpreter of this version what becomes of it. */
    Interpreter withEdits(Interpreter interpreter) {
      texts.forEach(interpreter::adjustFrom);
      successors.forEach(next -> interpreter.replaceFrom(next.fromNs, next.rule, next.hasPast));
      return interpreter;
    }
  }

  private record Successor(long fromNs, Rule rule, boolean hasPast) {}

  private final List<Version> versions = new ArrayList<>();
  private final boolean hasHoles;
  private final List<Long> suspensionsNs = new ArrayList<>();

  private RuleHistory(boolean hasHoles) {
    this.hasHoles = hasHoles;
  }

  /**
   * The histories of the rules in one tenant's file, by their names.
   *
   * @param hasHoles whether they were run on only some of the time, so that no text knows its past
   */
  static Map<String, RuleHistory> of(String tenant, SimulatedCluster cluster, boolean hasHoles) {
    Map<String, RuleHistory> histories = new TreeMap<>();
    Set<String> namesBefore = new HashSet<>();
    for (Change change : cluster.map().changes()) {
      if (change.inForce()) {
        RuleSet rules =
            cluster.ruleFilesOf(change).entrySet().stream()
                .filter(file -> file.getKey().startsWith(tenant))
                .map(file -> RuleSet.compile(file.getValue()))
                .findAny()
                .orElseThrow();
        rules
            .rules()
            .forEach(rule -> histories.putIfAbsent(rule.name(), new RuleHistory(hasHoles)));
        histories.forEach((name, history) -> {
          boolean isSuspended = change.suspended().containsKey(name);
          if (isSuspended && !namesBefore.contains(name)) {
            // A rule that is added while its name is suspended starts and stops at once.
            history.follow(change, rules, rules.rule(name).orElse(null));
          }
          if (isSuspended && history.versions.getLast().removedNs == Long.MAX_VALUE) {
            history.suspensionsNs.add(change.effectiveNs());
          }
          history.follow(change, rules, isSuspended ? null : rules.rule(name).orElse(null));
        });
        namesBefore.clear();
        rules.rules().forEach(rule -> namesBefore.add(rule.name()));
      }
    }
    return histories;
  }

  /** Only such a rule can compare the cluster's time with a date. */
  boolean computesDeadlinesOrReadsTime() {
    return versions.stream()
        .anyMatch(version ->
            version.readsTime()
                || version.rule.states().stream()
                    .anyMatch(state -> state.deadline() instanceof Deadline.At));
  }

  /** When it was suspended, which is a removal that must be reported as a gap. */
  List<Long> suspensionsNs() {
    return suspensionsNs;
  }

  List<Version> versions() {
    return versions;
  }

  /**
   * The verdicts of all the texts up to a time, sorted.
   *
   * @param withThePast whether a text whose past is a gap sees that past, as if it had always been
   *     in force. Otherwise it starts empty, as it does in the cluster
   */
  List<Finding> interpret(List<TraceEvent> trace, long untilNs, boolean withThePast) {
    List<Finding> findings = new ArrayList<>();
    for (Version version : versions) {
      Interpreter interpreter = version.withEdits(new Interpreter(version.rule));
      boolean seesAll = withThePast && !version.knowsItsPast;
      List<TraceEvent> seen =
          trace.stream()
              .filter(event -> seesAll || event.timeNs() >= version.originsFromNs)
              .toList();
      LookupValues.addTo(seen, version.file).stream()
          .filter(event -> seesAll || event.timeNs() >= version.fromNs)
          .filter(event -> !Interpreter.failsItsCondition(version.file, event))
          .forEach(interpreter::apply);
      interpreter.advance(untilNs);
      interpreter.findings().stream()
          .filter(finding -> finding.timeNs() < version.removedNs && finding.timeNs() <= untilNs)
          .forEach(findings::add);
    }
    findings.sort(Comparator.comparingLong(Finding::timeNs));
    return findings;
  }

  private void follow(Change change, RuleSet file, @Nullable Rule rule) {
    long fromNs = change.number() == 0 ? Long.MIN_VALUE : change.effectiveNs();
    Version last = versions.isEmpty() ? null : versions.getLast();
    if (rule != null
        && last != null
        && last.removedNs == Long.MAX_VALUE
        && last.takesInPlace(rule)) {
      last.texts.put(fromNs, rule);
      return;
    }
    for (Version version : versions) {
      version.replacedNs = Math.min(version.replacedNs, fromNs);
      if (rule != null) {
        boolean hasPast =
            !change.fresh()
                && (change.typesBefore().contains(AppliedRules.EVERY_TYPE)
                    || rule.triggers().stream()
                        .anyMatch(on -> change.typesBefore().contains(on.event())));
        version.successors.add(new Successor(fromNs, rule, hasPast));
      }
      version.removedNs = Math.min(version.removedNs, rule == null ? fromNs : Long.MAX_VALUE);
    }
    if (rule != null) {
      versions.add(
          new Version(rule, file, fromNs, !hasHoles && (change.number() == 0 || change.fresh())));
      if (last != null
          && last.removedNs == Long.MAX_VALUE
          && !change.fresh()
          && !AppliedRules.eventsWithAPast(rule, Set.copyOf(change.typesBefore())).isEmpty()
          && InheritedLookups.arePossible(last.rule, rule)) {
        versions.getLast().originsFromNs = last.originsFromNs;
      }
    }
  }
}
