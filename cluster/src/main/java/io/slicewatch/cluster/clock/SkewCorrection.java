package io.slicewatch.cluster.clock;

import java.time.Duration;

/**
 * Slowly brings cluster time back to the wall clocks, once they have been too far apart for a
 * while. That slight change of its rate is the <em>lean</em>.
 *
 * <p>A lean distorts every duration that is measured meanwhile. So nodes first add {@link
 * #ERROR_NS} to their error bounds, and the lean starts only when every duration still being
 * measured began with that wider bound. It then moves time by no more than that within the rules'
 * longest duration.
 */
final class SkewCorrection {
  static final long ERROR_NS = Duration.ofMillis(6).toNanos();

  /** At its fastest the lean is one part in 10,000, or about nine seconds a day. */
  private static final long LEAST_COVERED_NS = Duration.ofMinutes(1).toNanos();

  /** A slower lean would widen bounds for weeks, and mend little. */
  private static final long MOST_COVERED_NS = Duration.ofHours(1).toNanos();

  /** Wall clocks that are soon put right again widen no bound. */
  private static final long WIDENS_AFTER_NS = Duration.ofMinutes(1).toNanos();

  /** An emitter's older readings keep its bounds narrow for some seconds more. */
  private static final long WIDE_AFTER_NS = WIDENS_AFTER_NS + Duration.ofSeconds(10).toNanos();

  private static final long CLOSE_NS = Duration.ofMillis(50).toNanos();

  /** It would take over a week to get further than this. */
  private static final long FAR_NS = Duration.ofMinutes(1).toNanos();

  /** Nothing is made up after an absence. */
  private static final long LONGEST_TICK_NS = Duration.ofSeconds(2).toNanos();

  private long skewedForNs;
  private long tickedNs;

  SkewCorrection(long nowNs) {
    this.tickedNs = nowNs;
  }

  /** Whether a lean will mend a skew, under rules that measure durations of up to this length. */
  static boolean mends(long skewNs, long longestNs) {
    return Math.abs(skewNs) <= FAR_NS && longestNs <= MOST_COVERED_NS;
  }

  /** Returns how far to move cluster time now. */
  long tick(long skewNs, long longestNs, long nowNs) {
    long passedNs = Math.min(nowNs - tickedNs, LONGEST_TICK_NS);
    tickedNs = nowNs;
    boolean isOff = skewedForNs > 0 ? Math.abs(skewNs) > CLOSE_NS : CalendarSkew.matters(skewNs);
    skewedForNs = isOff && mends(skewNs, longestNs) ? skewedForNs + passedNs : 0;
    long coveredNs = Math.max(longestNs, LEAST_COVERED_NS);
    return skewedForNs - WIDE_AFTER_NS > coveredNs
        ? -Long.signum(skewNs) * (passedNs * ERROR_NS / coveredNs)
        : 0;
  }

  /** What every node must add to its error. */
  long errorNs() {
    return skewedForNs > WIDENS_AFTER_NS ? ERROR_NS : 0;
  }
}
