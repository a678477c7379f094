package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.wire.Protocol;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's clock back the time for which its machine was suspended, since there may be no
 * other running clock to do so.
 *
 * <p>A step forward cannot be undone, and a wall clock may simply have been set. So it takes the
 * wall clock and the machine's uptime to have gained the same on the monotonic clock. If the wall
 * clock alone has, it was set, and the node soon stops counting that gain in its error.
 */
public final class SuspensionWatch {
  /** Two readings of the uptime may each have been rounded down. */
  private static final long TOLERANCE_NS = 2 * Uptime.GRAIN_NS;

  /** How far the two clocks were ahead of the monotonic one. */
  private record Offsets(long monotonicNs, long wallNs, long uptimeNs) {}

  private final Context context;
  private final SlewedClock clock;
  private @Nullable Offsets before;

  /** How far the wall clock was ahead of cluster time at the last check, if the node had that. */
  private @Nullable Long wallAheadBeforeNs;

  private boolean wallWasSet;

  public SuspensionWatch(Context context, SlewedClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Call this often. */
  public void check() {
    Offsets now = read();
    if (now == null) {
      return;
    }
    if (before != null && clock.isSet()) {
      long gainedNs = now.wallNs - before.wallNs;
      long toleranceNs = TOLERANCE_NS + Protocol.driftNs(now.monotonicNs - before.monotonicNs);
      long uptimeGainedNs = now.uptimeNs - before.uptimeNs;
      if (gainedNs > 2 * toleranceNs && Math.abs(uptimeGainedNs - gainedNs) <= toleranceNs) {
        clock.skipTo(
            now.wallNs
                - Objects.requireNonNullElseGet(wallAheadBeforeNs, clock::wallAheadWhenSetNs));
      }
      // A paused virtual machine can look the same, so the other nodes get one round to show it.
      if (wallWasSet && uptimeGainedNs <= toleranceNs) {
        clock.compareWithWall();
      }
      wallWasSet = gainedNs > toleranceNs && uptimeGainedNs <= toleranceNs;
    }
    before = now;
    wallAheadBeforeNs = clock.isSet() ? now.wallNs - clock.targetOffsetNs() : null;
  }

  /** Returns null if a clock is missing, or if the thread was held up between the readings. */
  private @Nullable Offsets read() {
    long startNs = context.monotonicNs();
    Uptime uptime = context.uptime();
    long wallNs = context.wallNs();
    long nowNs = context.monotonicNs();
    return uptime == null || nowNs - startNs > Uptime.GRAIN_NS
        ? null
        : new Offsets(nowNs, wallNs - nowNs, uptime.elapsedNs() - nowNs);
  }
}
