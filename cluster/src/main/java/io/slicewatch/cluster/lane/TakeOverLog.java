package io.slicewatch.cluster.lane;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs once how long a new primary took to get its sources back, and to make up the delay. */
final class TakeOverLog {
  private static final Logger LOG = LoggerFactory.getLogger(TakeOverLog.class);

  /** A frontier that is no further behind the clock is where it usually is. */
  private static final long USUAL_LAG_NS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_WATCH_NS = Duration.ofSeconds(30).toNanos();
  private static final long NOT_YET = -1;

  private final int lane;
  private final long startNs;
  private final long firstLagNs;
  private long sourcesBackNs = NOT_YET;
  private long worstLagNs;
  private boolean isDone;

  TakeOverLog(int lane, LaneState committed, long nowNs) {
    this.lane = lane;
    this.startNs = nowNs;
    this.firstLagNs = nowNs - committed.frontier().leastNs();
    this.isDone = committed.openSources() == 0;
  }

  void tick(LaneState committed, LaneState draft, long nowNs) {
    if (isDone) {
      return;
    }
    long sinceNs = nowNs - startNs;
    long lagNs = nowNs - committed.frontier().leastNs();
    worstLagNs = Math.max(worstLagNs, lagNs);
    if (sourcesBackNs == NOT_YET && draft.sources().stream().noneMatch(s -> s.awaitsReconnect)) {
      sourcesBackNs = sinceNs;
    }
    isDone = sinceNs > LONGEST_WATCH_NS || (sourcesBackNs != NOT_YET && lagNs <= USUAL_LAG_NS);
    if (isDone && sinceNs <= LONGEST_WATCH_NS) {
      LOG.info(
          "lane {}: took over {} ms behind, had its {} sources back after {} ms, and was level after {} ms, having been up to {} ms behind",
          lane,
          firstLagNs / 1_000_000,
          draft.openSources(),
          sourcesBackNs / 1_000_000,
          sinceNs / 1_000_000,
          worstLagNs / 1_000_000);
    }
  }
}
