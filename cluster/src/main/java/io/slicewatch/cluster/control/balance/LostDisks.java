package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.map.Voucher;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Goes on without the logs and shards that only some destroyed disks held.
 *
 * <p>Each is handed to a running node as if that had held it, and had been restored to an empty
 * disk. So the loss becomes a gap in the very way that it does after an operator's vouch for one.
 */
public final class LostDisks {
  private LostDisks() {}

  /** The nodes must be down. Tells whether enough others are left to go on with. */
  public static boolean giveUp(MovePlan plan, List<Integer> gone) {
    if (!plan.hasAPair()) {
      return false;
    }
    plan.map().logs().forEach(log -> giveUp(plan, log, gone));
    Range.of(plan.map()).forEach(range -> giveUp(plan, range, gone));
    return true;
  }

  private static void giveUp(MovePlan plan, LogChain log, List<Integer> gone) {
    Member successor =
        Stream.concat(log.candidates().stream().map(plan::member), plan.nodes.stream())
            .filter(Member::available)
            .findFirst()
            .orElseThrow();
    LogChain next = log.givenUpTo(new Voucher(successor.id(), successor.bootId(), true, gone));
    if (!next.equals(log)) {
      plan.put(next);
      plan.note("give up what only nodes %s had of %s".formatted(gone, log.name()));
    }
  }

  private static void giveUp(MovePlan plan, Range range, List<Integer> gone) {
    ClusterMap map = plan.map();
    List<ShardCopy> down =
        Stream.concat(range.copies().stream(), range.leaving().stream())
            .filter(copy -> copy.live() && !map.isUp(copy.node()))
            .toList();
    if (range.runningCopies(map) > 0
        || down.isEmpty()
        || !down.stream().allMatch(copy -> gone.contains(copy.node()))) {
      return;
    }
    int twin =
        range.copies().stream()
            .mapToInt(ShardCopy::node)
            .filter(node -> !gone.contains(node))
            .findAny()
            .orElse(MovePlan.NOBODY);
    for (ShardCopy copy : range.copies()) {
      long id = copy.id();
      if (gone.contains(copy.node())) {
        id = plan.map().control().nextCopy();
        int home =
            Objects.requireNonNull(plan.cheapest(plan.weightOf(range), twin, _ -> true)).id();
        plan.remove(copy);
        plan.addCopy(range.positions(), plan.weightOf(range), home, twin, false);
        twin = home;
      }
      plan.put(Objects.requireNonNull(plan.map().shard(id)).withRestored(true));
    }
    plan.note("start shard %s again, since only nodes %s had it".formatted(range.name(), gone));
  }
}
