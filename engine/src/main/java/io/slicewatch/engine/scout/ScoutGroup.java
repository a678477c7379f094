package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Program;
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
  private final Engine engine;
  private final Program program;
  private final EventLists eventLists;
  private final List<RuleScout> ruleScouts = new ArrayList<>();
  private final BitSet rules;
  private final RuleScout.Camp camp;
  private final @Nullable ScoutedType[] scoutedTypes;
  private final List<ScoutedType> inChunk = new ArrayList<>();
  private final LookColumns columns = new LookColumns();
  private LongToIntFunction mostEarlyNs = _ -> 0;
  private long cutNs;

  ScoutGroup(Engine engine, BitSet rules, VerdictSink sink) {
    this.engine = engine;
    this.program = engine.program();
    this.rules = rules;
    this.cutNs = engineCutNs();
    this.eventLists = new EventLists(program);
    this.scoutedTypes = new ScoutedType[program.types().size()];
    this.camp =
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
    for (int first = 0; first < block.size(); first += KeyedEvents.CHUNK) {
      int end = Math.min(block.size(), first + KeyedEvents.CHUNK);
      partByType(block, first, end, untilNs);
      inChunk.forEach(type -> type.queue(block, eventLists));
      eventLists.addQueued(block, first, end);
      inChunk.forEach(type -> type.look(block, columns));
      inChunk.clear();
    }
  }

  private void partByType(EventBlock block, int first, int end, long untilNs) {
    for (int event = first; event < end; event++) {
      ScoutedType type = scoutedType(block.type(event));
      if (block.timeNs(event) > untilNs || !type.isWanted()) {
        continue;
      }
      if (block.flags(event) != 0) {
        type.takeLost(block, event);
      } else {
        type.events.add(event, first);
        if (type.events.size == 1) {
          inChunk.add(type);
        }
      }
    }
  }

  private ScoutedType scoutedType(int index) {
    ScoutedType type = scoutedTypes[index];
    return type != null ? type : addScoutedType(index);
  }

  private ScoutedType addScoutedType(int index) {
    List<ScoutedRoute> routes =
        ruleScouts.stream()
            .flatMap(ruleScout ->
                ruleScout.rule.routes().stream()
                    .filter(route -> route.type().index() == index)
                    .map(route -> new ScoutedRoute(route, ruleScout, camp)))
            .toList();
    ScoutedType type = new ScoutedType(program, program.type(index), engine.range(), routes);
    scoutedTypes[index] = type;
    return type;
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
      if (gap.reason() == Gap.Reason.VANISHED && gap.fromNs() == notice.atNs()) {
        ruleScout.mayMissFrom(types, notice.atNs());
      } else if (!Collections.disjoint(ruleScout.rule.eventNames(), types)) {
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
      Arrays.fill(scoutedTypes, null);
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
