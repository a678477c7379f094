package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.engine.Verdict;
import java.util.List;
import java.util.Set;

/** What a backlog may not have left behind, once it is worked off. */
public final class BeingBehind {
  /** Only the cluster's own shortages make these gaps. */
  private static final Set<String> SHORTAGES = Set.of("crowded", "abandoned");

  private BeingBehind() {}

  public static void check(ClusterMap map, List<Verdict> verdicts) {
    for (Change change : map.changes()) {
      Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
          change.suspended().values().stream().allMatch(Change.SUSPENDED_BY_OPERATOR::equals),
          () -> "a backlog suspended " + change.suspended());
    }
    for (Verdict verdict : verdicts) {
      Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
          verdict.gaps().stream().noneMatch(gap -> SHORTAGES.contains(gap.cause())),
          () -> "a backlog made a gap: " + verdict);
    }
  }
}
