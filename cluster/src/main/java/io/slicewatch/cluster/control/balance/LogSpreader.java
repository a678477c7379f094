package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Places new logs, and spreads those that no source uses, evenly by count. Moving one costs nothing
 * now and thousands of handshakes later. So they go where {@link LaneSpreader} and {@link
 * BackupSpreader} will leave them: as many lanes on each node, with their backups on different
 * nodes.
 */
final class LogSpreader {
  /** The verdict log has no sources, so it only breaks ties. */
  private static final double VERDICT_LOG_IN_LANES = 0.25;

  /** A second backup of one node's lanes is worse than one backup more than others have. */
  private static final int WEIGHT_OF_A_PAIR = 2;

  /**
   * Where two nodes or more do not vote, this breaks ties away from the voters. The loss of the
   * verdict log's two nodes then leaves a controller that can be told to give them up.
   */
  private static final double WEIGHT_OF_A_SEAT = 0.001;

  private final MovePlan plan;
  private final Map<Integer, Double> led = new HashMap<>();
  private final Map<Integer, Double> backed = new HashMap<>();
  private final Map<List<Integer>, Double> byPair = new HashMap<>();

  LogSpreader(MovePlan plan) {
    this.plan = plan;
    plan.map().logs().forEach(log -> count(log.id(), pairOf(log), 1));
  }

  static void spread(MovePlan plan) {
    if (plan.map().isLarge()) {
      new LaneNodes(plan, plan.map().lanes().size()).spread();
    } else {
      LogSpreader spreader = new LogSpreader(plan);
      plan.map().logs().forEach(spreader::improve);
    }
  }

  /** The pair for a new log. */
  Optional<List<Integer>> place(int log) {
    return primaryFor(log)
        .flatMap(primary -> backupFor(log, primary).map(backup -> pair(primary, backup)));
  }

  private void improve(LogChain log) {
    List<Integer> old = pairOf(log);
    int id = log.id();
    if (plan.loads.isInUse(id) || !old.stream().allMatch(plan::isAvailable)) {
      return;
    }
    count(id, old, -1);
    Member oldPrimary = plan.member(old.getFirst());
    Member oldBackup = plan.member(old.getLast());
    // A log leaves a slow disk by itself only if its other disk is fast.
    boolean isStranded = !plan.isTrusted(oldPrimary) && !plan.isTrusted(oldBackup);
    Member primary =
        primaryFor(id)
            .filter(plan::isTrusted)
            .filter(node -> isStranded || toLead(id, node) < toLead(id, oldPrimary))
            .orElse(oldPrimary);
    boolean mayStay = plan.canPair(primary.id(), oldBackup.id());
    boolean shouldGo = primary.id() != oldPrimary.id() && !plan.isTrusted(oldBackup);
    Member backup =
        backupFor(id, primary)
            .filter(node ->
                !mayStay
                    || (plan.isTrusted(node)
                        && (shouldGo
                            || toBack(id, primary, node) < toBack(id, primary, oldBackup))))
            .orElse(oldBackup);
    count(id, pair(primary, backup), 1);
    if (!pair(primary, backup).equals(old)) {
      plan.moveLog(log, primary.id(), backup.id(), "");
    }
  }

  private Optional<Member> primaryFor(int log) {
    List<Integer> voters = plan.map().voters();
    boolean shunsVoters = log == LogChain.VERDICTS && plan.nodes.size() - voters.size() >= 2;
    return plan.emptiest(
        plan.cost.ofPrimary(log),
        MovePlan.NOBODY,
        node ->
            toLead(log, node) + (shunsVoters && voters.contains(node.id()) ? WEIGHT_OF_A_SEAT : 0));
  }

  private Optional<Member> backupFor(int log, Member primary) {
    Weight weight = Weight.ofBackup(plan.loads.ofLog(log));
    return plan.emptiest(weight, primary.id(), node -> toBack(log, primary, node));
  }

  private double toLead(int log, Member node) {
    return perCore(node, led.getOrDefault(node.id(), 0.0) + lanesIn(log));
  }

  private double toBack(int log, Member primary, Member node) {
    double shared = byPair.getOrDefault(pair(primary, node), 0.0);
    return perCore(node, backed.getOrDefault(node.id(), 0.0) + lanesIn(log))
        + perCore(primary, WEIGHT_OF_A_PAIR * shared);
  }

  private void count(int log, List<Integer> pair, int sign) {
    led.merge(pair.getFirst(), sign * lanesIn(log), Double::sum);
    backed.merge(pair.getLast(), sign * lanesIn(log), Double::sum);
    byPair.merge(pair, sign * lanesIn(log), Double::sum);
  }

  private static double lanesIn(int log) {
    return log == LogChain.VERDICTS ? VERDICT_LOG_IN_LANES : 1;
  }

  private static List<Integer> pair(Member primary, Member backup) {
    return List.of(primary.id(), backup.id());
  }

  private static List<Integer> pairOf(LogChain log) {
    return log.candidates().stream().limit(2).toList();
  }

  /** Connections limit a node as much as cores do, so cores beyond a few earn no more logs. */
  static double perCore(Member node, double lanes) {
    return lanes / Math.min(node.cores(), 4);
  }
}
