package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.log.Log;
import java.util.function.LongSupplier;

/**
 * Decides how recent an event may be for the lane to take it now.
 *
 * <p>Under pressure the lane goes on taking the oldest events, from whichever source, since only
 * they move the frontier and so relieve it. That is also what makes it fair: all sources are held
 * at the same moment of event time.
 */
final class Admission {
  /** How far the log may run ahead of what the shards have taken in. */
  private static final long SHARD_WINDOW_NS = 5_000_000_000L;

  /** After an outage the shards are far behind in time but not in work, so this much is let in. */
  private static final long STARTING_BYTES = 8L << 20;

  private static final long SLOW_LOG_BYTES = 24L << 20;
  private static final long STALLED_LOG_BYTES = 48L << 20;

  /** Room for the frontiers and checkpoints that let the log be trimmed again. */
  private static final long DISK_RESERVE_BYTES = 256L << 20;

  private final Log log;
  private final LongSupplier takenNs;
  private final long termStartNs;
  private LaneStatus.Pressure pressure = LaneStatus.Pressure.NONE;
  private long horizonNs;
  private boolean shardsHaveCaughtUp;

  /** The shards' progress is not known until they subscribe, so it starts at the old frontier. */
  Admission(Log log, LongSupplier takenNs, long termStartNs) {
    this.log = log;
    this.takenNs = takenNs;
    this.termStartNs = termStartNs;
  }

  /** The latest time that is admitted. */
  long horizonNs() {
    return log.uncommittedBytes() > STALLED_LOG_BYTES ? 0 : horizonNs;
  }

  LaneStatus.Pressure pressure() {
    return pressure;
  }

  /** Takes stock, given how many bytes the lane has written in this term. */
  void update(LaneState state, long writtenBytes, long nowNs) {
    long commonNs = state.frontier().commonNs();
    if (log.freeBytes() < DISK_RESERVE_BYTES) {
      // Finish the stretch of time that is partly in the log, so that all of it can be judged.
      long lastNs = pressure == LaneStatus.Pressure.DISK ? horizonNs : state.greatestNs();
      set(LaneStatus.Pressure.DISK, lastNs);
    } else if (log.uncommittedBytes() > SLOW_LOG_BYTES) {
      set(LaneStatus.Pressure.LOG, commonNs + Watch.NEWCOMER_SLACK_NS);
    } else {
      long shardsNs =
          Math.max(termStartNs, Math.min(takenNs.getAsLong(), commonNs)) + SHARD_WINDOW_NS;
      shardsHaveCaughtUp |= takenNs.getAsLong() + SHARD_WINDOW_NS >= nowNs;
      if (!shardsHaveCaughtUp && writtenBytes < STARTING_BYTES) {
        shardsNs = nowNs + SHARD_WINDOW_NS;
      }
      set(shardsNs < nowNs ? LaneStatus.Pressure.SHARDS : LaneStatus.Pressure.NONE, shardsNs);
    }
  }

  private void set(LaneStatus.Pressure cause, long latestNs) {
    pressure = cause;
    horizonNs = latestNs;
  }
}
