package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How each node measures its clock against the leader's, and the leader its own against theirs. */
public sealed interface ClockMessage extends Message {
  /** How often a node looks at its clock, and in a small cluster probes the leader's. */
  long LOOK_PERIOD_NS = Duration.ofMillis(200).toNanos();

  /** The time between probes that go by themselves. The leader gets at most some 660 a second. */
  static long unsharedPeriodNs(int members) {
    return Math.max(LOOK_PERIOD_NS, Duration.ofMillis(3L * members / 2).toNanos());
  }

  /**
   * The longest time between a node's probes. In a large cluster they share its heartbeat's
   * packets.
   */
  static long probePeriodNs(int members) {
    return ClusterMap.isLarge(members) ? ClusterMap.heartbeatPeriodNs(members) : LOOK_PERIOD_NS;
  }

  /**
   * Asks the leader for the time.
   *
   * @param sentNs on the sender's monotonic clock
   * @param earliestNs a cluster time that the sender knows to be past, or 0
   * @param leapNs how much of that rests on a leap of its clock that nobody has borne out
   * @param pushedNs how far a reading has just moved its clock ahead, though that had shown no stop
   * @param vote what a sender that has no time yet takes it to be
   */
  record Probe(
      long bootId,
      long sentNs,
      long earliestNs,
      long leapNs,
      long pushedNs,
      @Nullable ClockVote vote)
      implements ClockMessage {}

  /**
   * Answers a probe, whose first two fields it repeats.
   *
   * @param leanErrorNs what stamps must add to their bounds: see {@link TimerError}
   * @param calendarSkewNs as {@link ClusterClock#calendarSkewNs} gives it
   */
  record Reading(
      long bootId,
      long sentNs,
      long clusterNs,
      long errorNs,
      long leanErrorNs,
      long calendarSkewNs,
      TimeGuess guess)
      implements ClockMessage {}
}
