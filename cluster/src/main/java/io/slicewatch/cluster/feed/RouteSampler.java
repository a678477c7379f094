package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes a feed's {@link RouteSample}s. */
final class RouteSampler {
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Sources hold events for different times, so those of one period span this much more. */
  private static final long USUAL_SPREAD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The lanes share this out, so the leader's work does not grow with their number. */
  private static final int EVENTS_OF_ALL_LANES = 4_096;

  private static final int LEAST_EVENTS = 32;
  private static final int MOST_EVENTS = 256;
  private static final int MOST_STEPS = 2_048;

  /** If no lane has its share of this, no range can be in trouble. */
  private static final double QUIET_STEPS_PER_SECOND = 100_000;

  private record Event(long timeNs, List<SampledStep> steps) {}

  private final Context context;
  private final int lane;
  private final EventSample<Event> sample;
  private long events;
  private long sinceNs;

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

  void add(long timeNs, List<SampledStep> steps) {
    sample.add(new Event(timeNs, steps));
  }

  /** Reports, if it is time to. */
  void report(int lanes) {
    long elapsedNs = context.monotonicNs() - sinceNs;
    if (elapsedNs < PERIOD_NS) {
      return;
    }
    List<Event> taken =
        sample.take(Math.clamp(EVENTS_OF_ALL_LANES / lanes, LEAST_EVENTS, MOST_EVENTS));
    long steps = taken.stream().mapToLong(event -> event.steps.size()).sum();
    // A backlog goes by at several times the load's rate, which is no jump in the load.
    long coveredNs = Math.max(elapsedNs, spanNs(taken) - USUAL_SPREAD_NS);
    double stepsPerSecond = events * 1e9 / (double) coveredNs * steps / Math.max(1, taken.size());
    events = 0;
    sinceNs += elapsedNs;
    if (stepsPerSecond * lanes >= QUIET_STEPS_PER_SECOND) {
      double kept = (double) MOST_STEPS / steps;
      long[] positions =
          taken.stream()
              .flatMap(event -> event.steps.stream())
              .filter(_ -> kept >= 1 || context.random().nextDouble() < kept)
              .mapToLong(SampledStep::first)
              .toArray();
      context.send(
          Address.agent(context.self().node()), new RouteSample(lane, stepsPerSecond, positions));
    }
  }

  /** The event time that some events cover, apart from those of a few stragglers. */
  private static long spanNs(List<Event> events) {
    long[] timesNs = events.stream().mapToLong(Event::timeNs).sorted().toArray();
    return timesNs.length == 0 ? 0 : timesNs[timesNs.length - 1] - timesNs[timesNs.length / 20];
  }
}
