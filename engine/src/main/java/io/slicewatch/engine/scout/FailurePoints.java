package io.slicewatch.engine.scout;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where, by its text, a rule may fail. This only decides where the scout looks, so being wrong here
 * costs time and never a verdict.
 */
final class FailurePoints {
  private static final int MAX_TIMERS_IN_A_ROW = 3;
  private static final long MAX_FORESIGHT_NS = 1_000_000_000;
  private static final int FORESIGHTS_IN_A_TIMER = 8;

  private final RuleVersion rule;
  private final BitSet failingTriggers = new BitSet();
  private final BitSet failingTimers = new BitSet();
  private final long[][] sortedDelaysNs;
  private long foresightNs = MAX_FORESIGHT_NS;

  FailurePoints(RuleVersion rule) {
    this.rule = rule;
    for (int state = 0; state < rule.stateCount(); state++) {
      failingTimers.set(state, fails(rule.timer(state).lines()));
      if (failingTimers.get(state)) {
        foresightNs = Math.min(foresightNs, rule.timer(state).durationNs() / FORESIGHTS_IN_A_TIMER);
      }
    }
    sortedDelaysNs = new long[rule.rule().triggers().size()][];
    for (int trigger = 0; trigger < sortedDelaysNs.length; trigger++) {
      Set<Long> delaysNs = new TreeSet<>();
      for (int state = 0; state < rule.stateCount(); state++) {
        Line[] lines = rule.route(trigger).lines(state);
        failingTriggers.set(trigger, failingTriggers.get(trigger) || fails(lines));
        addDelays(lines, 0, MAX_TIMERS_IN_A_ROW, delaysNs);
      }
      sortedDelaysNs[trigger] = delaysNs.stream().mapToLong(Long::longValue).toArray();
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

  boolean mayFailOn(int trigger) {
    return failingTriggers.get(trigger);
  }

  boolean mayTimeOut() {
    return !failingTimers.isEmpty();
  }

  boolean mayTimeOut(int state) {
    return failingTimers.get(state);
  }

  /** How long after an event the timers that it starts may fail, if their durations are fixed. */
  long[] delaysNs(int trigger) {
    return sortedDelaysNs[trigger];
  }

  boolean starts(int trigger, long delayNs) {
    return Arrays.binarySearch(sortedDelaysNs[trigger], delayNs) >= 0;
  }

  /** How long before its time a deadline may be looked at, with nearly all its events known. */
  long foresightNs() {
    return foresightNs;
  }

  /** Whether a rule may fail in a state that no event of some types can change. */
  static boolean mayFailWhatever(RuleVersion rule, Set<String> types) {
    for (int state = 0; state < rule.stateCount(); state++) {
      boolean mayFail = fails(rule.timer(state).lines());
      boolean mayChange = false;
      for (Route route : rule.routes()) {
        Line[] lines = route.lines(state);
        mayFail |= fails(lines);
        mayChange |=
            types.contains(route.type().name())
                && Arrays.stream(lines).anyMatch(line -> line.target() != Line.STAY || line.sets());
      }
      if (mayFail && !mayChange) {
        return true;
      }
    }
    return false;
  }

  private static boolean fails(Line[] lines) {
    return Arrays.stream(lines).anyMatch(Line::fails);
  }
}
