package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.Case.Outcome;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plays one binding's known events forward from its rule's cut, and changes nothing. A failure is
 * certain if no event that is overdue, or that a gap may hold, can have any effect on its instance.
 */
public final class Rehearsal {
  /**
   * Stands among the overdue types for those that are posted without times, with the earliest of
   * their frontiers. No event has this name. Logs hold it, so it must never change.
   */
  public static final String POSTED_TYPES = "@posted";

  /** How far into a stall an instance that started in it can be certain. */
  static final long MAX_STALL_NS = 300_000_000_000L;

  private final EngineCore engine;
  private final RuleShape shape;
  private final Cases rowsAlone;
  private final Supplier<@Nullable Cases> doubted;

  /**
   * The step to rule on.
   *
   * @param history in the trace's order, all events after the cut and up to the step that can
   *     change the binding or one inside it, and perhaps others
   * @param route the route by which the last of them fails, or null for a deadline
   */
  public record Question(Binding binding, EventBlock history, @Nullable Route route, long timeNs) {}

  Rehearsal(EngineCore engine, RuleVersion rule, Supplier<@Nullable Cases> doubted) {
    this.engine = engine;
    this.shape = new RuleShape(rule);
    this.rowsAlone = new Cases(shape, engine, new Room(), new Chores());
    this.doubted = doubted;
  }

  /** Whether a trigger can change an instance, so that it belongs in a history. */
  public boolean isWriter(int trigger) {
    return shape.isWriter(trigger);
  }

  /**
   * Returns the violation that the step is, whatever the overdue sources send, if it is one.
   *
   * @param overdue for some event types, the time after which more of them may yet come
   */
  public @Nullable Verdict certainViolation(Question question, Map<String, Long> overdue) {
    Binding binding = question.binding;
    long timeNs = question.timeNs;
    Instance row = rowsAlone.rowOf(binding);
    Path path = new Path(row);
    Case known = rowsAlone.fromRows(binding, row, engine.cutNs(shape.version.index()) + 1);
    Recollections recollections = new Recollections(rowsAlone, binding);
    Outcome outcome = play(known, question, path, recollections);
    long marginNs = marginNs(row, question.history);
    if (!outcome.inRow().fails()
        || mayHaveMetAnotherState(question, overdue)
        || !isBeyondDoubt(binding, row, path, timeNs, overdue, marginNs)) {
      return null;
    }
    List<Evidence> evidence = recollections.evidence();
    Occasion occasion = occasion(question);
    Evidence last = occasion.evidence(outcome.inRow());
    Variables variables = shape.version.variables();
    Map<String, String> shown =
        variables.shown(
            i -> outcome.inRow().before()[i].show(variables.type(i)),
            last.from().equals(shape.version.stateName(0)));
    evidence.add(last.withVariables(shown));
    return new Verdict(
            occasion.id(Verdict.Kind.VIOLATION, binding),
            Verdict.Kind.VIOLATION,
            Verdicts.rule(engine.program(), shape.version, timeNs),
            binding.toMap(shape.version),
            timeNs,
            timeNs,
            Ruling.on(outcome, true, _ -> false).message(),
            List.copyOf(evidence),
            "",
            List.of())
        .withSequence(occasion.sequence());
  }

  /**
   * A post without times may yet prove to be a retry, whose event happened at any time since its
   * type's frontier, or has been applied before. {@link OrderFreeFailures} then leaves its failure
   * in doubt.
   */
  private boolean mayHaveMetAnotherState(Question question, Map<String, Long> overdue) {
    long timeNs = question.timeNs;
    Route route = question.route;
    if (route == null) {
      return false;
    }
    // A lane of an earlier release does not say what is posted, and mostly holds all of these.
    boolean areAllOverdue =
        shape.version.eventNames().stream()
            .allMatch(type -> overdue.getOrDefault(type, timeNs) < timeNs);
    long sinceNs =
        Math.max(
            overdue.getOrDefault(route.type().name(), timeNs),
            areAllOverdue ? Long.MIN_VALUE : overdue.getOrDefault(POSTED_TYPES, timeNs));
    return sinceNs < timeNs && (shape.readsTime || shape.writers.length > 0);
  }

