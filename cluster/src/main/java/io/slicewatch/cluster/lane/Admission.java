package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.services.HeapShare;
import io.slicewatch.wire.Reply;
import java.util.function.LongSupplier;

/**
 * Decides how recent an event may be for the lane to take it now.
 *
 * <p>Under pressure the lane goes on taking the oldest events, from whichever source, since only
 * they move the frontier and so relieve it. That is also what makes it fair: all sources are held
 * at the same moment of event time.
 *
 * <p>Emitters are told that moment, which is their <em>credit</em>, and send no event later than
 * it. So it moves back only when it must: when the log has stalled, a disk is full, or a new
 * primary finds its shards far behind.
 */
final class Admission {
  /** How far the log may run ahead of what the shards have taken in, at most. */
  private static final long SHARD_WINDOW_NS = BacklogLimit.WINDOW_NS;

  /** After an outage the shards are far behind in time but not in work, so this much is let in. */
  private static final long STARTING_BYTES = 8L << 20;

  /** A log has stalled when its tail has filled its share, and is slow at half of that. */
  private static final long MOST_TAIL_BYTES = 48L << 20;

  private static final long LEAST_TAIL_BYTES = 2L << 20;

  /** A slow log halves the window that it allows, once a second, and then regains it steadily. */
  private static final long HALVE_EVERY_NS = 1_000_000_000;

  private static final long MIN_LOG_WINDOW_NS = 500_000_000;

  /**
   * With this much room ahead of the clock, sources will send again before they could use it up.
   */
  private static final long AMPLE_NS = 2_000_000_000L;

  /**
   * Each rise of the credit costs a reply and a frame for every source that waits. So while shards
   * are behind, it rises only by this part of what they have left, or once in a window.
   */
  private static final int RISES_IN_A_WINDOW = 3;

  /** Room for the frontiers and checkpoints that let the log be trimmed again. */
  private static final long DISK_RESERVE_BYTES = 256L << 20;

  private final Log log;
  private final LongSupplier takenNs;
  private final long termStartNs;
  private final BacklogLimit backlog;
  private LaneStatus.Pressure pressure = LaneStatus.Pressure.NONE;
  private long tailBytes = MOST_TAIL_BYTES;
  private long horizonNs;
  private long creditNs;
  private long creditedNs;
  private long logWindowNs = SHARD_WINDOW_NS;
  private long halvedNs;
  private long updatedNs;
  private boolean hasStalled;
  private boolean isCutOff;
  private boolean mayBeSkipped;
  private boolean shardsHaveCaughtUp;

  /** The shards' progress is not known until they subscribe, so it starts at the old frontier. */
  Admission(Log log, LongSupplier takenNs, long termStartNs) {
    this.log = log;
    this.takenNs = takenNs;
    this.termStartNs = termStartNs;
    this.backlog = new BacklogLimit(termStartNs);
  }

  /**
   * Fits the tail to the heaps of the lane's pair. Each holds the tails of all its lanes, and more
   * than once while they fail over.
   */
  void follow(ClusterMap map, int lane) {
    long bytes = MOST_TAIL_BYTES;
    for (int node : map.log(lane).open().holders()) {
      Member member = map.member(node);
      long lanes =
          map.lanes().stream().filter(each -> each.open().holders().contains(node)).count();
      if (member != null) {
        bytes = Math.min(bytes, HeapShare.LOG_TAILS.bytes(member.memoryBytes(), lanes));
      }
    }
    tailBytes = Math.max(LEAST_TAIL_BYTES, bytes);
  }

  /** Says whether the frontier stands still for want of voters, which no waiting would mend. */
  void setCutOff(boolean cutOff) {
    isCutOff = cutOff;
  }

  /** See {@link Rollback#maySkip}. Nothing is admitted meanwhile. */
  void setMayBeSkipped(boolean skipped) {
    mayBeSkipped = skipped;
  }

