package io.slicewatch.cluster.clock;

import java.time.Duration;

/**
 * Brings cluster time back to the wall clocks, once they have been too far apart for a while.
 *
 * <p>That puts every timer out which runs meanwhile. So nodes first add {@link #ERROR_NS} to their
 * bounds, and the lean starts only when every timer of up to a minute has begun with such a bound.
 * A longer timer is not wholly covered.
 */
final class Lean {
  /** The lean is one part in this many: about nine seconds a day. */
  private static final int DIVISOR = 10_000;

  private static final long COVERED_NS = Duration.ofMinutes(1).toNanos();
  static final long ERROR_NS = COVERED_NS / DIVISOR;

  /** Wall clocks that are soon put right again widen no bound. */
  private static final long WIDENS_AFTER_NS = Duration.ofMinutes(1).toNanos();

  /** An emitter's older readings keep its bounds narrow for some seconds more. */
  private static final long STARTS_AFTER_NS =
      WIDENS_AFTER_NS + COVERED_NS + Duration.ofSeconds(10).toNanos();

  private static final long CLOSE_NS = Duration.ofMillis(50).toNanos();

  /** It would take over a week to get further than this. */
  private static final long FAR_NS = Duration.ofMinutes(1).toNanos();

  /** Nothing is made up after an absence. */
  private static final long LONGEST_TICK_NS = Duration.ofSeconds(2).toNanos();

  private long skewedForNs;
  private long tickedNs;

  Lean(long nowNs) {
    this.tickedNs = nowNs;
  }

  /** Returns how far to move cluster time now. */
  long tick(long skewNs, long nowNs) {
    long passedNs = Math.min(nowNs - tickedNs, LONGEST_TICK_NS);
    tickedNs = nowNs;
    boolean isOff = skewedForNs > 0 ? Math.abs(skewNs) > CLOSE_NS : CalendarSkew.matters(skewNs);
    skewedForNs = isOff && Math.abs(skewNs) <= FAR_NS ? skewedForNs + passedNs : 0;
    return skewedForNs > STARTS_AFTER_NS ? -Long.signum(skewNs) * passedNs / DIVISOR : 0;
  }

  /** What every node must add to its error. */
  long errorNs() {
    return skewedForNs > WIDENS_AFTER_NS ? ERROR_NS : 0;
  }
}
