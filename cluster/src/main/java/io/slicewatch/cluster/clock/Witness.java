package io.slicewatch.cluster.clock;

import io.slicewatch.wire.Protocol;
import java.time.Duration;

/**
 * The cluster's time now, by a clock that ran on while this node was down.
 *
 * @param errorNs how far that may be from the truth, with an allowance for drift
 * @param measuredErrorNs how exactly the clock was set and read. Drift is left out, since cluster
 *     time has as much of it while the nodes run
 * @param mayHaveSlept whether it would testify after a suspension too, as earlier releases'
 *     emitters do
 */
record Witness(long nowNs, long errorNs, long measuredErrorNs, boolean mayHaveSlept) {
  private static final long STALE_NS = Duration.ofSeconds(10).toNanos();

  Witness(long nowNs, long errorNs, long measuredErrorNs) {
    this(nowNs, errorNs, measuredErrorNs, false);
  }

  /** Whether a timer that spans the outage is as exact by this clock as any other timer. */
  boolean isExact() {
    return measuredErrorNs <= ClockElection.NEGLIGIBLE_NS;
  }

  boolean agreesWith(Witness other) {
    return Math.abs(nowNs - other.nowNs) <= errorNs + other.errorNs;
  }

  /** The cluster's time when this clock was last set by it, going by the allowance for drift. */
  long setNs() {
    return nowNs - Protocol.DRIFT_DIVISOR * Math.max(0, errorNs - measuredErrorNs);
  }

  /**
   * Whether a clock that was last set then has missed too much. Cluster time drifts and leans while
   * it runs, so such a clock measures more than the outage.
   */
  static boolean isStale(long setNs, long knownNs) {
    return knownNs - setNs > STALE_NS;
  }

  /** What the same clock says after some more time. */
  Witness after(long elapsedNs) {
    return new Witness(
        nowNs + elapsedNs, errorNs + Protocol.driftNs(elapsedNs), measuredErrorNs, mayHaveSlept);
  }
}
