package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns how much a core of each node is worth. Machines that look alike can differ twofold, and
 * twins are a ready-made benchmark: they do the same work, so the one that takes longer is slower.
 */
final class Speeds {
  private static final double NEWEST_WEIGHT = 0.06;
  private static final double LEAST_CORES_TO_COMPARE = 0.1;
  private static final double CLEAR_DIFFERENCE = 0.12;
  private static final double MOST_RATIO = 2;

  private final Map<Integer, Double> speeds = new TreeMap<>();
  private final Map<Integer, Double> spent = new TreeMap<>();
  private final Map<Integer, Double> twinsWork = new HashMap<>();

  /** The work that a core of this node does in a second, where a usual one does 1. */
  private double of(int node) {
    return speeds.getOrDefault(node, 1.0);
  }

  /** The speeds that are clearly not the usual one. A small difference is more likely noise. */
  Map<Integer, Double> unusual() {
    Map<Integer, Double> clear = new TreeMap<>(speeds);
    clear.values().removeIf(speed -> Math.abs(Math.log(speed)) < CLEAR_DIFFERENCE);
    return clear;
  }

  /** Takes what two twins that both keep up have spent. */
  void compare(int node, double cores, int twin, double twinCores) {
    spent.merge(node, cores, Double::sum);
    twinsWork.merge(node, twinCores * of(twin), Double::sum);
    spent.merge(twin, twinCores, Double::sum);
    twinsWork.merge(twin, cores * of(node), Double::sum);
  }

  /** Draws conclusions from a second's comparisons. With too little load, nodes count as alike. */
  void conclude(ClusterMap map) {
    speeds.keySet().removeIf(node -> !map.isUp(node));
    spent.forEach((node, cores) -> {
      double seen = cores < LEAST_CORES_TO_COMPARE ? 1 : twinsWork.getOrDefault(node, 0.0) / cores;
      double bounded = Math.clamp(seen, 1 / MOST_RATIO, MOST_RATIO);
      speeds.put(node, of(node) * Math.pow(bounded / of(node), NEWEST_WEIGHT));
    });
    double usual = Math.exp(speeds.values().stream().mapToDouble(Math::log).average().orElse(0));
    speeds.replaceAll((_, speed) -> speed / usual);
    spent.clear();
    twinsWork.clear();
  }
}
