package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves shard copies and logs from the most pressed nodes to the least.
 *
 * <p>A move is made only if it leaves the taker clearly less pressed than the giver was. Undoing it
 * would need the same margin the other way, which noise in the measurements does not reach.
 */
final class Leveller {
  /** What makes a move worth its cost, in units of a mean node's load. */
  private record Bar(double margin, double leastSize) {}

  private static final Bar SHARD_BAR = new Bar(0.12, 0.01);

  private static final Bar LOG_BAR = new Bar(0.25, 0.08);

  /** Nodes that are closer than this are even enough, however small the pieces that could move. */
  private static final double LEAST_DIFFERENCE = 0.25;

  /** A new copy of a shard this busy might never catch up. It is split, or others move away. */
  private static final double NO_ROOM_TO_CATCH_UP_CORES = 0.7;

  private static final int CALM_SECONDS = 55;
  private static final double BUSY_SHARE = 0.25;
  private static final int MANY_CONNECTIONS = 9_000;
  private static final int TAKERS_TRIED = 12;
  private static final int MOST_GIVERS_A_ROUND = 32;

  private record Move(double gain, Runnable make) {}

  private final Plan plan;
  private final Pressure pressure;
  private final Map<Integer, List<Range>> rangesByNode = new HashMap<>();
  private @Nullable Move best;
  private boolean blocked;
  private boolean movedLog;

  Leveller(Plan plan, List<Range> ranges) {
    this.plan = plan;
    this.pressure = plan.pressure;
    for (Range range : ranges) {
      for (ShardCopy copy : range.copies()) {
        rangesByNode.computeIfAbsent(copy.node(), _ -> new ArrayList<>()).add(range);
      }
    }
  }

  /** Makes at most one move from each pressed node, and returns those that no move can help. */
  List<Member> level() {
    List<Member> stuck = new ArrayList<>();
    List<Member> givers = leastPressedFirst().reversed();
    List<Member> takers = takers();
    for (Member giver : givers.subList(0, Math.min(givers.size() - 1, MOST_GIVERS_A_ROUND))) {
      Move move = bestMove(giver, takers);
      if (move != null) {
        move.make.run();
        takers = takers();
      } else if (!blocked) {
        stuck.add(giver);
      }
    }
    return stuck;
  }

  private List<Member> leastPressedFirst() {
    return plan.nodes.stream()
        .sorted(Comparator.comparingDouble(node -> pressure.size(node, pressure.on(node))))
        .toList();
  }

  private List<Member> takers() {
    List<Member> nodes =
        leastPressedFirst().stream()
            .filter(node -> !plan.loads.spared().contains(node.id()))
            .toList();
    return nodes.size() <= TAKERS_TRIED
        ? nodes
        : nodes.stream().filter(plan::hasRoom).limit(TAKERS_TRIED).toList();
  }

  private @Nullable Move bestMove(Member giver, List<Member> takers) {
    best = null;
    blocked = false;
    for (Range range : rangesByNode.getOrDefault(giver.id(), List.of())) {
      if (plan.loads.of(range.positions()).cores() > NO_ROOM_TO_CATCH_UP_CORES) {
        continue;
      }
      if (plan.isFree(range) && plan.canSpare(range)) {
        takers.forEach(taker -> tryCopy(range, giver, taker));
      } else {
        blocked = true;
      }
    }
    if (best == null && !blocked && mayLoseALog(giver)) {
      tryLogs(giver, takers);
    }
    return best;
  }

  /** Moving a lane stalls all its sources, so it is the last resort of a node in real need. */
  private boolean mayLoseALog(Member node) {
    Weight load = pressure.on(node);
    boolean busy =
        pressure.cpu(node) > Balancer.TOO_BUSY && load.cores() > BUSY_SHARE * node.cores();
    return !movedLog
        && plan.loads.calmSeconds() >= CALM_SECONDS
        && (busy || load.connections() > MANY_CONNECTIONS);
  }

  private void tryLogs(Member giver, List<Member> takers) {
    for (LogChain log : plan.map().logs()) {
      List<Integer> pair = log.open().holders();
      boolean atRest = pair.size() == 2 && pair.equals(log.candidates().subList(0, 2));
      if (plan.loads.isInUse(log.id())
          && atRest
          && pair.contains(giver.id())
          && pair.stream().allMatch(plan::isAvailable)) {
        takers.forEach(taker -> tryLog(log, giver, taker));
      }
    }
  }

  private void tryCopy(Range range, Member giver, Member taker) {
    int here = range.copies().get(0).node() == giver.id() ? 0 : 1;
    ShardCopy copy = range.copies().get(here);
    if (!plan.canPair(taker.id(), range.copies().get(1 - here).node())) {
      return;
    }
    double gain = gain(giver, taker, plan.weightOf(range), SHARD_BAR);
    if (gain > 0 && !plan.hasRoom(taker)) {
      blocked = true;
      return;
    }
    offer(
        gain,
        () -> {
          plan.move(range, copy, taker.id());
          plan.note(
              "move shard %s from node %d to node %d"
                  .formatted(range.name(), giver.id(), taker.id()));
        });
  }

  private void tryLog(LogChain log, Member giver, Member taker) {
    LaneLoad load = plan.loads.ofLog(log.id());
    int primary = log.open().holders().get(0);
    int backup = log.open().holders().get(1);
    if (giver.id() == backup) {
      offerLog(log, giver, gain(giver, taker, Weight.ofBackup(load), LOG_BAR), primary, taker.id());
    } else if (taker.id() == backup) {
      Weight swapped = pressure.ofPrimary(log.id()).plus(Weight.ofBackup(load).times(-1));
      offerLog(log, giver, gain(giver, taker, swapped, LOG_BAR), backup, primary);
    } else {
      offerLog(
          log,
          giver,
          gain(giver, taker, pressure.ofPrimary(log.id()), LOG_BAR),
          taker.id(),
          backup);
    }
  }

  private void offerLog(LogChain log, Member giver, double gain, int primary, int backup) {
    if (plan.canPair(primary, backup)) {
      offer(
          gain,
          () -> {
            movedLog = true;
            plan.moveLog(log, primary, backup, ", to relieve node " + giver.id());
          });
    }
  }

  private void offer(double gain, Runnable make) {
    if (gain > 0 && (best == null || gain > best.gain)) {
      best = new Move(gain, make);
    }
  }

  /** The fall in strain beyond the margin. */
  private double gain(Member giver, Member taker, Weight weight, Bar bar) {
    double size = pressure.size(giver, weight);
    if (giver.id() == taker.id() || size < bar.leastSize) {
      return 0;
    }
    double fall = -pressure.cost(giver, weight.times(-1)) - pressure.cost(taker, weight);
    double margin = Math.max(bar.margin, LEAST_DIFFERENCE - size);
    return fall - 2 * margin * size * pressure.importance(giver);
  }
}
