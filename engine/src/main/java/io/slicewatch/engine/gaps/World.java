package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Instance;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import org.jspecify.annotations.Nullable;

/**
 * One way that an instance could be. Nobody changes the array.
 *
 * @param state the index of a state, {@link #ABSENT} or {@link #FROZEN}
 * @param cause null for a <em>plain</em> world, which follows from accepted and known dropped
 *     events alone. A <em>hidden</em> world needs an event that only a gap may have held
 * @param owed a lower bound on the binding's failures in this world, less the violations that may
 *     have been reported for it. While it is above 0, one more violation would be true here. It is
 *     below 0 if a failure was reported that the error bounds let this world have later
 */
record World(int state, Value[] variables, Value deadlineNs, @Nullable Cause cause, int owed) {
  /** There is no instance. */
  static final int ABSENT = -1;

  /** A step overflowed, so the instance takes no more. */
  static final int FROZEN = -2;

  static final Value NO_DEADLINE = Value.of(Timer.NEVER);
  static final World NONE = new World(ABSENT, new Value[0], NO_DEADLINE, null);
  static final World OVERFLOWED = new World(FROZEN, new Value[0], NO_DEADLINE, null);

  /** More failures than this are forgotten, which can only make a violation a suspect. */
  private static final int MOST_OWED = 2;

  World(int state, Value[] variables, Value deadlineNs, @Nullable Cause cause) {
    this(state, variables, deadlineNs, cause, 0);
  }

  static World of(@Nullable Instance row) {
    if (row == null || row.overflowed()) {
      return row == null ? NONE : OVERFLOWED;
    }
    Value[] variables = new Value[row.numbers().length];
    for (int i = 0; i < variables.length; i++) {
      variables[i] =
          row.rule().variables().isText(i)
              ? Value.of(row.texts().get(i))
              : Value.of(row.numbers()[i]);
    }
    return new World(row.state(), variables, Value.of(row.deadlineNs()), null);
  }

  boolean isLive() {
    return state >= 0;
  }

  boolean isPlain() {
    return cause == null;
  }

  boolean isExact() {
    for (Value variable : variables) {
      if (!variable.isExact()) {
        return false;
      }
    }
    return deadlineNs.isExact();
  }

  World restingOn(@Nullable Cause newCause) {
    return new World(state, variables, deadlineNs, newCause, owed);
  }

  World owing(int failures) {
    int kept = Math.min(failures, MOST_OWED);
    return kept == owed ? this : new World(state, variables, deadlineNs, cause, kept);
  }

  /** Returns what is left of this world if its timer has not fired by a time, if anything is. */
  @Nullable World outlasting(long timeNs) {
    if (deadlineNs.low() > timeNs) {
      return this;
    }
    return deadlineNs.high() <= timeNs
        ? null
        : new World(state, variables, Value.between(timeNs + 1, deadlineNs.high()), cause, owed);
  }

  /** The same, given when it entered a state whose timer, if any, has a fixed duration. */
  World enteredAt(Value timeNs, RuleVersion rule) {
    if (!isLive() || !rule.timer(state).exists()) {
      return this;
    }
    long firstNs = Math.max(timeNs.high(), rule.timer(state).fixedDeadlineNs(timeNs.low()));
    Value dueNs = Value.between(firstNs, rule.timer(state).fixedDeadlineNs(timeNs.high()));
    return new World(state, variables, dueNs, cause, owed);
  }

  /** A set of worlds keeps one of each kind: that is what bounds it. */
  boolean isSameKind(World other) {
    return state == other.state
        && isPlain() == other.isPlain()
        && (isPlain() || owed == other.owed);
  }

  /** Whether this includes all that the other does, and for at least as long. */
  boolean covers(World other) {
    if (state != other.state
        || owed > other.owed
        || !deadlineNs.covers(other.deadlineNs)
        || (cause != null && (other.cause == null || !cause.covers(other.cause)))) {
      return false;
    }
    for (int i = 0; i < variables.length; i++) {
      if (!variables[i].covers(other.variables[i])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the least world that covers this one and another of its kind. */
  World join(World other) {
    return new World(
        state,
        join(variables, other.variables),
        deadlineNs.join(other.deadlineNs),
        cause == null || other.cause == null ? null : cause.join(other.cause),
        Math.min(owed, other.owed));
  }

  static Value[] join(Value[] left, Value[] right) {
    Value[] joined = left.clone();
    for (int i = 0; i < joined.length; i++) {
      joined[i] = left[i].join(right[i]);
    }
    return joined;
  }
}
