package io.slicewatch.cluster.services;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a node's logs from taking the room that its checkpoints need. A log is trimmed only after
 * new checkpoints, and an old checkpoint goes only after its successor is written, so a disk that
 * the log had filled would stay full for ever. Any of the node's threads may call this.
 */
public final class DiskBudget {
  /**
   * With less room than this for logs, a disk is low: it takes no backlog, and is trimmed often.
   */
  public static final long LOW_BYTES = 2L << 30;

  /** With less room than this, a log moves to a pair of disks that have more, if there is one. */
  public static final long NEARLY_FULL_BYTES = 1L << 30;

  /** What verdicts leave free in any case: twice what lanes need to accept events. */
  public static final long VERDICT_RESERVE_BYTES = 512L << 20;

  /** What verdicts may take of any disk. */
  public static final long LEAST_VERDICT_BYTES = 32L << 20;

  /** What copies of a lost node's lanes leave free. New events leave more, so they wait first. */
  public static final long COPY_RESERVE_BYTES = 128L << 20;

  /** Left for frontiers and for the controller, which must be able to record a trim. */
  private static final long LAST_BYTES = 64L << 20;

  private final Map<Long, Long> sizes = new HashMap<>();
  private final Map<Long, Long> claims = new HashMap<>();
  private final Set<Long> starved = new HashSet<>();
  private volatile long reservedBytes;
  private volatile boolean clusterIsLow;

  /** What the logs may count on, of what the disk has free. */
  public long roomForLogs(long freeBytes) {
    return Math.max(0, freeBytes - reservedBytes);
  }

  /**
   * Notes the size of a copy's next checkpoint. The reserve holds the largest, and half of all of
   * them, which is what this node may have to take over from a lost one.
   */
  public synchronized void expect(long copy, long bytes) {
    sizes.put(copy, bytes);
    long total = sizes.values().stream().mapToLong(Long::longValue).sum();
    reservedBytes = total / 2 + sizes.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  /** Whether a copy may start a checkpoint. Two that each fit alone could both stop half way. */
  public synchronized boolean claim(long copy, long freeBytes) {
    long bytes = sizes.getOrDefault(copy, 0L);
    long claimed = claims.values().stream().mapToLong(Long::longValue).sum();
    starved.remove(copy);
    if (freeBytes - bytes < LAST_BYTES) {
      starved.add(copy);
    }
    if (freeBytes - claimed - bytes < LAST_BYTES) {
      return false;
    }
    claims.put(copy, bytes);
    return true;
  }

  /** Whether some checkpoint, or any that a new copy would need, does not fit even alone. */
  public synchronized boolean lacksRoom(long freeBytes) {
    return freeBytes < LAST_BYTES || !starved.isEmpty();
  }

  public synchronized void finished(long copy) {
    claims.remove(copy);
  }

  /** A copy has stopped. */
  public synchronized void forget(long copy) {
    expect(copy, 0);
    sizes.remove(copy);
    starved.remove(copy);
    claims.remove(copy);
  }

  /** Whether some node's logs are short of room, which only checkpoints on every node can free. */
  public boolean clusterIsLow() {
    return clusterIsLow;
  }

  public void setClusterIsLow(boolean low) {
    clusterIsLow = low;
  }

  /** The most that verdicts may take of a disk: as much as they leave free, after the reserve. */
  public static long shareOfVerdicts(long verdictBytes, long roomBytes) {
    return Math.max(
        LEAST_VERDICT_BYTES, verdictBytes / 2 + (roomBytes - VERDICT_RESERVE_BYTES) / 2);
  }
}
