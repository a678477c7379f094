package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Release;
import java.util.List;

/**
 * Chooses a lane by a name's hash, for posts and bridges. The choice must never change once a lane
 * has kept something under a name. So it is among the lanes that the cluster had at its first post
 * or bridge.
 */
public final class HomeLanes {
  private HomeLanes() {}

  public static List<LogChain> all(ClusterMap map) {
    List<LogChain> lanes = map.lanes();
    return map.control().homeLanes() > 0
        ? lanes.subList(0, map.control().homeLanes())
        : lanes.stream().filter(lane -> lane.fromNs() == lanes.getFirst().fromNs()).toList();
  }

  /**
   * Whether a lane must leave posts and new bridges unanswered, since it may have told the
   * controller that it is nobody's home. A map that is older than the lane's marker cannot say.
   */
  static boolean mayChange(ClusterMap map, LaneState state) {
    int marked = state.frontier().change();
    boolean addsLanes = map.level() >= Release.FOURTH_LEVEL && map.control().newLanes() > 0;
    return !state.hasHadPosts()
        && marked > map.inForce().number()
        && (addsLanes || marked > map.changes().getLast().number());
  }

  /**
   * See {@link Command.LanePast}. A source's kind is not logged, but a bridge has its own times.
   */
  static boolean isNobodysHome(ClusterMap map, LaneState state) {
    return mayChange(map, state)
        && state.receipts().isEmpty()
        && state.sources().stream()
            .noneMatch(
                source -> source.ref() < 0 || source.info.ownTimes() || source.kind.hasHomeLane());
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
