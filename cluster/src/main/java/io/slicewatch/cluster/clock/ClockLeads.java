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
  private static final long PROMPT_NS = 500_000;
  private static final int MOST_TRIES = 5;

  /** Returns null if there is no uptime. Reads again if the thread was held up. */
  static @Nullable ClockLeads read(
      LongSupplier monotonic, LongSupplier wall, Supplier<@Nullable Uptime> machine) {
    for (int tries = 1; ; tries++) {
      long startNs = monotonic.getAsLong();
      Uptime uptime = machine.get();
      long wallNs = wall.getAsLong();
      long nowNs = monotonic.getAsLong();
      if (uptime == null) {
        return null;
      } else if (nowNs - startNs <= PROMPT_NS || tries == MOST_TRIES) {
        return new ClockLeads(nowNs, wallNs - nowNs, uptime.elapsedNs() - nowNs, nowNs - startNs);
      }
    }
  }
}
