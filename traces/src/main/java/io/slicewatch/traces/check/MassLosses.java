package io.slicewatch.traces.check;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.program.Program;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.TraceSummary;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Finds the runs of {@code lost} lines that are mass loss, and plays each as one gap in place of
 * its lines. A file has no lanes, so no rate of drops makes mass loss here.
 */
final class MassLosses {
  private static final int BLOCK_EVENTS = 4096;

  /** Consecutive lost lines of one source. */
  private static final class Run {
    final BitSet types = new BitSet();
    final long firstSequence;
    long lines;
    long fromNs = Long.MAX_VALUE;
    long untilNs = Long.MIN_VALUE;

    Run(long firstSequence) {
      this.firstSequence = firstSequence;
    }

    boolean has(long sequence) {
      return sequence - firstSequence < lines;
    }
  }

  private final Map<Integer, Run> latestBySource = new HashMap<>();
  private final Map<Integer, TreeMap<Long, Run>> longRunsBySource = new HashMap<>();

  /** Takes the next lines of the file. */
  void note(Events events) {
    for (int event = 0; event < events.size(); event++) {
      if (events.isLost(event)) {
        note(events, event);
      }
    }
  }

  private void note(Events events, int event) {
    int source = events.source(event);
    long sequence = events.sequence(event);
    Run run = latestBySource.get(source);
    if (run == null || run.firstSequence + run.lines != sequence) {
      run = new Run(sequence);
      latestBySource.put(source, run);
    }
    if (events.type(event) != Events.UNDECLARED) {
      run.types.set(events.type(event));
    }
    run.fromNs = Math.min(run.fromNs, events.timeNs(event));
    run.untilNs = Math.max(run.untilNs, events.timeNs(event));
    if (run.lines++ == Stretch.MOST_KEYED_DROPS) {
      longRunsBySource.computeIfAbsent(source, _ -> new TreeMap<>()).put(run.firstSequence, run);
    }
  }

  /**
   * Returns a sink that passes on the gaps in place of their lines, and a gap for each stretch that
   * was missed. The whole file must be read.
   */
  TraceSink playedTo(
      TraceSink sink, Program program, Sources sources, List<TraceSummary.Missed> missed) {
    Queue<GapNotice> gaps = new PriorityQueue<>(GapNotice.ORDER);
    List<String> all =
        program.declaredTypes().stream().map(type -> type.schema().name()).distinct().toList();
    for (TraceSummary.Missed each : missed) {
      long id = Positions.eventHash(each.fromNs(), each.untilNs()) | 1;
      gaps.add(
          new Stretch(
              each.fromNs(),
              new Gap(id, "the connector", all, each.fromNs(), Gap.Reason.LATE),
              each.untilNs()));
    }
    longRunsBySource.forEach((source, runs) ->
        runs.values().forEach(run -> gaps.add(gap(source, run, program, sources))));
    return gaps.isEmpty() ? sink : new Substitution(sink, gaps);
  }

  private static Stretch gap(int source, Run run, Program program, Sources sources) {
    long id = Positions.eventHash(sources.fingerprint(source), run.firstSequence) | 1;
    List<String> types = run.types.stream().mapToObj(type -> program.type(type).name()).toList();
    Gap gap = new Gap(id, sources.name(source), types, run.fromNs, Gap.Reason.OVERFLOW);
    return new Stretch(run.fromNs, gap, run.untilNs, run.lines).adding(run.lines);
  }

  private boolean standsFor(int source, long sequence) {
    TreeMap<Long, Run> runs = longRunsBySource.get(source);
    Map.Entry<Long, Run> run = runs == null ? null : runs.floorEntry(sequence);
    return run != null && run.getValue().has(sequence);
  }

  /** In a check all rules move together, so each gap is applied once, to all of them. */
  private final class Substitution implements TraceSink {
    private final TraceSink sink;
    private final Queue<GapNotice> gaps;
    private final EventBlock kept = new EventBlock(BLOCK_EVENTS);

    Substitution(TraceSink sink, Queue<GapNotice> gaps) {
      this.sink = sink;
      this.gaps = gaps;
    }

    @Override
    public long cutNs(int rule) {
      return sink.cutNs(rule);
    }

    @Override
    public void apply(EventBlock block, BitSet rules) {
      for (int event = 0; event < block.size(); event++) {
        applyGapsUpTo(block.timeNs(event), rules);
        if (block.flags(event) == 0 || !standsFor(block.source(event), block.sequence(event))) {
          keep(block, event);
        }
        if (kept.isFull()) {
          flush(rules);
        }
      }
      flush(rules);
    }

    private void keep(EventBlock block, int event) {
      int copy =
          kept.add(
              block.type(event),
              block.timeNs(event),
              block.source(event),
              block.sequence(event),
              block.bytes(event),
              block.offset(event));
      kept.setTraceOffset(copy, block.traceOffset(event));
      if (block.flags(event) != 0) {
        kept.markLost(copy);
      }
    }

    private void flush(BitSet rules) {
      sink.apply(kept, rules);
      kept.clear();
    }

    private void applyGapsUpTo(long timeNs, BitSet rules) {
      while (!gaps.isEmpty() && gaps.element().atNs() <= timeNs) {
        flush(rules);
        sink.apply(gaps.remove(), rules);
      }
    }

    @Override
    public void apply(GapNotice notice, BitSet rules) {
      sink.apply(notice, rules);
    }

    @Override
    public void advance(BitSet rules, long timeNs) {
      applyGapsUpTo(timeNs, rules);
      sink.advance(rules, timeNs);
    }
  }
}
