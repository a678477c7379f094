package io.slicewatch.server.api;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.Voters;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Whether a node can be stopped now, with no pause in alerts and nothing left without a running
 * copy. Trouble with nodes that share nothing with it does not count.
 *
 * @param reasons why not
 */
record StopCheck(boolean safe, List<String> reasons) {
  static StopCheck of(Survey survey, int node) {
    ClusterMap map = survey.map();
    ControllerStatus controller = survey.controller();
    if (controller == null || controller.leader() == ControllerStatus.NO_LEADER) {
      return new StopCheck(false, List.of("the controller has no leader"));
    } else if (survey.view().notReady() != null) {
      return new StopCheck(false, List.of(survey.view().notReady()));
    } else if (map.member(node) == null) {
      return new StopCheck(true, List.of());
    }
    List<String> reasons = new ArrayList<>();
    if (!LogPlacement.canDoWithout(map.members(), List.of(node))) {
      reasons.add("no two other nodes could hold the logs");
    }
    if (!Voters.canDoWithout(map, node)) {
      reasons.add("the controller would be left without most of its voters");
    }
    Set<Integer> partners = new TreeSet<>(map.voters().contains(node) ? map.voters() : List.of());
    for (LogChain log : map.logs()) {
      if (log.segments().stream().anyMatch(segment -> segment.involves(node))) {
        log.segments().forEach(segment -> partners.addAll(segment.holders()));
        addLog(reasons, survey, log, node);
      }
    }
    LeadingCopies leading = survey.leadingCopies();
    for (ShardCopy copy : map.shards().stream().filter(each -> each.node() == node).toList()) {
      List<ShardCopy> others =
          map.shards().stream()
              .filter(other -> other.node() != node && StatusWaits.overlap(copy, other))
              .toList();
      others.forEach(other -> partners.add(other.node()));
      if (others.stream().anyMatch(other -> !other.live()) || others.isEmpty()) {
        reasons.add("the twin of shard " + copy.id() + " is being made");
      }
      long trailNs = others.stream().mapToLong(leading::trailNs).min().orElse(0);
      if (trailNs > 0) {
        reasons.add(
            "the twin of shard %d is %d s behind it"
                .formatted(copy.id(), TimeUnit.NANOSECONDS.toSeconds(trailNs)));
      }
    }
    partners.remove(node);
    StatusWaits.of(survey, List.of(), List.of()).stream()
        .filter(wait -> !Collections.disjoint(wait.nodes(), partners) || survey.hearsOtherRelease())
        .filter(wait -> !wait.reason().startsWith(ControllerStatus.LOW_DISKS))
        .forEach(wait -> reasons.add(wait.reason()));
    return new StopCheck(reasons.isEmpty(), reasons.stream().distinct().toList());
  }

  private static void addLog(List<String> reasons, Survey survey, LogChain log, int node) {
    LaneStatus lane = survey.lanes().get(log.id());
    if (!log.candidates().stream().limit(2).toList().equals(log.open().holders())) {
      reasons.add(log.name() + " is moving");
    } else if (log.primary().node() == node && lane != null && !lane.isReadyToHandOver()) {
      reasons.add("the sources of " + log.name() + " are still connecting to its backup");
    }
  }
}
