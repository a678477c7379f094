package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.Network;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** Checks that no log forgets a committed entry, and that a map's version has one meaning. */
public final class DecisionsStand implements Network.Observer {
  private record Progress(long epoch, long committed) {}

  private final Map<Long, Progress> logs = new HashMap<>();
  private final Map<Long, ClusterMap> maps = new HashMap<>();
  private final Set<ClusterMap> compared = Collections.newSetFromMap(new IdentityHashMap<>());

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof LogMessage.Append append) {
      logs.merge(
          from.id(), new Progress(append.epoch(), append.committed()), (a, b) -> later(from, a, b));
    } else if (message instanceof MapUpdate update && compared.add(update.map())) {
      ClusterMap map = update.map();
      ClusterMap first = maps.computeIfAbsent(map.version(), _ -> map);
      Invariant.RESTARTED_NODE_VOUCHES_FOR_NOTHING.require(
          first.logs().equals(map.logs()) && first.shards().equals(map.shards()),
          () -> "two maps have one version:\n" + first + "\n" + map);
    }
  }

  /** A deposed primary may lag behind its successor, but must never be ahead of it. */
  private static Progress later(Address log, Progress one, Progress other) {
    Progress older = one.epoch() <= other.epoch() ? one : other;
    Progress newer = one.epoch() <= other.epoch() ? other : one;
    Invariant.RESTARTED_NODE_VOUCHES_FOR_NOTHING.require(
        older.committed() <= newer.committed(),
        () -> "log %d went back from %s to %s".formatted(log.id(), older, newer));
    return newer;
  }
}
