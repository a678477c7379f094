package io.slicewatch.engine;

import java.time.Duration;
import java.util.List;

/**
 * What one engine holds and has done for one rule version.
 *
 * @param rule its index in the program
 * @param matches the events that reached it since this engine was made
 * @param steps its work besides those, as {@code Engine.startTurn} counts it
 * @param byState live instances in each state, exactly
 * @param byAge an estimate of the instances whose age is under each of {@link #AGES}, and not under
 *     the one before; and last, of the older ones
 */
public record RuleStats(int rule, long matches, long steps, long[] byState, long[] byAge) {
  /** The upper ends of all but the last of the age classes. */
  public static final List<Duration> AGES =
      List.of(
          Duration.ofMinutes(1),
          Duration.ofMinutes(10),
          Duration.ofHours(1),
          Duration.ofDays(1),
          Duration.ofDays(7));
}