  /**
   * Whether the engine will find the binding's {@link Standing} clean even if the overdue sources
   * become gaps. It is not enough that every world fails, since the engine may then know less.
   */
  private boolean isBeyondDoubt(
      Binding binding,
      @Nullable Instance row,
      Path path,
      long timeNs,
      Map<String, Long> overdue,
      long marginNs) {
    long types = 0;
    long fromNs = Long.MAX_VALUE;
    for (Map.Entry<String, Long> late : overdue.entrySet()) {
      long lastKnownNs = Times.plus(late.getValue(), -marginNs);
      long bits = lastKnownNs < timeNs ? shape.writerBits(List.of(late.getKey())) : 0;
      types |= bits;
      fromNs = bits == 0 ? fromNs : Math.min(fromNs, lastKnownNs + 1);
    }
    Cases cases = Objects.requireNonNullElse(doubted.get(), rowsAlone);
    long earliestNs = Standing.openedNs(row, engine.cutNs(shape.version.index()) + 1) - marginNs;
    if (cases.concern(binding)
        || cases.abandoned.has(binding)
        || cases.presumption.isBlurredAtOrAfter(earliestNs)
        || cases.marks.find(binding, earliestNs) != null) {
      return false;
    }
    fromNs =
        Math.min(fromNs, Standing.earlier(cases.presumption.doubtFromNs(earliestNs), marginNs));
    if (fromNs > timeNs) {
      return true;
    }
    // One more window may link older ones to the binding, by keeping their instances alive.
    fromNs = Math.min(fromNs, cases.presumption.doubtFromNs(earliestNs, types));
    types |= cases.timeline.hiddenBetween(fromNs, Timeline.OPEN);
    int state = path.enteredNs < fromNs ? path.state : path.openedState;
    if (path.state == World.ABSENT) {
      return false;
    }
    return path.openedNs < fromNs
        ? cases.presumption.under(types, state, 0, timeNs).isNone()
        : row == null
            && cases.presumption.isExact()
            && timeNs - fromNs <= MAX_STALL_NS
            && couldOnlyHaveStartedEarlier(path, types, fromNs);
  }

  /**
   * Whether all that hidden events could do is to start the same instance earlier, and an arrow has
   * come before that one could time out.
   */
  private boolean couldOnlyHaveStartedEarlier(Path path, long types, long fromNs) {
    int opened = path.openedState;
    if (path.moves.size() != 2
        || path.enteredNs - fromNs >= shape.version.timer(opened).durationNs()) {
      return false;
    }
    Line arrow = path.moves.getLast().line();
    return shape.onlyStartIn(opened, types)
        && shape.lifeNs(opened) != Timer.NEVER
        && path.moves.getFirst().to().isLive()
        && arrow != null
        && arrow.target() >= 0
        && path.isUnconditional;
  }

  /** How far the time of any step that the engine will weigh may be off. */
  private static long marginNs(@Nullable Instance row, EventBlock history) {
    long marginNs = row == null ? 0 : row.story().worstErrorNs();
    for (int event = 0; event < history.size(); event++) {
      marginNs = Math.max(marginNs, ErrorGrade.errorNs(history.errorGrade(event)));
    }
    return marginNs;
  }

  private Occasion occasion(Question question) {
    return question.route == null
        ? new Occasion.Deadline(shape.version, question.timeNs)
        : new Occasion.Event(
            question.route, engine.sources(), question.history, question.history.size() - 1);
  }

  private Outcome play(Case doubt, Question question, Path path, Recollections recollections) {
    Timeline timeline = rowsAlone.timeline;
    Case.TimerListener timers =
        (_, outcome, deadlineNs) ->
            path.add(new Occasion.Deadline(shape.version, deadlineNs), outcome.inRow());
    Case.RowListener atDeadlines =
        (level, step, move) ->
            recollections.add(
                level, new Occasion.Deadline(shape.version, step.timeNs().low()), move);
    doubt.rowListener = atDeadlines;
    EventBlock history = question.history;
    for (int i = 0; i < history.size(); i++) {
      for (Route route : engine.program().type(history.type(i)).routes()) {
        if (route.rule().index() != shape.version.index() || !route.appliesAt(history.timeNs(i))) {
          continue;
        }
        Occasion.Event event = new Occasion.Event(route, engine.sources(), history, i);
        if (i == history.size() - 1
            && question.route != null
            && route.trigger() == question.route.trigger()) {
          doubt.reach(timeline, event.timeNs(), timers);
          return doubt.attempt(event.step(shape));
        }
        if (shape.isWriter(route.trigger()) && doubt.binding.contains(event.binding())) {
          doubt.reach(timeline, event.timeNs(), timers);
          doubt.rowListener = (level, _, move) -> recollections.add(level, event, move);
          path.add(event, doubt.take(event.step(shape), true).inRow());
          doubt.rowListener = atDeadlines;
        }
      }
    }
    doubt.reach(timeline, question.timeNs, timers);
    return doubt.attempt(Step.deadline(shape, question.timeNs));
  }

  /** How a binding's own row moves. */
  private static final class Path {
    /** Those of every event that can change an instance, and of every timer that has fired. */
    final List<Move> moves = new ArrayList<>();

    /** Whether the last of those was of an event that has no choice of lines. */
    boolean isUnconditional;

    int state = World.ABSENT;
    int openedState = World.ABSENT;
    long openedNs = Long.MAX_VALUE;
    long enteredNs = Long.MAX_VALUE;

    Path(@Nullable Instance row) {
      if (row != null) {
        state = row.state();
        openedState = row.story().openedState();
        openedNs = row.story().openedNs();
        enteredNs = row.story().enteredNs();
      }
    }

    void add(Occasion occasion, Move move) {
      moves.add(move);
      isUnconditional =
          move.from() >= 0
              && occasion instanceof Occasion.Event event
              && Arrays.stream(event.route().lines(move.from()))
                  .allMatch(line -> line.source().guard() == null);
      if (move.to().state() != World.ABSENT && move.line() != null && move.line().keepsCopy()) {
        enteredNs = occasion.timeNs();
        openedNs = move.isCopy() ? enteredNs : openedNs;
        openedState = move.isCopy() ? move.to().state() : openedState;
      }
      state = move.to().state();
    }
  }
}
