package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a jump or a stop of the monotonic clock. A wall clock may simply have been set, so it takes
 * the machine's uptime to show one. The wall clock, which is more exact, says by how much, unless
 * it disagrees.
 */
final class JumpWatch {
  private static final long VISIBLE_NS = Duration.ofMillis(1).toNanos();
  private static final long RENEW_NS = Duration.ofMillis(100).toNanos();

  /** What the uptime must gain to be believed, if the wall clock has shown nothing. */
  private static final long CLEAR_NS = 4 * Uptime.GRAIN_NS;

  /** How far the offset to cluster time must move: at least so far, and perhaps some more. */
  record Shift(long leastNs, long moreNs) {}

  private final LongSupplier monotonicNs;
  private final LongSupplier wallNs;
  private final Supplier<@Nullable Uptime> uptime;
  private @Nullable ClockLeads before;
  private long readNs;
  private long offsetThenNs;

  JumpWatch(LongSupplier monotonicNs, LongSupplier wallNs, Supplier<@Nullable Uptime> uptime) {
    this.monotonicNs = monotonicNs;
    this.wallNs = wallNs;
    this.uptime = uptime;
    this.readNs = monotonicNs.getAsLong() - RENEW_NS;
  }

  boolean hasUptime() {
    return before != null;
  }

  /**
   * Returns the shift that makes up for what the clock has done since the last call, if it has done
   * anything. The uptime is dear to read, so most calls do without.
   *
   * @param offsetNs the offset now
   */
  @Nullable Shift look(long nowNs, long offsetNs) {
    ClockLeads old = before;
    boolean hasMoved =
        old != null && Math.abs(wallNs.getAsLong() - nowNs - old.wallNs()) > VISIBLE_NS;
    if (!hasMoved && nowNs - readNs < RENEW_NS) {
      return null;
    }
    readNs = nowNs;
    ClockLeads now = ClockLeads.read(monotonicNs, wallNs, uptime);
    if (now == null) {
      return null;
    }
    before = now;
    Shift shift = old == null ? null : between(old, now, Math.max(0, offsetNs - offsetThenNs));
    offsetThenNs = offsetNs + (shift == null ? 0 : shift.leastNs);
    return shift;
  }

  /**
   * A stop that the wall clock does not show is found late, when other nodes may have moved the
   * offset by some of it.
   */
  private static @Nullable Shift between(ClockLeads old, ClockLeads now, long movedNs) {
    long byWallNs = now.wallNs() - old.wallNs();
    long byUptimeNs = now.uptimeNs() - old.uptimeNs();
    long slackNs = now.slackNs() + old.slackNs();
    long ranNs = now.monotonicNs() - old.monotonicNs() + Math.min(0, byUptimeNs);
    long toleranceNs = Uptime.GRAIN_NS + slackNs + Protocol.driftNs(ranNs);
    if (Math.abs(byUptimeNs) <= toleranceNs) {
      return null;
    } else if (Math.abs(byUptimeNs - byWallNs) <= toleranceNs) {
      return new Shift(byWallNs, 0);
    } else if (Math.abs(byWallNs) > VISIBLE_NS + slackNs) {
      return new Shift(byUptimeNs - toleranceNs, 2 * toleranceNs);
    }
    long leastNs = byUptimeNs - toleranceNs - movedNs;
    return byUptimeNs > CLEAR_NS && leastNs > 0 ? new Shift(leastNs, 2 * toleranceNs) : null;
  }
}
