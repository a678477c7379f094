package io.slicewatch.cluster.clock;

/**
 * What one node takes the cluster's time to be.
 *
 * @param floorNs cluster time has certainly been this late
 * @param wallNs the node's wall clock at the same moment
 */
public record ClockVote(Basis basis, long nowNs, long floorNs, long wallNs) {
  /** What a vote rests on, weakest first. */
  public enum Basis {
    /** The wall clock alone. */
    WALL,
    /** The wall clock, and how far that was from cluster time before the node stopped. */
    REMEMBERED,
    /** A cluster clock that is still running. */
    RUNNING
  }
}
