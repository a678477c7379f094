package io.slicewatch.cluster.clock;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How wrong a duration may be that began before some moment, though every node's clock agrees with
 * the leader's. Every stamp adds it to its bound, so an event that close to a deadline races with
 * it. Nodes keep it on disk and tell it to a new leader, who goes on stating it.
 *
 * @param sinceNs the cluster time at which it last rose
 */
public record TimerError(long errorNs, long sinceNs) {
  static final TimerError NONE = new TimerError(0, 0);

  /** Wider bounds would make more suspects than a gap does. */
  static final long MOST_NS = Duration.ofMillis(100).toNanos();

  /** A duration this many times as long as the error has lost more to any clock's drift. */
  private static final long OUTGROWN_BY = 100_000;

  /** An event's bound also rests on the readings that follow it. */
  private static final long BOUNDED_WITHIN_NS = Duration.ofSeconds(10).toNanos();

  /** Takes the error that the leader states now. */
  TimerError restated(long statedNs, long nowNs) {
    boolean rose = statedNs - errorNs > ClockElection.NEGLIGIBLE_NS / 2;
    return new TimerError(statedNs, rose ? nowNs : sinceNs);
  }

  TimerError plus(long moreNs) {
    return new TimerError(errorNs + moreNs, sinceNs);
  }

  /** Returns an error that covers this and another node's, which is null from release 0.3.0. */
  TimerError covering(@Nullable TimerError other, long nowNs, long longestNs) {
    if (other == null || other.remainingNs(nowNs, longestNs) == 0) {
      return this;
    }
    return remainingNs(nowNs, longestNs) == 0
        ? other
        : new TimerError(Math.max(errorNs, other.errorNs), Math.max(sinceNs, other.sinceNs));
  }

  /** The error, or 0 if it cannot matter to a rule that measures durations up to this length. */
  long remainingNs(long nowNs, long longestNs) {
    long mattersForNs = Math.min(longestNs, Math.min(errorNs, MOST_NS) * OUTGROWN_BY);
    return errorNs > ClockElection.NEGLIGIBLE_NS
            && nowNs - sinceNs <= mattersForNs + BOUNDED_WITHIN_NS
        ? errorNs
        : 0;
  }
}
