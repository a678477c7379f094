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
 *
 * <p>Once lanes push back, every copy is behind the clock. A copy's <em>own</em> lag is what it has
 * beyond the least of any, and only that tells which of them the others are waiting for.
 */
final class Laggards {
  private static final long LAGGING_NS = Duration.ofSeconds(1).toNanos();
  private static final long LEAST_GAIN_NS = Duration.ofMillis(200).toNanos();
  private static final double BUSY_CORES = 0.4;
  private static final double SEQUENTIAL_SHARE = 0.8;
  private static final int REPORTS_TO_JUDGE = 2;

  private record Trend(ShardLoad latest, int losingReports) {}

  private final Map<Long, Trend> trends = new HashMap<>();
  private long leastLagNs;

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

  /** Forgets the copies that are gone, and finds the lag that all the others share. */
  void advance(ClusterMap map) {
    trends.keySet().removeIf(copy -> map.shard(copy) == null);
    leastLagNs =
        map.shards().stream()
            .filter(copy -> map.isUp(copy.node()))
            .map(copy -> latest(copy.id()))
            .filter(Objects::nonNull)
            .mapToLong(ShardLoad::lagNs)
            .min()
            .orElse(0);
  }

  /** How far a copy is behind the best one, or 0 if it has not reported. */
  long ownLagNs(long copy) {
    ShardLoad report = latest(copy);
    return report == null ? 0 : report.lagNs() - leastLagNs;
  }

  boolean lagsOthers(long copy) {
    return ownLagNs(copy) > LAGGING_NS;
  }

  /** The overwhelmed ranges, each with the cuts that would share its work out. */
  Map<PositionRange, List<Long>> overwhelmed(ClusterMap map, List<Range> ranges) {
    Map<PositionRange, List<Long>> found = new LinkedHashMap<>();
    Map<PositionRange, List<Long>> culprits = new LinkedHashMap<>();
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
        if (running.stream().allMatch(trend -> lagsOthers(trend.latest.copy()))) {
          culprits.put(range.positions(), running.getFirst().latest.loadCuts());
        }
      }
    }
    return culprits.isEmpty() ? found : culprits;
  }
}
