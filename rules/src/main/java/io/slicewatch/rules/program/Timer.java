package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A state's deadline and its {@code after} lines. */
public final class Timer {
  /** The deadline of an instance that has none, or whose deadline lies past the end of time. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final EventSchema NO_FIELDS = new EventSchema("", List.of());

  private final long durationNs;
  private final @Nullable ExprNode computed;
  private final Line[] lines;
  private final long lengthenedNs;

  /** See {@link State#resolves}. */
  final boolean awaitsResolution;

  private Timer(State state, long lengthenedNs) {
    this.lengthenedNs = lengthenedNs;
    this.durationNs = state.deadline() instanceof Deadline.After after ? after.durationNs() : 0;
    this.computed =
        state.deadline() instanceof Deadline.At at
            ? ExprNode.compile(at.timeNs(), NO_FIELDS)
            : null;
    this.lines = new Line[state.after().size()];
    this.awaitsResolution = state.resolves();
  }

  /** Compiles each state's, given the time of the edit that lengthens it, or {@link #NEVER}. */
  static Timer[] compile(Rule rule, IntToLongFunction lengthenedNs) {
    Timer[] timers = new Timer[rule.states().size()];
    for (int state = 0; state < timers.length; state++) {
      timers[state] = new Timer(rule.states().get(state), lengthenedNs.applyAsLong(state));
    }
    for (int state = 0; state < timers.length; state++) {
      State source = rule.states().get(state);
      for (int i = 0; i < source.after().size(); i++) {
        int number = source.on().size() + i;
        timers[state].lines[i] = new Line(source.after().get(i), state, number, NO_FIELDS, timers);
      }
      Line.chain(timers[state].lines);
    }
    return timers;
  }

  /** Whether the state has an {@code after}. */
  public boolean exists() {
    return lines.length > 0;
  }

  /** The fixed duration, or 0 if the state has no timer or computes its deadline. */
  public long durationNs() {
    return durationNs;
  }

  /** Whether the deadline comes from variables, so that later entries may be due earlier. */
  public boolean isComputed() {
    return computed != null;
  }

  /** The {@code after} lines, in order. The caller must not change the array. */
  public Line[] lines() {
    return lines;
  }

  /** Whether a deadline at a time only leads to more waiting, since an edit has lengthened it. */
  public boolean isLengthenedAt(long timeNs) {
    return lengthenedNs <= timeNs && lengthenedNs != NEVER;
  }

  /** The deadline of a state that is not computed and is entered at this time. */
  public long fixedDeadlineNs(long entryNs) {
    return fixedDeadlineNs(entryNs, durationNs);
  }

  /** The same, given the timer's {@link #durationNs()}. */
  public static long fixedDeadlineNs(long entryNs, long durationNs) {
    return durationNs == 0 ? NEVER : later(entryNs, durationNs);
  }

  long deadlineNs(Frame frame, boolean enteredByTimer) {
    long entryNs = frame.timeNs();
    if (computed == null) {
      return fixedDeadlineNs(entryNs);
    }
    long earliestNs = enteredByTimer ? later(entryNs, Deadline.MIN_WAIT_AFTER_TIMER_NS) : entryNs;
    return Math.max(earliestNs, computed.number(frame));
  }

  static long later(long timeNs, long durationNs) {
    long sum = timeNs + durationNs;
    return sum < timeNs ? NEVER : sum;
  }
}
