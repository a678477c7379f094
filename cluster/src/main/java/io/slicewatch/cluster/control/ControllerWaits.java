package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.ControllerStatus.Wait;
import io.slicewatch.cluster.control.balance.MovePlan;
import io.slicewatch.cluster.control.balance.Range;
import io.slicewatch.cluster.control.consensus.MissingQuorum;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says in words what the cluster is waiting for. */
final class ControllerWaits {
  private static final int MOST_NAMED = 12;

  private ControllerWaits() {}

  static Wait of(MissingQuorum missingQuorum) {
    if (!missingQuorum.needsOperator()) {
      return new Wait(List.of(), "this node has not found the controller's leader yet", "");
    }
    String reason = "the controller waits for " + nodes(missingQuorum.missing());
    if (!missingQuorum.vouchingHelps()) {
      return new Wait(
          missingQuorum.missing(),
          reason + ". Override it only if the missing voters are gone for good",
          missingQuorum.missing().stream()
              .map(String::valueOf)
              .collect(Collectors.joining(" ", "slicewatch node override ", "")));
    }
    return new Wait(
        missingQuorum.missing(),
        reason
            + ", because "
            + nodes(missingQuorum.restarted())
            + " restarted and may have an old disk. Unless you know that it is not, vouch with --restored",
        missingQuorum.restarted().stream()
            .map(node -> "slicewatch node vouch " + node)
            .collect(Collectors.joining("; ")));
  }

  /**
   * @param proven whether a copy has caught up and synced a checkpoint since its node last started
   */
  static List<Wait> of(
      ClusterMap map, List<Integer> lanesAwaited, List<Integer> lowDisks, LongPredicate proven) {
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
        String down =
            member.up() ? "" : ", and is down. Bring it back if it has the last copy of anything";
        waits.add(new Wait(node, name + " is draining" + down, ""));
      } else if (!member.up()) {
        String reason = name + " is down. Drain it if it is gone for good";
        waits.add(new Wait(node, reason, "slicewatch node drain " + member.id()));
      } else if (member.fitness() != Member.Fitness.FIT) {
        String why =
            member.fitness() == Member.Fitness.SLOW
                ? " answers slowly or loses packets"
                : " is stopping";
        waits.add(new Wait(node, name + why + ", so other nodes take its logs", ""));
      }
    }
    addShards(map, waits);
    addUnproven(map, proven, waits);
    if (!lowDisks.isEmpty()) {
      waits.add(new Wait(lowDisks, ControllerStatus.LOW_DISKS + nodes(lowDisks), ""));
    }
    LogPlacement placement = new LogPlacement(map.members());
    long together =
        Range.of(map).stream()
            .filter(range ->
                range
                    .runningHosts(map, proven)
                    .anyMatch(hosts -> hosts.size() > 1 && placement.pairAmong(hosts).isEmpty()))
            .count();
    if (together > 0) {
      boolean hasZones = map.members().stream().anyMatch(member -> !member.zone().isEmpty());
      String where = hasZones ? "in one zone" : "on one machine";
      waits.add(new Wait(List.of(), together + " shards have both twins " + where, ""));
    }
    long thin = map.logs().stream().filter(log -> lacksACopy(map, placement, log)).count();
    if (thin > 0) {
      waits.add(new Wait(List.of(), thin + " logs have a part with fewer than two copies", ""));
    }
    addLogsWithoutACopy(map, waits);
    if (!lanesAwaited.isEmpty()) {
      List<Integer> primaries =
          lanesAwaited.stream().map(lane -> map.log(lane).primary().node()).distinct().toList();
      waits.add(new Wait(primaries, "a change waits for the lanes on " + nodes(primaries), ""));
    }
    return waits;
  }

  private static void addLogsWithoutACopy(ClusterMap map, List<Wait> waits) {
    List<Integer> holders =
        map.logs().stream()
            .flatMap(log -> log.segments().stream())
            .map(Segment::holders)
            .filter(nodes -> nodes.size() >= 2 && nodes.stream().noneMatch(map::isUp))
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList();
    addLastCopies("logs", holders, waits);
  }

  private static void addLastCopies(String things, List<Integer> holders, List<Wait> waits) {
    if (!holders.isEmpty()) {
      String reason =
          "some %s have no copy left but on %s. Give those up only if their disks are gone for good"
              .formatted(things, nodes(holders));
      String ids = holders.stream().map(String::valueOf).collect(Collectors.joining(" "));
      waits.add(new Wait(holders, reason, "slicewatch node give-up " + ids));
    }
  }

  static Wait of(MovePlan.Shortage shortage) {
    String reason =
        "no disk can hold a new copy of shard %s: it needs %d MiB, and node %d has %d. Add disk or a node"
            .formatted(
                shortage.shard(),
                shortage.neededBytes() >> 20,
                shortage.node(),
                Math.max(0, shortage.roomBytes()) >> 20);
    return new Wait(List.of(shortage.node()), reason, "");
  }

  static Optional<Wait> ofKeptEvents(List<Integer> holders) {
    String reason = "kept events on " + nodes(holders) + " are getting their second copies";
    return holders.isEmpty() ? Optional.empty() : Optional.of(new Wait(holders, reason, ""));
  }

  static Wait ofParted(int node) {
    String reason =
        "node %d runs, but knows of decisions that an override left out. See 'Two controllers' in docs/reference/operations.md"
            .formatted(node);
    return new Wait(List.of(node), reason, "");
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
    addLastCopies("shards", holders, waits);
  }

  /**
   * A node that is back on an old or empty disk keeps its copies in the map, though it has none.
   */
  private static void addUnproven(ClusterMap map, LongPredicate proven, List<Wait> waits) {
    List<Integer> hosts =
        Range.of(map).stream()
            .filter(range -> range.runningCopies(map, proven) < 2)
            .flatMap(range -> Stream.concat(range.copies().stream(), range.leaving().stream()))
            .filter(copy -> copy.live() && map.isUp(copy.node()) && !proven.test(copy.id()))
            .map(ShardCopy::node)
            .distinct()
            .sorted()
            .toList();
    if (!hosts.isEmpty()) {
      waits.add(new Wait(hosts, "shards on " + nodes(hosts) + " are catching up", ""));
    }
  }

  private static boolean lacksACopy(ClusterMap map, LogPlacement placement, LogChain log) {
    return log.segments().stream()
        .filter(segment -> !segment.isLost())
        .map(segment -> segment.holders().stream().filter(map::isUp).toList())
        .anyMatch(holders -> placement.pairAmong(holders).isEmpty());
  }

  static String nodes(List<Integer> ids) {
    String named =
        ids.stream().limit(MOST_NAMED).map(String::valueOf).collect(Collectors.joining(", "));
    return (ids.size() == 1 ? "node " : "nodes ")
        + named
        + (ids.size() > MOST_NAMED ? ", ..." : "");
  }
}
