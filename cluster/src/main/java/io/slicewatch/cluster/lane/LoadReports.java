package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.CoreUse;

/** Measures what a lane costs its primary, for the balancer and for the lane's own decisions. */
final class LoadReports {
  static final long PERIOD_NS = 2_000_000_000L;

  private final Context context;
  private final int lane;
  private final LaneState committed;
  private final Shedder shedder;
  private final SourceWatch watch;
  private long reportedEvents;

  LoadReports(Context context, int lane, LaneState committed, Shedder shedder, SourceWatch watch) {
    this.context = context;
    this.lane = lane;
    this.committed = committed;
    this.shedder = shedder;
    this.watch = watch;
    this.reportedEvents = committed.accepted();
  }

  /** Call this once in each period. */
  void report(ClusterMap map, int connections, long nowNs) {
    double rate = (double) (committed.accepted() - reportedEvents) / (PERIOD_NS / 1e9);
    double cores = shedder.measure(PERIOD_NS);
    CoreUse use = context.coreUse();
    long lagNs = nowNs - committed.frontier().leastNs() - watch.periodNs(map.sourceWaitNs());
    watch.reviewPace(map, use);
    shedder.planForZones(map, context.self().node(), context.random());
    context.send(
        Address.agent(context.self().node()),
        new LaneLoad(lane, cores, rate, connections, use.kernel(), Math.max(0, lagNs)));
    reportedEvents = committed.accepted();
  }
}
