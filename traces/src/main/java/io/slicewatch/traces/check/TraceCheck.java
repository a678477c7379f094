package io.slicewatch.traces.check;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Engine;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TraceReader;
import io.slicewatch.traces.TraceSorter;
import io.slicewatch.traces.TraceSummary;
import io.slicewatch.traces.Workers;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One check of one trace. It reads and sorts the whole trace first, so a trace with an error gives
 * no verdicts, and then runs an engine for each range of positions, as a cluster's shards do.
 */
public final class TraceCheck {
  /**
   * The outcome.
   *
   * @param eventsAfterEnd lines later than the time at which the check was told to stop
   * @param idleRules the rules that no event of the trace could reach
   */
  public record Result(
      TraceSummary trace,
      long violations,
      long inconclusive,
      long eventsAfterEnd,
      List<String> idleRules) {}

  private final Program program;
  private final TraceOptions options;
  private final Resources resources;
  private final OptionalLong untilNs;
  private final Sources sources = new Sources();
  private final boolean[] typeWasSeen;
  private final LongAdder violations = new LongAdder();
  private final LongAdder inconclusive = new LongAdder();
  private final LongAdder eventsAfterEnd = new LongAdder();
  private final LongAdder eventsRead = new LongAdder();
  private final Set<VerdictId> gapReports = ConcurrentHashMap.newKeySet();
  private final AtomicLongArray permilleByRange;
  private volatile int rangesStarted;
  private @Nullable TraceSorter sorter;

  /** Prepares a check that stops at {@code untilNs}, or else at the last effective time. */
  public TraceCheck(
      RuleSet rules, TraceOptions options, OptionalLong untilNs, Resources resources) {
    this.program = Program.of(rules);
    this.options = options;
    this.untilNs = untilNs;
    this.resources = resources;
    this.typeWasSeen = new boolean[program.types().size()];
    this.permilleByRange = new AtomicLongArray(resources.threads());
  }

  /**
   * Runs the check.
   *
   * @param sink gets each verdict once, on any thread and on several at a time
   * @throws io.slicewatch.traces.TraceException if the trace cannot be read
   */
  public Result run(TraceInput input, VerdictSink sink) {
    Declarations declared =
        new Declarations(program.types().stream().map(EventType::schema).toList(), options);
    try {
      TraceSummary trace =
          new TraceReader(input, declared, sources, false).read(resources.threads(), new Sorting());
      if (trace.events() > 0) {
        runEngines(requireNonNull(sorter), trace, sink);
      }
      return new Result(
          trace, violations.sum(), inconclusive.sum(), eventsAfterEnd.sum(), idleRules());
    } finally {
      if (sorter != null) {
        sorter.close();
      }
    }
  }

  /** The lines read so far. For any thread. */
  public long eventsRead() {
    return eventsRead.sum();
  }

  /** How far through the trace's time the engines are, from 0 to 100, or -1 while it is read. */
  public int percentChecked() {
    long least = rangesStarted == 0 ? -10 : 1000;
    for (int range = 0; range < rangesStarted; range++) {
      least = Math.min(least, permilleByRange.get(range));
    }
    return (int) (least / 10);
  }

  private final class Sorting implements TraceReader.Sink {
    @Override
    public void start(boolean isLarge) {
      sorter = new TraceSorter(program, sources, isLarge ? resources.threads() : 1, resources);
    }

    @Override
    public Consumer<Events> newConsumer() {
      TraceSorter.Input input = requireNonNull(sorter).new Input();
      return events -> route(events, input);
    }
  }

  private void route(Events events, TraceSorter.Input input) {
    long endNs = untilNs.orElse(Long.MAX_VALUE);
    for (int event = 0; event < events.size(); event++) {
      int type = events.type(event);
      if (events.timeNs(event) > endNs) {
        eventsAfterEnd.increment();
      } else if (type != Events.UNDECLARED) {
        if (!typeWasSeen[type]) {
          typeWasSeen[type] = true;
        }
        int offset = events.offset(event);
        int length = events.length(event);
        input.add(events, event, type, events.bytes(), offset, length, events.traceOffset(event));
      }
    }
    input.flush();
    eventsRead.add(events.size());
  }

  private void runEngines(TraceSorter sorted, TraceSummary trace, VerdictSink sink) {
    rangesStarted = sorted.ranges().size();
    Workers others = new Workers();
    for (int range = 1; range < sorted.ranges().size(); range++) {
      int own = range;
      others.start("engine-" + range, () -> runEngine(sorted, own, trace, sink));
    }
    try {
      runEngine(sorted, 0, trace, sink);
    } finally {
      others.join();
    }
  }

  private void runEngine(TraceSorter sorted, int range, TraceSummary trace, VerdictSink sink) {
    double spanNs = Math.max(1, (double) trace.lastNs() - (double) trace.firstNs());
    try (Engine engine =
        Engine.create(program, sorted.ranges().get(range), sources, found -> report(found, sink))) {
      sorted.play(
          range,
          TraceSink.of(engine),
          untilNs.orElse(trace.lastNs()),
          cutNs ->
              permilleByRange.set(
                  range, (long) (1000 * ((double) cutNs - (double) trace.firstNs()) / spanNs)));
    }
    permilleByRange.set(range, 1000);
  }

  /** Every engine that a gap touches reports it for the whole rule, under the same ID. */
  private void report(Verdict verdict, VerdictSink sink) {
    if (!verdict.binding().isEmpty() || gapReports.add(verdict.id())) {
      (verdict.isViolation() ? violations : inconclusive).increment();
      sink.accept(verdict);
    }
  }

  private List<String> idleRules() {
    return program.rules().stream()
        .filter(rule -> rule.routes().stream().noneMatch(this::startsInstances))
        .map(rule -> rule.name())
        .toList();
  }

  private boolean startsInstances(Route route) {
    return typeWasSeen[route.type().index()] && route.lines(0).length > 0;
  }
}
