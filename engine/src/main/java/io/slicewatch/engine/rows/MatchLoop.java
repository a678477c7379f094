package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Interest;
import io.slicewatch.engine.windows.WindowStep;
import io.slicewatch.engine.windows.Windows;
import io.slicewatch.rules.program.Route;
import java.util.BitSet;

/**
 * Takes a block's matches in turn, and puts timers and the gap hooks in their places among them.
 */
final class MatchLoop {
  private final RowEngine engine;
  private final MatchedBlock matched;
  private final DecodedEvents events;
  private final Prefetch prefetch;
  private final WatchedRules watchedRules;
  private final PlainSteps plain;
  private final Stepper stepper;
  private final Timers timers;
  private final Interruptions interruptions;

  MatchLoop(
      RowEngine engine,
      RowStore store,
      WatchedRules watchedRules,
      Stepper stepper,
      Timers timers,
      Interruptions interruptions) {
    this.interruptions = interruptions;
    this.engine = engine;
    this.prefetch = store.prefetch;
    this.matched = new MatchedBlock(engine, engine.range());
    this.events = matched.events;
    this.watchedRules = watchedRules;
    this.plain = new PlainSteps(store, matched);
    this.stepper = stepper;
    this.timers = timers;
  }

  /** Applies a block from one event on. A rule that is or becomes interrupted is passed over. */
  void apply(EventBlock block, int firstEvent, BitSet rules) {
    stepper.startBlock(block, engine.races().mostRacers());
    plain.frame.setRacers(engine.races().mostRacers());
    Matches matches = matched.matches;
    for (int event = firstEvent; event < block.size() && !interruptions.hasAll(rules); ) {
      long firstNs = block.timeNs(event);
      event = matched.fill(block, event, rules);
      applyMatches(block, 0, matches.wantedCount, firstNs);
    }
  }

  private void applyMatches(EventBlock block, int first, int end, long firstNs) {
    for (int from = first; from < end; from += Prefetch.STEPS) {
      int steps = fetch(from, end);
      for (int step = from; step < from + steps; ) {
        step = applyToOneRule(block, step, from + steps, firstNs);
      }
      engine.afterSteps(steps);
    }
  }

  void forgetPlans() {
    matched.forgetPlans();
  }

  private int fetch(int from, int end) {
    int steps = Math.min(end - from, Prefetch.STEPS);
    if (matched.isScattered()) {
      prefetch.touched += matched.touch(from, from + steps);
    }
    prefetch.fetchSteps(matched, from, steps);
    return steps;
  }

  /** Takes the fetched steps from one on, as long as they are its rule's, and returns the next. */
  private int applyToOneRule(EventBlock block, int first, int fetched, long firstNs) {
    long[] matches = matched.matches.byRule;
    RoutePlan[] plans = matched.plans;
    RuleRun run = plans[Matches.plan(matches[first])].run;
    if (events.timeNs(Matches.record(matches[first])) <= engine.cutNs(run.index)) {
      throw new IllegalArgumentException("an event is not after the cut of " + run.rule);
    }
    int end = Math.min(fetched, matched.matches.endOf(run.index));
    if (interruptions.has(run.index)) {
      return end;
    } else if (run.stoppedAtTrigger >= 0) {
      if (run.stoppedAtTrigger != plans[Matches.plan(matches[first])].trigger) {
        return first + 1;
      }
      run.stoppedAtTrigger = -1;
    }
    int stop = fireBefore(run, firstNs, false) ? takeSteps(block, run, first, end) : first;
    run.matches += stop - first;
    if (stop < end) {
      run.stoppedAtEvent = events.event(Matches.record(matches[stop]));
      run.stoppedAtTrigger = plans[Matches.plan(matches[stop])].trigger;
      interruptions.begin(run.index);
    }
    return end;
  }

