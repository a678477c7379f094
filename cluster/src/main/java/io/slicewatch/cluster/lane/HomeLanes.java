package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Release;
import java.util.List;

/**
 * Chooses a lane by a name's hash, for posts and bridges. The choice must never change, so it is
 * among the lanes that the cluster began with.
 */
public final class HomeLanes {
  private HomeLanes() {}

  public static List<LogChain> all(ClusterMap map) {
    List<LogChain> lanes = map.lanes();
    return lanes.stream().filter(lane -> lane.fromNs() == lanes.getFirst().fromNs()).toList();
  }

  /** The lanes that run a {@link NodeWatch}. Those of release 0.3.0 cannot follow another. */
  static List<LogChain> watchers(ClusterMap map) {
    return map.level() < Release.THIRD_LEVEL ? all(map) : List.of(map.lanes().getFirst());
  }

  static LogChain of(ClusterMap map, long hash) {
    List<LogChain> lanes = all(map);
    return lanes.get(Math.floorMod(hash, lanes.size()));
  }
}
