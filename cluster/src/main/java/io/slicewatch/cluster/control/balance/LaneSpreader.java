package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spreads the lanes that have sources evenly by count, which the {@link LaneLeveller} makes a fair
 * measure of their load.
 *
 * <p>Each failover gives a lane to a node that may lead one already, and the node that returns
 * leads none. Left so, they pile up where one more loss would stop them all. In a large cluster
 * this is left to {@link LaneNodes}.
 */
final class LaneSpreader {
  /** Long enough for a node that has just died to be known as down. */
  static final int CALM_SECONDS = 8;

  private final MovePlan plan;
  private final List<LogChain> lanes;
  private final Map<Integer, Integer> led = new HashMap<>();

  LaneSpreader(MovePlan plan) {
    this.plan = plan;
    this.lanes = plan.map().lanes().stream().filter(lane -> plan.loads.isInUse(lane.id())).toList();
    lanes.forEach(lane -> led.merge(lane.candidates().getFirst(), 1, Integer::sum));
  }

  /** Has each node give or take at most one lane. */
  void spread() {
    if (plan.map().isLarge() || plan.loads.calmSeconds() < CALM_SECONDS) {
      return;
    }
    Set<Integer> busy = new HashSet<>();
    lanes.stream().filter(lane -> !isSettled(lane)).forEach(lane -> busy.addAll(wanted(lane)));
    List<LogChain> fullestFirst =
        lanes.stream()
            .filter(lane -> isSettled(lane) && ledBy(lane.primary().node()) > 1)
            .filter(lane -> plan.paysToMove(lane) || isUrgent(lane))
            .sorted(Comparator.comparingInt(lane -> -ledBy(lane.primary().node())))
            .toList();
    for (LogChain lane : fullestFirst) {
      Member giver = plan.member(lane.primary().node());
      int backup = wanted(lane).getLast();
      plan.nodes.stream()
          .filter(plan::isTrusted)
          .filter(node -> !busy.contains(giver.id()) && !busy.contains(node.id()))
          .filter(node -> share(node, 1) < share(giver, 0))
          .filter(node -> plan.canPair(node.id(), backup) || plan.canPair(node.id(), giver.id()))
          .min(
              Comparator.<Member>comparingDouble(node -> share(node, 1))
                  .thenComparing(node -> node.id() != backup)
                  .thenComparingDouble(node -> plan.cost.size(node, plan.cost.on(node))))
          .ifPresent(taker -> {
            busy.addAll(List.of(giver.id(), taker.id()));
            int partner = plan.canPair(taker.id(), backup) ? backup : giver.id();
            plan.moveLog(lane, taker.id(), partner, ", to spread the lanes of node " + giver.id());
          });
    }
  }

  /** The lanes that have piled up may be why there is no calm. */
  private boolean isUrgent(LogChain lane) {
    Member primary = plan.member(lane.primary().node());
    return plan.loads.payback().paysToRelieve(primary, plan.loads.ofLog(lane.id()));
  }

  /** Whether {@link #spread} would leave a lane where it had been moved to. */
  boolean allowsMove(Member giver, Member taker) {
    return !plan.map().isLarge() && (ledBy(taker.id()) == 0 || share(taker, 1) <= share(giver, 0));
  }

  private boolean isSettled(LogChain lane) {
    return wanted(lane).equals(lane.open().holders())
        && wanted(lane).stream().allMatch(plan::isAvailable);
  }

  private static List<Integer> wanted(LogChain lane) {
    return lane.candidates().stream().limit(2).toList();
  }

  private int ledBy(int node) {
    return led.getOrDefault(node, 0);
  }

  private double share(Member node, int more) {
    return LogSpreader.perCore(node, ledBy(node.id()) + more);
  }
}
