package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Measures how fast the other nodes' monotonic clocks run against the leader's, so that cluster
 * time can go at the median rate and one drifting clock shortens no duration.
 *
 * <p>A rate counts only as far as round trips prove it. So cluster time never runs faster than the
 * fastest clock or slower than the slowest, which the allowance for drift relies on.
 */
final class ClockRates {
  /** A clock that stops once is not taken for a slow one, since it fits no rate this often. */
  private static final int LEAST_TRIPS = 4;

  /** A shorter trip, as in a burst of heartbeats, fits any rate. */
  private static final long SHORTEST_TRIP_NS = Duration.ofMillis(200).toNanos();

  private static final long FORGOTTEN_AFTER_NS = Duration.ofSeconds(10).toNanos();

  /**
   * Round trips that all fit one gain on the leader's clock, as a share of the time that passes.
   */
  private record Run(RoundTrip first, RoundTrip last, int trips, double least, double most) {
    static Run from(RoundTrip first) {
      return new Run(first, first, 1, leastGain(first, first), Double.POSITIVE_INFINITY);
    }

    Run with(RoundTrip next) {
      double newLeast = Math.max(least, Math.max(leastGain(first, next), leastGain(next, next)));
      double newMost = Math.min(most, Math.min(mostGain(first, next), mostGain(last, next)));
      return newLeast <= newMost ? new Run(first, next, trips + 1, newLeast, newMost) : from(next);
    }

    double provenGain() {
      return trips < LEAST_TRIPS ? 0 : Math.clamp(0, least, most);
    }
  }

  private final Map<Integer, Run> runsByNode = new HashMap<>();

  void record(int node, RoundTrip trip) {
    if (trip.returnedNs() - trip.sentNs() < SHORTEST_TRIP_NS) {
      return;
    }
    Run run = runsByNode.get(node);
    if (run == null) {
      runsByNode.put(node, Run.from(trip));
    } else if (trip.sentNs() > run.last.sentNs()) {
      runsByNode.put(node, run.with(trip));
    }
  }

  /** The median clock's gain on the leader's. Of two middle ones, the nearer to the leader's. */
  double medianGain(long nowNs) {
    runsByNode.values().removeIf(run -> nowNs - run.last.returnedNs() > FORGOTTEN_AFTER_NS);
    double[] gains =
        DoubleStream.concat(
                DoubleStream.of(0), runsByNode.values().stream().mapToDouble(Run::provenGain))
            .sorted()
            .toArray();
    return Math.clamp(0, gains[(gains.length - 1) / 2], gains[gains.length / 2]);
  }

  private static double leastGain(RoundTrip from, RoundTrip to) {
    long theirNs = to.theirAnsweredNs() - from.theirReceivedNs();
    return (double) theirNs / (double) (to.returnedNs() - from.sentNs()) - 1;
  }

  private static double mostGain(RoundTrip from, RoundTrip to) {
    long theirNs = to.theirReceivedNs() - from.theirAnsweredNs();
    long ownNs = to.sentNs() - from.returnedNs();
    return ownNs <= 0 ? Double.POSITIVE_INFINITY : (double) theirNs / (double) ownNs - 1;
  }
}
