package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.rows.TypePlan.Gate;
import io.slicewatch.rules.program.Route;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A block's events, matched to the routes that touch the engine's range, with their keys hashed
 * once for all rules.
 *
 * <p>Rules do not affect each other, so the matches are taken rule by rule. With thousands of rules
 * their own tables and compiled lines do not fit the cache, and taking events in order costs
 * several times as much. With a few rules it makes no difference.
 */
final class MatchedBlock {
  /** How many events are fetched together. */
  private static final int EVENTS = 64;

  private final RowEngine engine;
  private final Prefetch prefetch;
  private final EventKeys keys = new EventKeys();
  private final Matches inOrder = new Matches();
  private final Matches matches = new Matches();
  private @Nullable TypePlan[] typePlans = {};
  private int[] startByRule = {};
  private long[] hashByField = {};

  MatchedBlock(RowEngine engine, Prefetch prefetch) {
    this.engine = engine;
    this.prefetch = prefetch;
  }

  /** Call when the program has changed, or a rule's tables are gone. */
  void forgetPlans() {
    typePlans = new TypePlan[engine.program().types().size()];
    startByRule = new int[engine.program().rules().size()];
  }

  void fill(EventBlock block, BitSet rules) {
    inOrder.size = 0;
    keys.clear();
    for (int event = 0; event < block.size(); event++) {
      if (event % EVENTS == 0) {
        prefetch.fetchEvents(block, event, Math.min(block.size(), event + EVENTS));
      }
      match(block, event, rules);
    }
    matches.sortFrom(inOrder, startByRule);
  }

  int matches() {
    return matches.size;
  }

  /** Fetches what some matches will need, from one on, and returns the match after the last. */
  int prefetch(EventBlock block, int from) {
    int limit = Math.min(matches.size, from + Prefetch.MATCHES);
    prefetch.fetchMatches(block, matches, keys, from, limit);
    int match = from;
    for (; match < limit && prefetch.hasRoom(); match++) {
      int base = matches.keyBases[match];
      for (Plan.Lookup lookup : matches.plans[match].lookups) {
        int[] fields = lookup.fields();
        long hash = keys.hash(base + fields[0]);
        for (int i = 1; i != fields.length; i++) {
          hash = BoundKeys.combine(hash, keys.hash(base + fields[i]));
        }
        prefetch.add(lookup.index(), (int) hash, lookup.layout());
      }
    }
    prefetch.fetchLookups();
    return match;
  }

  int event(int match) {
    return matches.events[match];
  }

  Plan plan(int match) {
    return matches.plans[match];
  }

  /** Points {@code into} at what a match's event binds. */
  void bind(EventBlock block, int match, BoundKeys into) {
    Plan plan = matches.plans[match];
    int base = matches.keyBases[match];
    into.view(block.bytes(matches.events[match]));
    int i = 0;
    do {
      keys.bind(base + plan.fields[i], plan.parameters[i], into);
    } while (++i != plan.fields.length);
  }

  private void match(EventBlock block, int event, BitSet rules) {
    PositionRange range = engine.range();
    TypePlan type = typePlan(block.type(event));
    int base = type.readKeys(block, event, engine.program(), keys);
    long timeNs = block.timeNs(event);
    for (Gate gate : type.gates) {
      long leadingHash = gate.leadingHash(keys, base);
      if (gate.isNear(range, leadingHash)
          && gate.isOpen(rules, timeNs)
          && (!gate.isOnEdge(range, leadingHash) || touches(gate.route, base, block, event))) {
        inOrder.add(event, base, plan(gate), gate.rule);
      }
    }
  }

  /** Works out all of an event's positions. */
  private boolean touches(Route route, int base, EventBlock block, int event) {
    if (hashByField.length < route.type().fieldTypes().length) {
      hashByField = new long[route.type().fieldTypes().length];
    }
    for (int field : route.leadingFields()) {
      hashByField[field] = keys.hash(base + field);
    }
    long eventHash =
        route.isReader()
            ? Positions.eventHash(
                engine.sources().incarnation(block.source(event)), block.sequence(event))
            : 0;
    long first = route.firstPosition(hashByField, eventHash);
    return engine.range().overlaps(first, route.lastPosition(first));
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
      plan = new Plan(gate.route, engine.run(gate.rule));
      gate.plan = plan;
    }
    return plan;
  }
}
