package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A few dozen events, matched to the routes that touch the engine's range, with their keys hashed
 * once for all rules and their rows {@linkplain Prefetch already in the cache}.
 */
final class Batch {
  private static final int MAX_EVENTS = 64;
  

  private final RowEngine engine;
  private final Prefetch prefetch;
  private final int[][] fieldOffsets = new int[MAX_EVENTS][];
  private final long[][] fieldHashes = new long[MAX_EVENTS][];
  private int firstEvent;

  /** Of the event being matched: bit i is set once field i is hashed. */
  private long hashed;

  /** For each match: the event, and the index of the route in its type. */
  private int[] matchEvents = new int[MAX_EVENTS];

  private int[] matchRoutes = new int[MAX_EVENTS];
  private int matches;

  Batch(RowEngine engine, Prefetch prefetch) {
    this.engine = engine;
    this.prefetch = prefetch;
  }

  /** Takes events from an index on, and returns the index after the last one taken. */
  int fill(EventBlock block, int from, BitSet rules) {
    firstEvent = from;
    matches = 0;
    
    int event = from;
    int end = Math.min(block.size(), from + MAX_EVENTS);
    for (; event < end && !prefetch.isFull(); event++) {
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

  Route route(EventBlock block, int match) {
    return engine.type(block.type(matchEvents[match])).routes()[matchRoutes[match]];
  }

  /** Points {@code keys} at what an event of this batch binds through a route. */
  void bind(EventBlock block, int event, Route route, BoundKeys keys) {
    byte[] bytes = block.bytes(event);
    int[] offsets = fieldOffsets[event - firstEvent];
    long[] byField = fieldHashes[event - firstEvent];
    keys.view(bytes);
    for (int rest = route.mask(); rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      int field = route.fieldOf(parameter);
      keys.offsets[parameter] = offsets[field];
      keys.lengths[parameter] = Keys.length(bytes, offsets[field]);
      keys.hashes[parameter] = byField[field];
    }
  }

  private void match(EventBlock block, int event, BitSet rules) {
    EventType type = engine.type(block.type(event));
    Route[] routes = type.routes();
    boolean located = false;
    for (int i = 0; i < routes.length; i++) {
      Route route = routes[i];
      if (!rules.get(route.rule().index()) || !route.appliesAt(block.timeNs(event))) {
        continue;
      }
      if (!located) {
        locate(type, block, event);
        located = true;
      }
      long[] byField = hashKeys(route, block, event);
      if (touchesRange(route, byField, block, event)) {
        addMatch(event, i);
        addLookups(route, byField);
      }
    }
  }

  private void locate(EventType type, EventBlock block, int event) {
    int slot = event - firstEvent;
    int fields = type.fieldTypes().length;
    if (fieldOffsets[slot] == null || fieldOffsets[slot].length < fields) {
      fieldOffsets[slot] = new int[fields];
      fieldHashes[slot] = new long[fields];
    }
    boolean keysOnly = block.flags(event) != 0;
    type.locateFields(block.bytes(event), block.offset(event), keysOnly, fieldOffsets[slot]);
    hashed = 0;
  }

  private long[] hashKeys(Route route, EventBlock block, int event) {
    Program program = engine.program();
    byte[] bytes = block.bytes(event);
    long[] byField = fieldHashes[event - firstEvent];
    for (int rest = route.mask(); rest != 0; rest &= rest - 1) {
      int field = route.fieldOf(Integer.numberOfTrailingZeros(rest));
      long bit = field < Long.SIZE ? 1L << field : 0;
      if ((hashed & bit) == 0) {
        int offset = fieldOffsets[event - firstEvent][field];
        byField[field] = program.hashKey(bytes, offset, Keys.length(bytes, offset));
        hashed |= bit;
      }
    }
    return byField;
  }

  private boolean touchesRange(Route route, long[] byField, EventBlock block, int event) {
    PositionRange range = engine.range();
    long first = route.firstPosition(byField, 0);
    if (!route.isReader()) {
      return range.overlaps(first, route.lastPosition(first));
    }
    long last = route.firstPosition(byField, -1L);
    if (!range.overlaps(first, last) || (range.contains(first) && range.contains(last))) {
      return range.contains(first);
    }
    long incarnation = engine.sources().incarnation(block.source(event));
    long eventHash = Positions.eventHash(incarnation, block.sequence(event));
    return range.contains(route.firstPosition(byField, eventHash));
  }

  private void addMatch(int event, int route) {
    if (matches == matchEvents.length) {
      matchEvents = Arrays.copyOf(matchEvents, 2 * matches);
      matchRoutes = Arrays.copyOf(matchRoutes, 2 * matches);
    }
    matchEvents[matches] = event;
    matchRoutes[matches++] = route;
  }

  private void addLookups(Route route, long[] byField) {
    RuleRun.Reach reach = engine.run(route.rule().index()).reachByTrigger[route.trigger()];
    for (int i = 0; i < reach.masks.length ; i++) {
      long hash = 0;
      for (int rest = reach.masks[i]; rest != 0; rest &= rest - 1) {
        hash = BoundKeys.combine(hash, byField[route.fieldOf(Integer.numberOfTrailingZeros(rest))]);
      }
      prefetch.add(reach.tables[i], reach.indexes[i], (int) hash);
    }
  }
}
