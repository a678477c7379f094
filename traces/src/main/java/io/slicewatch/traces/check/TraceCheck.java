package io.slicewatch.traces.check;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.ParallelTasks;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TraceReader;
import io.slicewatch.traces.TraceSorter;
import io.slicewatch.traces.TraceSummary;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One check of one trace. It reads and sorts the whole trace first, so a trace with an error gives
 * no verdicts, and then runs an engine for each range of positions, as a cluster's shards do.
 *
 * <p>A large trace is cut into more ranges than there are threads. That evens out their work, and
 * only the ranges being run have instances, so a check needs a fraction of a cluster's memory.
 */
public final class TraceCheck {
  private static final long BYTES_FOR_A_RANGE = 12 << 20;

  /** Each engine prepares each rule, which should be a small part of its work. */
  private static final long BYTES_FOR_A_RULE = 32 << 10;

  private static final int RANGES_FOR_A_PIPE = 16;
  private static final int MAX_RANGES = 64;

  /**
   * The outcome.
   *
   * @param eventsBeforeStart lines earlier than the time at which it was told to start
   * @param eventsAfterEnd lines later than the time at which the check was told to stop
   * @param idleRules the rules that no event of the trace could reach
   * @param lookAlikes a note for each value that may be a mistyped form of another
   */
  public record Result(
      TraceSummary trace,
      long violations,
      long inconclusive,
      long eventsBeforeStart,
      long eventsAfterEnd,
      List<String> idleRules,
      List<String> lookAlikes) {}

  private final Program program;
  private final TraceOptions options;
  private final Resources resources;
  private final long startNs;
  private final OptionalLong untilNs;
  private final Sources sources = new Sources();
  private final MassLosses massLosses = new MassLosses();
  private final boolean[] typeWasSeen;
  private final LongAdder violations = new LongAdder();
  private final LongAdder inconclusive = new LongAdder();
  private final LongAdder eventsBeforeStart = new LongAdder();
  private final LongAdder eventsAfterEnd = new LongAdder();
  private final LongAdder eventsRead = new LongAdder();
  private final Set<VerdictId> gapReports = ConcurrentHashMap.newKeySet();
  private final AtomicLongArray permilleByRange = new AtomicLongArray(MAX_RANGES);
  private final List<Rule> rules;
  private List<String> lookAlikes = List.of();
  private volatile int rangeCount;
  private @Nullable TraceSorter sorter;

  /** Prepares a check that stops at {@code untilNs}, or else at the last effective time. */
  public TraceCheck(
      RuleSet rules, TraceOptions options, OptionalLong untilNs, Resources resources) {
    this(rules, options, OptionalLong.empty(), untilNs, resources);
  }

  /** The same, for rules that start at {@code sinceNs}, and whose past is then a gap. */
  public TraceCheck(
      RuleSet rules,
      TraceOptions options,
      OptionalLong sinceNs,
      OptionalLong untilNs,
      Resources resources) {
    this.startNs = sinceNs.orElse(Long.MIN_VALUE);
    this.program =
        Program.of(
            sinceNs.isPresent()
                ? AppliedRules.startingAt(rules, startNs, true)
                : List.of(AppliedRules.always(rules).placingByOwnKey(true)),
            0);
    this.rules = rules.rules();
    this.options = options;
    this.untilNs = untilNs;
    this.resources = resources;
    this.typeWasSeen = new boolean[program.types().size()];
  }

