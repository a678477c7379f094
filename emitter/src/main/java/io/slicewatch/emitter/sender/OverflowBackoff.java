package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Ring;

/**
 * Keeps a source whose buffer has overflowed from taking events again, while the cluster lags by
 * more time than that buffer holds. The source is then <em>resting</em>.
 *
 * <p>Otherwise it would soon overflow again. Each overflow begins with drops that keep their keys,
 * and leaves events whose partners were lost. Those cost the cluster more than it saves in the
 * <em>blind</em> stretch that follows, in which drops keep no keys. So a busy cluster would stay
 * behind for ever, on overflows of its own making.
 *
 * <p>A resting source sends one record for its blind stretch at a time. The lane takes each when
 * the shards have come near its start, so its age then tells how far behind they are.
 */
final class OverflowBackoff {
  /** A lag that is this short may be the network's, or a lazy acknowledgement. */
  private static final long LEAST_LAG_NS = 2_000_000_000L;

  /** A source that has dropped nothing for this long has no more need of rest. */
  private static final long QUIET_NS = 1_000_000_000L;

  private static final long UNKNOWN = -1;

  private final Ring ring;
  private final SourceClock clock;

  /** When the last acknowledged record began. */
  private long acknowledgedNs;

  /** How much time the buffer held when it overflowed. */
  private long bridgedNs = UNKNOWN;

  /** When there last was something to send. */
  private long busyNs;

  private boolean wasHeldBack;

  OverflowBackoff(Ring ring, SourceClock clock) {
    this.ring = ring;
    this.clock = clock;
  }

  /** Call this every tick, to notice when an overflow starts and ends. */
  void watch() {
    if (!ring.isOverflowing()) {
      bridgedNs = UNKNOWN;
      wasHeldBack = false;
    } else if (bridgedNs == UNKNOWN && !clock.isProvisional()) {
      bridgedNs = lagNs();
    }
  }

  void heldBack() {
    wasHeldBack = true;
  }

  /**
   * Decides anew, before acknowledged records are freed.
   *
   * @param beganNs when the last of them began, or 0 if there are none
   * @param hasMore whether any record is still unacknowledged
   * @param isBlind whether there are drops that no record covers
   * @param isFlushing whether a caller waits, and so must find room once all is acknowledged
   */
  void acknowledged(long beganNs, boolean hasMore, boolean isBlind, boolean isFlushing) {
    watch();
    acknowledgedNs = Math.max(acknowledgedNs, beganNs);
    long nowNs = clock.nowNs();
    busyNs = hasMore || isBlind ? nowNs : busyNs;
    boolean rests =
        (hasMore || isBlind || (!isFlushing && nowNs - busyNs < QUIET_NS))
            && wasHeldBack
            && ring.hasDroppedBlindly()
            && lagNs() > Math.max(LEAST_LAG_NS, bridgedNs - bridgedNs / 4);
    ring.setResting(rests, !hasMore);
  }

  private long lagNs() {
    return Math.max(0, clock.nowNs() - acknowledgedNs);
  }
}
