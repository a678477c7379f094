package io.slicewatch.bench;

/** One thread's share of the load. Other threads may read its counts. */
interface LoadPlayer {
  /** Plays the whole run, which starts at these readings of the host's and the cluster's clocks. */
  void play(long startNanos, long clusterStartNs);

  /** Waits for what the run's faults have left to do. */
  default void finish() {}

  /** The furthest that it has been behind its plan. */
  long maxLagNs();

  long emitted();

  /** The events that emitters did not drop. */
  long kept();

  /** No event so far is later than this. */
  long latestNs();
}
