package io.slicewatch.cluster.clock;

import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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
  /**
   * A clock that stops once is not taken for a slow one. It takes three trips in a row to rule a
   * rate out, and of this many, three are on one side of the stop.
   */
  private static final int LEAST_TRIPS = 5;

  /** A shorter trip, as in a burst of heartbeats, fits any rate. */
  private static final long SHORTEST_TRIP_NS = Duration.ofMillis(200).toNanos();

  private static final long FORGOTTEN_AFTER_NS = Duration.ofSeconds(10).toNanos();

  /** A run keeps so many of its first trips, which prove most in the end, and of its latest. */
  private static final int KEPT_AT_EACH_END = 30;

  private static final double ALLOWED_GAIN = (double) Protocol.driftNs(1_000_000_000) / 1e9;

  /** The gains on the leader's clock that fit a trip, and each pair of it and a later one. */
  private record Fit(RoundTrip trip, double least, double most) {
    Fit with(RoundTrip next) {
      return new Fit(
          trip, Math.max(least, leastGain(trip, next)), Math.min(most, mostGain(trip, next)));
    }
  }

  /**
   * The latest round trips that all fit one gain, as a share of the time that passes. Every pair
   * counts, since any one trip may have been slow.
   */
  private static final class Run {
    final List<Fit> fits = new ArrayList<>();
    double provenGain;

    RoundTrip last() {
      return fits.getLast().trip;
    }

    void add(RoundTrip next) {
      fits.add(new Fit(next, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
      fits.replaceAll(fit -> fit.with(next));
      double least = Double.NEGATIVE_INFINITY;
      double most = Double.POSITIVE_INFINITY;
      int first = fits.size();
      for (Fit fit : fits.reversed()) {
        if (Math.max(least, fit.least) > Math.min(most, fit.most)) {
          break;
        }
        least = Math.max(least, fit.least);
        most = Math.min(most, fit.most);
        first--;
      }
      fits.subList(0, first).clear();
      provenGain = fits.size() < LEAST_TRIPS ? 0 : lasting(Math.clamp(0, least, most));
      if (fits.size() > 2 * KEPT_AT_EACH_END) {
        fits.remove(KEPT_AT_EACH_END);
      }
    }

    /**
     * Among slow trips, one short stop fits a great gain. It lies in only one half of the run, so
     * both must prove what is beyond the allowance for drift.
     */
    private double lasting(double gain) {
      if (Math.abs(gain) <= ALLOWED_GAIN) {
        return gain;
      }
      int half = fits.size() / 2;
      double first = provenBy(fits.subList(0, half));
      double last = provenBy(fits.subList(fits.size() - half, fits.size()));
      return Math.clamp(
          gain,
          Math.min(-ALLOWED_GAIN, Math.max(first, last)),
          Math.max(ALLOWED_GAIN, Math.min(first, last)));
    }
  }

  private final Map<Integer, Run> runsByNode = new HashMap<>();

  void record(int node, RoundTrip trip) {
    if (trip.returnedNs() - trip.sentNs() < SHORTEST_TRIP_NS) {
      return;
    }
    Run run = runsByNode.computeIfAbsent(node, _ -> new Run());
    if (run.fits.isEmpty() || trip.sentNs() > run.last().sentNs()) {
      run.add(trip);
    }
  }

  /** The median clock's gain on the leader's. Of two middle ones, the nearer to the leader's. */
  double medianGain(long nowNs) {
    runsByNode.values().removeIf(run -> nowNs - run.last().returnedNs() > FORGOTTEN_AFTER_NS);
    double[] gains =
        DoubleStream.concat(
                DoubleStream.of(0), runsByNode.values().stream().mapToDouble(run -> run.provenGain))
            .sorted()
            .toArray();
    return Math.clamp(0, gains[(gains.length - 1) / 2], gains[gains.length / 2]);
  }

  /** Of the gains that fit all these trips, the nearest to none. */
  private static double provenBy(List<Fit> fits) {
    double least = 0;
    double most = 0;
    for (int from = 0; from < fits.size(); from++) {
      for (Fit to : fits.subList(from, fits.size())) {
        least = Math.max(least, leastGain(fits.get(from).trip, to.trip));
        most = Math.min(most, mostGain(fits.get(from).trip, to.trip));
      }
    }
    return least + most;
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
