package io.slicewatch.simulator.oracle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A generous limit on the error bound that a stamp may claim, worked out from the faults that were
 * injected. Events that are further apart than their limits did not race, whatever the cluster
 * says.
 */
public final class ClockLimits {
  /** Several times the round trips of a healthy simulated network, with a few seconds of drift. */
  private static final long HEALTHY_NS = MILLISECONDS.toNanos(10);

  /** What a restart or a new leader may add, since it must first find out what time it is. */
  private static final long UNSETTLED_NS = MILLISECONDS.toNanos(40);

  /** An event gets its bound when it is sent, so a fault reaches those of this long before. */
  private static final long UNSENT_NS = MILLISECONDS.toNanos(500);

  /** How long clocks may take to agree again after a fault, if no other strikes. */
  private static final long SETTLING_NS = SECONDS.toNanos(8);

  /** While clocks cannot be compared, their bounds grow by at most one part in this many. */
  private static final int DRIFT_DIVISOR = 400;

  /** The most that a leader may add to all bounds, in place of a gap. */
  private static final long MOST_CARRIED_NS = MILLISECONDS.toNanos(100);

  private static final class Trouble {
    final long fromNs;
    final long errorNs;
    long untilNs = Long.MAX_VALUE;

    Trouble(long fromNs, long errorNs) {
      this.fromNs = fromNs;
      this.errorNs = errorNs;
    }
  }

  private final LongSupplier trueTimeNs;
  private final List<Trouble> troubles = new ArrayList<>();
  private final NavigableMap<Long, Long> carriedByFromNs =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  public ClockLimits(LongSupplier trueTimeNs) {
    this.trueTimeNs = trueTimeNs;
  }

  /**
   * Notes a fault that may keep clocks from being compared, until the returned task is run.
   *
   * @param error how much it may add to a bound, besides drift
   */
  public Runnable begin(Duration error) {
    Trouble trouble = new Trouble(trueTimeNs.getAsLong() - UNSENT_NS, error.toNanos());
    troubles.add(trouble);
    return () -> trouble.untilNs = trueTimeNs.getAsLong() + SETTLING_NS;
  }

  /** Notes that the cluster has had to wait for an operator, at some time since a true time. */
  public void waitedSince(long fromNs) {
    Trouble trouble = new Trouble(fromNs, 0);
    trouble.untilNs = trueTimeNs.getAsLong() + SETTLING_NS;
    troubles.add(trouble);
    troubles.sort(Comparator.comparingLong(each -> each.fromNs));
  }

  /** Notes that a leader, with good reason, has found the time only to within an error. */
  public void widenForGood(long errorNs) {
    long mostNs = Math.clamp(errorNs, carriedByFromNs.lastEntry().getValue(), MOST_CARRIED_NS);
    carriedByFromNs.put(trueTimeNs.getAsLong(), mostNs);
  }

  /** The limit for an event that happened at a true time. */
  long errorNs(long happenedNs) {
    Trouble all = troubleAt(happenedNs);
    return HEALTHY_NS
        + carriedByFromNs.floorEntry(happenedNs).getValue()
        + (all == null ? 0 : UNSETTLED_NS + all.errorNs + driftNs(happenedNs - all.fromNs));
  }

  /** Since when there has been trouble at a true time, or else that time. */
  long troubledSinceNs(long trueNs) {
    Trouble all = troubleAt(trueNs);
    return all == null ? trueNs : all.fromNs;
  }

  /** Faults that overlap count as one, since clocks may not have settled between them. */
  private @Nullable Trouble troubleAt(long trueNs) {
    long sinceNs = trueNs;
    long untilNs = Long.MIN_VALUE;
    long addedNs = 0;
    for (Trouble trouble : troubles) {
      if (trouble.fromNs > trueNs) {
        break;
      }
      if (trouble.fromNs > untilNs) {
        sinceNs = trouble.fromNs;
        addedNs = 0;
      }
      untilNs = Math.max(untilNs, trouble.untilNs);
      addedNs = Math.max(addedNs, trouble.errorNs);
    }
    return trueNs > untilNs ? null : new Trouble(sinceNs, addedNs);
  }

  /** The most by which two clocks can disagree about a duration. */
  static long driftNs(long durationNs) {
    return durationNs / DRIFT_DIVISOR;
  }
}
