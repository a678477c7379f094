package io.slicewatch.cluster.clock;

/**
 * What one node takes the cluster's time to be.
 *
 * @param errorNs the most that this is wrong by, if its basis is right
 * @param measuredErrorNs for a vote that rests on a witness, how exactly that was set and read
 * @param floorNs cluster time has certainly been this late
 * @param wallNs the node's wall clock at the same moment
 * @param witnessedNs for a clock that was set only lately, the time now by the witnessed vote that
 *     the node cast before that. Otherwise 0
 * @param isBehindWitness whether the time that the node was given is provably earlier than that
 */
public record ClockVote(
    Basis basis,
    long nowNs,
    long errorNs,
    long measuredErrorNs,
    long floorNs,
    long wallNs,
    TimeGuess guess,
    long witnessedNs,
    boolean isBehindWitness) {
  /** Makes the vote of a node whose clock is not set. */
  ClockVote(Basis basis, long nowNs, long errorNs, long floorNs, long wallNs, TimeGuess guess) {
    this(basis, nowNs, errorNs, 0, floorNs, wallNs, guess, 0, false);
  }

  /** The same vote, by a witness that was set and read this exactly. */
  ClockVote measuredWithin(long withinNs) {
    return new ClockVote(basis, nowNs, errorNs, withinNs, floorNs, wallNs, guess, 0, false);
  }

  /** The same vote, but only a rough one if its witness missed the time that others remember. */
  ClockVote roughIfStale(long witnessSetNs, long knownNs) {
    return basis.compareTo(Basis.CORRECTED) >= 0
            && Witness.isStale(witnessSetNs == 0 ? floorNs : witnessSetNs, knownNs)
        ? new ClockVote(Basis.ROUGH, nowNs, errorNs, floorNs, wallNs, guess)
            .measuredWithin(measuredErrorNs)
        : this;
  }

  /**
   * What a vote rests on, weakest first. A <em>witness</em> is a clock that ran on while the node
   * was down: its machine's uptime, or an emitter's.
   */
  public enum Basis {
    /** The wall clock alone. */
    WALL,
    /** The wall clock, and how far that was from cluster time before the node stopped. */
    REMEMBERED,
    /** Witnesses that may have slept, be over 20 ms off, or have been set too long ago. */
    ROUGH,
    /** A better witness that contradicts the wall clock. */
    CORRECTED,
    /** The wall clock, which a witness bears out. */
    CONFIRMED,
    /** A cluster clock that is still running. */
    RUNNING
  }
}