  /**
   * Takes some of a rule's fetched steps, and returns the first that it has not finished.
   *
   * <p>A timer that cannot affect an event need not fire before it. So where an event touches one
   * row, only the timers from before the block have fired, together in one tight loop.
   */
  private int takeSteps(EventBlock block, RuleRun run, int first, int end) {
    long[] matches = matched.matches.byRule;
    RoutePlan[] plans = matched.plans;
    for (int step = first; ; step++) {
      Interest interest = watchedRules.interest(run.index);
      step = plain.take(step, end, interest);
      if (step == end || interruptions.isDue(run)) {
        return step;
      }
      long match = matches[step];
      RoutePlan plan = plans[Matches.plan(match)];
      int record = Matches.record(match);
      boolean watched = !interest.isIdle() || events.isFlagged(record) || run.hasShownEvent;
      if (!watched && plan.touchesOneRow && stepper.applyEvent(plan, events, match)) {
        continue;
      } else if (!fireBefore(run, events.timeNs(record), watched)) {
        return step;
      } else if (watched && run.unfinished == null) {
        if (run.hasShownEvent
            || !run.rule.hasWindows()
            || applyToWindows(plan.route, block, events.event(record))) {
          applyWatched(block, plan, match);
        }
      } else {
        stepper.applyEvent(plan, events, match);
      }
      if (run.isInEvent()) {
        return step;
      }
    }
  }

  /** Returns false if the event's step can do nothing. */
  private boolean applyToWindows(Route route, EventBlock block, int event) {
    if (!route.hasWindows()) {
      engine.windows().applyParents(route, block, event);
      return true;
    }
    boolean isNeeded = engine.windows().apply(route, block, event);
    WindowStep step = route.rule().hasLookups() ? Windows.stepOf(block, event, route) : null;
    if (step != null) {
      engine.lookups().weighWindows(route.rule().index(), step, block, event);
    }
    return isNeeded;
  }

  /** A late event may come after its rule has stopped, and no timer fires from then on. */
  private boolean fireBefore(RuleRun run, long timeNs, boolean mayHaveCases) {
    return (!mayHaveCases && run.timers.firstDueNs() >= timeNs)
        || timers.fire(run, Math.min(timeNs, run.untilNs) - 1);
  }

  /** Shows an event to the gap hooks, and applies it unless it was lost or late. */
  private void applyWatched(EventBlock block, RoutePlan plan, long match) {
    RuleRun run = plan.run;
    int event = events.event(Matches.record(match));
    boolean isLost = block.flags(event) != 0;
    if (!run.hasShownEvent && (isLost || isOfInterest(plan, match))) {
      if (plan.partials == null) {
        show(plan.route, block, event);
      } else {
        EventBlock alone = new EventBlock(1);
        alone.addAll(block, event, event + 1);
        run.doubts = watchedRules.hooks.inTurns(() -> show(plan.route, alone, 0));
        goOnWithDoubts(run);
      }
    }
    run.hasShownEvent = run.doubts != null;
    if (!isLost && !run.hasShownEvent) {
      stepper.applyWatched(plan, events, match);
    }
  }

  private boolean isOfInterest(RoutePlan plan, long match) {
    Interest interest = watchedRules.interest(plan.run.index);
    return interest.inEvent(plan.trigger)
        && (plan.run.rule.hasWindowsOrLookups()
            || interest.byKey().passes(plan.trigger, matched.hash(match)));
  }

  private void show(Route route, EventBlock block, int event) {
    if (block.flags(event) != 0) {
      watchedRules.hooks.lost(route, block, event);
    } else {
      watchedRules.hooks.beforeEvent(route, block, event);
    }
    watchedRules.ask(route.rule().index());
  }

  /** Goes on with a rule's {@link RuleRun#doubts}, and tells whether they are done. */
  boolean goOnWithDoubts(RuleRun run) {
    if (run.doubts != null && run.doubts.goOn(() -> interruptions.mayReview(run))) {
      run.doubts = null;
      watchedRules.ask(run.index);
    }
    return run.doubts == null;
  }
}
