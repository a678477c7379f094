package io.slicewatch.cluster.services;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the copies that alerts depend on have a node's cores before the redundant ones. A thread's
 * priority cannot do this, since it could not be raised again when a copy takes the lead. Any of
 * the node's threads may call this.
 */
public final class CpuPriority {
  /** A leading copy with less than this to work off is keeping up. */
  private static final long BEHIND_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A copy that gets this much would gain nothing if others rested. */
  private static final double WHOLE_CORE = 0.85;

  private static final long CLAIM_NS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A copy that gives way still works an eighth of the time, so nothing stops it for good. */
  private static final int RESTS_A_TURN = 7;

  private volatile boolean everClaimed;
  private volatile long claimedNs;
  private volatile @Nullable Long onlyCopyClaimedNs;

  /**
   * Takes the event time that a leading copy has left undone, and the share of a core that it got.
   */
  public void leftOver(long backlogNs, double cores, long nowNs) {
    if (isShort(backlogNs, cores)) {
      claimedNs = nowNs;
      everClaimed = true;
    }
  }

  /** The same for a copy that has no running twin. */
  public void leftOverByOnlyCopy(long backlogNs, double cores, long nowNs) {
    leftOver(backlogNs, cores, nowNs);
    if (isShort(backlogNs, cores)) {
      onlyCopyClaimedNs = nowNs;
    }
  }

  private static boolean isShort(long backlogNs, double cores) {
    return backlogNs > BEHIND_NS && cores < WHOLE_CORE;
  }

  /** Whether the only copy of some range has just been short of CPU. */
  public boolean isClaimedByOnlyCopy(long nowNs) {
    Long atNs = onlyCopyClaimedNs;
    return atNs != null && nowNs - atNs < CLAIM_NS;
  }

  /** Whether a leading copy has just been short of CPU. */
  public boolean isClaimed(long nowNs) {
    return everClaimed && nowNs - claimedNs < CLAIM_NS;
  }

  /** How long a copy that can wait should rest, after a turn that took so long. */
  public long restNs(long turnNs, long nowNs) {
    return isClaimed(nowNs) ? Math.min(RESTS_A_TURN * turnNs, 2 * CLAIM_NS) : 0;
  }
}
