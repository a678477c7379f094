package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;

/**
 * Keeps a node's clock on the leader's, from the round trips of its heartbeats. A reading can be
 * wrong by half of its round trip, and a busy node or a pause makes some very long, so of the last
 * few only the tightest counts.
 */
public final class ClockFollower {
  private static final int READINGS_KEPT = 8;

  private static final long GOOD_AT_ONCE_NS = Duration.ofMillis(1).toNanos();

  /** Two quartz clocks drift apart by up to one part in this many. */
  private static final int DRIFT_DIVISOR = 10_000;

  private record Reading(long offsetNs, long halfTripNs, long atNs) {
    long errorNs(long nowNs) {
      return halfTripNs + (nowNs - atNs) / DRIFT_DIVISOR;
    }
  }

  private final SlewedClock clock;
  private final ArrayDeque<Reading> readings = new ArrayDeque<>();
  private long taken;

  public ClockFollower(SlewedClock clock) {
    this.clock = clock;
  }

  /** Takes the leader's time, which it read between these two monotonic times. */
  public void read(long sentNs, long leaderNs, long receivedNs) {
    long halfTripNs = (receivedNs - sentNs) / 2;
    readings.add(new Reading(leaderNs - (sentNs + halfTripNs), halfTripNs, receivedNs));
    if (readings.size() > READINGS_KEPT) {
      readings.remove();
    }
    Reading best = best(receivedNs);
    // On a slow network, a node that has no time yet asks ever less of a reading.
    taken++;
    if (clock.isSet() || best.halfTripNs <= GOOD_AT_ONCE_NS * taken) {
      // The clock moves only as far as the reading proves it wrong, unless the reading is tight.
      long slackNs = best.halfTripNs <= GOOD_AT_ONCE_NS || !clock.isSet() ? 0 : best.halfTripNs;
      clock.aimAt(
          Math.clamp(clock.targetOffsetNs(), best.offsetNs - slackNs, best.offsetNs + slackNs));
    }
  }

  /** This node has become the reference. */
  public void forget() {
    readings.clear();
  }

  /** A bound on the difference from the leader's clock. */
  public long errorNs(long nowNs) {
    if (readings.isEmpty()) {
      return clock.remainingNs();
    }
    Reading best = best(nowNs);
    return best.errorNs(nowNs)
        + Math.abs(best.offsetNs - clock.targetOffsetNs())
        + clock.remainingNs();
  }

  private Reading best(long nowNs) {
    return readings.stream().min(Comparator.comparingLong(r -> r.errorNs(nowNs))).orElseThrow();
  }
}
