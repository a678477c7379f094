package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Uptime;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds a jump or a stop of the monotonic clock that the wall clock and the uptime both show. */
final class JumpWatch {
  private static final long SHORTEST_NS = 2 * ClockLeads.TOLERANCE_NS;
  private static final long RENEW_NS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier monotonicNs;
  private final LongSupplier wallNs;
  private final Supplier<@Nullable Uptime> uptime;
  private @Nullable ClockLeads before;
  private long readNs;

  JumpWatch(LongSupplier monotonicNs, LongSupplier wallNs, Supplier<@Nullable Uptime> uptime) {
    this.monotonicNs = monotonicNs;
    this.wallNs = wallNs;
    this.uptime = uptime;
    this.readNs = monotonicNs.getAsLong() - RENEW_NS;
  }

  /**
   * Returns how far the clock has jumped ahead since the last call, which is negative if it has
   * stopped. The uptime is dear to read, so most calls do without.
   */
  long jumpedNs(long nowNs) {
    ClockLeads old = before;
    boolean hasMoved =
        old != null && Math.abs(wallNs.getAsLong() - nowNs - old.wallNs()) > SHORTEST_NS;
    if (!hasMoved && nowNs - readNs < RENEW_NS) {
      return 0;
    }
    readNs = nowNs;
    ClockLeads now = ClockLeads.read(monotonicNs, wallNs, uptime);
    before = now;
    if (old == null || now == null || !hasMoved) {
      return 0;
    }
    // The wall clock is the more exact, unless it has also been set.
    long agreedNs = now.agreedGainNs(old);
    long byUptimeNs = now.uptimeNs() - old.uptimeNs();
    boolean isClear = Math.abs(byUptimeNs) > 2 * now.toleranceSinceNs(old);
    return agreedNs == 0 && isClear ? -byUptimeNs : -agreedNs;
  }
}
