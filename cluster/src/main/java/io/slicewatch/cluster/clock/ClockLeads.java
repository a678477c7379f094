package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Uptime;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a machine's wall clock and its uptime were ahead of its monotonic clock at one moment.
 *
 * @param slackNs how long it took to read them
 */
record ClockLeads(long monotonicNs, long wallNs, long uptimeNs, long slackNs) {
  /** Returns null if there is no uptime. */
  static @Nullable ClockLeads read(
      LongSupplier monotonic, LongSupplier wall, Supplier<@Nullable Uptime> machine) {
    return AtOneMoment.<@Nullable ClockLeads>read(
        monotonic,
        () -> {
          long startNs = monotonic.getAsLong();
          Uptime uptime = machine.get();
          long wallNs = wall.getAsLong();
          long nowNs = monotonic.getAsLong();
          return uptime == null
              ? null
              : new ClockLeads(nowNs, wallNs - nowNs, uptime.elapsedNs() - nowNs, nowNs - startNs);
        });
  }
}
