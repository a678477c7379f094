package io.slicewatch.engine.gaps;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Sets of one rule's states as bits, and what steps do to them whatever the values. A set may also
 * have {@link #ABSENT} and {@link #FROZEN}. Past 61 states some share a bit, which only adds doubt.
 */
final class States {
  static final long ABSENT = bit(World.ABSENT);
  static final long FROZEN = bit(World.FROZEN);

  /** Every state that an instance can be left in. */
  final long all;

  private final RuleShape shape;
  private final boolean canFreeze;
  private final boolean isDraining;

  /** By trigger. A search asks for every pair of states, so each step is worked out only once. */
  private final Map<Integer, Steps> stepsByTrigger = new HashMap<>();

  /** Where one trigger may leave each state, from {@link World#FROZEN} on. */
  private record Steps(long[] changed, long[] after) {}

  /** Once a version drains, an event may fail to create an instance. */
  States(RuleShape shape, boolean isDraining) {
    this.shape = shape;
    this.canFreeze = shape.canFreeze(Cause.ALL_TYPES);
    this.isDraining = isDraining;
    long reached = ABSENT;
    for (long before = 0; before != reached; ) {
      before = reached;
      reached |= changed(reached, Step.TIMER);
      for (int trigger : shape.writers) {
        reached |= changed(reached, trigger);
      }
    }
    this.all = reached;
  }

  static long bit(int state) {
    return 1L << Math.min(state - World.FROZEN, Long.SIZE - 1);
  }

  /** Returns where a step may leave an instance in one of these states. */
  long after(long states, int trigger) {
    return union(states, stepsOf(trigger).after);
  }

  /** Returns the union of a function that gives some of where a step may leave each state. */
  long partOfAfter(long states, int trigger, IntToLongFunction part) {
    long[] after = stepsOf(trigger).after;
    long result = 0;
    for (int i = 0; i < after.length; i++) {
      if ((after[i] & ~result) != 0 && (states & bit(World.FROZEN + i)) != 0) {
        result |= part.applyAsLong(World.FROZEN + i);
      }
    }
    return result;
  }

  /** Returns where a step may leave an instance that it changes. */
  long changed(long states, int trigger) {
    return union(states, stepsOf(trigger).changed);
  }

  private static long union(long states, long[] byState) {
    long result = 0;
    for (int i = 0; i < byState.length; i++) {
      result |= (states & bit(World.FROZEN + i)) == 0 ? 0 : byState[i];
    }
    return result;
  }

  private Steps stepsOf(int trigger) {
    return stepsByTrigger.computeIfAbsent(
        trigger,
        _ -> {
          long[] changed = new long[shape.version.stateCount() - World.FROZEN];
          long[] after = new long[changed.length];
          Arrays.setAll(changed, i -> changedFrom(World.FROZEN + i, trigger));
          Arrays.setAll(after, i -> changed[i] | staying(World.FROZEN + i, trigger));
          return new Steps(changed, after);
        });
  }

  /** Returns the union of a function of each state. */
  long map(long states, IntToLongFunction function) {
    long result = 0;
    for (int state = World.FROZEN; state < shape.version.stateCount(); state++) {
      result |= (states & bit(state)) == 0 ? 0 : function.applyAsLong(state);
    }
    return result;
  }

  long filter(long states, IntPredicate test) {
    return map(states, state -> test.test(state) ? bit(state) : 0);
  }

  /** Returns the longest of {@link RuleShape#lifeNs(int, long)} over some states. */
  long lifeNs(long states, long types) {
    IntToLongFunction livesNs = shape.livesNs(types);
    long lifeNs = 0;
    for (int state = World.FROZEN; state < shape.version.stateCount(); state++) {
      lifeNs = (states & bit(state)) == 0 ? lifeNs : Math.max(lifeNs, livesNs.applyAsLong(state));
    }
    return lifeNs;
  }

  /** Returns the lines that a binding in a state may take. With no instance it steps a copy. */
  Line[] lines(int state, int trigger) {
    if (state >= 0) {
      return shape.lines(trigger, state);
    }
    return state == World.ABSENT && trigger != Step.TIMER && shape.isFull(trigger)
        ? shape.copyLines(trigger)
        : new Line[0];
  }

  /** Returns where one line may leave an instance, which may be a copy. */
  long along(Line line) {
    int target = line.target() == Line.STAY ? line.state() : line.target();
    return (target == Line.DONE ? ABSENT : bit(target)) | frozenBy(line);
  }

  /** Returns a state's own bit if a step may leave it just as it is, and otherwise 0. */
  long staying(int state, int trigger) {
    if (state == World.ABSENT && (isDraining || !shape.isFlat())) {
      return ABSENT;
    }
    for (Line line : lines(state, trigger)) {
      if (!isChange(state, line)) {
        return bit(state);
      } else if (line.source().guard() == null) {
        return 0;
      }
    }
    return bit(state);
  }

  static boolean isChange(int state, Line line) {
    return line.keepsCopy() || (state >= 0 && line.target() == Line.DONE);
  }

  long frozenBy(Line line) {
    Expr guard = line.source().guard();
    boolean computes =
        line.sets()
            || (guard != null && Expr.hasArithmetic(guard))
            || (line.target() >= 0 && shape.version.timer(line.target()).isComputed());
    return canFreeze && computes ? FROZEN : 0;
  }

  private long changedFrom(int state, int trigger) {
    long result = 0;
    for (Line line : lines(state, trigger)) {
      result |= isChange(state, line) ? along(line) : frozenBy(line);
    }
    return result;
  }
}
