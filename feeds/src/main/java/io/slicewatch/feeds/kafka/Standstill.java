package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.function.LongUnaryOperator;

/**
 * Tells producers that are catching up from one that is down, while what they have proved stands
 * still. In a large transaction, every row has one time, and the heartbeats queue behind them.
 *
 * <p>Only what happened around the start of the standstill, or earlier, is a sign of catching up.
 * So a producer that goes on cannot make rules wait for a dead one without end. See
 * journal/kafka-progress.md.
 */
final class Standstill {
  /** A shorter one is the usual time between heartbeats. */
  private static final long NOTICED_NS = Duration.ofSeconds(2).toNanos();

  /** A producer may have been down for this long before it began to catch up. */
  private static final long STOP_NS = Duration.ofSeconds(30).toNanos();

  /** A record that is younger when it is written is no backlog from such a stop. */
  private static final long STALE_NS = Duration.ofSeconds(5).toNanos();

  /**
   * A producer with a stopped clock looks like one that writes a transaction, so the wait has an
   * end. A database's transactions are the longest.
   */
  private static final Duration LONGEST = Duration.ofMinutes(10);

  private static final Duration LONGEST_OF_A_DATABASE = Duration.ofHours(2);

  private final long longestNs;
  private final long delayNs;
  private final LongUnaryOperator latestArrivalNs;
  private long provedNs;
  private long comingNs;
  private long sinceNs;

  /**
   * Starts with nothing proved.
   *
   * @param latestArrivalNs gives the latest time up to a given one in the records that are being
   *     written now, to any partition, or 0
   */
  Standstill(long delayNs, boolean isDatabase, LongUnaryOperator latestArrivalNs) {
    this.longestNs = delayNs + (isDatabase ? LONGEST_OF_A_DATABASE : LONGEST).toNanos();
    this.delayNs = delayNs;
    this.latestArrivalNs = latestArrivalNs;
  }

  /**
   * The time that the producers have got to, if they are at work on what keeps the promise back,
   * and otherwise 0.
   *
   * @param provedNs the time up to which they are known to have written everything
   * @param comingNs how far heartbeats have got that do not count yet, or 0
   */
  long backlogNs(long provedNs, long comingNs, long nowNs) {
    boolean isBeating = comingNs > this.comingNs && provedNs <= this.provedNs;
    this.comingNs = comingNs;
    if (provedNs > this.provedNs || sinceNs == 0) {
      this.provedNs = provedNs;
      sinceNs = nowNs;
    }
    if (isBeating && comingNs <= sinceNs + STOP_NS + delayNs) {
      return comingNs;
    } else if (nowNs - sinceNs < NOTICED_NS || nowNs - sinceNs > longestNs) {
      return 0;
    }
    return latestArrivalNs.applyAsLong(Math.clamp(nowNs - STALE_NS, sinceNs, sinceNs + STOP_NS));
  }
}
