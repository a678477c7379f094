package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Timer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds the rules in which only a key's last event counts, such as {@code b only after a within
 * 3s}. Each event that can change an instance leaves the same one, whatever it met. So an event
 * that is hidden, or moved, has no effect once its instance has timed out.
 */
final class LastEvents {
  private LastEvents() {}

  /**
   * Returns for how long an event can have an effect, or {@link Timer#NEVER} for any other rule.
   */
  static long memoryNs(RuleShape shape) {
    boolean isSuch =
        shape.isBareMachine()
            && !shape.version.hasWindowsOrLookups()
            && Arrays.stream(shape.writers)
                .allMatch(each -> shape.isFull(each) && resets(shape, each));
    return isSuch ? shape.quietLifetimeNs() : Timer.NEVER;
  }

  private static boolean resets(RuleShape shape, int trigger) {
    List<Line[]> byState =
        IntStream.range(0, shape.version.stateCount())
            .mapToObj(state -> shape.lines(trigger, state))
            .toList();
    if (byState.getLast().length == 0) {
      return false;
    }
    Line model = byState.getLast()[0];
    // Where no instance can be in the first state, there is none to end.
    boolean skipsFirst =
        model.target() == Line.DONE && byState.getFirst().length == 0 && !shape.staysInFirstState;
    return model.target() != Line.STAY
        && byState.stream()
            .skip(skipsFirst ? 1 : 0)
            .allMatch(lines ->
                lines.length == 1
                    && lines[0].target() == model.target()
                    && Objects.equals(lines[0].source().guard(), model.source().guard()));
  }
}
