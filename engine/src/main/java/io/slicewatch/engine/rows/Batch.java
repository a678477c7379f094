package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.rows.TypePlan.EventKeys;
import io.slicewatch.engine.rows.TypePlan.Gate;
import io.slicewatch.rules.program.Program;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A few dozen events, matched to the routes that touch the engine's range, with their keys hashed
 * once for all rules and their rows {@linkplain Prefetch already in the cache}.
 */
final class Batch {
  private static final int MAX_EVENTS = 64;

  private final RowEngine engine;
  private final Prefetch prefetch;
  private final EventKeys[] keysByEvent = new EventKeys[MAX_EVENTS];
  private @Nullable TypePlan[] typePlans = {};
  private int firstEvent;
  private int[] matchEvents = new int[MAX_EVENTS];
  private Plan[] matchPlans = new Plan[MAX_EVENTS];
  private int matches;

  Batch(RowEngine engine, Prefetch prefetch) {
    this.engine = engine;
    this.prefetch = prefetch;
    Arrays.fill(keysByEvent, new EventKeys(0));
  }

  /** Call when the program has changed, or a rule's tables are gone. */
  void forgetPlans() {
    typePlans = new TypePlan[engine.program().types().size()];
  }

  /** Takes events from an index on, and returns the index after the last one taken. */
  int fill(EventBlock block, int from, BitSet rules) {
    firstEvent = from;
    matches = 0;
    int end = Math.min(block.size(), from + MAX_EVENTS);
    prefetch.fetchEvents(block, from, end);
    int event = from;
    for (; event < end && prefetch.hasRoom(); event++) {
      match(block, event, rules);
    }
    prefetch.fetchLookups();
    return event;
  }

  int matches() {
    return matches;
  }

  int event(int match) {
    return matchEvents[match];
  }

  Plan plan(int match) {
    return matchPlans[match];
  }

  /** Points {@code keys} at what an event of this batch binds. */
  void bind(EventBlock block, int event, Plan plan, BoundKeys keys) {
    EventKeys found = keysByEvent[event - firstEvent];
    keys.view(block.bytes(event));
    int i = 0;
    do {
      int field = plan.fields[i];
      keys.set(plan.parameters[i], found.offsets[field], found.lengths[field], found.hashes[field]);
    } while (++i != plan.fields.length);
  }

  private void match(EventBlock block, int event, BitSet rules) {
    Program program = engine.program();
    PositionRange range = engine.range();
    TypePlan type = typePlan(block.type(event));
    EventKeys keys = keysByEvent[event - firstEvent];
    if (keys.hashes.length < type.fieldCount) {
      keys = new EventKeys(type.fieldCount);
      keysByEvent[event - firstEvent] = keys;
    }
    type.readKeys(block.bytes(event), block.offset(event), block.flags(event) != 0, program, keys);
    long timeNs = block.timeNs(event);
    long[] hashes = keys.hashes;
    for (Gate gate : type.gates) {
      if (gate.isNear(range, hashes)
          && gate.isOpen(rules, timeNs)
          && (!gate.isOnEdge(range, hashes) || touches(gate, hashes, block, event))) {
        add(event, plan(gate), hashes);
      }
    }
  }

  private boolean touches(Gate gate, long[] hashes, EventBlock block, int event) {
    long incarnation =
        gate.route.isReader() ? engine.sources().incarnation(block.source(event)) : 0;
    return gate.touches(engine.range(), hashes, incarnation, block.sequence(event));
  }

  private void add(int event, Plan plan, long[] hashes) {
    if (matches == matchEvents.length) {
      matchEvents = Arrays.copyOf(matchEvents, 2 * matches);
      matchPlans = Arrays.copyOf(matchPlans, 2 * matches);
    }
    matchEvents[matches] = event;
    matchPlans[matches++] = plan;
    for (Plan.Lookup lookup : plan.lookups) {
      int[] fields = lookup.fields();
      long hash = hashes[fields[0]];
      for (int i = 1; i != fields.length; i++) {
        hash = BoundKeys.combine(hash, hashes[fields[i]]);
      }
      prefetch.add(lookup.index(), (int) hash, lookup.layout());
    }
  }

  private TypePlan typePlan(int type) {
    TypePlan plan = typePlans[type];
    if (plan == null) {
      plan = new TypePlan(engine.program().type(type));
      typePlans[type] = plan;
    }
    return plan;
  }

  private Plan plan(Gate gate) {
    Plan plan = gate.plan;
    if (plan == null) {
      plan = new Plan(gate.route, engine.run(gate.route.rule().index()));
      gate.plan = plan;
    }
    return plan;
  }
}
