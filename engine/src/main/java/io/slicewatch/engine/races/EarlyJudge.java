package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.races.SliceReplay.Stretch;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Tells the scout, which reads ahead of the rows, whether no race can affect a failure. */
public final class EarlyJudge {
  /** How many events from before the cut a step is taken to race with. */
  private static final int UNSEEN = 1 << 20;

  private final EngineCore engine;
  private final Races races;
  private final int rule;

  EarlyJudge(EngineCore engine, Races races, int rule) {
    this.engine = engine;
    this.races = races;
    this.rule = rule;
  }

  /** Two steps of the rule that are further apart than this have not lately been able to race. */
  public long reachNs() {
    return 2L * races.recentErrorNs(rule);
  }

  /**
   * Returns true only if the engine will find no race in a binding's slice up to a failure.
   *
   * @param known in the trace's order, the failing event if there is one, and all events after the
   *     rule's cut that can change the binding and may have happened by {@code horizonNs}
   */
  public boolean isClear(Binding binding, EventBlock known, long timeNs, long horizonNs) {
    RuleRaces kept = races.ofRule(rule);
    if (kept.concerns(binding) || kept.crossings.has(binding) || kept.isUntried(binding, timeNs)) {
      return false;
    }
    long cutNs = engine.cutNs(rule);
    List<SliceEvent> events = kept.storedTimes().mark(binding, slice(binding, known), cutNs);
    if (mayMakeParentBusy(kept, binding, events)) {
      return false;
    }
    RacedBinding start = kept.start(engine, binding);
    SliceReplay replay =
        new SliceReplay(kept.steps(), start, events, new Stretch(cutNs, timeNs, horizonNs), false);
    return replay.play(Long.MAX_VALUE)
        && !replay.hasRaced()
        && replay.undecidedNs() == Long.MAX_VALUE
        && hasMargins(kept.steps(), start.trace(), events, timeNs);
  }

  private static boolean mayMakeParentBusy(
      RuleRaces kept, Binding binding, List<SliceEvent> events) {
    for (int mask : kept.masks()) {
      if (mask != binding.mask() && (mask & ~binding.mask()) == 0) {
        List<SliceEvent> own = events.stream().filter(e -> e.route().mask() == mask).toList();
        if (kept.busy.parents.has(binding.project(mask))
            || (own.size() >= BusyParents.MOST_RACES
                && IntStream.range(1, own.size())
                    .anyMatch(i -> !own.get(i - 1).plainlyPrecedes(own.get(i))))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<SliceEvent> slice(Binding binding, EventBlock known) {
    List<SliceEvent> events = new ArrayList<>();
    for (int event = 0; event < known.size(); event++) {
      for (Route route : engine.program().type(known.type(event)).routes()) {
        if (route.rule().index() == rule
            && known.bearsOn(route, event)
            && binding.contains(Binding.of(route, known, event))) {
          events.add(SliceEvent.of(route, engine.sources(), known, event));
        }
      }
    }
    return events;
  }

  private boolean hasMargins(
      ScenarioSteps steps, Scenario start, List<SliceEvent> events, long timeNs) {
    Margins margins = new Margins(steps, events);
    Scenario trace = start;
    Crossing crossing = Crossing.none(steps.rule.variables().count());
    for (int i = 0; i < events.size() && events.get(i).timeNs() <= timeNs; i++) {
      SliceEvent event = events.get(i);
      trace = steps.reachAsRows(trace, event.timeNs());
      Scenario after = steps.asRows(trace, event);
      if (steps.isLarge(event, steps.met(trace), 2L * events.size() + UNSEEN) && reachNs() > 0) {
        return false;
      } else if (after.hasFailed()) {
        // Events from before the cut may race with this one, and are not shown.
        boolean isNearCut =
            (event.errorNs() > 0 || (reachNs() > 0 && steps.commutation.testsTime(event.trigger())))
                && steps.commutation.testsVariables(event.trigger())
                && event.span().firstNs() - reachNs() <= engine.cutNs(rule);
        Margins.Ruling ruling = margins.judge(i, steps.met(trace), crossing, null);
        crossing = ruling.crossing() != null ? ruling.crossing() : crossing;
        if (isNearCut || !ruling.stands() || margins.mayMeetOverflow(i, steps.met(trace))) {
          return false;
        }
      }
      trace = after.withoutFailures();
    }
    return true;
  }
}
