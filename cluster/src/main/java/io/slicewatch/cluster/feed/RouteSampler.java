package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes a feed's {@link RouteSample}s. */
final class RouteSampler {
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(350);
  private static final long BACKLOG_NS = TimeUnit.SECONDS.toNanos(2);

  /** The lanes share this out, so the leader's work does not grow with their number. */
  private static final int EVENTS_OF_ALL_LANES = 4_096;

  private static final int LEAST_EVENTS = 32;
  private static final int MOST_EVENTS = 256;
  private static final int MOST_STEPS = 2_048;

  /** If no lane has its share of this, no range can be in trouble. */
  private static final double QUIET_STEPS_PER_SECOND = 100_000;

  private final Context context;
  private final int lane;
  private final EventSample<List<SampledStep>> sample;
  private long events;
  private long sinceNs;
  private long lagAtStartNs;
  private double promptStepsPerSecond;

  RouteSampler(Context context, int lane) {
    this.context = context;
    this.lane = lane;
    this.sample = new EventSample<>(LEAST_EVENTS, context.random());
    this.sinceNs = context.monotonicNs();
  }

  /** Counts an event, and tells whether to {@link #add} it. */
  boolean wantsNext() {
    events++;
    return sample.skip(1) == 0;
  }

  void add(List<SampledStep> steps) {
    sample.add(steps);
  }

  /**
   * Reports, if it is time to.
   *
   * @param lagNs how far the frontier of what has been routed is behind the clock
   */
  void report(int lanes, long lagNs) {
    long elapsedNs = context.monotonicNs() - sinceNs;
    if (elapsedNs < PERIOD_NS) {
      return;
    }
    List<List<SampledStep>> taken =
        sample.take(Math.clamp(EVENTS_OF_ALL_LANES / lanes, LEAST_EVENTS, MOST_EVENTS));
    long steps = taken.stream().mapToLong(List::size).sum();
    double stepsPerSecond = events * 1e9 / (double) elapsedNs * steps / Math.max(1, taken.size());
    // A backlog goes by at several times the load's rate, which is no jump in the load.
    if (Math.max(lagNs, lagAtStartNs) < BACKLOG_NS) {
      promptStepsPerSecond = stepsPerSecond;
    } else if (promptStepsPerSecond * lanes >= QUIET_STEPS_PER_SECOND) {
      stepsPerSecond = Math.min(stepsPerSecond, promptStepsPerSecond);
    }
    lagAtStartNs = lagNs;
    events = 0;
    sinceNs += elapsedNs;
    if (stepsPerSecond * lanes >= QUIET_STEPS_PER_SECOND) {
      double kept = (double) MOST_STEPS / steps;
      long[] positions =
          taken.stream()
              .flatMap(List::stream)
              .filter(_ -> kept >= 1 || context.random().nextDouble() < kept)
              .mapToLong(SampledStep::first)
              .toArray();
      context.send(
          Address.agent(context.self().node()), new RouteSample(lane, stepsPerSecond, positions));
    }
  }
}
