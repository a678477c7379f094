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
  /** The nodes fall into two sides, and each client of one tenant reaches only one of them. */
  PARTITION_WITH_CLIENTS,
  /** Random directions between random nodes are cut. */
  PARTIAL_PARTITION,
  DELAY,
  /** What one host sends, or what it is sent, takes longer. */
  ONE_WAY_DELAY,
  LOST_MESSAGES,
  BROKEN_CONNECTIONS,
  /** Frames of an old connection arrive after a new one has been made. */
  STALLED_CONNECTIONS,
  /** A monotonic clock runs fast or slow from now on. */
  CLOCK_DRIFT,
  CLOCK_JUMP,
  /** A node's monotonic clock jumps ahead. */
  MONOTONIC_JUMP,
  /** A node is paused, and its monotonic clock stops. */
  SUSPENSION,
  /** Every node loses power, and all return with their wall clocks wrong alike. */
  OUTAGE_WITH_CLOCK_JUMP,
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
  /** A source is paused, and its monotonic clock stops. */
  SOURCE_SUSPENSION,
  /** A source starts and emits while its host is cut off. */
  NEWCOMER_CUT_OFF,
  /** Every node loses power, and sources start and emit meanwhile. */
  NEWCOMERS_IN_OUTAGE,
  /** A host dies with its spool, and an operator retires its source. */
  SOURCE_HOST_LOSS,
  SOURCE_OVERFLOW,
  /** An emitter drops a few events, and reports their keys. */
  SOURCE_DROPS,
  /** A host dies with nothing unsent, so that its gap is empty. */
  SOURCE_VANISHES,
  /** An operator dismisses such gaps. */
  DISMISSAL,
  /** A node is told to stop, and is killed once it has handed its logs over, or sooner. */
  STOP_WITH_NOTICE,
  /** An operator suspends a rule, and resumes it later. */
  RULE_SUSPENSION,
  /** The rules of an earlier change are applied again. */
  RULE_ROLLBACK,
  /** A rule gets another name, which makes it a new rule. */
  RULE_RENAME,
  /** A tenant's file gets another name, which must change nothing for its rules. */
  FILE_RENAME,
  /** Before any other fault, CPU and network get a cost, and the load is far above capacity. */
  OVERLOAD,
  /** Just before the other faults, every disk is put back from a copy that is seconds old. */
  RESTORE,
  /** All through the run, one source's event is followed within microseconds by another's. */
  HAND_OFFS,
  /** All through the run, events come just before and just after deadlines. */
  NEAR_DEADLINES,
  /** All through the run, some tags are made up, and as much as 0.9 s ahead. */
  STRAY_TAGS,
  /** All through the run, some clients post over HTTP, in every style, and retry. */
  POSTS;

  /** Whether this strikes at random times. The others shape the run. */
  boolean strikes() {
    return compareTo(OVERLOAD) < 0;
  }

  /** Whether {@link NodeFaults#strike} does this. */
  boolean isAimedAtANode() {
    return compareTo(NODE_LOSS) < 0 && this != PARTITION_WITH_CLIENTS;
  }
}
