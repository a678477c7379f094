package io.slicewatch.cluster.log;

/**
 * Notices that one copy's disk keeps the other waiting. Disks that are slow together are left
 * alone, since moving would not help.
 *
 * <p>Each copy times its syncs in its own ticks, so a busy thread is not taken for a slow disk. A
 * backup that answers and is far behind for any other reason, such as a slow link, is left after a
 * longer time.
 */
final class DiskWatch {
  private static final int SLOW_SYNC_TICKS = 3;
  private static final int FAR_BEHIND_TICKS = 30;
  private static final int SCORE_LIMIT = 12;

  /** The end of the log at each of the latest ticks. */
  private final long[] ends = new long[FAR_BEHIND_TICKS];

  private int limit = SCORE_LIMIT;
  private int oldest;
  private int backupSyncTicks;
  private int primaryScore;
  private int backupScore;

  void backupTakes(int syncTicks) {
    backupSyncTicks = syncTicks;
  }

  void tick(OpenCopy primary, long backupSynced, boolean hearsBackup, int patience) {
    limit = SCORE_LIMIT * patience;
    long endThen = ends[oldest];
    ends[oldest] = primary.tail().end();
    oldest = (oldest + 1) % ends.length;
    boolean farBehind = hearsBackup && backupSynced < endThen && primary.synced() >= endThen;
    primaryScore = score(primaryScore, isSlow(primary.syncTicks(), backupSyncTicks));
    backupScore = score(backupScore, farBehind || isSlow(backupSyncTicks, primary.syncTicks()));
  }

  boolean primaryIsSlow() {
    return primaryScore >= limit;
  }

  boolean backupIsSlow() {
    return backupScore >= limit;
  }

  private static boolean isSlow(int syncTicks, int otherSyncTicks) {
    return syncTicks >= SLOW_SYNC_TICKS && syncTicks > 3L * otherSyncTicks;
  }

  private int score(int score, boolean slow) {
    return Math.clamp(score + (slow ? 1 : -1), 0, limit + 1);
  }
}
