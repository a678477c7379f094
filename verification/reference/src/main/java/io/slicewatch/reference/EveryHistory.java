package io.slicewatch.reference;

import static io.slicewatch.reference.UncertainSlice.END_NS;
import static io.slicewatch.reference.UncertainSlice.MOST_STEPS;
import static io.slicewatch.reference.UncertainSlice.START_NS;
import static io.slicewatch.reference.UncertainSlice.STEP_NS;
import static io.slicewatch.reference.UncertainSlice.TICK_NS;

import io.slicewatch.reference.UncertainSlice.Event;
import io.slicewatch.reference.UncertainSlice.Gap;
import io.slicewatch.rules.ast.Expr;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The meaning of "whatever the gaps held, and in every order", by brute force. It plays every
 * <em>history</em> of an {@link UncertainSlice} through the {@link Interpreter}: every true time on
 * the grid, every order, a few values for each lost field, and up to three hidden events.
 *
 * <p>Each history that it plays is possible, so a violation that it calls false is false. It leaves
 * some out, so a failure that it calls certain very rarely is not. Windows and look-ups remember
 * times, so that few of their histories merge. Where those are too many, it goes on with a sample.
 */
public final class EveryHistory {
  private static final int MOST_HIDDEN = 3;

  /** With more runs than this at one moment, no further event is hidden there. */
  private static final int MOST_RUNS = 4000;

  /** The size of that sample, for each number of hidden events. */
  private static final int SAMPLED_RUNS = 40;

  /** So long after a step, all that race with it are over. */
  private static final long RACE_NS = (2L * MOST_STEPS + 1) * STEP_NS;

  /**
   * How far a history has come.
   *
   * @param taken a bit for each of the slice's events that it has had
   * @param hidden how many hidden events it has had
   * @param restsOnLoss whether it has had a hidden or a dropped one
   */
  private record Progress(int taken, int hidden, boolean restsOnLoss) {}

  /** Histories that have come equally far, with equal instances, have one future. */
  private record Position(Progress progress, Object instances, List<TraceEvent> origins) {}

  /**
   * Of the histories at one position, one with the fewest failures.
   *
   * @param origins the events that a look-up may still match
   */
  private record Run(
      Progress progress, Interpreter interpreter, List<TraceEvent> origins, int failures) {}

  private final UncertainSlice slice;
  private final Map<String, String> binding;
  private final Map<String, List<Map<String, Object>>> fillings = new HashMap<>();
  private final TreeMap<Long, Integer> fewestByTime = new TreeMap<>();
  private final Deque<Run> unexplored = new ArrayDeque<>();
  private Map<Position, Run> runs = new LinkedHashMap<>();
  private long nextTickNs = START_NS;
  private final SplittableRandom sampler = new SplittableRandom(0);

  public EveryHistory(UncertainSlice slice) {
    this.slice = slice;
    this.binding = slice.binding();
    add(new Run(new Progress(0, 0, false), newInterpreter(), List.of(), 0));
  }

  private Interpreter newInterpreter() {
    Interpreter interpreter = Interpreter.ofSlice(slice.rule(), binding);
    UncertainSlice.Edit edit = slice.edit();
    if (edit != null) {
      interpreter.adjustFrom(edit.atNs(), edit.rules().rules().getFirst());
    }
    return interpreter;
  }

  /**
   * Of some steps that are said to fail, returns as many as every history has a failure for. Each
   * needs its own: at that step, before it, or at one that races with it. So a checker's violations
   * are all true exactly if all are returned.
   *
   * @param stepsNs their times, in order
   */
  public List<Long> certainAmong(List<Long> stepsNs) {
    List<Long> certainNs = new ArrayList<>();
    long raceNs = slice.events().stream().anyMatch(event -> event.boundNs() > 0) ? RACE_NS : 0;
    for (long stepNs : stepsNs) {
      if (fewestFailuresBy(stepNs, raceNs) > certainNs.size()) {
        certainNs.add(stepNs);
      }
    }
    return certainNs;
  }

