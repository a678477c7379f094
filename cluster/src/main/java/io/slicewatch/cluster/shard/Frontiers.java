package io.slicewatch.cluster.shard;

import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Each rule's frontier: the least over the lanes, and over the event types that it uses. */
final class Frontiers {
  /** An overdue source of a type in a lane keeps a rule at a time. */
  record Wait(int lane, String type, long frontierNs) {
    /** False if most of a rule's lag is input that it is free to judge already. */
    boolean explainsLag(long cutNs, long nowNs) {
      return cutNs <= 0 || frontierNs <= cutNs + (nowNs - cutNs) / 2;
    }
  }

  private final Map<Integer, Wait> waitByRule = new HashMap<>();
  private final Map<String, Long> overdue = new TreeMap<>();
  private long commonNs = Long.MAX_VALUE;

  Frontiers(Program program, Collection<LaneInput> lanes) {
    for (LaneInput lane : lanes) {
      commonNs = Math.min(commonNs, lane.commonNs());
    }
    for (LaneInput lane : lanes) {
      lane.lagging().forEach((type, timeNs) -> hold(program, new Wait(lane.lane, type, timeNs)));
    }
  }

  private void hold(Program program, Wait wait) {
    if (wait.frontierNs < commonNs) {
      overdue.merge(wait.type, wait.frontierNs, Math::min);
    }
    for (RoutedType type : program.typesNamed(wait.type)) {
      for (Route route : type.routes()) {
        if (wait.frontierNs < route.untilNs()) {
          hold(program, route.rule(), wait);
        }
      }
    }
  }

  private void hold(Program program, RuleVersion rule, Wait wait) {
    if (wait.frontierNs < ofRule(rule.index())) {
      waitByRule.put(rule.index(), wait);
    }
    if (rule.heir() != RuleVersion.NONE && wait.frontierNs < rule.drainFromNs()) {
      hold(program, program.rule(rule.heir()), wait);
    }
  }

  /** The frontier of the rules that wait for no overdue source. */
  long commonNs() {
    return commonNs;
  }

  /** The event types whose frontier is before the common one. */
  Map<String, Long> overdue() {
    return overdue;
  }

  /** How far the earliest of those is before it, or 0. */
  long overdueNs() {
    long leastNs = overdue.values().stream().reduce(commonNs, Math::min);
    return Math.max(0, commonNs) - Math.max(0, leastNs);
  }

  long ofRule(int rule) {
    Wait wait = waitOf(rule);
    return wait == null ? commonNs : wait.frontierNs;
  }

  @Nullable Wait waitOf(int rule) {
    return waitByRule.isEmpty() ? null : waitByRule.get(rule);
  }
}
