package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;

/**
 * Decides which copy of a lane feeds a node. The backup feeds its own zone, whose shards would
 * otherwise get from another zone what has crossed into theirs already. It has to route every entry
 * a second time for that, so without zones only the primary feeds.
 */
public final class FeedZones {
  private FeedZones() {}

  public static Address feedOf(ClusterMap map, LogChain lane, int node) {
    int backup = lane.open().holders().getLast();
    return backupFeeds(map, lane) && zoneOf(map, backup).equals(zoneOf(map, node))
        ? Address.log(backup, lane.id())
        : lane.primary();
  }

  public static boolean backupFeeds(ClusterMap map, LogChain lane) {
    String zone = zoneOf(map, lane.open().holders().getLast());
    return !zone.isEmpty() && !zone.equals(zoneOf(map, lane.primary().node()));
  }

  /** Empty for a node that names none. */
  public static String zoneOf(ClusterMap map, int node) {
    Member member = map.member(node);
    return member == null ? "" : member.zone();
  }
}
