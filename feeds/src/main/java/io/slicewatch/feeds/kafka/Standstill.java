package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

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

  private final long delayNs;
  private final LongSupplier oldestArrivalNs;
  private long provedNs = -1;
  private long comingNs;
  private long sinceNs;

  /**
   * Starts with nothing proved.
   *
   * @param oldestArrivalNs gives the earliest time in the records that are being written now, to
   *     any partition, or {@link Long#MAX_VALUE}
   */
  Standstill(long delayNs, LongSupplier oldestArrivalNs) {
    this.delayNs = delayNs;
    this.oldestArrivalNs = oldestArrivalNs;
  }

  /**
   * Whether the producers are at work on what keeps the promise back.
   *
   * @param provedNs the time up to which they are known to have written everything
   * @param comingNs how far heartbeats have got that do not count yet, or 0
   */
  boolean isCatchingUp(long provedNs, long comingNs, long nowNs) {
    boolean isBeating = comingNs > this.comingNs;
    this.comingNs = comingNs;
    if (provedNs > this.provedNs) {
      this.provedNs = provedNs;
      sinceNs = nowNs;
    }
    if (nowNs - sinceNs < NOTICED_NS) {
      return false;
    }
    long backlogUntilNs = Math.clamp(nowNs - STALE_NS, sinceNs, sinceNs + STOP_NS);
    return (isBeating && comingNs <= sinceNs + STOP_NS + delayNs)
        || oldestArrivalNs.getAsLong() <= backlogUntilNs;
  }
}
