package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Uptime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's clock back the time for which its machine was suspended, since there may be no
 * other running clock to do so.
 *
 * <p>A step forward cannot be undone, and a wall clock may simply have been set. So it takes the
 * machine's uptime to have gained on the monotonic clock. The wall clock, which is more exact, says
 * by how much, unless it disagrees. If it alone has gained, it was set, and the node soon stops
 * counting that gain in its error.
 */
public final class SuspensionWatch {
  private final Context context;
  private final SlewedClock clock;
  private @Nullable ClockLeads before;

  /** How far the wall clock was ahead of cluster time at the last check, if the node had that. */
  private @Nullable Long wallAheadBeforeNs;

  private boolean wallWasSet;

  public SuspensionWatch(Context context, SlewedClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Call this often. */
  public void check() {
    clock.settleSkip();
    ClockLeads now = ClockLeads.read(context::monotonicNs, context::wallNs, context::uptime);
    if (now == null) {
      return;
    }
    if (before != null && clock.isSet()) {
      long gainedNs = now.wallNs() - before.wallNs();
      long toleranceNs = now.toleranceSinceNs(before);
      long uptimeGainedNs = now.uptimeNs() - before.uptimeNs();
      long wallAheadNs =
          Objects.requireNonNullElseGet(wallAheadBeforeNs, clock::wallAheadWhenSetNs);
      if (now.agreedGainNs(before) > 0) {
        clock.skipTo(now.wallNs() - wallAheadNs, 0);
      } else if (uptimeGainedNs > 2 * toleranceNs && wallAheadBeforeNs != null) {
        long leastNs = uptimeGainedNs - Uptime.GRAIN_NS;
        clock.skipTo(before.wallNs() - wallAheadNs + leastNs, 2 * Uptime.GRAIN_NS);
      }
      // A paused virtual machine can look the same, so the other nodes get one round to show it.
      if (wallWasSet && uptimeGainedNs <= toleranceNs) {
        clock.compareWithWall();
      }
      wallWasSet = gainedNs > toleranceNs && uptimeGainedNs <= toleranceNs;
    }
    before = now;
    wallAheadBeforeNs = clock.isSet() ? now.wallNs() - clock.targetOffsetNs() : null;
  }
}
