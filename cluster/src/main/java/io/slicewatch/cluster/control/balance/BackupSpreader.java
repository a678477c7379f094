package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a failover from giving one node more sources than it can hold.
 *
 * <p>A lane's backup inherits its sources, so the lanes of one node should have their backups on
 * different nodes. Moving a backup costs its sources their standbys. A node that is overfull all
 * the same refuses sources, for which every rule then waits, so it hands a lane to its backup at
 * once.
 */
public final class BackupSpreader {
  /** A node is overfull a little before it turns sources away. */
  private static final double MOST_OF_ROOM = 0.97;

  /** It hardly matters who inherits a lane that takes less of its backup's room. */
  private static final double LEAST_OF_ROOM = 0.06;

  private final MovePlan plan;
  private final List<LogChain> lanes;
  private final Map<Integer, Integer> served = new HashMap<>();
  private final Map<Integer, Integer> backed = new HashMap<>();
  private final Map<List<Integer>, Integer> byPair = new HashMap<>();

  private BackupSpreader(MovePlan plan) {
    this.plan = plan;
    this.lanes = plan.map().lanes().stream().filter(l -> l.candidates().size() > 1).toList();
    for (LogChain lane : lanes) {
      served.merge(primary(lane), connections(lane), Integer::sum);
      back(primary(lane), backup(lane), connections(lane));
    }
  }

  private void back(int primary, int backup, int connections) {
    backed.merge(backup, connections, Integer::sum);
    byPair.merge(List.of(primary, backup), connections, Integer::sum);
  }

  /**
   * Adds to a plan the moves of lanes that are due.
   *
   * @param fullDisks the nodes that a lane would leave again at once
   */
  public static void tend(MovePlan plan, Set<Integer> fullDisks) {
    BackupSpreader backupSpreader = new BackupSpreader(plan);
    List<LogChain> movable =
        backupSpreader.lanes.stream().filter(backupSpreader::isMovable).toList();
    if (!backupSpreader.relieveOverfull(movable)) {
      boolean isWhole = !plan.budget.lacksCopies();
      backupSpreader.spreadBackups(
          movable.stream()
              .filter(lane -> (isWhole && plan.paysToMove(lane)) || backupSpreader.isOverfull(lane))
              .toList(),
          fullDisks);
    }
  }

  private boolean isOverfull(LogChain lane) {
    return servedBy(primary(lane)) > roomOf(primary(lane));
  }

  private boolean isMovable(LogChain lane) {
    List<Integer> pair = lane.candidates().subList(0, 2);
    return pair.equals(lane.open().holders())
        && pair.stream().allMatch(plan::isAvailable)
        && connections(lane) >= LEAST_OF_ROOM * roomOf(backup(lane));
  }

  private boolean relieveOverfull(List<LogChain> movable) {
    LogChain lane =
        movable.stream()
            .filter(this::isOverfull)
            .filter(each -> servedBy(backup(each)) + connections(each) <= roomOf(backup(each)))
            .min(Comparator.comparingInt(each -> servedBy(backup(each)) + connections(each)))
            .orElse(null);
    if (lane != null) {
      String why = ", because node %d has too many connections".formatted(primary(lane));
      plan.moveLog(lane, /* primary= */ backup(lane), /* backup= */ primary(lane), why);
    }
    return lane != null;
  }

  private void spreadBackups(List<LogChain> movable, Set<Integer> fullDisks) {
    for (LogChain lane : movable) {
      int primary = primary(lane);
      int now = afterLossOf(primary, backup(lane));
      boolean alone = now == servedBy(backup(lane)) + connections(lane);
      if (alone && now <= roomOf(backup(lane))) {
        continue;
      }
      Integer successor =
          plan.nodes.stream()
              .filter(node -> plan.isTrusted(node) || isOverfull(lane))
              .map(Member::id)
              .filter(node -> plan.canPair(node, primary) && !fullDisks.contains(node))
              .filter(node -> afterLossOf(primary, node) + 3 * connections(lane) / 2 < now)
              .min(
                  Comparator.comparingInt(
                      node -> afterLossOf(primary, node) + backed.getOrDefault(node, 0) / 4))
              .orElse(null);
      if (successor != null) {
        plan.moveLog(lane, primary, successor, ", to spread the backups of node " + primary);
        back(primary, backup(lane), -connections(lane));
        back(primary, successor, connections(lane));
      }
    }
  }

  private int afterLossOf(int lost, int successor) {
    return servedBy(successor) + byPair.getOrDefault(List.of(lost, successor), 0);
  }

  private int roomOf(int node) {
    return (int) (MOST_OF_ROOM * plan.member(node).abilities().maxSources());
  }

  private int servedBy(int node) {
    return served.getOrDefault(node, 0);
  }

  private int connections(LogChain lane) {
    return plan.loads.ofLog(lane.id()).connections();
  }

  private static int primary(LogChain lane) {
    return lane.candidates().get(0);
  }

  private static int backup(LogChain lane) {
    return lane.candidates().get(1);
  }
}
