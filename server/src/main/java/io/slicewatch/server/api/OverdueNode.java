package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A node that has not accounted for its posts. That is logged as a series of closed gaps, but to an
 * operator it is one that is open.
 *
 * @param types those that clients post without promises
 */
record OverdueNode(int node, List<String> types, long sinceNs, long silentMs) {
  static List<OverdueNode> of(Collection<LaneStatus> lanes) {
    Map<Integer, OverdueNode> byId = new TreeMap<>();
    for (LaneStatus lane : lanes) {
      LaneStatus.UnaccountedPosts gap = lane.unaccounted();
      if (gap != null && !gap.types().isEmpty()) {
        long silentMs = Math.max(0, lane.nowNs() - gap.sinceNs()) / 1_000_000;
        lane.overdueNodes()
            .forEach(node ->
                byId.put(node, new OverdueNode(node, gap.types(), gap.sinceNs(), silentMs)));
      }
    }
    return List.copyOf(byId.values());
  }

  String name() {
    return "node " + node;
  }
}
