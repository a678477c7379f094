package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Cluster time as an offset from the machine's monotonic clock. The offset moves towards its target
 * at a bounded rate, so time never goes back. It jumps only forwards, and only when far behind.
 */
public final class SlewedClock implements ClusterClock {
  private static final long FAR_NS = Duration.ofMillis(250).toNanos();
  private static final int NEAR_RATE_DIVISOR = 20;
  private static final int FAR_RATE_DIVISOR = 2;

  private final LongSupplier monotonicNs;
  private boolean set;
  private long sinceNs;
  private long offsetThenNs;
  private long targetOffsetNs;

  /** Takes a monotonic clock that every thread may read. */
  public SlewedClock(LongSupplier monotonicNs) {
    this.monotonicNs = monotonicNs;
  }

  /** Until it is set, this clock has no meaning, and the agent gives it to nobody. */
  public synchronized boolean isSet() {
    return set;
  }

  @Override
  public synchronized long nowNs() {
    long atNs = monotonicNs.getAsLong();
    return atNs + offsetAt(atNs);
  }

  @Override
  public long errorNs() {
    return remainingNs();
  }

  /** Cluster time less monotonic time, once the slewing is done. */
  public synchronized long targetOffsetNs() {
    return targetOffsetNs;
  }

  /** How far the clock still has to slew. */
  public synchronized long remainingNs() {
    return Math.abs(targetOffsetNs - offsetAt(monotonicNs.getAsLong()));
  }

  /** Sets the clock the first time, and after that steers it. */
  public synchronized void aimAt(long offsetNs) {
    long atNs = monotonicNs.getAsLong();
    long presentNs = offsetAt(atNs);
    offsetThenNs = !set || offsetNs - presentNs > FAR_NS ? offsetNs : presentNs;
    sinceNs = atNs;
    targetOffsetNs = offsetNs;
    set = true;
  }

  private long offsetAt(long atNs) {
    long errorNs = targetOffsetNs - offsetThenNs;
    int divisor = Math.abs(errorNs) > FAR_NS ? FAR_RATE_DIVISOR : NEAR_RATE_DIVISOR;
    long reachNs = Math.max(0, atNs - sinceNs) / divisor;
    return offsetThenNs + Math.clamp(errorNs, -reachNs, reachNs);
  }
}
