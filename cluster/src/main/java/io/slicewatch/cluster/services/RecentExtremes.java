package io.slicewatch.cluster.services;

import java.util.Arrays;

/**
 * The most and the least that a size has been in the last periods. It starts at 0. Any thread may
 * read those two, while the owner guards the rest.
 */
final class RecentExtremes {
  private final long[] mostByPeriod;
  private final long[] leastByPeriod;
  private final int ticksInAPeriod;
  private long ticks;
  private int period;
  private long latest;
  private volatile long most;
  private volatile long least;

  RecentExtremes(int periods, int ticksInAPeriod) {
    this.mostByPeriod = new long[periods];
    this.leastByPeriod = new long[periods];
    this.ticksInAPeriod = ticksInAPeriod;
  }

  void set(long size) {
    latest = size;
    mostByPeriod[period] = Math.max(mostByPeriod[period], size);
    leastByPeriod[period] = Math.min(leastByPeriod[period], size);
    most = Math.max(most, size);
    least = Math.min(least, size);
  }

  void tick() {
    if (++ticks % ticksInAPeriod == 0) {
      period = (period + 1) % mostByPeriod.length;
      mostByPeriod[period] = latest;
      leastByPeriod[period] = latest;
      most = Arrays.stream(mostByPeriod).max().orElseThrow();
      least = Arrays.stream(leastByPeriod).min().orElseThrow();
    }
  }

  /** As if the size had always been what it is now. */
  void forget() {
    Arrays.fill(mostByPeriod, latest);
    Arrays.fill(leastByPeriod, latest);
    most = latest;
    least = latest;
  }

  long latest() {
    return latest;
  }

  long most() {
    return most;
  }

  long least() {
    return least;
  }
}
