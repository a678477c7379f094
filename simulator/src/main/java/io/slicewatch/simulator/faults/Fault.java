package io.slicewatch.simulator.faults;

/** The kinds of thing that a run does to its cluster. Most are undone after a while. */
public enum Fault {
  KILL,
  POWER_LOSS,
  /** Every node on one machine. */
  MACHINE_POWER_LOSS,
  CLUSTER_POWER_LOSS,
  PAUSE,
  /** A node reaches nobody, and nobody reaches it. */
  ISOLATION,
  /** The nodes fall into two sides. */
  PARTITION,
  /** Random directions between random nodes are cut. */
  PARTIAL_PARTITION,
  DELAY,
  LOST_MESSAGES,
  BROKEN_CONNECTIONS,
  /** Frames of an old connection arrive after a new one has been made. */
  STALLED_CONNECTIONS,
  /** A monotonic clock runs fast or slow from now on. */
  CLOCK_DRIFT,
  CLOCK_JUMP,
  SLOW_DISK,
  FULL_DISK,
  OLD_DISK,
  EMPTY_DISK,
  FLIPPED_BITS,
  /** A node never returns, and an operator replaces it. */
  NODE_LOSS,
  JOIN,
  DRAIN,
  SPLIT_SHARD,
  MERGE_SHARDS,
  MOVE_SHARD,
  MOVE_LOG,
  ADD_LANE,

  /** Lanes send their sources to other lanes, and another fault strikes in mid-move. */
  MOVE_SOURCES,

  RULE_CHANGE,
  /** A source closes, and another opens under its name. */
  SOURCE_RESTART,
  /** A process is killed, and its spool adopted. */
  SOURCE_CRASH,
  /** A source is paused for less than the cluster waits. */
  SOURCE_STRAGGLES,
  /** A source is cut off, perhaps for longer than the cluster waits. */
  SOURCE_CUT_OFF,
  /** A host dies with its spool, and an operator retires its source. */
  SOURCE_HOST_LOSS,
  SOURCE_OVERFLOW,
  /** A host dies with nothing unsent, so that its gap is empty. */
  SOURCE_VANISHES,
  /** An operator dismisses such gaps. */
  DISMISSAL
}
