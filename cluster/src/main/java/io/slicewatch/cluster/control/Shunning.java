package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.ControlMessage.Health;
import io.slicewatch.cluster.control.ControllerStatus.Wait;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the work off nodes that send heartbeats but cannot do it. One copy that cannot checkpoint
 * keeps every lane from being trimmed, so it would fill the healthy disks too.
 *
 * <p>A shunned node loses its copies, logs and vote as a lost one does, but only while the others
 * can hold two copies without it. Of the two ends of a failed link, one is shunned.
 */
final class Shunning {
  /** A report from before another node's pause ended is corrected within this many rounds. */
  private static final int ROUNDS_TO_BELIEVE = 4;

  private static final int ROUNDS_TO_FORGIVE = 15;

  private final int self;
  private final Liveness liveness;
  private final Map<Integer, Health> reports = new TreeMap<>();

  /** For how many rounds on end each node has had a trouble, or if negative, has had none. */
  private final Map<Integer, Integer> rounds = new HashMap<>();

  private Map<Integer, String> troubles = Map.of();
  private int roundsDeaf;

  Shunning(int self, Liveness liveness) {
    this.self = self;
    this.liveness = liveness;
  }

  void record(int node, Health health) {
    reports.put(node, health);
  }

  /**
   * Call this once a second.
   *
   * @param laggards the nodes whose copies keep the logs from being trimmed
   */
  ClusterMap review(ClusterMap before, Set<Integer> laggards) {
    reports.keySet().removeIf(node -> !before.isUp(node));
    rounds.keySet().removeIf(node -> before.member(node) == null);
    troubles = findTroubles(before, laggards);
    List<Member> unfit = new ArrayList<>();
    for (Member member : before.members()) {
      int last = rounds.getOrDefault(member.id(), 0);
      int now = troubles.containsKey(member.id()) ? Math.max(last, 0) + 1 : Math.min(last, 0) - 1;
      rounds.put(member.id(), Math.clamp(now, -ROUNDS_TO_FORGIVE, ROUNDS_TO_BELIEVE));
      if (member.shunned() ? now > -ROUNDS_TO_FORGIVE : now >= ROUNDS_TO_BELIEVE) {
        unfit.add(member);
      }
    }
    boolean shuns = !unfit.isEmpty() && canDoWithout(before, unfit);
    ClusterMap map = before;
    for (Member member : before.members()) {
      if (member.shunned() != (shuns && unfit.contains(member))) {
        map = map.with(member.withShunned(!member.shunned()));
      }
    }
    return map;
  }

  /**
   * A node that only the leader cannot hear is down for everyone. If the cluster cannot do without
   * it, this gives the first seat, and so the lead, to a voter that hears it. Call it once a
   * second.
   */
  ClusterMap giveWay(ClusterMap map) {
    VoterSeat successor =
        map.control().seats().stream()
            .filter(seat -> seat.node() != self && hearsADownNode(map, reports.get(seat.node())))
            .findFirst()
            .orElse(null);
    roundsDeaf = successor == null || canDoWithout(map, List.of()) ? 0 : roundsDeaf + 1;
    if (successor == null || roundsDeaf < ROUNDS_TO_BELIEVE) {
      return map;
    }
    roundsDeaf = 0;
    return map.withSeats(
        Stream.concat(Stream.of(successor), map.control().seats().stream()).distinct().toList());
  }

  private boolean hearsADownNode(ClusterMap map, @Nullable Health health) {
    return health != null
        && health.foundRunning().stream()
            .anyMatch(node -> !map.isUp(node) && !liveness.parted().contains(node));
  }

  List<Wait> waits(ClusterMap map) {
    List<Wait> waits = new ArrayList<>();
    for (Member member : map.members()) {
      String trouble = troubles.get(member.id());
      if (trouble != null
          && (member.shunned() || rounds.getOrDefault(member.id(), 0) >= ROUNDS_TO_BELIEVE)) {
        String outcome =
            member.shunned()
                ? ", so other nodes take its work"
                : ", and no other node can take its work";
        waits.add(
            new Wait(List.of(member.id()), "node " + member.id() + " " + trouble + outcome, ""));
      } else if (member.shunned() && member.up()) {
        waits.add(
            new Wait(
                List.of(member.id()),
                "node " + member.id() + " gets work again once it has stayed well",
                ""));
      }
    }
    return waits;
  }

  private Map<Integer, String> findTroubles(ClusterMap map, Set<Integer> laggards) {
    Map<Integer, String> found = new HashMap<>();
    Map<Integer, Set<Integer>> cuts = new TreeMap<>();
    laggards.forEach(node -> found.put(node, "has shards that do not checkpoint"));
    reports.forEach((node, health) -> {
      if (health.lacksRoom()) {
        found.put(node, "has no room on its disk");
      } else if (health.diskIsStuck()) {
        found.put(node, "cannot write to its disk");
      }
      for (int other : health.unreachable()) {
        if (liveness.heardLately(node) && liveness.heardLately(other)) {
          cuts.computeIfAbsent(node, _ -> new TreeSet<>()).add(other);
          cuts.computeIfAbsent(other, _ -> new TreeSet<>()).add(node);
        }
      }
    });
    // The leader hears both ends, and the end with more failed links is the likelier cause.
    Comparator<Integer> blame =
        Comparator.<Integer, Boolean>comparing(found::containsKey)
            .thenComparing(node ->
                canDoWithout(
                    map, map.members().stream().filter(member -> member.id() == node).toList()))
            .thenComparing(node -> isShunned(map.member(node)))
            .thenComparing(node -> node != self)
            .thenComparingInt(node -> cuts.getOrDefault(node, Set.of()).size())
            .thenComparingInt(node -> node);
    for (int node : cuts.keySet().stream().sorted(blame.reversed()).toList()) {
      List<Integer> others =
          cuts.getOrDefault(node, Set.of()).stream()
              .filter(other -> !found.containsKey(other))
              .toList();
      if (!others.isEmpty()) {
        found.putIfAbsent(node, "has lost its link to " + ControllerWaits.nodes(others));
      }
    }
    return found;
  }

  private boolean canDoWithout(ClusterMap map, List<Member> unfit) {
    List<Member> staying = Upkeep.staying(map);
    List<Integer> rest =
        staying.stream()
            .filter(node -> node.up() && !unfit.contains(node))
            .map(Member::id)
            .filter(node -> hasRoom(reports.get(node)))
            .toList();
    return LogPlacement.without(staying, unfit.stream().map(Member::id).toList())
        .pairAmong(rest)
        .isPresent();
  }

  private static boolean isShunned(@Nullable Member member) {
    return member != null && member.shunned();
  }

  /** Disks that fill together gain nothing from passing work around. */
  private static boolean hasRoom(@Nullable Health health) {
    return health == null || health.room().takesEvents();
  }
}
