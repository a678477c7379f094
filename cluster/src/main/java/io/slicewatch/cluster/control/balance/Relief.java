package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.HashSet;
import java.util.Set;

/**
 * Moves {@linkplain Stranded stranded} copies to nodes with cores to spare. The new copy starts
 * from the twin's state, so the backlog is never worked off. A node gives up one live copy at a
 * time, since that may be all that its others need.
 */
public final class Relief {
  private Relief() {}

  /** Adds to a plan what can be started now, however far behind the cluster is. */
  public static void relieve(Plan plan) {
    Set<Integer> pressed = new HashSet<>(plan.loads.spared());
    Set<Integer> giving = new HashSet<>();
    for (ShardCopy copy : plan.map().shards()) {
      if (copy.leaving()) {
        giving.add(copy.node());
      } else if (plan.loads.stranded().contains(copy.id())) {
        pressed.add(copy.node());
      }
    }
    if (plan.loads.stranded().isEmpty()) {
      return;
    }
    for (Range range : Range.of(plan.map())) {
      for (int i = 0; i < 2; i++) {
        ShardCopy copy = range.copies().get(i);
        if (plan.loads.stranded().contains(copy.id())
            && !(copy.live() && giving.contains(copy.node()))
            && move(plan, range, copy, range.copies().get(1 - i), pressed)) {
          giving.add(copy.node());
          break;
        }
      }
    }
  }

  private static boolean move(
      Plan plan, Range range, ShardCopy copy, ShardCopy twin, Set<Integer> pressed) {
    Weight weight = plan.weightOf(range);
    Member home =
        plan.cheapest(
            weight,
            twin.node(),
            node -> !pressed.contains(node.id()) && plan.hasRoom(node) && fits(plan, node, weight));
    if (home != null) {
      plan.move(range, copy, home.id());
      plan.note(
          "move shard %s from node %d to node %d, because it stays behind"
              .formatted(range.name(), copy.node(), home.id()));
    }
    return home != null;
  }

  private static boolean fits(Plan plan, Member node, Weight weight) {
    return plan.hasCoresFor(node, weight)
        && plan.pressure.on(node).plus(weight).bytes() <= (double) node.memoryBytes() / 2;
  }
}
