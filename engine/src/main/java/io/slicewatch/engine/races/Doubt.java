package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of all the orders of a binding's events, while they differ from the trace's.
 *
 * @param scenarios empty if nothing is known
 * @param unjudged the failures of the trace that some scenario has yet to match, oldest first
 * @param untriedUntilNs events that may have happened by then are part of a race too large to try
 */
record Doubt(List<Scenario> scenarios, List<Failure> unjudged, long untriedUntilNs) {
  private static final long NO_TIME = Long.MIN_VALUE;

  /** The start of a race, when there is only one way that a binding can be. */
  static Doubt of(Scenario trace) {
    return new Doubt(List.of(trace), List.of(), NO_TIME);
  }

  Doubt withScenarios(List<Scenario> others) {
    return new Doubt(others, unjudged, untriedUntilNs);
  }

  Doubt withUnjudged(List<Failure> others) {
    return new Doubt(scenarios, others, untriedUntilNs);
  }

  /** Returns the next true time whose passing changes this, if no event comes first. */
  long nextChangeNs(Scenario trace) {
    long nextNs = untriedUntilNs == NO_TIME ? Long.MAX_VALUE : untriedUntilNs;
    long neededNs = failuresNeededFromNs(trace);
    for (Scenario scenario : scenarios) {
      nextNs = Math.min(nextNs, scenario.overdueNs());
      for (Failure failure : scenario.failures()) {
        nextNs = failure.lastNs() < neededNs ? Math.min(nextNs, failure.lastNs()) : nextNs;
      }
    }
    return !unjudged.isEmpty() && isAvoided(unjudged.getFirst())
        ? Math.min(nextNs, unjudged.getFirst().lastNs())
        : nextNs;
  }

  /** Forgets what can no longer matter once a true time has passed. */
  Doubt passing(long timeNs, Scenario trace) {
    long neededNs = Math.min(timeNs + 1, failuresNeededFromNs(trace));
    return new Doubt(
        scenarios.stream().map(each -> each.forgetting(neededNs)).toList(),
        unjudged,
        untriedUntilNs <= timeNs ? NO_TIME : untriedUntilNs);
  }

  /** A scenario's failure is kept while it may stand for one that the trace has, or is due for. */
  private long failuresNeededFromNs(Scenario trace) {
    long fromNs = trace.own().due().firstNs();
    for (Failure failure : unjudged) {
      fromNs = Math.min(fromNs, failure.racing().firstNs());
    }
    return fromNs;
  }

  /**
   * The span in which a step races with a deadline of the trace. Its row knows only the instant,
   * but the orders that have the same deadline know the bounds of the event that started it.
   */
  Span racingWith(Moment deadline) {
    List<Span> known = new ArrayList<>();
    for (Scenario scenario : scenarios) {
      Moment own = scenario.own().deadline();
      if (own.timeNs() == deadline.timeNs() && !own.isOpen()) {
        known.add(own.racing());
      }
      scenario.failures().stream()
          .filter(failure -> failure.stepNs() == deadline.timeNs())
          .forEach(failure -> known.add(failure.racing()));
    }
    return known.stream()
        .reduce(Span::intersection)
        .map(span -> span.intersection(deadline.possible()).hull(deadline.racing()))
        .orElse(deadline.racing());
  }

  /** Whether every order has an unreported failure that can stand for one of the trace. */
  boolean failsThroughout(Failure failure) {
    return !scenarios.isEmpty() && scenarios.stream().allMatch(each -> each.hasStandIn(failure));
  }

  /** Whether some order has no such failure, and will have none unless another event comes. */
  boolean isAvoided(Failure failure) {
    return scenarios.isEmpty()
        || scenarios.stream()
            .anyMatch(each ->
                !each.hasStandIn(failure)
                    && (each.own().hasOpenTimer()
                        || each.own().deadline().racing().firstNs() > failure.lastNs()));
  }

  /** Whether one instance of the trace is another in some order. */
  boolean differs(Scenario trace, Function<Scenario, InstanceState> instance) {
    return scenarios.isEmpty()
        || !scenarios.stream().map(instance).allMatch(instance.apply(trace)::isLike);
  }

  /** Whether an event in a span may meet another instance than it does in the trace. */
  boolean offersOthers(Scenario trace, Function<Scenario, InstanceState> instance, Span span) {
    return differs(trace, instance) || instance.apply(trace).due().overlaps(span);
  }

  /** Takes out of each scenario the failure that stands for a violation. */
  Doubt reporting(Failure failure) {
    return withScenarios(scenarios.stream().map(each -> each.reporting(failure)).toList());
  }

  /** Replaces scenarios that agree with the trace by that, and returns null if no more is left. */
  @Nullable Doubt settledAgainst(Scenario trace) {
    if (scenarios.isEmpty()
        || untriedUntilNs != NO_TIME
        || !scenarios.stream().allMatch(trace::covers)) {
      return this;
    }
    Scenario agreed =
        ScenarioSet.map(scenarios, each -> trace.withFailures(each.failures())).getFirst();
    return agreed.hasFailed() || !unjudged.isEmpty() ? withScenarios(List.of(agreed)) : null;
  }

  /** This parent's doubt as that of a child which has had no race of its own. */
  Doubt extendedBy(Scenario child) {
    return withScenarios(scenarios.stream().map(each -> each.extendedBy(child)).toList())
        .withUnjudged(List.of());
  }

  void write(ByteWriter out) {
    out.writeAll(scenarios, Scenario::write);
    out.writeAll(unjudged, Failure::write);
    out.writeLong(untriedUntilNs);
  }

  static Doubt read(ByteReader in) {
    return new Doubt(in.readAll(Scenario::read), in.readAll(Failure::read), in.readLong());
  }
}
