package io.slicewatch.faultcheck.local;

/** The faults of a local run. The docs say that a cluster gets over each without an operator. */
public enum Harm {
  /** SIGKILL, and a restart some seconds later. */
  KILL,
  /** SIGKILL, and again while the node is catching up. */
  KILL_TWICE,
  /** SIGKILL, and a restart only after the node's copies have been rebuilt elsewhere. */
  LONG_KILL,
  /** SIGKILL of two nodes, one in the middle of the other's failover. */
  KILL_TWO,
  /** SIGKILL of every node at once, at times for longer than the source wait. */
  KILL_ALL,
  PAUSE,
  /** Pauses of about the time that a failover takes, on one node after another. */
  STUTTER,
  /** A pause of every node but one. */
  ALONE,
  /** A restart on a copy of the folder from some seconds before. */
  OLD_DISK,
  EMPTY_DISK,
  /** A restart with a bit flipped in each of several files. */
  FLIP_BITS,
  ADD,
  DRAIN,
  /** A node can reach nothing, and nothing can reach it. */
  ISOLATE,
  /** A node is cut off from the other nodes, while clients still reach it. */
  SPLIT,
  /** A node's packets to the other nodes are lost, or theirs to it. */
  ONE_WAY,
  /** Two nodes cannot reach each other. */
  CUT_LINK;

  boolean endsProcess() {
    return !isPartition() && this != PAUSE && this != STUTTER && this != ALONE && this != ADD;
  }

  public boolean isPartition() {
    return compareTo(ISOLATE) >= 0;
  }
}
