package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Asks some nodes whether they are there, often enough that a frontier need not wait for them. */
final class RollCall {
  private static final long KNOCK_NS = Duration.ofMillis(150).toNanos();

  private final Context context;
  private final ClusterClock clock;
  private final Map<Integer, Long> heardNsByNode = new TreeMap<>();
  private long knockedNs;

  RollCall(Context context, ClusterClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Asks these nodes from now on. Returns whether any that it used to ask are not among them. */
  boolean call(Collection<Integer> nodes) {
    long nowNs = clock.nowNs();
    boolean anyLeft = heardNsByNode.keySet().retainAll(nodes);
    nodes.forEach(node -> heardNsByNode.putIfAbsent(node, nowNs - Watch.NEWCOMER_SLACK_NS));
    if (nowNs - knockedNs >= KNOCK_NS) {
      knockedNs = nowNs;
      heardNsByNode
          .keySet()
          .forEach(node -> context.send(Address.agent(node), new LogMessage.Knock()));
    }
    return anyLeft;
  }

  void heard(int node) {
    heardNsByNode.computeIfPresent(node, (_, _) -> clock.nowNs());
  }

  int size() {
    return heardNsByNode.size();
  }

  /** The time up to which so many of the nodes have been heard. */
  long heardNs(int nodes) {
    return heardNsByNode.values().stream()
        .sorted()
        .skip(Math.max(0, size() - nodes))
        .findFirst()
        .orElseGet(clock::nowNs);
  }
}
