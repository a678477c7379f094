package io.slicewatch.server.delivery;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Learns a receiver's rate limit, if it refuses calls that come too soon with a 503.
 *
 * <p>A 503 may also be one verdict's fault. So it counts as a limit only once new verdicts have had
 * it too, in two intervals in a row between successes. The shorter of those is then at least as
 * long as the receiver needs, and a 503 that comes later than that after a success is not due to a
 * limit.
 */
final class CallLimit {
  /** Proxies go down to one call a minute. A longer spell was an outage. */
  private static final long LONGEST_NS = Duration.ofSeconds(90).toNanos();

  private @Nullable Long acceptedNanos;
  private boolean seemsLimited;
  private long lastSpellNs;
  private long limitNs;

  void accepted(long nowNanos) {
    long spellNs = seemsLimited && acceptedNanos != null ? nowNanos - acceptedNanos : 0;
    spellNs = spellNs > LONGEST_NS ? 0 : spellNs;
    limitNs = Math.min(spellNs, lastSpellNs);
    lastSpellNs = spellNs;
    acceptedNanos = nowNanos;
    seemsLimited = false;
  }

  /** Notes a 503, and tells whether its call came too soon after the last success. */
  boolean explainsRefusal(boolean ofNewVerdicts, long nowNanos) {
    boolean isTooSoon = acceptedNanos != null && nowNanos - acceptedNanos < limitNs;
    seemsLimited |= ofNewVerdicts || isTooSoon;
    if (limitNs > 0 && !isTooSoon) {
      acceptedNanos = null;
    }
    return isTooSoon;
  }
}
