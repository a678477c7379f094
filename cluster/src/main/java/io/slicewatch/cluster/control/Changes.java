package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.balance.Loads;
import io.slicewatch.cluster.control.balance.Plan;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command.LaneMarked;
import io.slicewatch.cluster.map.Command.LanePast;
import io.slicewatch.cluster.map.LogChain;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Takes a {@link Change} through its steps. What lanes have reported is kept only by the leader,
 * since they repeat it until the map moves on.
 */
final class Changes {
  private final Map<Integer, LaneMarked> marks = new TreeMap<>();
  private final Map<Integer, LanePast> pasts = new TreeMap<>();

  static boolean isPending(ClusterMap map) {
    return !map.changes().getLast().inForce();
  }

  /** Starts a change. No other may be pending. */
  static ClusterMap begin(ClusterMap map, Map<String, String> files, boolean fresh, int newLanes) {
    Change last = map.changes().getLast();
    int number = last.number() + 1;
    // Without lanes nothing was ever accepted, and nobody has to mark anything.
    return map.logs().isEmpty()
        ? map.with(new Change(number, files, fresh, last.effectiveNs() + 1, Set.of(), true))
        : map.with(new Change(number, files, fresh, Change.UNDECIDED, Set.of(), false))
            .withNewLanes(newLanes);
  }

  ClusterMap record(ClusterMap map, LaneMarked mark) {
    Change change = map.changes().getLast();
    if (change.number() != mark.change() || change.effectiveNs() != Change.UNDECIDED) {
      return map;
    }
    marks.put(mark.lane(), mark);
    if (!awaited(map).isEmpty()) {
      return map;
    }
    long greatestNs = marks.values().stream().mapToLong(LaneMarked::markNs).max().orElseThrow();
    long effectiveNs = Math.max(greatestNs, map.inForce().effectiveNs()) + 1;
    return map.with(
        new Change(
            change.number(), change.ruleFiles(), change.fresh(), effectiveNs, Set.of(), false));
  }

  ClusterMap record(ClusterMap map, LanePast past, Loads loads) {
    Change change = map.changes().getLast();
    if (change.number() != past.change()
        || change.inForce()
        || change.effectiveNs() == Change.UNDECIDED) {
      return map;
    }
    pasts.put(past.lane(), past);
    if (!awaited(map).isEmpty()) {
      return map;
    }
    Set<String> types = new TreeSet<>();
    pasts.values().forEach(each -> types.addAll(each.types()));
    Plan plan = new Plan(map, loads);
    for (int i = 0; i < map.control().newLanes(); i++) {
      plan.addLog(plan.map().lanes().size(), change.effectiveNs());
    }
    Change done =
        new Change(
            change.number(),
            change.ruleFiles(),
            change.fresh(),
            change.effectiveNs(),
            Collections.unmodifiableSet(types),
            true);
    return plan.map().with(done).withNewLanes(0);
  }

  /** The lanes whose part in the pending change's present step is missing. */
  List<Integer> awaited(ClusterMap map) {
    Change change = map.changes().getLast();
    if (change.inForce()) {
      return List.of();
    }
    marks.values().removeIf(mark -> mark.change() != change.number());
    pasts.values().removeIf(past -> past.change() != change.number());
    Set<Integer> heard = change.effectiveNs() == Change.UNDECIDED ? marks.keySet() : pasts.keySet();
    return map.lanes().stream().map(LogChain::id).filter(lane -> !heard.contains(lane)).toList();
  }
}