  /**
   * Runs the check.
   *
   * @param sink gets each verdict once, on any thread and on several at a time
   * @throws io.slicewatch.traces.TraceException if the trace cannot be read
   */
  public Result run(TraceInput input, VerdictSink sink) {
    Declarations declared =
        new Declarations(
            program.declaredTypes().stream().map(RoutedType::declaration).toList(), options);
    try {
      TraceSummary trace =
          new TraceReader(input, declared, sources, false).read(resources, new Sorting(input));
      if (trace.events() > 0) {
        runEngines(requireNonNull(sorter), trace, sink);
      }
      return new Result(
          trace,
          violations.sum(),
          inconclusive.sum(),
          eventsBeforeStart.sum(),
          eventsAfterEnd.sum(),
          idleRules(),
          lookAlikes);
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

  /** How far the engines are, from 0 to 100, or -1 while the trace is being read. */
  public int percentChecked() {
    int ranges = rangeCount;
    long sum = 0;
    for (int range = 0; range < ranges; range++) {
      sum += permilleByRange.get(range);
    }
    return ranges == 0 ? -1 : (int) (sum / ranges / 10);
  }

  private final class Sorting implements TraceReader.Sink {
    private final TraceInput input;

    Sorting(TraceInput input) {
      this.input = input;
    }

    @Override
    public void start(Events sample, boolean isLarge) {
      lookAlikes =
          LookAlikes.in(
              sample, program.declaredTypes().stream().map(RoutedType::schema).toList(), rules);
      long bytes = input.expectedBytes();
      long rangeBytes = BYTES_FOR_A_RANGE + BYTES_FOR_A_RULE * program.rules().size();
      long wanted = bytes == 0 ? RANGES_FOR_A_PIPE : Math.min(bytes / rangeBytes, MAX_RANGES);
      // Each range is one more copy of every broadcast. Let those add a quarter to the work at
      // most.
      long affordable = sample.size() / (4 * broadcasts(sample) + 1);
      int rounds = (int) Math.max(1, Math.min(wanted, affordable) / resources.threads());
      int ranges = isLarge ? Math.min(rounds * resources.threads(), MAX_RANGES) : 1;
      sorter = new TraceSorter(program, sources, ranges, resources);
    }

    private int broadcasts(Events sample) {
      int count = 0;
      for (int event = 0; event < sample.size(); event++) {
        if (sample.type(event) != Events.UNDECLARED) {
          for (Route route : program.type(sample.type(event)).routes()) {
            if (route.kind() == Route.Kind.EVERYWHERE) {
              count++;
              break;
            }
          }
        }
      }
      return count;
    }

    @Override
    public void preview(Events events) {
      massLosses.note(events);
    }

    @Override
    public Consumer<Events> newConsumer() {
      TraceSorter.Input own = requireNonNull(sorter).newInput();
      return events -> route(events, own);
    }
  }

  private void route(Events events, TraceSorter.Input input) {
    long endNs = untilNs.orElse(Long.MAX_VALUE);
    for (int event = 0; event < events.size(); event++) {
      int type = events.type(event);
      if (events.timeNs(event) > endNs) {
        eventsAfterEnd.increment();
      } else if (events.timeNs(event) < startNs) {
        eventsBeforeStart.increment();
      } else if (type != Events.UNDECLARED) {
        if (!typeWasSeen[type]) {
          typeWasSeen[type] = true;
        }
        int offset = events.offset(event);
        int length = events.length(event);
        input.add(events, event, type, events.bytes(), offset, length, events.traceOffset(event));
      }
    }
    input.endPiece();
    eventsRead.add(events.size());
  }

  private void runEngines(TraceSorter sorted, TraceSummary trace, VerdictSink sink) {
    sorted.finish();
    rangeCount = sorted.ranges().size();
    Queue<Integer> waiting = new ConcurrentLinkedQueue<>(sorted.largestFirst());
    Runnable work =
        () -> {
          try {
            for (Integer range; (range = waiting.poll()) != null; ) {
              runEngine(sorted, range, trace, sink);
            }
          } finally {
            // After a failure, the other threads start no more.
            waiting.clear();
          }
        };
    ParallelTasks others = new ParallelTasks();
    for (int thread = 1; thread < Math.min(rangeCount, resources.threads()); thread++) {
      others.start("engine-" + thread, work);
    }
    try {
      work.run();
    } finally {
      others.join();
    }
  }

  private void runEngine(TraceSorter sorted, int range, TraceSummary trace, VerdictSink sink) {
    double spanNs = Math.max(1, (double) trace.lastNs() - (double) trace.firstNs());
    try (Engine engine =
        Engine.create(program, sorted.ranges().get(range), sources, found -> report(found, sink))) {
      engine.useSieve();
      sorted.play(
          range,
          massLosses.playedTo(new EngineSink(engine), program, sources, trace.missed()),
          untilNs.orElse(trace.lastNs()),
          cutNs ->
              permilleByRange.set(
                  range, (long) (1000 * ((double) cutNs - (double) trace.firstNs()) / spanNs)));
    }
    permilleByRange.set(range, 1000);
  }

  /** Every engine that a gap touches reports it for the whole rule, under the same ID. */
  private void report(Verdict verdict, VerdictSink sink) {
    if (!verdict.isAboutWholeRule() || gapReports.add(verdict.id())) {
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
    return typeWasSeen[program.latestType(route.type().name()).index()]
        && route.lines(0).length > 0;
  }
}
