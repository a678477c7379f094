package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.CalendarSkew;
import io.slicewatch.cluster.clock.ClusterClock;
import java.util.ArrayList;
import java.util.List;

/**
 * What the controller is doing.
 *
 * @param leader the leader's node, or {@link #NO_LEADER}, and then only {@code waits} is filled
 * @param waits what the cluster is waiting for; empty when all is well
 * @param moves the balancer's latest decisions in words, oldest first
 * @param clockErrorNs how far the answering node's clock can be from cluster time
 */
public record ControllerStatus(
    int leader,
    long term,
    List<Wait> waits,
    List<NodeLoad> nodes,
    List<String> moves,
    long clockErrorNs)
    implements OperatorReply {

  public static final int NO_LEADER = -1;

  /** Starts the reason of a wait that may last for good, while everything has two copies. */
  public static final String LOW_DISKS = "balancing waits for disk space on ";

  /**
   * Something that holds the cluster up, or leaves it with less than two copies.
   *
   * @param command what an operator can run to end the wait, or empty if it ends by itself
   */
  public record Wait(List<Integer> nodes, String reason, String command) {}

  /** The measured work of one node's lanes and shards. */
  public record NodeLoad(int node, double cpuCores, long rows, long memoryBytes, int connections) {
    NodeLoad plus(NodeLoad more) {
      return new NodeLoad(
          node,
          cpuCores + more.cpuCores,
          rows + more.rows,
          memoryBytes + more.memoryBytes,
          connections + more.connections);
    }
  }

  public static ControllerStatus leaderless(long term, List<Wait> waits) {
    return new ControllerStatus(NO_LEADER, term, waits, List.of(), List.of(), 0);
  }

  /** Adds that there is a second controller. Advice on how to get a leader is then left out. */
  public ControllerStatus withRival(Wait rival) {
    List<Wait> all = new ArrayList<>(leader == NO_LEADER ? List.of() : waits);
    all.addFirst(rival);
    return new ControllerStatus(leader, term, all, nodes, moves, clockErrorNs);
  }

  /** Adds what the answering node knows of its clock. */
  public ControllerStatus withClock(ClusterClock clock) {
    List<Wait> all = new ArrayList<>(waits);
    if (CalendarSkew.matters(clock.calendarSkewNs())) {
      all.add(
          new Wait(
              List.of(),
              CalendarSkew.describe(clock.calendarSkewNs()),
              CalendarSkew.remedy(clock)));
    }
    return new ControllerStatus(leader, term, all, nodes, moves, clock.errorNs());
  }
}
