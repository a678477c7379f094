package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The widest error bound that an emitter's event may have, going by what the clients recorded.
 * Events that are further apart than this allows must not be said to race.
 *
 * <p>No client sees an event's own bound. It may be the 50 ms that an emitter gets if it measures
 * nothing, plus the error that the emitters reported around then, plus the documented drift for as
 * long as the cluster did not answer.
 */
final class WidestBounds {
  private static final long BASE_NS = 50 * MILLISECOND;
  private static final long DRIFT_NS_PER_MS = 1250;

  /** An event's bound comes from readings of the clock up to this many seconds away. */
  private static final int NEARBY = 2;

  private final Map<Long, Long> errorsBySecond = new HashMap<>();
  private final Map<Long, Long> driftsBySecond = new HashMap<>();

  WidestBounds(List<Entry> history) {
    for (Entry.ClockError error : only(Entry.ClockError.class, history)) {
      raise(errorsBySecond, TimeSpan.at(error.timeNs()), error.errorNs());
    }
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    for (Entry.Acknowledged ack : only(Entry.Acknowledged.class, history)) {
      TimeSpan wait = began.inClusterTime(ack.sentMs(), ack.atMs());
      raise(driftsBySecond, wait, (ack.atMs() - ack.sentMs()) * DRIFT_NS_PER_MS);
    }
  }

  private static void raise(Map<Long, Long> bySecond, TimeSpan when, long valueNs) {
    for (long second = when.earliestNs() / SECOND - NEARBY;
        second <= when.latestNs() / SECOND + NEARBY;
        second++) {
      bySecond.merge(second, valueNs, Math::max);
    }
  }

  /** All the times that the cluster may think that an event with this stamp had. */
  TimeSpan around(TimeSpan stamp) {
    long second = stamp.latestNs() / SECOND;
    long boundNs =
        BASE_NS
            + Math.min(SECOND, errorsBySecond.getOrDefault(second, 0L))
            + driftsBySecond.getOrDefault(second, 0L);
    return stamp.widened(Math.min(SECOND, boundNs));
  }

  /** Whether one event is sure to be over {@code durationNs} after another, or sure not to be. */
  Truth later(TimeSpan one, TimeSpan other, long durationNs) {
    return Truth.after(around(one), around(other).plus(durationNs));
  }

  /** Whether neither a source, a tag nor the clocks prove that one event came before the other. */
  boolean mayRace(Sent first, Sent second) {
    boolean sameSource = !first.source().isEmpty() && first.source().equals(second.source());
    return !sameSource
        && second.tag() != first.time().latestNs()
        && later(second.time(), first.time(), 0) != Truth.YES;
  }
}
