package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.ControllerStatus.Wait;
import io.slicewatch.cluster.control.balance.Range;
import io.slicewatch.cluster.control.consensus.Impasse;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Says in words what the cluster is waiting for. */
final class Waits {
  private static final int MOST_NAMED = 12;

  private Waits() {}

  static Wait of(Impasse impasse) {
    if (!impasse.needsOperator()) {
      return new Wait(List.of(), "this node has not found the controller's leader yet", "");
    }
    String reason = "the controller waits for " + nodes(impasse.missing());
    if (!impasse.vouchingHelps()) {
      return new Wait(
          impasse.missing(),
          reason + ". Override it only if the missing voters are gone for good",
          impasse.missing().stream()
              .map(String::valueOf)
              .collect(Collectors.joining(" ", "slicewatch node override ", "")));
    }
    return new Wait(
        impasse.missing(),
        reason
            + ", because "
            + nodes(impasse.restarted())
            + " restarted and may have an old disk. Vouch for a disk only if you know it is not",
        impasse.restarted().stream()
            .map(node -> "slicewatch node vouch " + node)
            .collect(Collectors.joining("; ")));
  }

  static List<Wait> of(ClusterMap map, List<Integer> lanesAwaited, List<Integer> lowDisks) {
    List<Wait> waits = new ArrayList<>();
    List<Integer> available =
        map.members().stream().filter(Member::available).map(Member::id).toList();
    if (new LogPlacement(Upkeep.staying(map)).pairAmong(available).isEmpty()) {
      waits.add(new Wait(List.of(), "events need two nodes, on two machines if there are two", ""));
    }
    for (Member member : map.members()) {
      List<Integer> node = List.of(member.id());
      String name = "node " + member.id() + " (" + member.endpoint() + ")";
      if (member.draining()) {
        waits.add(new Wait(node, name + " is draining", ""));
      } else if (!member.up()) {
        String reason = name + " is down. Drain it if it is gone for good";
        waits.add(new Wait(node, reason, "slicewatch node drain " + member.id()));
      }
    }
    addShards(map, waits);
    if (!lowDisks.isEmpty()) {
      waits.add(new Wait(lowDisks, "balancing waits for disk space on " + nodes(lowDisks), ""));
    }
    long thin = map.logs().stream().filter(log -> lacksACopy(map, log)).count();
    if (thin > 0) {
      waits.add(new Wait(List.of(), thin + " logs have a part with fewer than two copies", ""));
    }
    if (!lanesAwaited.isEmpty()) {
      List<Integer> primaries =
          lanesAwaited.stream().map(lane -> map.log(lane).primary().node()).distinct().toList();
      waits.add(new Wait(primaries, "a change waits for the lanes on " + nodes(primaries), ""));
    }
    return waits;
  }

  private static void addShards(ClusterMap map, List<Wait> waits) {
    List<Range> ranges = Range.of(map);
    long single = ranges.stream().filter(range -> range.runningCopies(map) == 1).count();
    if (single > 0) {
      waits.add(new Wait(List.of(), single + " shards run without a twin", ""));
    }
    List<Integer> holders =
        ranges.stream()
            .filter(range -> range.runningCopies(map) == 0)
            .flatMap(range -> range.copies().stream())
            .map(ShardCopy::node)
            .filter(node -> !map.isUp(node))
            .distinct()
            .sorted()
            .toList();
    if (!holders.isEmpty()) {
      waits.add(new Wait(holders, "some shards have no copy left but on " + nodes(holders), ""));
    }
  }

  private static boolean lacksACopy(ClusterMap map, LogChain log) {
    return log.segments().stream()
        .anyMatch(segment -> segment.holders().stream().filter(map::isUp).count() < 2);
  }

  static String nodes(List<Integer> ids) {
    String named =
        ids.stream().limit(MOST_NAMED).map(String::valueOf).collect(Collectors.joining(", "));
    return (ids.size() == 1 ? "node " : "nodes ")
        + named
        + (ids.size() > MOST_NAMED ? ", ..." : "");
  }
}
