package io.slicewatch.cluster.clock;

import java.time.Duration;

/**
 * The cluster's last guess of the time. Every node hears of it, and keeps it on disk.
 *
 * @param atNs the time that was guessed, or 0 if there has been no guess
 * @param previousAtNs the same for the guess before, or before a quick run of guesses
 * @param sureUntilNs a time that the cluster had reached after that guess with no other, or 0
 * @param overlapUntilNs time may have come back behind or ahead, so that counting back from now to
 *     an earlier moment puts it out of order with what was logged. Such times end here. It may be 0
 */
public record TimeGuess(long atNs, long previousAtNs, long sureUntilNs, long overlapUntilNs) {
  public static final TimeGuess NONE = new TimeGuess(0, 0, 0, 0);

  /** A guess that is younger may have no gap yet, so the next one's gap must stand for both. */
  private static final long LOGGED_WITHIN_NS = Duration.ofSeconds(30).toNanos();

  /** The next guess, by a clock that has run on and is not behind. */
  TimeGuess next(long nowNs) {
    return new TimeGuess(nowNs, atNs, 0, overlapUntilNs);
  }

  /** The next guess, by a clock that may have been paused. */
  TimeGuess nextAfterPause(long nowNs) {
    return new TimeGuess(nowNs, atNs, 0, Math.max(overlapUntilNs, nowNs));
  }

  /** The next guess, after every node was down. The time that they last saved may be 0. */
  TimeGuess nextAfterOutage(long nowNs, long savedNs) {
    long usedNs = Math.max(nowNs, savedNs + ClockMemory.OLDEST_SAVE_NS);
    long overlapNs = Math.max(overlapUntilNs, usedNs);
    return sureUntilNs > 0 && savedNs - atNs < LOGGED_WITHIN_NS
        ? new TimeGuess(nowNs, previousAtNs, sureUntilNs, overlapNs)
        : new TimeGuess(nowNs, atNs, savedNs, overlapNs);
  }
}