  /** The latest time that is admitted. */
  long horizonNs() {
    hasStalled |= log.uncommittedBytes() > tailBytes;
    return hasStalled || mayBeSkipped ? 0 : horizonNs;
  }

  /** What emitters are told. A lane that is well ahead of the clock needs to tell them nothing. */
  long creditNs(long nowNs) {
    long latestNs = horizonNs();
    return latestNs > nowNs + AMPLE_NS ? Reply.Credit.UNLIMITED : Math.min(latestNs, creditNs);
  }

  LaneStatus.Pressure pressure() {
    return mayBeSkipped ? LaneStatus.Pressure.SHARDS : pressure;
  }

  /** Takes stock, given how many bytes the lane has written in this term. */
  void update(LaneState state, long writtenBytes, long nowNs) {
    long commonNs = state.frontier().commonNs();
    boolean isSlow = log.uncommittedBytes() > tailBytes / 2;
    resizeLogWindow(isSlow, nowNs);
    if (log.freeBytes() < DISK_RESERVE_BYTES) {
      // Finish the stretch of time that is partly in the log, so that all of it can be judged.
      horizonNs = pressure == LaneStatus.Pressure.DISK ? horizonNs : state.greatestNs();
      pressure = LaneStatus.Pressure.DISK;
    } else {
      long shardsNs = shardsHorizonNs(commonNs, writtenBytes, nowNs);
      long logNs =
          logWindowNs == SHARD_WINDOW_NS
              ? Long.MAX_VALUE
              : Math.max(hasStalled ? 0 : horizonNs, commonNs + logWindowNs);
      horizonNs = Math.min(shardsNs, logNs);
      if (isSlow || logNs < Math.min(shardsNs, nowNs)) {
        pressure = LaneStatus.Pressure.LOG;
      } else {
        pressure = shardsNs < nowNs ? LaneStatus.Pressure.SHARDS : LaneStatus.Pressure.NONE;
      }
    }
    hasStalled &= isSlow;
    long leftNs = creditNs - Math.min(commonNs, takenNs.getAsLong());
    boolean isSmallRise =
        horizonNs < nowNs
            && horizonNs - creditNs < leftNs / RISES_IN_A_WINDOW
            && nowNs - creditedNs < SHARD_WINDOW_NS;
    if (pressure != LaneStatus.Pressure.SHARDS || !isSmallRise || horizonNs < creditNs) {
      creditNs = horizonNs;
      creditedNs = nowNs;
    }
  }

  private void resizeLogWindow(boolean isSlow, long nowNs) {
    if (!isSlow && !hasStalled) {
      logWindowNs = Math.min(SHARD_WINDOW_NS, logWindowNs + (nowNs - updatedNs) / 2);
    } else if (nowNs - halvedNs >= HALVE_EVERY_NS) {
      halvedNs = nowNs;
      logWindowNs = Math.max(MIN_LOG_WINDOW_NS, logWindowNs / 2);
    }
    updatedNs = nowNs;
  }

  private long shardsHorizonNs(long commonNs, long writtenBytes, long nowNs) {
    long windowNs = backlog.windowNs(commonNs, writtenBytes, takenNs.getAsLong(), nowNs);
    shardsHaveCaughtUp |= takenNs.getAsLong() + SHARD_WINDOW_NS >= nowNs;
    if (!shardsHaveCaughtUp && writtenBytes < STARTING_BYTES) {
      return nowNs + SHARD_WINDOW_NS;
    }
    long doneNs = Math.min(takenNs.getAsLong(), isCutOff ? nowNs : commonNs);
    long fromNs = Math.max(termStartNs, doneNs);
    // A window that shrinks takes back no credit that emitters have been told.
    return Math.clamp(
        Math.min(horizonNs, nowNs + AMPLE_NS), fromNs + windowNs, fromNs + SHARD_WINDOW_NS);
  }
}
