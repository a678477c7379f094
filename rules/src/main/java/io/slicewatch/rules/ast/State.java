package io.slicewatch.rules.ast;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A state of a rule.
 *
 * @param on the {@code on} lines, in order
 * @param deadline null exactly when there is no {@code after} line
 * @param after the {@code after} lines, in order; each has an arrow and the last has no guard
 */
public record State(
    String name,
    List<Transition> on,
    @Nullable Deadline deadline,
    List<Transition> after,
    Place place) {
  /** The same state, whose timer has another fixed duration. */
  public State withDuration(long durationNs) {
    return new State(name, on, new Deadline.After(durationNs), after, place);
  }

  public State withLines(List<Transition> newOn, List<Transition> newAfter) {
    return new State(name, newOn, deadline, newAfter, place);
  }

  /** Whether some line resolves, so that an instance here stands for an open violation. */
  public boolean resolves() {
    return transitions().stream().anyMatch(Transition::resolves);
  }

  /** The {@code on} lines and then the {@code after} lines. */
  public List<Transition> transitions() {
    return after.isEmpty() ? on : Stream.concat(on.stream(), after.stream()).toList();
  }
}
