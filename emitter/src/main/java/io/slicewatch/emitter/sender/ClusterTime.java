package io.slicewatch.emitter.sender;

import io.slicewatch.wire.ClockReading;

/**
 * The cluster's time, as the host's monotonic clock plus an offset. The host's wall clock plays no
 * part.
 *
 * <p>Each round trip proves that the offset lies in an interval. The offset starts at the lower
 * end, and moves only when a later interval excludes it, and then only as far as it must. A slow
 * round trip gives a wide interval and so moves nothing, which is all the filtering that is needed.
 * When the offset falls, time stands still until it has caught up.
 */
public final class ClusterTime {
  private static final long GOOD_ROUND_TRIP_NS = 500_000;
  private static final int MOST_FIRST_READINGS = 6;

  private final Platform platform;
  private volatile boolean known;
  private volatile long offsetNs;
  private volatile long plateauNs;

  /** The offset, except while it falls: no stamp was made with a greater one since the plateau. */
  private volatile long upperOffsetNs;

  private volatile long errorNs = Long.MAX_VALUE;
  private int readings;

  ClusterTime(Platform platform) {
    this.platform = platform;
  }

  /** Returns whether the cluster's time has been learned. The other methods need it to be. */
  public boolean isKnown() {
    return known;
  }

  public long nowNs() {
    return Math.max(platform.monotonicNs() + offsetNs, plateauNs);
  }

  /** Returns the time now, and never less than any thread's earlier {@link #nowNs}. */
  long latestNs() {
    long upperNs = upperOffsetNs;
    return Math.max(platform.monotonicNs() + upperNs, plateauNs);
  }

  /** Returns the most that the offset could be wrong by, going by the latest round trip. */
  public long errorNs() {
    return errorNs;
  }

  long monotonicNs() {
    return platform.monotonicNs();
  }

  long fromMonotonic(long monotonicNs) {
    return monotonicNs + offsetNs;
  }

  /** Takes a reading that has just arrived. */
  void observe(ClockReading reading) {
    if (reading.sentNs() <= 0) {
      return;
    }
    long lowNs = reading.sentNs() - platform.monotonicNs();
    long highNs = Math.max(lowNs, reading.receivedNs() - reading.stampNs());
    if (readings == 0 || lowNs > offsetNs) {
      upperOffsetNs = lowNs;
      offsetNs = lowNs;
    } else if (highNs < offsetNs) {
      long oldNs = offsetNs;
      offsetNs = highNs;
      if (known) {
        plateauNs = Math.max(plateauNs, platform.monotonicNs() + oldNs);
      }
      upperOffsetNs = highNs;
    }
    errorNs = Math.max(highNs - offsetNs, offsetNs - lowNs);
    if (!known) {
      known = ++readings >= MOST_FIRST_READINGS || errorNs <= GOOD_ROUND_TRIP_NS;
    }
  }
}
