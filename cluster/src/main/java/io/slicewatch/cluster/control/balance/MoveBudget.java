package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.NodeServices;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Which steps the nodes can afford now. A step runs new copies beside the old ones until they have
 * caught up, so it is paid for out of spare CPU and memory, and a node takes part in few at a time.
 */
final class MoveBudget {
  /** Sockets, the compiler and the collector take CPU that no shard or lane reports. */
  static final double USABLE_SHARE = 0.75;

  /** While the cluster is behind, only what is under this share of a node counts as spare. */
  private static final double SHARE_WHILE_BEHIND = 0.5;

  /** A smaller state fits in what any node may be over its memory for rows. */
  static final long FEW_BYTES = 16 << 20;

  private static final double LARGE_STATE_BYTES = 256e6;
  private static final double LEAST_EFFORT = 0.25;

  /** Rows are given at least this share of any node's memory. */
  private static final double LITTLE_STATE_SHARE = 1 / 8.0;

  /** Each new copy has the lanes route their recent log again, so few ranges start at a time. */
  private static final int LEAST_RANGES_AT_ONCE = 4;

  private final Loads loads;
  private final Cost cost;
  private final Map<Integer, Double> loading = new HashMap<>();
  private final Map<Integer, Double> givingBytes = new HashMap<>();
  private final Set<Integer> backlogged = new HashSet<>();
  private final double share;
  private final boolean hasIdleCores;
  private final boolean lacksCopies;
  private double spareBytes;
  private double spareCores;
  private double rangesLeft;

  MoveBudget(ClusterMap map, Loads loads, Cost cost, List<Member> nodes) {
    this.loads = loads;
    this.cost = cost;
    this.lacksCopies = Range.anyCopyIsDown(map);
    this.rangesLeft = Math.max(LEAST_RANGES_AT_ONCE, nodes.size() / 4);
    Map<Integer, Double> beyondThreads = new HashMap<>();
    for (ShardCopy copy : map.shards()) {
      Weight weight = Weight.of(loads.of(Range.positionsOf(copy)));
      if (copy.leaving()) {
        gives(copy.node(), weight);
      } else {
        beyondThreads.merge(copy.node(), Math.max(0, weight.cores() - 1), Double::sum);
      }
      if (loads.backlogged().contains(copy.id())) {
        backlogged.add(copy.node());
      }
      if (!copy.live()) {
        takes(copy.node(), weight);
      }
    }
    ToDoubleFunction<Member> running =
        node -> cost.on(node).cores() - beyondThreads.getOrDefault(node.id(), 0.0);
    double busiest =
        nodes.stream()
            .mapToDouble(
                node -> running.applyAsDouble(node) / (USABLE_SHARE * loads.capacity(node)))
            .reduce(1, Math::max);
    // A cluster that is behind runs at the pace of its busiest node, which leaves others idle.
    this.share = loads.behind() ? SHARE_WHILE_BEHIND * busiest : USABLE_SHARE;
    double idleCores = 0;
    for (Member node : nodes) {
      if (!loads.saturated().contains(node.id())) {
        idleCores += Math.max(0, ceiling(node) - running.applyAsDouble(node));
      }
      spareBytes += Math.max(0, roomForRows(node));
    }
    spareCores += idleCores;
    hasIdleCores = idleCores >= LEAST_EFFORT;
  }

  /** Counts a new copy, until it is live. */
  void takes(int node, Weight weight) {
    double effort = Math.max(weight.bytes() / LARGE_STATE_BYTES, 2 * weight.cores());
    loading.merge(node, Math.clamp(effort, LEAST_EFFORT, 1), Double::sum);
    spareCores -= Math.min(1, weight.cores()) / 2;
    rangesLeft -= 0.5;
  }

  /** Counts a copy that hands its state on. */
  void gives(int node, Weight weight) {
    givingBytes.merge(node, weight.bytes(), Double::sum);
    spareBytes -= weight.bytes();
  }

  /** Whether the cluster can run a range a third time. Its redundant twin gives way to a fourth. */
  boolean canRunAgain(Weight range) {
    return spareCores >= Math.min(1, range.cores());
  }

  /**
   * Whether a range that no thread can carry could be helped at all, whatever else is under way.
   */
  boolean hasIdleCores() {
    return hasIdleCores;
  }

  /** Two more copies must fit with room to grow. If they push rows to disk, they never catch up. */
  boolean hasMemoryFor(Weight range) {
    return range.bytes() < FEW_BYTES || spareBytes >= 3 * range.bytes();
  }

  boolean isMostlyFree(Member node) {
    return roomForRows(node) > cost.on(node).bytes();
  }

  double roomForRows(Member node) {
    return (double) NodeServices.rowBytes(node.memoryBytes()) - cost.on(node).bytes();
  }

  /** Loading a copy takes most of a core, so a node loads only a few at a time. */
  boolean canLoad(Member node) {
    return loading.getOrDefault(node.id(), 0.0) + LEAST_EFFORT
        <= Math.clamp(node.cores() / 2, 1, 4);
  }

  /** Whether copies are on a node that is down. What is spare is then needed to rebuild them. */
  boolean lacksCopies() {
    return lacksCopies;
  }

  boolean isBacklogged(Member node) {
    return backlogged.contains(node.id());
  }

  /** Whether a node would keep up with this much more. One with lag to work off does that first. */
  boolean fits(Member node, Weight weight) {
    Weight load = cost.on(node);
    return !isBacklogged(node)
        && (load.isNoWork() || load.cores() + weight.cores() <= ceiling(node));
  }

  /** Whether a node has the memory for a copy, beside its others and those that are leaving it. */
  boolean holds(Member node, Weight weight) {
    return weight.bytes() < FEW_BYTES
        || weight.bytes() <= roomForRows(node) - givingBytes.getOrDefault(node.id(), 0.0);
  }

  /**
   * Whether these nodes can hand a state on for a reason that can wait. Sending several large
   * states at once starves a node's lanes. And the rows in use are held twice meanwhile: if those
   * do not fit, no copy on the node catches up, so a node with much state takes one step at a time.
   */
  boolean canGive(List<Member> hosts) {
    return rangesLeft >= 1 && hosts.stream().allMatch(this::canGive);
  }

  private boolean canGive(Member node) {
    boolean involved = givingBytes.containsKey(node.id()) || loading.containsKey(node.id());
    return givingBytes.getOrDefault(node.id(), 0.0) < LARGE_STATE_BYTES / 2
        && !(involved && cost.on(node).bytes() >= LITTLE_STATE_SHARE * (double) node.memoryBytes());
  }

  /** The cores of work that a node may be given. */
  double ceiling(Member node) {
    return share * loads.capacity(node);
  }
}
