package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/**
 * Notices a copy that has input, and gets nowhere with it. No known wait takes so long without a
 * name of its own, so this is the last resort that keeps a hang from being silent.
 */
final class StallWatch {
  private static final long STALLED_NS = TimeUnit.SECONDS.toNanos(30);

  /** A longer period was a stop of the process, in which no copy could work. */
  private static final long LONGEST_PERIOD_NS = TimeUnit.SECONDS.toNanos(4);

  private long lastProgress;
  private long stillNs;

  /**
   * Takes stock after some time, and tells whether the copy has only now become stalled.
   *
   * @param progress any number that changes whenever the copy gets on
   */
  boolean review(boolean shouldWork, long progress, long elapsedNs) {
    boolean wasStalled = isStalled();
    stillNs =
        shouldWork && progress == lastProgress
            ? stillNs + Math.min(elapsedNs, LONGEST_PERIOD_NS)
            : 0;
    lastProgress = progress;
    return isStalled() && !wasStalled;
  }

  boolean isStalled() {
    return stillNs >= STALLED_NS;
  }

  String describe() {
    return "stalled: it has input, and has judged none of it for %d s"
        .formatted(TimeUnit.NANOSECONDS.toSeconds(stillNs));
  }
}
