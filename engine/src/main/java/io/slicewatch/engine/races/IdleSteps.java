package io.slicewatch.engine.races;

import java.util.BitSet;
import java.util.List;

/**
 * Finds the writers of a slice that leave a binding as it is, and do not fail, as a reading below
 * its threshold does. Among themselves they have the same outcome in every order.
 *
 * <p>It is for rules whose events all bind every parameter.
 */
final class IdleSteps {
  private final ScenarioSteps steps;
  private final List<SliceEvent> writers;

  /** The scenarios that were last asked about, and the writers that are known to be idle there. */
  private List<Scenario> met = List.of();

  private final BitSet idle = new BitSet();

  IdleSteps(ScenarioSteps steps, List<SliceEvent> writers) {
    this.steps = steps;
    this.writers = writers;
  }

  /**
   * Whether the writers from one index until another are idle in each of some scenarios.
   *
   * @param byNs only those count that may have happened before this
   */
  boolean areIdle(int from, int end, long byNs, List<Scenario> scenarios) {
    if (!isAsBefore(scenarios)) {
      met = scenarios;
      idle.clear();
    }
    for (int i = idle.nextClearBit(from); i < end; i = idle.nextClearBit(i + 1)) {
      if (i > from && writers.get(i).span().firstNs() >= byNs) {
        continue;
      }
      for (Scenario scenario : scenarios) {
        if (!isIdle(writers.get(i), scenario.withoutFailures())) {
          return false;
        }
      }
      idle.set(i);
    }
    return !scenarios.isEmpty();
  }

  private boolean isAsBefore(List<Scenario> scenarios) {
    boolean isSame = scenarios.size() == met.size();
    for (int i = 0; isSame && i < met.size(); i++) {
      isSame = met.get(i).own().isSameAs(scenarios.get(i).own());
    }
    return isSame;
  }

  private boolean isIdle(SliceEvent event, Scenario before) {
    if (event.isLost() || event.span().lastNs() > before.earliestTimerNs()) {
      return false;
    }
    for (Scenario after : steps.inAnyRace(before, event)) {
      if (after.hasFailed() || !after.own().isSameAs(before.own())) {
        return false;
      }
    }
    return true;
  }
}
