package io.slicewatch.cluster.clock;

import io.slicewatch.wire.ClockReading;

/** A node's view of cluster time. Any of the node's actors may read it. */
public interface ClusterClock {
  /**
   * Until it is set, this clock has no meaning. A node runs no log and no shard before that, but
   * one that is still alone answers requests.
   */
  default boolean isSet() {
    return true;
  }

  /** Nanoseconds since the Unix epoch. Never goes back. */
  long nowNs();

  /**
   * How far cluster time is ahead of this node's monotonic clock. Subtracting one reading from
   * another would be wrong by any pause between them.
   */
  long offsetNs();

  /**
   * The time, less any leap ahead that no other node's clock has borne out yet. A pause and a jump
   * of every clock of the machine look alike, and what has been judged cannot be taken back.
   */
  default long confirmedNs() {
    return nowNs();
  }

  /**
   * Whether it has just made such a leap. Its readings then have a loose early end, which is no use
   * to anyone who has no others.
   */
  default boolean hasJustLeapt() {
    return false;
  }

  /** How much of the time at a recent moment on the monotonic clock rests on such a leap. */
  default long unconfirmedAtNs(long monotonicNs) {
    return 0;
  }

  /**
   * The most that {@link #nowNs} may be wrong by, either way. Read it after the time that it is to
   * cover. It may be many seconds, as after a suspension, until the node has heard from others.
   */
  default long errorNs() {
    return 0;
  }

  /**
   * How far cluster time is ahead of the median of the nodes' wall clocks. Durations do not depend
   * on it, but comparisons with dates in events do.
   */
  default long calendarSkewNs() {
    return 0;
  }

  /** The largest size that this skew has had since the wall clocks showed a date. */
  default long mostSkewSinceNs(long dateNs) {
    return Math.abs(calendarSkewNs());
  }

  /**
   * The furthest that this node's wall clock has moved without the measured skew, since the node
   * last heard from the leader. The other wall clocks may have done the same.
   */
  default long unmeasuredSkewNs() {
    return 0;
  }

  /** The longest duration that any rule measures, which limits how fast that skew is mended. */
  default long longestDurationNs() {
    return 0;
  }

  /**
   * When the cluster last went on after an outage or a jump whose length no clock could tell. Any
   * duration that spans it may be wrong.
   */
  default TimeGuess guess() {
    return TimeGuess.NONE;
  }

  /**
   * The earliest time that a moment of this process can have, or 0. If a guess has lost time,
   * counting back from now would reach further, into what was judged before the process began.
   */
  default long countsBackToNs() {
    return 0;
  }

  /** A time that the cluster reached with no guess after a given one. It may be 0. */
  default long unguessedUntilNs(long lastGuessNs) {
    return 0;
  }

  /**
   * How far this clock may have stepped forward since a recent moment on the monotonic clock, as it
   * does after a suspension. That moment may have been so much longer ago than it seems.
   */
  default long steppedSinceNs(long monotonicNs) {
    return 0;
  }

  /** Answers an emitter's stamp, which arrived at {@code receivedNs} by this clock. */
  default ClockReading reading(long stampNs, long receivedNs) {
    return new ClockReading(stampNs, receivedNs, nowNs(), errorNs());
  }
}
