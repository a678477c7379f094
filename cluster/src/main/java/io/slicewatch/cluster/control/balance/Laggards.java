package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.engine.PositionRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranges that have more work than a thread can do. Their CPU does not show it, since a
 * thread stops at one core, and any copy that is catching up takes as much. What shows it is that
 * every copy is busy, behind, and not gaining. New copies count too: one that is too slow never
 * becomes live, and its move would never end.
 */
final class Laggards {
  private static final long LAGGING_NS = Duration.ofSeconds(1).toNanos();
  private static final long LEAST_GAIN_NS = Duration.ofMillis(200).toNanos();
  private static final double BUSY_CORES = 0.4;
  private static final double SEQUENTIAL_SHARE = 0.8;
  private static final int REPORTS_TO_JUDGE = 2;

  private record Trend(ShardLoad latest, int losingReports) {}

  private final Map<Long, Trend> trends = new HashMap<>();

  static boolean lags(ShardLoad report) {
    return report.lagNs() > LAGGING_NS;
  }

  void record(ShardLoad report) {
    Trend old = trends.get(report.copy());
    int losing = 0;
    if (old != null
        && lags(report)
        && report.cores() > BUSY_CORES
        && old.latest.lagNs() - report.lagNs() < LEAST_GAIN_NS) {
      losing = old.losingReports + 1;
    }
    trends.put(report.copy(), new Trend(report, losing));
  }

  /** The latest report of a copy, live or not. */
  @Nullable ShardLoad latest(long copy) {
    Trend trend = trends.get(copy);
    return trend == null ? null : trend.latest;
  }

  /** The overwhelmed ranges, each with the cuts that would share its work out. */
  Map<PositionRange, List<Long>> overwhelmed(ClusterMap map, List<Range> ranges) {
    trends.keySet().removeIf(copy -> map.shard(copy) == null);
    Map<PositionRange, List<Long>> found = new LinkedHashMap<>();
    for (Range range : ranges) {
      List<Trend> running =
          range.copies().stream()
              .filter(copy -> map.isUp(copy.node()))
              .map(copy -> trends.get(copy.id()))
              .filter(Objects::nonNull)
              .toList();
      if (!running.isEmpty()
          && running.stream().allMatch(trend -> trend.losingReports >= REPORTS_TO_JUDGE)
          && running.getFirst().latest.hotPositionShare() < SEQUENTIAL_SHARE) {
        found.put(range.positions(), running.getFirst().latest.loadCuts());
      }
    }
    return found;
  }
}
