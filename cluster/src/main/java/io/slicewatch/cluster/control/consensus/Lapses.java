package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;

/**
 * Notices when a voter has been without a leader or followers for long enough that an operator may
 * have given it up. A suspension stops the monotonic clock, so the wall clock counts too.
 */
final class Lapses {
  /** An override listens for two seconds. */
  private static final long LEAST_NS = Duration.ofMillis(2_500).toNanos();

  private final Context context;
  private long heardNs;
  private long heardWallNs;
  private long endedWallNs;

  Lapses(Context context) {
    this.context = context;
    this.heardNs = context.monotonicNs();
    this.heardWallNs = context.wallNs();
  }

  /** The leader and a follower have been in touch. */
  void heard() {
    endedWallNs = latestWallNs();
    heardNs = context.monotonicNs();
    heardWallNs = context.wallNs();
  }

  /** When the last lapse ended, which is now if it goes on, or 0 if there was none. */
  long latestWallNs() {
    long wallNs = context.wallNs();
    return Math.max(context.monotonicNs() - heardNs, wallNs - heardWallNs) > LEAST_NS
        ? wallNs
        : endedWallNs;
  }

  /** A process that is newly seated has missed nothing that the map does not show. */
  void forget() {
    heard();
    endedWallNs = 0;
  }
}
