package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Keeps every range on two machines, and ends the moves whose new copies have caught up. */
public final class Repair {
  private Repair() {}

  /**
   * Removes each leaving copy whose positions are all on two other copies. So a split whose pieces
   * are half done already runs its range three times, not four.
   *
   * @param proven whether a copy has shown a checkpoint since its node last started
   */
  public static void finishMoves(MovePlan plan, LongPredicate proven) {
    ClusterMap map = plan.map();
    Map<ShardCopy, List<Range>> rangesOf = new LinkedHashMap<>();
    for (Range range : Range.of(map)) {
      range
          .leaving()
          .forEach(copy -> rangesOf.computeIfAbsent(copy, _ -> new ArrayList<>()).add(range));
    }
    List<ShardCopy> laggingFirst = new ArrayList<>(rangesOf.keySet());
    laggingFirst.sort(Comparator.comparing(copy -> !plan.loads.backlogged().contains(copy.id())));
    Set<ShardCopy> removed = new HashSet<>();
    for (ShardCopy copy : laggingFirst) {
      Predicate<ShardCopy> stays =
          other ->
              !other.equals(copy)
                  && !removed.contains(other)
                  && other.live()
                  && map.isUp(other.node())
                  && proven.test(other.id());
      if (rangesOf.getOrDefault(copy, List.of()).stream()
          .allMatch(range -> hasTwo(plan, range, stays))) {
        removed.add(copy);
        plan.remove(copy);
      }
    }
  }

  /**
   * Whether a range's own twins are sound, or one is and an older copy of all of it pairs with it.
   */
  private static boolean hasTwo(MovePlan plan, Range range, Predicate<ShardCopy> sound) {
    List<ShardCopy> own = range.copies().stream().filter(sound).toList();
    return own.size() == 2
        || (own.size() == 1
            && range.leaving().stream()
                .filter(sound)
                .filter(old -> Range.positionsOf(old).contains(range.positions()))
                .filter(old ->
                    !plan.member(old.node()).givesUpWork()
                        && !plan.member(own.getFirst().node()).givesUpWork())
                .anyMatch(old -> plan.canPair(old.node(), own.getFirst().node())));
  }

  /**
   * Replaces copies that are on a lost, draining or shunned node, on one that only votes, or on
   * their twin's machine.
   *
   * @param lost whether a node has been down for so long that it should not be waited for
   * @return whether some are left for later, because nodes are busy loading others
   */
  public static boolean replaceCopies(MovePlan plan, IntPredicate lost) {
    List<Range> ranges = new ArrayList<>(Range.of(plan.map()));
    ranges.removeIf(range -> misplaced(plan, range, lost).isEmpty());
    ranges.sort(Comparator.comparingLong(range -> range.runningCopies(plan.map())));
    boolean more = false;
    for (Range range : ranges) {
      more |= replace(plan, range, misplaced(plan, range, lost), lost);
    }
    return more;
  }

  private static List<ShardCopy> misplaced(MovePlan plan, Range range, IntPredicate lost) {
    List<ShardCopy> copies = range.copies();
    List<ShardCopy> bad =
        copies.stream()
            .filter(copy ->
                lost.test(copy.node())
                    || plan.member(copy.node()).givesUpWork()
                    || plan.map().onlyVotes(copy.node()))
            .toList();
    if (bad.isEmpty() && !plan.canPair(copies.get(0).node(), copies.get(1).node())) {
      bad = List.of(copies.get(0).live() ? copies.get(1) : copies.get(0));
    }
    // The twin must go too, if it shares a machine or a zone with every other node.
    boolean isTwinStranded =
        bad.size() == 1
            && !plan.canPair(
                copies.get(1 - copies.indexOf(bad.getFirst())).node(), MovePlan.NOBODY);
    return isTwinStranded ? copies : bad;
  }

  /** A copy that has not reported its size has had no state to give either, until just now. */
  private static boolean awaitsSize(MovePlan plan, Range range) {
    Loads.Disks disks = plan.loads.disks();
    return disks.awaitsReports()
        && range.runningCopies(plan.map(), disks.reporting()::contains) == 0;
  }

  private static boolean replace(
      MovePlan plan, Range range, List<ShardCopy> bad, IntPredicate lost) {
    // No log is trimmed until every first copy has a checkpoint, so those can simply start again.
    boolean founding =
        range.leaving().isEmpty()
            && range.copies().stream().allMatch(copy -> copy.founding() && !copy.live());
    if (!founding && (range.runningCopies(plan.map()) == 0 || awaitsSize(plan, range))) {
      return false;
    }
    Weight weight = plan.weightOf(range);
    int twin =
        range.copies().stream()
            .filter(copy -> !bad.contains(copy))
            .mapToInt(ShardCopy::node)
            .findAny()
            .orElse(MovePlan.NOBODY);
    for (ShardCopy copy : bad) {
      Set<Integer> homes = plan.homesFor(range, twin);
      Member home = plan.homeFor(weight, twin, homes);
      if (home == null) {
        return !homes.isEmpty();
      }
      plan.letGo(copy);
      plan.addCopy(range.positions(), weight, home.id(), twin, founding);
      plan.note(
          "%s shard %s from node %d on node %d"
              .formatted(
                  lost.test(copy.node()) ? "rebuild" : "replace",
                  range.name(),
                  copy.node(),
                  home.id()));
      twin = home.id();
    }
    return false;
  }
}
