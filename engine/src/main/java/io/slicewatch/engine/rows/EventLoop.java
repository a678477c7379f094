package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.Route;
import java.util.BitSet;

/**
 * Takes a block's matches in turn, and puts timers and the gap hooks in their places among them.
 */
final class EventLoop {
  private final RowEngine engine;
  private final MatchedBlock matched;
  private final DecodedEvents events;
  private final Prefetch prefetch;
  private final Watchers watchers;
  private final Stepper stepper;
  private final Timers timers;

  EventLoop(RowEngine engine, RowStore store, Watchers watchers, Stepper stepper, Timers timers) {
    this.engine = engine;
    this.prefetch = store.prefetch;
    this.matched = new MatchedBlock(engine, engine.range(), prefetch);
    this.events = matched.events;
    this.watchers = watchers;
    this.stepper = stepper;
    this.timers = timers;
  }

  void apply(EventBlock block, BitSet rules) {
    stepper.startBlock(block);
    for (int event = 0; event < block.size(); ) {
      long firstNs = block.timeNs(event);
      event = matched.fill(block, event, rules);
      for (int match = 0; match < matched.matches(); ) {
        int end = matched.prefetch(match);
        applyMatches(block, match, end, firstNs);
        engine.afterSteps(end - match);
        match = end;
      }
    }
  }

  /** Fetches what {@link #apply} would, and takes no step. */
  void warm(EventBlock block, BitSet rules) {
    for (int event = 0; event < block.size(); ) {
      event = matched.fill(block, event, rules);
      for (int match = 0; match < matched.matches(); ) {
        match = matched.prefetch(match);
      }
    }
  }

  void forgetPlans() {
    matched.forgetPlans();
  }

  /**
   * A timer that cannot affect an event need not fire before it. So where an event touches one row,
   * only the timers from before the block fire first, together in one tight loop.
   */
  private void applyMatches(EventBlock block, int from, int to, long firstNs) {
    for (int match = from; match < to; match++) {
      Plan plan = matched.plan(match);
      int record = matched.record(match);
      RuleRun run = plan.run;
      long timeNs = events.timeNs(record);
      if (timeNs <= engine.cutNs(run.index)) {
        throw new IllegalArgumentException("an event is not after the cut of " + run.rule);
      }
      run.matches++;
      boolean watched = events.isFlagged(record) || !watchers.interest(run.index).isIdle();
      long fireBeforeNs = plan.touchesOneRow && !watched ? firstNs : timeNs;
      if (run.timers.firstDueNs() < fireBeforeNs) {
        timers.fire(run, fireBeforeNs - 1);
      }
      stepper.startEvent(plan, events, record, watched);
      if (watched && !tellHooks(block, events.event(record), plan.route)) {
        continue;
      }
      if (!stepper.applyEvent(plan, prefetch.hint(match - from))) {
        timers.fire(run, timeNs - 1);
        match--;
        run.matches--;
      }
    }
  }

  /** Shows an event to the gap hooks, and tells whether it is one to apply. */
  private boolean tellHooks(EventBlock block, int event, Route route) {
    int rule = route.rule().index();
    if (block.flags(event) != 0) {
      byte[] standIn = watchers.hooks.lost(route, block, event);
      watchers.ask(rule);
      if (standIn == null) {
        return false;
      }
      stepper.standIn(route, standIn);
    } else if (watchers.interest(rule).inEvent(route.trigger())) {
      watchers.tell(rule, hooks -> hooks.beforeEvent(route, block, event));
    }
    return true;
  }
}
