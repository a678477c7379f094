package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The balancer's one cost function, over the nodes as they will be once the steps under way end.
 *
 * <p>A node's shares of CPU, of memory and of connections are each scaled so that the mean is 1,
 * and it costs the sum of their squares. So the cost is least when all are equally busy, and steps
 * that lower it cannot go round in circles, as they could with one rule for CPU and another for
 * memory. Each resource counts for little while it is plentiful. A node with no work costs extra.
 */
final class Cost {
  private static final double PLENTIFUL_MEMORY_SHARE = 0.2;
  private static final double PLENTIFUL_CONNECTIONS = 4_000;

  /** Under this, nodes differ more by their compilers' progress than by their work. */
  private static final double PLENTIFUL_CORES_A_NODE = 0.25;

  private static final double UNUSED_NODE = 0.3;

  private final Map<Integer, Weight> byNode = new HashMap<>();
  private final Loads loads;
  private final boolean roomy;
  private final double meanCores;
  private final double cpuScale;
  private final double memoryScale;
  private final double connectionScale;

  Cost(ClusterMap map, Loads loads, List<Member> nodes) {
    this.loads = loads;
    // Every rule waits for every lane, so where there are enough nodes, lanes get their own.
    this.roomy =
        map.isLarge() && map.lanes().size() <= 0.75 * LaneNodes.LANES_A_NODE * map.members().size();
    for (ShardCopy copy : map.shards()) {
      if (!copy.leaving()) {
        add(copy.node(), Weight.of(loads.of(Range.positionsOf(copy))));
      }
    }
    for (LogChain log : map.logs()) {
      add(log.candidates().getFirst(), ofPrimary(log.id()));
      if (log.candidates().size() > 1) {
        add(log.candidates().get(1), Weight.ofBackup(loads.ofLog(log.id())));
      }
    }
    Weight total = nodes.stream().map(this::on).reduce(Weight.NOTHING, Weight::plus);
    double cores = Math.max(1, nodes.stream().mapToDouble(loads::capacity).sum());
    double bytes = Math.max(1, nodes.stream().mapToDouble(Member::memoryBytes).sum());
    int count = Math.max(1, nodes.size());
    meanCores = cores / count;
    // With no sources a move holds nobody up, and idle weights spread the cluster by count.
    double leastCores = loads.isInUse(LogChain.VERDICTS) ? PLENTIFUL_CORES_A_NODE : 1e-4;
    cpuScale = Math.max(leastCores / meanCores, total.cores() / cores);
    memoryScale = Math.max(PLENTIFUL_MEMORY_SHARE, total.bytes() / bytes);
    connectionScale = Math.max(PLENTIFUL_CONNECTIONS, total.connections() / count);
  }

  Weight ofPrimary(int log) {
    return Weight.ofPrimary(loads.ofLog(log)).plus(keptForALane());
  }

  Weight keptForALane() {
    return new Weight(roomy ? PLENTIFUL_CORES_A_NODE : 0, 0, 0);
  }

  void add(int node, Weight weight) {
    byNode.merge(node, weight, Weight::plus);
  }

  Weight on(Member node) {
    return byNode.getOrDefault(node.id(), Weight.NOTHING);
  }

  /** The length of a weight on this node, where 1 is a mean node's whole load of one kind. */
  double size(Member node, Weight weight) {
    double cpu = weight.cores() / loads.capacity(node) / cpuScale;
    double memory = weight.bytes() / (double) Math.max(1, node.memoryBytes()) / memoryScale;
    double connections = weight.connections() / connectionScale;
    return Math.sqrt(cpu * cpu + memory * memory + connections * connections);
  }

  /** How much the cost rises if this node takes on a weight, which may be negative. */
  double rise(Member node, Weight weight) {
    return of(node, on(node).plus(weight)) - of(node, on(node));
  }

  private double of(Member node, Weight load) {
    double size = size(node, load);
    return size * size * importance(node) + (load.isNoWork() ? UNUSED_NODE : 0);
  }

  /** Larger nodes count for more, so that the cost is least when all are equally busy. */
  double importance(Member node) {
    return loads.capacity(node) / meanCores;
  }
}
