package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads the logs that no source uses evenly by count. Moving one costs nothing now and a stall
 * later, so a cluster that grows before its load comes gets this right first.
 */
final class LogSpreader {
  private static final int PRIMARY = 0;
  private static final int BACKUP = 1;

  private final MovePlan plan;
  private final int role;
  private final Map<Integer, Integer> counts = new HashMap<>();

  private LogSpreader(MovePlan plan, int role) {
    this.plan = plan;
    this.role = role;
    plan.map().logs().forEach(log -> counts.merge(log.candidates().get(role), 1, Integer::sum));
  }

  static void spread(MovePlan plan) {
    if (plan.map().isLarge()) {
      new LaneNodes(plan, plan.map().lanes().size()).spread();
    } else {
      new LogSpreader(plan, PRIMARY).spread();
      new LogSpreader(plan, BACKUP).spread();
    }
  }

  private void spread() {
    for (LogChain log : plan.map().logs()) {
      List<Integer> pair = log.candidates().subList(0, 2);
      if (!plan.loads.isInUse(log.id()) && pair.stream().allMatch(plan::isAvailable)) {
        Member giver = plan.member(pair.get(role));
        int partner = pair.get(1 - role);
        plan.nodes.stream()
            .filter(plan::isTrusted)
            .filter(node -> share(node, 1) < share(giver, 0))
            .filter(node ->
                plan.canPair(node.id(), partner) || (role == PRIMARY && node.id() == partner))
            .min(Comparator.comparingDouble(node -> share(node, 1)))
            .ifPresent(taker -> move(log, giver.id(), taker.id(), partner));
      }
    }
  }

  private void move(LogChain log, int giver, int taker, int partner) {
    counts.merge(giver, -1, Integer::sum);
    counts.merge(taker, 1, Integer::sum);
    int primary = role == PRIMARY ? taker : partner;
    int backup = role == BACKUP ? taker : taker == partner ? giver : partner;
    plan.moveLog(log, primary, backup, "");
  }

  private double share(Member node, int more) {
    return perCore(node, counts.getOrDefault(node.id(), 0) + more);
  }

  /** Connections limit a node as much as cores do, so cores beyond a few earn no more logs. */
  static double perCore(Member node, int logs) {
    return (double) logs / Math.min(node.cores(), 4);
  }
}
