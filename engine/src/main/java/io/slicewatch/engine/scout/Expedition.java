package io.slicewatch.engine.scout;

import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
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
final class Expedition implements TraceSink, AutoCloseable {
  /** How many events are threaded and fetched together, before any of them is looked at. */
  private static final int EVENTS = 384;

  private final Engine engine;
  private final Program program;
  private final Threads threads;
  private final List<Lookout> lookouts = new ArrayList<>();
  private final BitSet rules;
  private final Tap[] @Nullable [] tapsByType;
  private final EventBlock lookedAt = new EventBlock(EVENTS);
  private final List<Tap> looking = new ArrayList<>();
  private int[] lengthByEvent = {};
  private long[] hashByField = {};
  private LongToIntFunction mostEarlyNs = _ -> 0;
  private long cutNs;

  Expedition(Engine engine, BitSet rules, VerdictSink sink) {
    this.engine = engine;
    this.program = engine.program();
    this.rules = rules;
    this.cutNs = engineCutNs();
    this.threads = new Threads(program);
    this.tapsByType = new Tap[program.types().size()][];
    Lookout.Camp camp =
        new Lookout.Camp(engine, threads, new History(threads, engine.sources()), sink);
    rules.stream().forEach(rule -> lookouts.add(new Lookout(program.rule(rule), camp)));
  }

  private long engineCutNs() {
    return rules.stream().mapToLong(engine::cutNs).min().orElse(Long.MAX_VALUE);
  }

  /** Reads one window, and tells whether there is more. */
  boolean readAhead(Inbox inbox, long commonNs, Map<String, Long> overdue) {
    long engineNs = engineCutNs();
    cutNs = Math.max(cutNs, engineNs);
    threads.trail.release(engineNs);
    int earlyNs = inbox.mostEarlyNs(cutNs);
    for (Lookout lookout : lookouts) {
      lookout.setOverdue(overdue);
      lookout.reach(cutNs, earlyNs);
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
      threads.addQueued(block, lengthByEvent);
      for (Tap tap : looking) {
        tap.look(block, threads, engine, lookedAt);
      }
      looking.clear();
    }
  }

  private void queue(EventBlock block, int event) {
    EventType type = program.type(block.type(event));
    long timeNs = block.timeNs(event);
    boolean isLost = block.flags(event) != 0;
    lengthByEvent[event] = hashKeys(type, block.bytes(event), block.offset(event), isLost);
    for (Tap tap : taps(type)) {
      // The event may be here for another rule, and this one's rows for it elsewhere.
      long first = tap.route.firstPosition(hashByField, 0);
      if (!engine.range().overlaps(first, first | tap.openBits) || !tap.route.appliesAt(timeNs)) {
        continue;
      }
      if (isLost) {
        tap.lookout.blockUntil(tap.lookout.isWriter(tap.route) ? timeNs : Long.MIN_VALUE);
        if ((block.flags(event) & EventBlock.LATE) != 0) {
          tap.lookout.lateAt(timeNs);
        }
        continue;
      }
      if (tap.queue(event, hashByField, threads)) {
        looking.add(tap);
      }
    }
  }

  /** Fills {@link #hashByField}, and returns the length of all the event's fields. */
  private int hashKeys(EventType type, byte[] bytes, int offset, boolean keysOnly) {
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

  private Tap[] taps(EventType type) {
    Tap[] taps = tapsByType[type.index()];
    if (taps == null) {
      taps =
          lookouts.stream()
              .flatMap(lookout ->
                  lookout.rule.routes().stream()
                      .filter(route -> route.type().index() == type.index())
                      .map(route -> new Tap(route, lookout)))
              .toArray(Tap[]::new);
      tapsByType[type.index()] = taps;
    }
    return taps;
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
    for (Lookout lookout : lookouts) {
      List<String> types = gap.seenBy(lookout.rule, notice.atNs()).types();
      if (!Collections.disjoint(lookout.rule.eventNames(), types)) {
        lookout.blockUntil(notice.atNs());
      }
    }
  }

  @Override
  public void advance(BitSet ofWindow, long timeNs) {
    cutNs = timeNs;
    int earlyNs = mostEarlyNs.applyAsInt(timeNs);
    lookouts.forEach(lookout -> lookout.reach(timeNs, earlyNs));
  }

  /** Lets go of some rules, and tells whether that was all of them. */
  boolean leave(IntPredicate isDone) {
    if (lookouts.removeIf(lookout -> isDone.test(lookout.rule.index()))) {
      rules.clear();
      lookouts.forEach(lookout -> rules.set(lookout.rule.index()));
      Arrays.fill(tapsByType, null);
    }
    return lookouts.isEmpty();
  }

  BitSet rules() {
    return rules;
  }

  /** Whether it has read so much that it must give way to a new one. */
  boolean isWornOut() {
    return threads.trail.isWornOut();
  }

  long bytes() {
    return threads.bytes() + lookouts.stream().mapToLong(Lookout::bytes).sum();
  }

  @Override
  public void close() {
    threads.close();
  }
}
