package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.RightOfWay;

/**
 * A copy's part in its node's {@link RightOfWay}. A live copy claims it. A new copy gives way while
 * a live twin serves its range; the pieces of a split do not, since they may be the cure.
 */
final class Pace {
  private final Home home;
  private boolean claims;
  private boolean givesWay;
  private boolean busy;
  private long lastNs;
  private long lastCpuNs;
  private long restsUntilNs;

  Pace(Home home) {
    this.home = home;
    this.restsUntilNs = home.context.monotonicNs();
    mapChanged();
  }

  void mapChanged() {
    ShardCopy own = home.map().shard(home.copy.id());
    claims = own != null && serves(own);
    givesWay = own != null && !own.live() && home.twins().stream().anyMatch(this::serves);
  }

  private boolean serves(ShardCopy copy) {
    return copy.live() && !copy.leaving() && home.map().isUp(copy.node());
  }

  /** Takes the start of a turn that has just ended, and the event time that it left undone. */
  void turned(long startNs, long backlogNs) {
    long nowNs = home.context.monotonicNs();
    RightOfWay rightOfWay = home.services.rightOfWay();
    boolean wasBusy = busy;
    busy = claims && backlogNs > 0;
    if (busy) {
      long cpuNs = home.context.cpuNs();
      if (wasBusy) {
        rightOfWay.leftOver(
            backlogNs, (double) (cpuNs - lastCpuNs) / (double) Math.max(1, nowNs - lastNs), nowNs);
      }
      lastCpuNs = cpuNs;
      lastNs = nowNs;
    }
    restsUntilNs = nowNs + (givesWay ? rightOfWay.restNs(nowNs - startNs, nowNs) : 0);
  }

  /** The time until the next turn may start. */
  long restNs() {
    return Math.max(0, restsUntilNs - home.context.monotonicNs());
  }
}
