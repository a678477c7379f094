package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.feed.WorkProfile;
import io.slicewatch.cluster.feed.WorkProfile.Point;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Cuts up the ranges to which the lanes send far more than their share, straight into as many
 * pieces as it takes. On a large cluster one account can bring the work of many cores within a
 * second, and halving by measured CPU would take longer than emitters can wait.
 *
 * <p>The measure is a core's share of all steps, so a cluster that is busy all over is left alone,
 * and nothing needs to know what a step costs.
 */
public final class Surges {
  /** A node also has to receive a piece's events, so a small node's pieces are smaller. */
  private static final double LEAST_STEPS_A_PIECE_A_CORE = 150_000;

  private static final int MOST_CORES_COUNTED = 5;
  private static final double SHARES_A_PIECE = 1.25;

  /** Chance does not double a count of this size, so no piece is cut again for noise. */
  private static final int LEAST_SAMPLES_A_PIECE = 28;

  private record Surge(List<Long> cuts, double stepsPerSecond) {}

  private final Demand demand;
  private final Map<Range, Surge> found = new LinkedHashMap<>();

  /** Finds the surges. That is cheap, unlike a {@link Plan}. */
  public Surges(ClusterMap map, Demand demand) {
    this.demand = demand;
    if (map.shards().isEmpty()) {
      return;
    }
    double piece = pieceSteps(map, demand);
    List<Range> ranges = Range.of(map);
    Map<PositionRange, List<Point>> points = demand.of(ranges);
    int room = Sizing.mostRanges(map) - ranges.size();
    for (Range range : ranges) {
      List<Point> here = points.getOrDefault(range.positions(), List.of());
      if (here.size() < LEAST_SAMPLES_A_PIECE || Demand.sum(here) <= 2 * piece || room <= 0) {
        continue;
      }
      WorkProfile work = WorkProfile.of(here);
      List<Long> cuts = work.cuts(range.positions(), piece);
      if (work.weight() - work.heaviest().weight() > piece
          && !cuts.isEmpty()
          && range.runningCopies(map) > 0) {
        found.put(range, new Surge(cuts, work.weight()));
        room -= cuts.size();
      }
    }
  }

  /** The steps a second that a piece should have. A range with twice as many is cut. */
  static double pieceSteps(ClusterMap map, Demand demand) {
    IntSummaryStatistics cores =
        map.members().stream()
            .filter(Member::available)
            .mapToInt(Member::cores)
            .summaryStatistics();
    double share =
        Math.max(
            2 * SHARES_A_PIECE / (double) Math.max(1, cores.getSum()),
            (double) LEAST_SAMPLES_A_PIECE / Math.max(1, demand.samples()));
    return Math.max(
        share * demand.stepsPerSecond(),
        LEAST_STEPS_A_PIECE_A_CORE * Math.clamp(cores.getAverage(), 1, MOST_CORES_COUNTED));
  }

  public boolean isEmpty() {
    return found.isEmpty();
  }

  /** Adds the cuts to a plan for the same map. */
  public void cut(Plan plan) {
    if (!plan.hasAPair()) {
      return;
    }
    found.forEach((range, surge) -> {
      demand.shifted();
      int pieces = surge.cuts.size() + 1;
      plan.scatter(range, surge.cuts, Demand.CORES_A_STEP_A_SECOND * surge.stepsPerSecond / pieces);
      plan.note(
          "split shard %s in %d, because it is sent %.0f steps a second"
              .formatted(range.name(), pieces, surge.stepsPerSecond));
    });
  }
}
