package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.ShardMessage.Progress;
import io.slicewatch.engine.scout.Scout;
import java.util.concurrent.TimeUnit;

/**
 * Decides which twin runs the {@link Scout} while rules wait for a slow source, from what each
 * hears of the other. Being wrong here costs time and never a verdict.
 *
 * <p>One {@linkplain FirstCopies chosen} copy scouts, or its twin while the chosen one is too far
 * behind. When the source is back, both have the same backlog, and scouting can end as soon as
 * either has worked it off. So the scouting copy leaves the cores to its twin for as long as the
 * twin is catching up, and catches up itself afterwards.
 */
final class ScoutDuty {
  /** What a twin said counts for this long. */
  private static final long HEEDED_NS = TimeUnit.SECONDS.toNanos(1);

  /** With less than this to work off, the engine catches up about as soon as a scout would. */
  private static final long LONG_STALL_NS = TimeUnit.SECONDS.toNanos(5);

  private boolean isStallLong;
  private long reconnectsUntilNs = Long.MIN_VALUE;
  private long standsInUntilNs = Long.MIN_VALUE;
  private long twinScoutsUntilNs = Long.MIN_VALUE;
  private long twinGainsUntilNs = Long.MIN_VALUE;
  private long heardNs;
  private long heardCutNs;

  void hear(Progress twin, long ownCutNs, long nowNs) {
    long untilNs = nowNs + HEEDED_NS;
    if (twin.isScouting()) {
      twinScoutsUntilNs = untilNs;
    }
    if (twin.isChosen()) {
      boolean isBehind = twin.cutNs() + Scout.PATIENCE_NS < ownCutNs;
      standsInUntilNs = isBehind ? untilNs : nowNs;
    }
    if (!twin.isScouting() && twin.cutNs() >= ownCutNs) {
      boolean gains = twin.isCatchingUp() && twin.cutNs() - heardCutNs > nowNs - heardNs;
      twinGainsUntilNs = gains ? untilNs : nowNs;
      heardNs = nowNs;
      heardCutNs = twin.cutNs();
    }
  }

  /** A lane has a new primary, so all its sources are overdue until they have found that. */
  void laneMoved(long nowNs) {
    reconnectsUntilNs = nowNs + LONG_STALL_NS;
  }

  /**
   * Whether scouting is worth its CPU, which is several times the engine's. After a long stall it
   * always is, since the alerts that follow would wait for the whole backlog.
   *
   * @param overdueNs how far the latest source is behind the others
   * @param isOut whether the scout is at work already
   * @param isBusy whether the copy has other work, or a short stall can hold up no alert that the
   *     scout could prove
   */
  boolean isAffordable(long overdueNs, boolean isOut, boolean isBusy, long nowNs) {
    isStallLong = overdueNs > LONG_STALL_NS || (isStallLong && isOut);
    return isStallLong || (!isBusy && nowNs >= reconnectsUntilNs);
  }

  boolean maySetOut(boolean isChosen, long nowNs) {
    return (isChosen || nowNs < standsInUntilNs) && !isTwinScouting(nowNs);
  }

  boolean isTwinScouting(long nowNs) {
    return nowNs < twinScoutsUntilNs;
  }

  boolean isTwinGaining(long nowNs) {
    return nowNs < twinGainsUntilNs;
  }
}
