package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Places the logs of a large cluster. Some of its nodes lead two lanes each, and back up two lanes
 * of different others. So a failover gives a node only half as many sources again, and that node
 * has the code compiled, and a busy link to every shard. See journal/lane-nodes.md.
 *
 * <p>Moving a primary holds every alert for a moment, so a node keeps one lane that it has
 * inherited, unless it is busy or the cluster has long been calm.
 */
final class LaneNodes {
  static final int LANES_A_NODE = 2;

  private static final int LONG_CALM_SECONDS = 120;

  /** With this many of the lane nodes left, none is taken from the shards, which would all move. */
  private static final double ENOUGH_SHARE = 0.85;

  private final MovePlan plan;
  private final Map<Integer, Integer> led = new HashMap<>();
  private final Map<Integer, Integer> backed = new HashMap<>();
  private final Map<List<Integer>, Integer> byPair = new HashMap<>();
  private final Map<Integer, Integer> copies = new HashMap<>();

  private final Map<Integer, Double> busyShares;

  /** The nodes that should have the logs: those that lead most, and then those without shards. */
  private final List<Member> chosen;

  private final Set<Integer> chosenIds = new HashSet<>();

  /** {@code lanes} counts those that are about to be added too. */
  LaneNodes(MovePlan plan, int lanes) {
    this.plan = plan;
    this.busyShares = LaneLeveller.busySharesByNode(plan.map(), plan.loads.lanes());
    plan.map().logs().forEach(log -> count(log.id(), wanted(log), 1));
    plan.map().shards().stream()
        .filter(copy -> !copy.leaving())
        .forEach(copy -> copies.merge(copy.node(), 1, Integer::sum));
    long wanted = Math.ceilDiv(lanes, LANES_A_NODE) + 1L;
    List<Member> withoutShards =
        plan.nodes.stream()
            .filter(node -> ledBy(node.id()) > 0 || !copies.containsKey(node.id()))
            .toList();
    boolean areEnough =
        plan.loads.isInUse(LogChain.VERDICTS) && withoutShards.size() >= ENOUGH_SHARE * wanted;
    chosen =
        (areEnough ? withoutShards : plan.nodes)
            .stream()
                .sorted(
                    Comparator.comparingInt((Member node) -> -ledBy(node.id()))
                        .thenComparing(node -> !plan.isTrusted(node))
                        .thenComparingInt(node -> copies.getOrDefault(node.id(), 0)))
                .limit(wanted)
                .toList();
    chosen.forEach(node -> chosenIds.add(node.id()));
  }

  /** Keeps shards off the nodes that have lost their lanes, and should get others. */
  void reserve() {
    for (Member node : chosen) {
      int missing = Math.max(0, LANES_A_NODE - ledBy(node.id()));
      plan.cost.add(node.id(), plan.cost.keptForALane().times(missing));
    }
  }

  /** The primary and the backup for a new log, if two of these nodes can be a pair. */
  Optional<List<Integer>> place(int log) {
    Optional<List<Integer>> pair = leadingFewest(Set.of()).flatMap(this::withBackup);
    pair.ifPresent(nodes -> count(log, nodes, 1));
    return pair;
  }

  /** Adds the moves that are due to the plan. Each node takes part in one of a log in use. */
  void spread() {
    boolean isCalm = plan.loads.calmSeconds() >= LaneSpreader.CALM_SECONDS && !plan.loads.late();
    Set<Integer> busy = new HashSet<>();
    for (LogChain log : plan.map().logs()) {
      if (!wanted(log).equals(log.open().holders())) {
        busy.addAll(wanted(log));
      }
    }
    for (LogChain log : plan.map().logs()) {
      List<Integer> pair = wanted(log);
      boolean isInUse = plan.loads.isInUse(log.id());
      if (pair.size() < 2
          || !pair.stream().allMatch(plan::isAvailable)
          || (isInUse && (!isCalm || pair.stream().anyMatch(busy::contains)))) {
        continue;
      }
      count(log.id(), pair, -1);
      List<Integer> next = betterPair(pair, isInUse, isInUse ? busy : Set.of()).orElse(pair);
      count(log.id(), next, 1);
      if (!next.equals(pair)) {
        busy.addAll(pair);
        busy.addAll(next);
        plan.moveLog(log, next.getFirst(), next.getLast(), ", to spread the logs");
      }
    }
  }

  /** The counts must leave out the log that is on this pair. */
  private Optional<List<Integer>> betterPair(
      List<Integer> pair, boolean isInUse, Set<Integer> busy) {
    int primary = pair.getFirst();
    int backup = pair.getLast();
    boolean keepsInherited =
        plan.loads.calmSeconds() < LONG_CALM_SECONDS
            && busyShares.getOrDefault(primary, 0.0) < LaneLeveller.LEAST_BUSY_SHARE;
    int mayKeep = !isInUse ? 0 : LANES_A_NODE + (keepsInherited ? 1 : 0);
    boolean isStray = !isInUse && !chosenIds.contains(primary);
    Optional<List<Integer>> withOtherPrimary =
        leadingFewest(busy)
            .filter(taker -> isStray || ledBy(primary) >= Math.max(mayKeep, ledBy(taker) + 1))
            .flatMap(this::withBackup);
    if (withOtherPrimary.isPresent()) {
      return withOtherPrimary;
    }
    boolean isBadHeir = !chosenIds.contains(backup) && (!isInUse || copies.containsKey(backup));
    if (isInUse && !isBadHeir && sharedBy(primary, backup) == 0) {
      return Optional.empty();
    }
    return withBackup(primary)
        .filter(other ->
            isBadHeir
                || sharedBy(primary, other.getLast()) < sharedBy(primary, backup)
                || (!isInUse
                    && sharedBy(primary, other.getLast()) == 0
                    && backedBy(other.getLast()) < backedBy(backup)));
  }

  private Optional<Integer> leadingFewest(Set<Integer> busy) {
    return chosen.stream()
        .filter(node -> plan.isTrusted(node) && !busy.contains(node.id()))
        .map(Member::id)
        .min(Comparator.comparingInt(this::ledBy));
  }

  private Optional<List<Integer>> withBackup(int primary) {
    return chosen.stream()
        .filter(node -> plan.isTrusted(node) && plan.canPair(primary, node.id()))
        .map(Member::id)
        .min(
            Comparator.comparingInt((Integer node) -> sharedBy(primary, node))
                .thenComparingInt(this::backedBy))
        .map(backup -> List.of(primary, backup));
  }

  /** The verdict log hears from every node with shards, so it takes the place of a node's lanes. */
  private void count(int log, List<Integer> pair, int change) {
    led.merge(
        pair.getFirst(), log == LogChain.VERDICTS ? change * LANES_A_NODE : change, Integer::sum);
    backed.merge(pair.getLast(), change, Integer::sum);
    byPair.merge(pair, change, Integer::sum);
  }

  private static List<Integer> wanted(LogChain log) {
    return log.candidates().stream().limit(2).toList();
  }

  private int ledBy(int node) {
    return led.getOrDefault(node, 0);
  }

  private int backedBy(int node) {
    return backed.getOrDefault(node, 0);
  }

  private int sharedBy(int primary, int backup) {
    return byPair.getOrDefault(List.of(primary, backup), 0);
  }
}
