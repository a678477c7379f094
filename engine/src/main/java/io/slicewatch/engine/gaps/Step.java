package io.slicewatch.engine.gaps;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.IntervalEvaluator.Branches;
import io.slicewatch.engine.gaps.IntervalEvaluator.Facts;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An event or a deadline, of which anything may be unknown, and the ways that it moves worlds.
 *
 * @param trigger the event's trigger, or {@link #TIMER}
 * @param fields those that are known
 * @param errorNs how far guards may find its time, and each stored one, to be off
 * @param isTheRows whether plain worlds take it as the rows do, so that races weigh it for those
 */
record Step(
    RuleShape shape,
    int trigger,
    Map<String, Value> fields,
    Value timeNs,
    Count count,
    long errorNs,
    boolean isTheRows) {
  static final int TIMER = -1;

  /** How many such steps one stands for. */
  enum Count {
    ONE,
    /** A dropped record, which may have failed its event's {@code if}. */
    AT_MOST_ONE,
    ANY
  }

  Step(RuleShape shape, int trigger, Map<String, Value> fields, Value timeNs, Count count) {
    this(shape, trigger, fields, timeNs, count, 0, true);
  }

  /** An event of which only the time is known. */
  Step(RuleShape shape, int trigger, long timeNs) {
    this(shape, trigger, Map.of(), Value.of(timeNs), Count.ONE);
  }

  static Step deadline(RuleShape shape, long deadlineNs) {
    return new Step(shape, TIMER, deadlineNs);
  }

  /** The step of an event, which has only its keys if it was dropped. */
  static Step of(RuleShape shape, Route route, EventBlock block, int event) {
    Map<String, Value> fields =
        shape.readsFields(route.trigger())
            ? Value.ofFields(
                route.stepType(),
                block.stepBytes(event, route),
                block.stepOffset(event, route),
                block.flags(event) != 0)
            : Map.of();
    boolean isSure = block.flags(event) == 0 || route.type().declaration().condition() == null;
    Count count = isSure ? Count.ONE : Count.AT_MOST_ONE;
    return new Step(shape, route.trigger(), fields, Value.of(block.timeNs(event)), count);
  }

  Step withError(long worstNs) {
    return worstNs == 0 || !shape.readsTime
        ? this
        : new Step(shape, trigger, fields, timeNs, count, worstNs, isTheRows);
  }

  /** This step, as a dropped event or one that drops have led astray. */
  Step unlikeTheRows() {
    return new Step(shape, trigger, fields, timeNs, count, errorNs, false);
  }

  /**
   * Whether this event mints a key of a level at which only hidden events could have made an
   * instance. They cannot have named that key, so there is none.
   */
  boolean isFirstOf(Belief belief, int level) {
    return count == Count.ONE
        && (shape.mintedMask(trigger, timeNs.low()) & shape.levels[level]) != 0
        && belief.worlds().stream()
            .filter(World::isPlain)
            .map(World::state)
            .toList()
            .equals(List.of(World.ABSENT));
  }

  /** As {@link #move}, and at the level of the binding's own mask it counts the failures. */
  void moveAndCount(World world, int level, int mask, Belief[] chain, List<Move> moves) {
    boolean counts = shape.countsFailures(trigger);
    int first = moves.size();
    move(world, level, chain, moves);
    for (int i = first; i < moves.size() && shape.levels[level] == mask; i++) {
      Move move = moves.get(i);
      World to = move.to().owing(world.owed() + (counts && move.fails() ? 1 : 0));
      moves.set(
          i, new Move(move.from(), move.line(), move.message(), move.before(), to, move.isCopy()));
    }
  }

  /**
   * Adds the moves of one world of a binding.
   *
   * @param chain has what the binding would copy, at the levels before its own
   */
  void move(World world, int level, Belief[] chain, List<Move> moves) {
    if (world.isLive()) {
      moveLive(world, moves);
    } else if (world.state() == World.ABSENT
        && trigger != TIMER
        && shape.mask(trigger) == shape.levels[level]) {
      moveCopies(world.cause(), level - 1, chain, moves);
    } else {
      moves.add(Move.staying(world));
    }
  }

  /** Whether a move of this step that fails would do so if the step's time were off by so much. */
  boolean failsDespite(long byNs, Move failing) {
    List<Move> moves = new ArrayList<>();
    new Step(shape, trigger, fields, timeNs.widened(byNs), count)
        .moveLive(new World(failing.from(), failing.before(), World.NO_DEADLINE, null), moves);
    return moves.stream().allMatch(Move::fails);
  }

  private void moveCopies(@Nullable Cause cause, int level, Belief[] chain, List<Move> moves) {
    if (level < 0) {
      long drainFromNs = shape.version.drainFromNs();
      if (timeNs.low() < drainFromNs) {
        moveCopy(shape.fresh.restingOn(cause), moves);
      }
      if (timeNs.high() >= drainFromNs) {
        moves.add(Move.staying(World.NONE.restingOn(cause)));
      }
      return;
    }
    for (World original : chain[level].worlds()) {
      // The result needs both causes, so either may stand for it.
      Cause needed = cause != null ? cause : original.cause();
      switch (original.state()) {
        case World.ABSENT -> moveCopies(needed, level - 1, chain, moves);
        case World.FROZEN -> moves.add(Move.staying(World.NONE.restingOn(needed)));
        default -> moveCopy(original.restingOn(needed), moves);
      }
    }
  }

  private void moveCopy(World original, List<Move> moves) {
    List<Move> tried = new ArrayList<>(2);
    moveLive(original, tried);
    tried.forEach(move -> moves.add(move.asCopy()));
  }

  private void moveLive(World world, List<Move> moves) {
    int state = world.state();
    Line[] lines = shape.lines(trigger, state);
    IntervalEvaluator intervalEvaluator = new IntervalEvaluator(timeNs);
    Facts untaken = new Facts(world.variables(), fields);
    boolean weighsClocks = errorNs > 0 && !(isTheRows && world.isPlain());
    for (int i = 0; i < lines.length && untaken != null; i++) {
      Expr guard = lines[i].source().guard();
      Branches branches =
          guard == null ? new Branches(untaken, null) : intervalEvaluator.test(guard, untaken);
      if (guard != null
          && weighsClocks
          && branches.isDecided()
          && isTooCloseToCall(guard, untaken)) {
        branches = new Branches(untaken, untaken);
      }
      Facts facts = branches.ifTrue();
      Move move = facts == null ? null : take(lines[i], world, facts, intervalEvaluator);
      if (move != null) {
        moves.add(move);
      }
      untaken = branches.ifFalse();
    }
    if (untaken != null) {
      moves.add(
          Move.staying(new World(state, untaken.variables(), world.deadlineNs(), world.cause())));
    }
    if (intervalEvaluator.mayOverflow()) {
      moves.add(
          new Move(
              state,
              null,
              Move.NO_MESSAGE,
              Move.NO_MESSAGE,
              World.OVERFLOWED.restingOn(world.cause()),
              false));
    }
  }

  /** Whether the errors of clocks may decide a guard. That of a measure is not known here. */
  private boolean isTooCloseToCall(Expr guard, Facts stamped) {
    if (!shape.clock.hasWrittenTest(guard)) {
      return false;
    }
    Value[] variables = stamped.variables().clone();
    for (int i : shape.clock.inexactVariables()) {
      variables[i] =
          shape.clock.isInstant(i)
              ? variables[i].asInstant(errorNs)
              : Value.any(shape.version.variables().type(i));
    }
    IntervalEvaluator evaluator = new IntervalEvaluator(timeNs.widened(errorNs), timeNs);
    return Value.EITHER.equals(evaluator.value(guard, new Facts(variables, stamped.fields())));
  }

  /** Returns the move along a line, or null if it must overflow. */
  private @Nullable Move take(
      Line line, World world, Facts facts, IntervalEvaluator intervalEvaluator) {
    Value[] variables = line.sets() ? facts.variables().clone() : facts.variables();
    for (Transition.Assignment assignment : line.source().assignments()) {
      Value value =
          intervalEvaluator.valueAs(assignment.variable().type(), assignment.value(), facts);
      if (value == null) {
        return null;
      }
      variables[assignment.variable().index()] =
          count == Count.ANY ? shape.repeatedAssignments.repeated(assignment, value) : value;
    }
    int target = line.target();
    Value deadlineNs =
        target >= 0 ? deadlineNs(target, variables, intervalEvaluator) : world.deadlineNs();
    if (deadlineNs == null) {
      return null;
    }
    World to =
        target == Line.DONE
            ? World.NONE.restingOn(world.cause())
            : new World(target >= 0 ? target : world.state(), variables, deadlineNs, world.cause());
    List<Expr> failure = line.source().failure();
    Value[] message = failure == null ? Move.NO_MESSAGE : new Value[failure.size()];
    for (int i = 0; failure != null && i < message.length; i++) {
      message[i] = Objects.requireNonNull(intervalEvaluator.value(failure.get(i), facts));
    }
    return new Move(
        world.state(),
        line,
        message,
        failure == null ? Move.NO_MESSAGE : world.variables(),
        to,
        false);
  }

  private @Nullable Value deadlineNs(
      int state, Value[] variables, IntervalEvaluator intervalEvaluator) {
    return switch (shape.version.rule().states().get(state).deadline()) {
      case null -> World.NO_DEADLINE;
      case Deadline.After after -> after(after.durationNs());
      case Deadline.At at -> {
        Value computed = intervalEvaluator.value(at.timeNs(), new Facts(variables, Map.of()));
        Value least = after(trigger == TIMER ? Deadline.MIN_WAIT_AFTER_TIMER_NS : 0);
        yield computed == null
            ? null
            : Value.between(
                Math.max(computed.low(), least.low()), Math.max(computed.high(), least.high()));
      }
    };
  }

  private Value after(long durationNs) {
    return Value.between(
        Value.later(timeNs.low(), durationNs), Value.later(timeNs.high(), durationNs));
  }
}
