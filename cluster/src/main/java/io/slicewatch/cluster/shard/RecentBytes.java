package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/** About how many bytes have come in the last second. It follows a rise at once. */
final class RecentBytes {
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

  private long startNs;
  private long thisSecond;
  private long lastSecond;

  void add(long bytes, long nowNs) {
    if (Math.abs(nowNs - startNs) >= SECOND_NS) {
      startNs = nowNs;
      lastSecond = thisSecond;
      thisSecond = 0;
    }
    thisSecond += bytes;
  }

  long get() {
    return Math.max(lastSecond, thisSecond);
  }
}
