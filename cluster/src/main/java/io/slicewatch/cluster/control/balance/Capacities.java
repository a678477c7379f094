package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Learns what each node can give, in cores of the usual speed.
 *
 * <p>Machines that look alike can differ twofold. Twins do the same work, so the one that takes
 * more CPU time is on the slower node. And other programs may take a node's cores: one that keeps a
 * copy short of CPU while most nodes do not has only what it was seen to give.
 */
final class Capacities {
  private static final double NEWEST_WEIGHT = 0.06;
  private static final double LEAST_CORES_TO_COMPARE = 0.1;

  /** A smaller difference in speed is more likely noise. */
  private static final double CLEAR_DIFFERENCE = 0.12;

  private static final int SECONDS_SHORT = 8;
  private static final double LEAST_SHARE = 0.2;

  /** A halving wears off in twenty minutes. Sooner, and the node would be given its work back. */
  private static final double RECOVERY_A_SECOND = 1.0006;

  /** A slow node seems well once its work has left, so it is doubted for this long afterwards. */
  private static final long SECONDS_DOUBTED = 180;

  private static final int MOST_DOUBLINGS = 4;

  /** The last second in which a node was slow, and how often it had become so before. */
  private record Slowness(long second, int relapses) {
    long secondsDoubted() {
      return SECONDS_DOUBTED << Math.min(relapses, MOST_DOUBLINGS);
    }
  }

  private final Map<Integer, Slowness> slowness = new TreeMap<>();
  private final Map<Integer, Double> speeds = new TreeMap<>();
  private final Map<Integer, Double> spent = new TreeMap<>();
  private final Map<Integer, Double> twinsWork = new HashMap<>();

  /** By node, the share of its cores that it can be counted on for, if not all. */
  private final Map<Integer, Double> shares = new TreeMap<>();

  private final Map<Integer, Integer> secondsShort = new HashMap<>();
  private List<LogChain> lastLogs = List.of();
  private long second;

  /** The work that a core of this node does in a second, where a usual one does 1. */
  double speed(int node) {
    double speed = speeds.getOrDefault(node, 1.0);
    return Math.abs(Math.log(speed)) < CLEAR_DIFFERENCE ? 1 : speed;
  }

  /** Takes what two twins need for the same events. */
  void compare(int node, double cores, int twin, double twinCores) {
    spent.merge(node, cores, Double::sum);
    twinsWork.merge(node, twinCores * speeds.getOrDefault(twin, 1.0), Double::sum);
    spent.merge(twin, twinCores, Double::sum);
    twinsWork.merge(twin, cores * speeds.getOrDefault(node, 1.0), Double::sum);
  }

  /**
   * Moves on by a second, and tells whether some node has proved smaller than it seemed.
   *
   * @param given for each node that keeps a copy short of CPU, the cores that its work did get
   * @param bytesOn the state of a node's copies, of which up to half would then move
   * @param isInUse whether any source is connected
   */
  boolean advance(
      ClusterMap map, Map<Integer, Double> given, IntToDoubleFunction bytesOn, boolean isInUse) {
    second++;
    noteSlowNodes(map, isInUse);
    learnSpeeds(map);
    shares.replaceAll((_, share) -> share * RECOVERY_A_SECOND);
    shares.entrySet().removeIf(each -> each.getValue() >= 1 || !map.isUp(each.getKey()));
    secondsShort.keySet().retainAll(given.keySet());
    long nodes = map.members().stream().filter(Member::up).count();
    if (3L * given.size() > nodes) {
      // The load is too much for the cluster, which says nothing about any one node.
      secondsShort.clear();
      return false;
    }
    boolean shrunk = false;
    for (Map.Entry<Integer, Double> each : given.entrySet()) {
      int node = each.getKey();
      int seconds = secondsShort.merge(node, 1, Integer::sum);
      if (seconds % SECONDS_SHORT == 0
          && seconds >= Payback.secondsToCopy(bytesOn.applyAsDouble(node) / 2)) {
        double before = shares.getOrDefault(node, 1.0);
        double seen =
            each.getValue()
                / MoveBudget.USABLE_SHARE
                / Objects.requireNonNull(map.member(node)).cores();
        shares.put(node, Math.max(LEAST_SHARE, Math.clamp(seen, before / 2, before)));
        shrunk |= shares.getOrDefault(node, 1.0) < before * (1 - CLEAR_DIFFERENCE);
      }
    }
    return shrunk;
  }

  private void noteSlowNodes(ClusterMap map, boolean isInUse) {
    slowness
        .values()
        .removeIf(last -> second - last.second > 2 * (SECONDS_DOUBTED << MOST_DOUBLINGS));
    Set<Integer> deposed = map.isLarge() && isInUse ? deposedIn(map) : Set.of();
    lastLogs = map.logs();
    for (Member node : map.members()) {
      if (node.fitness() == Member.Fitness.SLOW || deposed.contains(node.id())) {
        slowness.merge(
            node.id(),
            new Slowness(second, 0),
            (last, _) -> new Slowness(second, last.relapses + (last.second < second - 1 ? 1 : 0)));
      }
    }
  }

  /**
   * The nodes that have just lost a log unasked. One that is still up was too starved to answer,
   * and now looks like the idlest of all.
   */
  private Set<Integer> deposedIn(ClusterMap map) {
    return lastLogs.stream()
        .filter(log -> log.open().epoch() != Segment.FOUNDING)
        .filter(log -> log.primary().node() == log.candidates().getFirst())
        .filter(log -> !map.log(log.id()).open().holders().contains(log.primary().node()))
        .map(log -> log.primary().node())
        .collect(Collectors.toSet());
  }

  /** The nodes that are still doubted. That lasts twice as long each time that one is slow. */
  Set<Integer> latelySlow() {
    return slowness.entrySet().stream()
        .filter(each -> second - each.getValue().second < each.getValue().secondsDoubted())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** With too little load to compare, nodes come to count as alike. */
  private void learnSpeeds(ClusterMap map) {
    spent.forEach((node, cores) -> {
      double seen = cores < LEAST_CORES_TO_COMPARE ? 1 : twinsWork.getOrDefault(node, 0.0) / cores;
      double old = speeds.getOrDefault(node, 1.0);
      speeds.put(node, old * Math.pow(Math.clamp(seen, 0.5, 2) / old, NEWEST_WEIGHT));
    });
    speeds.keySet().removeIf(node -> !map.isUp(node));
    double usual = Math.exp(speeds.values().stream().mapToDouble(Math::log).average().orElse(0));
    speeds.replaceAll((_, speed) -> speed / usual);
    spent.clear();
    twinsWork.clear();
  }

  Map<Integer, Double> of(ClusterMap map) {
    Map<Integer, Double> cores = new HashMap<>();
    for (Member node : map.members()) {
      cores.put(node.id(), node.cores() * speed(node.id()) * shares.getOrDefault(node.id(), 1.0));
    }
    return cores;
  }
}
