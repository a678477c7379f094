package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How hard each node will be pressed once the moves under way are done.
 *
 * <p>A node's share of CPU, of memory and of connections are each scaled so that the mean is 1, and
 * its <em>strain</em> is the sum of their squares. Every move that the balancer makes lowers the
 * total strain, so under a steady load it cannot go round in circles, as it could with one rule for
 * CPU and another for memory. Each counts for little while it is plentiful.
 */
final class Pressure {
  private static final double PLENTIFUL_MEMORY_SHARE = 0.2;
  private static final double PLENTIFUL_CONNECTIONS = 4_000;
  private static final double LEAST_CPU_SHARE = 1e-4;

  /** Under this, nodes differ more by their compilers' progress than by their work. */
  private static final double PLENTIFUL_CORES_A_NODE = 0.25;

  /**
   * Every rule waits for every lane, so where there are nodes enough, a lane gets one to itself.
   */
  private static final Weight ELBOW_ROOM = new Weight(0.25, 0, 0);

  private static final int MANY_NODES = 48;

  private final Map<Integer, Weight> byNode = new HashMap<>();
  private final Loads loads;
  private final boolean roomy;
  private final double meanCores;
  private final double cpuScale;
  private final double memoryScale;
  private final double connectionScale;

  Pressure(ClusterMap map, Loads loads, List<Member> nodes) {
    this.loads = loads;
    this.roomy = nodes.size() >= MANY_NODES && map.lanes().size() <= 0.6 * nodes.size();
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
    // With no sources a move costs nothing, and idle weights spread the cluster by count.
    double leastShare =
        loads.isInUse(LogChain.VERDICTS) ? PLENTIFUL_CORES_A_NODE / meanCores : LEAST_CPU_SHARE;
    cpuScale = Math.max(leastShare, total.cores() / cores);
    memoryScale = Math.max(PLENTIFUL_MEMORY_SHARE, total.bytes() / bytes);
    connectionScale = Math.max(PLENTIFUL_CONNECTIONS, total.connections() / count);
  }

  /** Whether each lane can have a node to itself. */
  boolean isRoomy() {
    return roomy;
  }

  Weight ofPrimary(int log) {
    return Weight.ofPrimary(loads.ofLog(log)).plus(roomy ? ELBOW_ROOM : Weight.NOTHING);
  }

  void add(int node, Weight weight) {
    byNode.merge(node, weight, Weight::plus);
  }

  Weight on(Member node) {
    return byNode.getOrDefault(node.id(), Weight.NOTHING);
  }

  /** The node's share of its CPU, as a multiple of the mean. */
  double cpu(Member node) {
    return on(node).cores() / loads.capacity(node) / cpuScale;
  }

  /** The length of a weight on this node, where 1 is a mean node's whole load of one kind. */
  double size(Member node, Weight weight) {
    double cpu = weight.cores() / loads.capacity(node) / cpuScale;
    double memory = weight.bytes() / (double) Math.max(1, node.memoryBytes()) / memoryScale;
    double connections = weight.connections() / connectionScale;
    return Math.sqrt(cpu * cpu + memory * memory + connections * connections);
  }

  /** How much the total strain rises if this node takes on a weight, which may be negative. */
  double cost(Member node, Weight weight) {
    double before = size(node, on(node));
    double after = size(node, on(node).plus(weight));
    return (after * after - before * before) * importance(node);
  }

  /** Larger nodes count for more, so that strain is least when all are equally busy. */
  double importance(Member node) {
    return loads.capacity(node) / meanCores;
  }
}
