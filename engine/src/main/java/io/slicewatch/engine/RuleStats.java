package io.slicewatch.engine;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What one engine holds and has done for one rule version.
 *
 * @param rule its index in the program
 * @param matches the events that reached it since this engine was made
 * @param steps its work besides those, as {@code Engine.startTurn} counts it
 * @param byState live instances in each state, exactly
 * @param byAge an estimate of the instances whose age is under each of {@link #AGES}, and not under
 *     the one before; and last, of the older ones
 * @param opened the instances that this engine has made, or was restored with
 * @param failed those of them that a line has ended which fails, resolves, or gives up waiting to
 */
public record RuleStats(
    int rule, long matches, long steps, long[] byState, long[] byAge, long opened, long failed) {
  /** The upper ends of all but the last of the age classes. */
  public static final List<Duration> AGES =
      List.of(
          Duration.ofMinutes(1),
          Duration.ofMinutes(10),
          Duration.ofHours(1),
          Duration.ofDays(1),
          Duration.ofDays(7));

  public long instances() {
    return LongStream.of(byState).sum();
  }

  /**
   * The instances that have ended in any other way. Many expire unread, so none is counted then.
   */
  public long passed() {
    return opened - instances() - failed;
  }
}
