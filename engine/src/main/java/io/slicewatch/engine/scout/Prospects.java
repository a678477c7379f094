package io.slicewatch.engine.scout;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where, by its text, a rule may fail. This only decides where the scout looks, so being wrong here
 * costs time and never a verdict.
 */
final class Prospects {
  private static final int MAX_TIMERS_IN_A_ROW = 3;

  private final RuleVersion rule;
  private final BitSet failingTriggers = new BitSet();
  private final BitSet failingTimers = new BitSet();
  private final List<Set<Long>> delaysByTrigger = new ArrayList<>();

  Prospects(RuleVersion rule) {
    this.rule = rule;
    for (int state = 0; state < rule.stateCount(); state++) {
      failingTimers.set(state, fails(rule.timer(state).lines()));
    }
    for (int trigger = 0; trigger < triggerCount(); trigger++) {
      Set<Long> delaysNs = new TreeSet<>();
      for (int state = 0; state < rule.stateCount(); state++) {
        Line[] lines = rule.route(trigger).lines(state);
        failingTriggers.set(trigger, failingTriggers.get(trigger) || fails(lines));
        addDelays(lines, 0, MAX_TIMERS_IN_A_ROW, delaysNs);
      }
      delaysByTrigger.add(delaysNs);
    }
  }

  private void addDelays(Line[] lines, long soFarNs, int timersLeft, Set<Long> delaysNs) {
    for (Line line : lines) {
      long durationNs = line.target() < 0 ? 0 : rule.timer(line.target()).durationNs();
      if (timersLeft > 0 && durationNs > 0 && soFarNs + durationNs > 0) {
        if (failingTimers.get(line.target())) {
          delaysNs.add(soFarNs + durationNs);
        }
        addDelays(
            rule.timer(line.target()).lines(), soFarNs + durationNs, timersLeft - 1, delaysNs);
      }
    }
  }

  int triggerCount() {
    return rule.rule().triggers().size();
  }

  boolean mayFailOn(int trigger) {
    return failingTriggers.get(trigger);
  }

  boolean mayTimeOut(int state) {
    return failingTimers.get(state);
  }

  /** How long after an event the timers that it starts may fail, if their durations are fixed. */
  Set<Long> delaysNs(int trigger) {
    return delaysByTrigger.get(trigger);
  }

  /**
   * Whether some state can fail, and none of these event types leads out of it or may freeze it.
   */
  boolean leavesSomethingCertain(Collection<String> overdueTypes) {
    for (int state = 0; state < rule.stateCount(); state++) {
      boolean mayFail = failingTimers.get(state);
      boolean isSteady = true;
      for (int trigger = 0; trigger < triggerCount(); trigger++) {
        Line[] lines = rule.route(trigger).lines(state);
        mayFail |= fails(lines);
        if (overdueTypes.contains(rule.route(trigger).type().name())) {
          isSteady &= Arrays.stream(lines).noneMatch(Prospects::unsettles);
        }
      }
      if (mayFail && isSteady) {
        return true;
      }
    }
    return false;
  }

  private static boolean unsettles(Line line) {
    return (line.target() != Line.STAY && line.target() != line.state())
        || (line.readsFields()
            && line.source().assignments().stream()
                .anyMatch(set -> Expr.hasArithmetic(set.value())));
  }

  private static boolean fails(Line[] lines) {
    return Arrays.stream(lines).anyMatch(Line::fails);
  }
}
