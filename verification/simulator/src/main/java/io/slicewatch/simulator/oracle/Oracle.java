package io.slicewatch.simulator.oracle;

import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Tenant;
import java.util.List;
import java.util.Map;

/**
 * Judges all the verdicts of one tenant, once the cluster has recovered and its gaps have ended.
 */
public final class Oracle {
  private Oracle() {}

  /**
   * Throws if a verdict is wrong or missing.
   *
   * @param untilNs the cluster has judged all up to this time of its own, which is after every
   *     event
   */
  public static OracleTally judge(
      Tenant tenant,
      SimulatedCluster cluster,
      ClockLimits limits,
      List<Verdict> verdicts,
      long untilNs) {
    return judge(tenant, RuleHistory.of(tenant.name(), cluster, false), limits, verdicts, untilNs);
  }

  static OracleTally judge(
      Tenant tenant,
      Map<String, RuleHistory> rules,
      ClockLimits limits,
      List<Verdict> verdicts,
      long untilNs) {
    Map<String, List<Verdict>> byRule =
        verdicts.stream().collect(groupingBy(verdict -> verdict.rule().name()));
    String witness = tenant.rules().witness();
    TrueTrace trace = new TrueTrace(tenant, byRule.getOrDefault(witness, List.of()), limits);
    for (TrueEvent event : trace.events()) {
      Invariant.EXACTLY_ONCE.require(
          event.isAccepted() || trace.mayBeLost(event),
          () -> "no fault of its source excuses the loss of " + event);
      Invariant.NO_FALSE_VIOLATION.require(
          !trace.wasSeen(event) || !trace.isIgnored(event),
          () -> "the witness saw an event whose condition does not hold: " + event);
    }
    OracleTally tally = OracleTally.NONE;
    for (Map.Entry<String, RuleHistory> rule : rules.entrySet()) {
      if (!rule.getKey().equals(witness)) {
        List<Verdict> own = byRule.getOrDefault(rule.getKey(), List.of());
        tally = tally.plus(new RuleJudge(tenant, trace, rule.getValue(), own, untilNs).judge());
      }
    }
    return tally;
  }
}
