package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Route;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Reads ahead for the rules that stalled at one cut, which share one trail of events. */
final class Expedition implements TraceSink {
  private final Engine engine;
  private final Lookout.Camp camp;
  private final Map<Integer, Lookout> lookouts = new TreeMap<>();
  private long cutNs;

  Expedition(Engine engine, Collection<Integer> rules, long cutNs, VerdictSink sink) {
    this.engine = engine;
    this.cutNs = cutNs;
    this.camp =
        new Lookout.Camp(
            engine,
            new Trail(engine.sources()),
            new Threads(Lookout.MAX_HISTORY),
            new Threads(Lookout.MAX_MATCHES),
            new EventBlock(Lookout.MAX_HISTORY + 1),
            sink);
    rules.forEach(rule -> lookouts.put(rule, new Lookout(engine.program().rule(rule), camp)));
  }

  /**
   * Reads one window, and tells whether there is more. It waits for the sources that are only a
   * little overdue, as it would not look again at what they leave uncertain.
   */
  boolean readAhead(Inbox inbox, long commonNs, Map<String, Long> overdue, long patienceNs) {
    long frontierNs = commonNs;
    for (Map.Entry<String, Long> type : overdue.entrySet()) {
      if (commonNs - type.getValue() <= patienceNs && !using(List.of(type.getKey())).isEmpty()) {
        frontierNs = Math.min(frontierNs, type.getValue());
      }
    }
    if (frontierNs <= cutNs) {
      return false;
    }
    long untilNs = frontierNs;
    lookouts.values().forEach(lookout -> lookout.prepare(overdue, cutNs));
    return inbox.advance(this, _ -> untilNs);
  }

  private List<Lookout> using(List<String> types) {
    return lookouts.values().stream()
        .filter(lookout -> !Collections.disjoint(lookout.rule.eventNames(), types))
        .toList();
  }

  @Override
  public long cutNs(int rule) {
    return lookouts.containsKey(rule) ? cutNs : Long.MAX_VALUE;
  }

  long cutNs() {
    return cutNs;
  }

  @Override
  public void apply(EventBlock block, BitSet rules) {
    for (int event = 0; event < block.size(); event++) {
      take(block, event, true);
    }
  }

  /** Remembers those of some new events that it has already read past. */
  void takeLatecomers(EventBlock block) {
    for (int event = 0; event < block.size(); event++) {
      if (block.timeNs(event) <= cutNs) {
        take(block, event, false);
      }
    }
  }

  private void take(EventBlock block, int event, boolean looks) {
    EventType type = engine.program().type(block.type(event));
    long timeNs = block.timeNs(event);
    int number = -1;
    for (Route route : type.routes()) {
      Lookout lookout = lookouts.get(route.rule().index());
      boolean remembers = lookout != null && lookout.remembers(route);
      boolean looksAt = lookout != null && looks && lookout.looksAt(route);
      if (lookout == null || !(remembers || looksAt) || !route.appliesAt(timeNs)) {
        continue;
      }
      Binding binding = Binding.of(route, block, event);
      // The event may be here for another rule, and this one's rows for it elsewhere.
      if (!engine.range().overlaps(binding.range(engine.program(), route.rule()))) {
        continue;
      }
      if (block.flags(event) != 0) {
        lookout.blockUntil(remembers ? timeNs : Long.MIN_VALUE);
        continue;
      }
      if (remembers) {
        number = number >= 0 ? number : camp.trail().add(block, event, type);
        lookout.remember(route, binding, number);
      }
      if (looksAt) {
        lookout.look(route, binding, block, event);
      }
    }
  }

  @Override
  public void apply(GapNotice notice, BitSet rules) {
    List<String> types =
        switch (notice) {
          case GapNotice.Opened opened -> opened.gap().types();
          case GapNotice.Stretch stretch -> stretch.gap().types();
          case GapNotice.Ended _, GapNotice.Dismissed _ -> List.of();
        };
    using(types).forEach(lookout -> lookout.blockUntil(notice.atNs()));
  }

  @Override
  public void advance(BitSet rules, long timeNs) {
    lookouts.values().forEach(lookout -> lookout.lookAtTimers(cutNs, timeNs));
    cutNs = timeNs;
  }

  /** Lets go of some rules, and tells whether that was all of them. */
  boolean leave(IntPredicate isDone) {
    lookouts.keySet().removeIf(isDone::test);
    return lookouts.isEmpty();
  }

  long bytes() {
    return camp.trail().bytes() + camp.histories().bytes() + camp.descendants().bytes();
  }
}
