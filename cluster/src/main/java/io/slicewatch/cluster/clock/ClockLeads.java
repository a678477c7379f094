package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.wire.Protocol;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a machine's wall clock and its uptime were ahead of its monotonic clock at one moment.
 */
record ClockLeads(long monotonicNs, long wallNs, long uptimeNs) {
  /** Two readings of the uptime may each have been rounded down. */
  static final long TOLERANCE_NS = 2 * Uptime.GRAIN_NS;

  /** Returns null if a clock is missing, or if the thread was held up between the readings. */
  static @Nullable ClockLeads read(
      LongSupplier monotonic, LongSupplier wall, Supplier<@Nullable Uptime> machine) {
    long startNs = monotonic.getAsLong();
    Uptime uptime = machine.get();
    long wallNs = wall.getAsLong();
    long nowNs = monotonic.getAsLong();
    return uptime == null || nowNs - startNs > Uptime.GRAIN_NS
        ? null
        : new ClockLeads(nowNs, wallNs - nowNs, uptime.elapsedNs() - nowNs);
  }

  long toleranceSinceNs(ClockLeads before) {
    return TOLERANCE_NS + Protocol.driftNs(monotonicNs - before.monotonicNs);
  }

  /** What the wall clock and the uptime agree that they have gained, or lost if negative, or 0. */
  long agreedGainNs(ClockLeads before) {
    long gainedNs = wallNs - before.wallNs;
    long toleranceNs = toleranceSinceNs(before);
    boolean agree = Math.abs(uptimeNs - before.uptimeNs - gainedNs) <= toleranceNs;
    return agree && Math.abs(gainedNs) > 2 * toleranceNs ? gainedNs : 0;
  }
}
