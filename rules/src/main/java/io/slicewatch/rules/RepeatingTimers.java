package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Finds the timers that fail again and again for a silent key: the failing {@code after} lines from
 * which timers alone lead back to their state. No event need ever end such an instance.
 */
public final class RepeatingTimers {
  private static final long NEVER = Long.MAX_VALUE;

  /** What a state with a computed deadline is taken to last, when two texts are compared. */
  private static final long COMPUTED_STAY_NS = Duration.ofSeconds(1).toNanos();

  private RepeatingTimers() {}

  /**
   * Whether an edit slows or removes such a timer, and the old one would {@linkplain
   * LingeringStates linger} and go on giving suspects at its old pace.
   */
  public static boolean outlastEdit(Rule old, Rule next) {
    long newPeriodNs = shortestPeriodNs(next, (_, _) -> true);
    if (shortestPeriodNs(old, (_, _) -> true) >= newPeriodNs) {
      return false;
    }
    HandoverSteps handover = new HandoverSteps(old, next, true, false);
    int ownStates = old.states().size();
    return shortestPeriodNs(
            old, (state, line) -> handover.asTaken(state, line, null).target() >= ownStates)
        < newPeriodNs;
  }

  /** Whether an {@code after} line of a state is such a timer. */
  static boolean failsAgain(Rule text, int state, Transition line) {
    return periodNs(text, state, line) != NEVER;
  }

  private static long shortestPeriodNs(Rule text, BiPredicate<Integer, Transition> counts) {
    long shortestNs = NEVER;
    for (int state = 0; state < text.states().size(); state++) {
      for (Transition line : text.states().get(state).after()) {
        if (counts.test(state, line)) {
          shortestNs = Math.min(shortestNs, periodNs(text, state, line));
        }
      }
    }
    return shortestNs;
  }

  /** The least time between two failures of a line with no event between them. */
  private static long periodNs(Rule text, int state, Transition line) {
    if (line.failure() == null || line.target() < 0) {
      return NEVER;
    }
    long[] dueNs = new long[text.states().size()];
    Arrays.fill(dueNs, NEVER);
    dueNs[line.target()] = dueNs(text.states().get(line.target()), 0);
    Deque<Integer> improved = new ArrayDeque<>(List.of(line.target()));
    while (!improved.isEmpty()) {
      int from = improved.remove();
      for (Transition timer : text.states().get(from).after()) {
        int to = timer.target();
        if (to >= 0 && dueNs(text.states().get(to), dueNs[from]) < dueNs[to]) {
          dueNs[to] = dueNs(text.states().get(to), dueNs[from]);
          improved.add(to);
        }
      }
    }
    return dueNs[state];
  }

  private static long dueNs(State state, long enteredNs) {
    long stayNs =
        switch (state.deadline()) {
          case null -> NEVER;
          case Deadline.After after -> after.durationNs();
          case Deadline.At _ -> COMPUTED_STAY_NS;
        };
    return enteredNs + stayNs < 0 ? NEVER : enteredNs + stayNs;
  }
}