  /**
   * The times, in order, of the steps that a checker has to judge: the deadlines and accepted
   * events that fail as stamped, with the dropped events or without.
   */
  public List<Long> failingStepsNs() {
    List<Long> stepsNs = new ArrayList<>(failuresAsStamped(false));
    List<Long> withDropsNs = failuresAsStamped(true);
    withDropsNs.forEach(stepsNs::remove);
    stepsNs.addAll(withDropsNs);
    for (Event event : slice.events()) {
      stepsNs.removeIf(stepNs -> event.isDropped() && stepNs == event.stamped().timeNs());
    }
    return stepsNs.stream().sorted().toList();
  }

  /** The times of the failures in the trace's order, if the gaps held nothing. */
  public List<Long> failuresAsStamped(boolean withDrops) {
    Interpreter interpreter = newInterpreter();
    List<TraceEvent> trace =
        slice.events().stream()
            .filter(event -> withDrops || !event.isDropped())
            .map(Event::stamped)
            .toList();
    LookupValues.addTo(trace, slice.rules()).stream()
        .filter(event -> !Interpreter.failsItsCondition(slice.rules(), event))
        .forEach(interpreter::apply);
    interpreter.advance(END_NS);
    return interpreter.findings().stream().filter(this::isFailure).map(Finding::timeNs).toList();
  }

  private boolean isFailure(Finding finding) {
    return finding.isViolation() && finding.binding().equals(binding);
  }

  /** A computed deadline may lie between two moments of the grid, and counts at the later. */
  private int fewestFailuresBy(long stepNs, long raceNs) {
    for (; nextTickNs - TICK_NS / 2 < stepNs + raceNs; nextTickNs += TICK_NS) {
      for (long step = -MOST_STEPS; step <= MOST_STEPS; step++) {
        play(nextTickNs + step * STEP_NS);
      }
      // A timer that is due at once fires just after its event, which may be at the last step.
      countFailuresBy(nextTickNs + (MOST_STEPS + 1) * STEP_NS - 1);
      play(nextTickNs + TICK_NS / 2);
    }
    long timeNs =
        Math.max(stepNs + raceNs, Objects.requireNonNull(fewestByTime.ceilingKey(stepNs)));
    return Objects.requireNonNull(fewestByTime.floorEntry(timeNs)).getValue();
  }

  private void play(long nowNs) {
    fireTimers(nowNs - 1, nowNs);
    while (!unexplored.isEmpty()) {
      Run run = unexplored.remove();
      tryKnownEvents(run, nowNs);
      tryHiddenEvents(run, nowNs);
    }
    fireTimers(nowNs, nowNs + STEP_NS);
    fewestByTime.put(
        nowNs, runs.values().stream().mapToInt(Run::failures).min().orElse(Integer.MAX_VALUE));
  }

  /** Looks ahead on copies, since moving the runs on would thin a sample of them once more. */
  private void countFailuresBy(long timeNs) {
    int fewest = Integer.MAX_VALUE;
    for (Run run : runs.values()) {
      Interpreter ahead = run.interpreter.copy();
      ahead.advance(timeNs);
      long more = ahead.findings().stream().filter(this::isFailure).count();
      fewest = Math.min(fewest, run.failures + (int) more);
    }
    fewestByTime.put(timeNs, fewest);
  }

  /** Tries each source's next event. */
  private void tryKnownEvents(Run run, long nowNs) {
    Progress before = run.progress;
    Set<String> sources = new HashSet<>();
    for (int i = 0; i < slice.events().size(); i++) {
      Event event = slice.events().get(i);
      String type = event.stamped().type();
      boolean isNext = (before.taken >> i & 1) == 0 && sources.add(event.stamped().source());
      if (isNext && event.earliestNs() <= nowNs && nowNs <= event.latestNs()) {
        Progress after =
            new Progress(
                before.taken | 1 << i, before.hidden, before.restsOnLoss || event.isDropped());
        for (Map<String, Object> fields :
            event.isDropped() ? fillings(type) : List.of(event.stamped().fields())) {
          Map<String, Object> withKeys = new HashMap<>(fields);
          withKeys.computeIfPresent(
              UncertainSlice.VARIED_KEY, (key, _) -> event.stamped().field(key));
          take(run, after, TraceEvent.of(type, "", nowNs, withKeys));
        }
      }
    }
  }

