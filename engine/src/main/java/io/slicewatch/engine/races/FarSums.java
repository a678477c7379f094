package io.slicewatch.engine.races;

import io.slicewatch.rules.program.Line;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells whether some sums of a slice are far from their limits: none fails or overflows, in
 * whatever order they come. Every order then leaves the same totals.
 */
final class FarSums {
  private final ScenarioSteps steps;
  private final Margins margins;

  FarSums(ScenarioSteps steps, Margins margins) {
    this.steps = steps;
    this.margins = margins;
  }

  /** Answers for one sum and the later events near it. */
  boolean areAround(int index, Scenario before) {
    SliceEvent event = margins.slice.get(index);
    int end = margins.firstFrom(event.span().lastNs() + margins.reachNs + 1);
    IntStream later = IntStream.range(index + 1, end).filter(i -> margins.isNear(i, event));
    return onlyAdd(IntStream.concat(IntStream.of(index), later).boxed().toList(), before);
  }

  /** Answers for the whole slice. If that is far, so is each part of it. */
  boolean areAll(Scenario before) {
    return onlyAdd(IntStream.range(0, margins.slice.size()).boxed().toList(), before);
  }

  private boolean onlyAdd(List<Integer> events, Scenario before) {
    InstanceState met = steps.met(before);
    for (int index : events) {
      SliceEvent event = margins.slice.get(index);
      if (event.isLost()
          || event.span().lastNs() > before.earliestTimerNs()
          || !steps.commutation.isUnobservedSum(event.trigger(), met.state())
          || mayAddPlaces(event, met.state())) {
        return false;
      }
    }
    return met.variables() != null
        && steps.rule.variables().count() <= Margins.MOST_TOTALS
        && !margins.inSomeOrder(
            events,
            0,
            met,
            _ -> false,
            line -> (line != null && line.fails()) || steps.frame.overflowed());
  }

  /** Such a product may overflow inside a box, and at none of its corners. */
  static boolean mayAddPlaces(SliceEvent event, int state) {
    Line first = event.route().firstLines()[state];
    return first != null && first.limitsPlaces();
  }
}
