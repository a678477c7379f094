package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.scout.EventLists.Strand;
import io.slicewatch.rules.program.Route;
import java.util.Arrays;
import java.util.BitSet;

/** What becomes of one route's events: they are threaded, and then looked at if they may fail. */
final class ScoutedRoute {
  private static final int NO_LINK = -1;

  final Route route;
  final RuleScout ruleScout;
  final long openBits;
  private final Strand[] strands;
  private final boolean looks;
  private final BitSet rule = new BitSet();

  /** The events to look at, and for each the link to its own binding's list. */
  private int[] events = new int[8];

  private int[] links = new int[8];
  private int size;

  ScoutedRoute(Route route, RuleScout ruleScout) {
    this.route = route;
    this.ruleScout = ruleScout;
    this.strands = ruleScout.strands(route);
    this.looks = ruleScout.failurePoints.mayFailOn(route.trigger());
    this.openBits = route.rule().layout().openBits(route.mask());
    rule.set(route.rule().index());
  }

  /** Takes an event, and tells whether it is the first that waits for {@link #look}. */
  boolean queue(int event, long[] hashByField, EventLists eventLists) {
    int link = NO_LINK;
    for (int i = strands.length - 1; i >= 0; i--) {
      link = eventLists.queue(strands[i], event, hashByField);
    }
    if (!looks) {
      return false;
    }
    if (size == events.length) {
      events = Arrays.copyOf(events, 2 * size);
      links = Arrays.copyOf(links, 2 * size);
    }
    events[size] = event;
    links[size++] = link;
    return size == 1;
  }

  /** Looks at the events, which have been threaded, after fetching their rows together. */
  void look(EventBlock block, EventLists eventLists, Engine engine, EventBlock scratch) {
    for (int i = 0; i < size; i++) {
      if (links[i] == NO_LINK || !eventLists.wasAbandoned(links[i])) {
        GatheredEvents.show(block, events[i], block.bytes(events[i]), 0, scratch);
      }
    }
    size = 0;
    engine.warm(scratch, rule);
    for (int event = 0; event < scratch.size(); event++) {
      ruleScout.look(route, scratch, event);
    }
    scratch.clear();
  }
}