  private void tryHiddenEvents(Run run, long nowNs) {
    Progress after = new Progress(run.progress.taken, run.progress.hidden + 1, true);
    if (after.hidden > MOST_HIDDEN || runs.size() > MOST_RUNS) {
      return;
    }
    for (Gap gap : slice.gaps()) {
      if (gap.fromNs() <= nowNs && nowNs <= gap.untilNs()) {
        for (String type : gap.types()) {
          for (Map<String, Object> fields : fillings(type)) {
            if (!slice.rule().hasWindowsOrLookups()
                || sampler.nextInt(runs.size()) < SAMPLED_RUNS / 2) {
              take(run, after, TraceEvent.of(type, "", nowNs, fields));
            }
          }
        }
      }
    }
  }

  /** The fields that a lost event may have had. One choice will do if the rule reads none. */
  private List<Map<String, Object>> fillings(String type) {
    return fillings.computeIfAbsent(
        type,
        _ ->
            IntStream.range(0, readsFields() ? UncertainSlice.VALUES : 1)
                .mapToObj(choice -> UncertainSlice.fields(slice.rules().event(type), () -> choice))
                .distinct()
                .toList());
  }

  private boolean readsFields() {
    List<Expr> parts = new ArrayList<>();
    slice.rule().states().stream()
        .flatMap(state -> state.transitions().stream())
        .forEach(line -> line.forEachExpr(parts::add));
    return slice.rule().hasWindowsOrLookups()
        || parts.stream().anyMatch(Expr.FieldRef.class::isInstance);
  }

  /** Fires timers up to a time, and drops the runs that lack an event which is over by the next. */
  private void fireTimers(long untilNs, long nextNs) {
    int over = 0;
    for (int i = 0; i < slice.events().size(); i++) {
      over |= slice.events().get(i).latestNs() < nextNs ? 1 << i : 0;
    }
    List<Run> before = new ArrayList<>(runs.values());
    int[] room = new int[MOST_HIDDEN + 1];
    Arrays.fill(room, Integer.MAX_VALUE);
    if (slice.rule().hasWindowsOrLookups()) {
      Collections.shuffle(before, sampler);
      before.sort(Comparator.comparingInt(Run::failures));
      Arrays.fill(room, SAMPLED_RUNS);
      room[0] = slice.gaps().isEmpty() ? MOST_RUNS / 4 : 4 * SAMPLED_RUNS;
    }
    runs = new LinkedHashMap<>();
    unexplored.clear();
    for (Run run : before) {
      if ((over & ~run.progress.taken) == 0 && room[run.progress.hidden]-- > 0) {
        step(
            run,
            run.progress,
            run.origins.stream().filter(origin -> mayBeMatched(origin, untilNs)).toList(),
            next -> {
              next.advance(untilNs);
              next.trimWindows(untilNs);
            });
      }
    }
  }

  private boolean mayBeMatched(TraceEvent event, long nowNs) {
    return slice.rule().lookups().stream()
        .anyMatch(lookup ->
            lookup.origin().equals(event.type()) && nowNs - event.timeNs() <= lookup.durationNs());
  }

  /**
   * All of a slice's events have the same {@code by} keys, so each replaces the last of its type.
   */
  private void take(Run from, Progress progress, TraceEvent event) {
    if (Interpreter.failsItsCondition(slice.rules(), event)) {
      step(from, progress, from.origins, _ -> {});
      return;
    }
    TraceEvent joined = LookupValues.join(event, from.origins, slice.rules());
    List<TraceEvent> origins = new ArrayList<>(from.origins);
    if (mayBeMatched(joined, joined.timeNs())) {
      origins.removeIf(origin -> origin.type().equals(joined.type()));
      origins.add(joined);
    }
    step(from, progress, origins, next -> next.apply(joined));
  }

  /** What was lost is taken to cause no overflow, so a history in which it may have is left out. */
  private void step(
      Run from, Progress progress, List<TraceEvent> origins, Consumer<Interpreter> move) {
    Interpreter next = from.interpreter.copy();
    move.accept(next);
    int failures = from.failures;
    for (Finding finding : next.findings()) {
      if (!finding.isViolation() && progress.restsOnLoss) {
        return;
      }
      failures += isFailure(finding) ? 1 : 0;
    }
    add(new Run(progress, next, origins, failures));
  }

  private void add(Run run) {
    Position position = new Position(run.progress, run.interpreter.state(), run.origins);
    Run known = runs.get(position);
    if (known == null || known.failures > run.failures) {
      runs.put(position, run);
      unexplored.add(run);
    }
  }
}
