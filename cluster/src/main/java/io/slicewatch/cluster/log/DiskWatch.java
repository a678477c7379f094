package io.slicewatch.cluster.log;

/**
 * Notices that one copy's disk keeps the other waiting. Disks that are slow together are left
 * alone, since moving would not help.
 */
final class DiskWatch {
  private static final int SLOW_TICKS = 2;
  private static final int SCORE_LIMIT = 12;
  private static final int HISTORY_TICKS = 64;

  /** The end of the log at each of the latest ticks. */
  private final long[] ends = new long[HISTORY_TICKS];

  private long ticks;
  private int primaryScore;
  private int backupScore;

  void tick(long end, long primarySynced, long backupSynced) {
    ends[(int) (ticks++ % HISTORY_TICKS)] = end;
    int primaryLag = ticksBehind(primarySynced);
    int backupLag = ticksBehind(backupSynced);
    primaryScore = score(primaryScore, primaryLag, backupLag);
    backupScore = score(backupScore, backupLag, primaryLag);
  }

  boolean primaryIsSlow() {
    return primaryScore >= SCORE_LIMIT;
  }

  boolean backupIsSlow() {
    return backupScore >= SCORE_LIMIT;
  }

  /** For how many whole ticks the oldest entry that a copy has not synced has been waiting. */
  private int ticksBehind(long synced) {
    int seen = 0;
    while (seen < Math.min(ticks, HISTORY_TICKS)
        && ends[(int) ((ticks - 1 - seen) % HISTORY_TICKS)] > synced) {
      seen++;
    }
    return Math.max(0, seen - 1);
  }

  private static int score(int score, int lag, int otherLag) {
    boolean slow = lag >= SLOW_TICKS && lag > 4 * otherLag;
    return Math.clamp(score + (slow ? 1 : -1), 0, SCORE_LIMIT + 1);
  }
}
