package io.slicewatch.cluster.log;

import java.util.concurrent.TimeUnit;

/**
 * Has a steady trickle of small entries share fewer syncs. Every shard publishes a few verdicts in
 * each tick, and a sync with its messages costs more than finding them did. The syncs then start at
 * multiples of a period in cluster time, so that the two copies' waits do not add up.
 */
final class SyncPace {
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** No sync waits until there have been this many more than one a period. */
  private static final int BURST = 100;

  /** So many waiting bytes are a storm, which is worth a sync at once. */
  private static final long STORM_BYTES = 64 << 10;

  /** When the syncs so far would have ended, at one a period. */
  private long pacedUntilNs;

  /** Counts a sync of so many bytes, and returns how long it should wait. */
  long waitNs(long bytes, long clusterNs) {
    long limitNs = clusterNs + BURST * PERIOD_NS;
    pacedUntilNs = Math.clamp(pacedUntilNs, clusterNs, limitNs) + PERIOD_NS;
    return pacedUntilNs <= limitNs || bytes >= STORM_BYTES ? 0 : PERIOD_NS - clusterNs % PERIOD_NS;
  }
}
