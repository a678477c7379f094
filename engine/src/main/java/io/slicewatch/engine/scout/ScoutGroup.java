package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads ahead for the rules that stalled together, which share one trail of events. */
final class ScoutGroup implements TraceSink, AutoCloseable {
  /** How many events are threaded and fetched together, before any of them is looked at. */
  private static final int EVENTS = 384;

  private final Engine engine;
  private final Program program;
  private final EventLists eventLists;
  private final List<RuleScout> ruleScouts = new ArrayList<>();
  private final BitSet rules;
  private final ScoutedRoute[] @Nullable [] tapsByType;
  private final EventBlock lookedAt = new EventBlock(EVENTS);
  private final List<ScoutedRoute> looking = new ArrayList<>();
  private int[] lengthByEvent = {};
  private long[] hashByField = {};
  private LongToIntFunction mostEarlyNs = _ -> 0;
  private long cutNs;

  ScoutGroup(Engine engine, BitSet rules, VerdictSink sink) {
    this.engine = engine;
    this.program = engine.program();
    this.rules = rules;
    this.cutNs = engineCutNs();
    this.eventLists = new EventLists(program);
    this.tapsByType = new ScoutedRoute[program.types().size()][];
    RuleScout.Camp camp =
        new RuleScout.Camp(
            engine, eventLists, new GatheredEvents(eventLists, engine.sources()), sink);
    rules.stream().forEach(rule -> ruleScouts.add(new RuleScout(program.rule(rule), camp)));
  }

  private long engineCutNs() {
    return rules.stream().mapToLong(engine::cutNs).min().orElse(Long.MAX_VALUE);
  }

  /** Reads one window, and tells whether there is more. */
  boolean readAhead(Inbox inbox, long commonNs, Map<String, Long> overdue) {
    long engineNs = engineCutNs();
    cutNs = Math.max(cutNs, engineNs);
    eventLists.trail.release(engineNs);
    int earlyNs = inbox.mostEarlyNs(cutNs);
    for (RuleScout ruleScout : ruleScouts) {
      ruleScout.setOverdue(overdue);
      ruleScout.reach(cutNs, earlyNs);
    }
    mostEarlyNs = inbox::mostEarlyNs;
    return inbox.advance(this, _ -> commonNs);
  }

  @Override
  public long cutNs(int rule) {
    return rules.get(rule) ? cutNs : Long.MAX_VALUE;
  }

  long cutNs() {
    return cutNs;
  }

  @Override
  public void apply(EventBlock block, BitSet ofBlock) {
    take(block, Long.MAX_VALUE);
  }

  /** Takes those of some new events that it has already read past. */
  void takeLatecomers(EventBlock block) {
    take(block, cutNs);
  }

  private void take(EventBlock block, long untilNs) {
    if (lengthByEvent.length < block.size()) {
      lengthByEvent = new int[block.capacity()];
    }
    for (int from = 0; from < block.size(); from += EVENTS) {
      for (int event = from; event < Math.min(block.size(), from + EVENTS); event++) {
        if (block.timeNs(event) <= untilNs) {
          queue(block, event);
        }
      }
      eventLists.addQueued(block, lengthByEvent);
      for (ScoutedRoute scoutedRoute : looking) {
        scoutedRoute.look(block, eventLists, engine, lookedAt);
      }
      looking.clear();
    }
  }

  private void queue(EventBlock block, int event) {
    RoutedType type = program.type(block.type(event));
    long timeNs = block.timeNs(event);
    boolean isLost = block.flags(event) != 0;
    lengthByEvent[event] = hashKeys(type, block.bytes(event), block.offset(event), isLost);
    for (ScoutedRoute scoutedRoute : scoutedRoutes(type)) {
      // The event may be here for another rule, and this one's rows for it elsewhere.
      long first = scoutedRoute.route.firstPosition(hashByField, 0);
      if (!engine.range().overlaps(first, first | scoutedRoute.openBits)
          || !scoutedRoute.route.appliesAt(timeNs)) {
        continue;
      }
      if (isLost) {
        scoutedRoute.ruleScout.blockUntil(
            scoutedRoute.ruleScout.isWriter(scoutedRoute.route) ? timeNs : Long.MIN_VALUE);
        if ((block.flags(event) & EventBlock.LATE) != 0) {
          scoutedRoute.ruleScout.lateAt(timeNs);
        }
        continue;
      }
      if (scoutedRoute.queue(event, hashByField, eventLists)) {
        looking.add(scoutedRoute);
      }
    }
  }

  /** Fills {@link #hashByField}, and returns the length of all the event's fields. */
  private int hashKeys(RoutedType type, byte[] bytes, int offset, boolean keysOnly) {
    FieldType[] fields = type.fieldTypes();
    if (hashByField.length < fields.length) {
      hashByField = new long[fields.length];
    }
    int at = offset;
    for (int field = 0; field < fields.length; field++) {
      boolean isKey = fields[field] == FieldType.KEY;
      int length = isKey || !keysOnly ? Values.length(fields[field], bytes, at) : 0;
      hashByField[field] = isKey ? program.hashKey(bytes, at, length) : 0;
      at += length;
    }
    return at - offset;
  }

  private ScoutedRoute[] scoutedRoutes(RoutedType type) {
    ScoutedRoute[] scoutedRoutes = tapsByType[type.index()];
    if (scoutedRoutes == null) {
      scoutedRoutes =
          ruleScouts.stream()
              .flatMap(ruleScout ->
                  ruleScout.rule.routes().stream()
                      .filter(route -> route.type().index() == type.index())
                      .map(route -> new ScoutedRoute(route, ruleScout)))
              .toArray(ScoutedRoute[]::new);
      tapsByType[type.index()] = scoutedRoutes;
    }
    return scoutedRoutes;
  }

  @Override
  public void apply(GapNotice notice, BitSet ofNotice) {
    Gap gap =
        switch (notice) {
          case GapNotice.Opened opened -> opened.gap();
          case GapNotice.Stretch stretch -> stretch.gap();
          case GapNotice.Ended _, GapNotice.Dismissed _ -> null;
        };
    if (gap == null) {
      return;
    }
    for (RuleScout ruleScout : ruleScouts) {
      List<String> types = gap.seenBy(ruleScout.rule, notice.atNs()).types();
      if (!Collections.disjoint(ruleScout.rule.eventNames(), types)) {
        ruleScout.blockUntil(notice.atNs());
      }
    }
  }

  @Override
  public void advance(BitSet ofWindow, long timeNs) {
    cutNs = timeNs;
    int earlyNs = mostEarlyNs.applyAsInt(timeNs);
    ruleScouts.forEach(ruleScout -> ruleScout.reach(timeNs, earlyNs));
  }

  /** Lets go of some rules, and tells whether that was all of them. */
  boolean leave(IntPredicate isDone) {
    if (ruleScouts.removeIf(ruleScout -> isDone.test(ruleScout.rule.index()))) {
      rules.clear();
      ruleScouts.forEach(ruleScout -> rules.set(ruleScout.rule.index()));
      Arrays.fill(tapsByType, null);
    }
    return ruleScouts.isEmpty();
  }

  BitSet rules() {
    return rules;
  }

  /** Whether it has read so much that it must give way to a new one. */
  boolean isWornOut() {
    return eventLists.trail.isWornOut();
  }

  long bytes() {
    return eventLists.bytes() + ruleScouts.stream().mapToLong(RuleScout::bytes).sum();
  }

  @Override
  public void close() {
    eventLists.close();
  }
}
