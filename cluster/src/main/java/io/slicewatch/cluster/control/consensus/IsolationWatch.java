package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Notices when a voter has been without a leader or followers for long enough that an operator may
 * have given it up. A suspension stops the monotonic clock, so the wall clock counts too.
 */
final class IsolationWatch {
  /** An override listens for two seconds. */
  private static final long LEAST_NS = Duration.ofMillis(2_500).toNanos();

  /**
   * No operator acts within a shorter one, and a slow election must not delay a failover further.
   */
  private static final long LONG_NS = Duration.ofSeconds(5).toNanos();

  private static final long LISTENS_NS = Duration.ofSeconds(10).toNanos();

  /** What is read before then may have waited in a socket since the lapse began. */
  private static final long BACKLOG_NS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final Set<Integer> heardSince = new HashSet<>();
  private long longEndedNs;
  private long heardNs;
  private long heardWallNs;
  private long endedWallNs;

  IsolationWatch(Context context) {
    this.context = context;
    this.heardNs = context.monotonicNs();
    this.heardWallNs = context.wallNs();
    this.longEndedNs = heardNs - LISTENS_NS;
  }

  /** The leader and a follower have been in touch. */
  void heard() {
    if (silenceNs() > LONG_NS) {
      longEndedNs = context.monotonicNs();
      heardSince.clear();
    }
    endedWallNs = latestWallNs();
    heardNs = context.monotonicNs();
    heardWallNs = context.wallNs();
  }

  /** When the last lapse ended, which is now if it goes on, or 0 if there was none. */
  long latestWallNs() {
    return silenceNs() > LEAST_NS ? context.wallNs() : endedWallNs;
  }

  void heardFrom(int node) {
    if (context.monotonicNs() - longEndedNs > BACKLOG_NS) {
      heardSince.add(node);
    }
  }

  /**
   * Whether a long lapse has only just ended, and some of these nodes may have gone on meanwhile.
   */
  boolean awaitsAnyOf(List<Integer> nodes) {
    return silenceNs() > LONG_NS
        || (context.monotonicNs() - longEndedNs < LISTENS_NS && !heardSince.containsAll(nodes));
  }

  private long silenceNs() {
    return Math.max(context.monotonicNs() - heardNs, context.wallNs() - heardWallNs);
  }

  /** A process that is newly seated has missed nothing that the map does not show. */
  void forget() {
    heard();
    endedWallNs = 0;
    longEndedNs = heardNs - LISTENS_NS;
  }
}
