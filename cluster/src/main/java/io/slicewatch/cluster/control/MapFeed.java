package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControlMessage.Leadership;
import io.slicewatch.cluster.control.ControlMessage.Pulse;
import io.slicewatch.cluster.control.ControlMessage.Push;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets committed maps to the nodes. Each difference is pushed at once, in a large cluster through
 * about the square root of its nodes, and whoever misses one catches up with its next heartbeat.
 */
final class MapFeed {
  private static final int DELTAS_KEPT = 64;
  private static final int PUSHED_DIRECTLY = 32;

  private final Context context;
  private final ArrayDeque<MapDelta> recent = new ArrayDeque<>();
  private ClusterMap map;
  private @Nullable PackedMap packed;

  MapFeed(Context context, ClusterMap map) {
    this.context = context;
    this.map = map;
  }

  ClusterMap map() {
    return map;
  }

  void committed(ClusterMap next, MapDelta delta, Leadership leadership) {
    map = next;
    packed = null;
    recent.add(delta);
    if (recent.size() > DELTAS_KEPT) {
      recent.remove();
    }
    push(leadership, delta);
  }

  /** With no delta, this only tells every node who leads. */
  void push(Leadership leadership, @Nullable MapDelta delta) {
    List<Integer> nodes =
        new ArrayList<>(map.members().stream().filter(Member::up).map(Member::id).toList());
    int group = nodes.size() <= PUSHED_DIRECTLY ? 1 : (int) Math.ceil(Math.sqrt(nodes.size()));
    // The relays change with each version, so that a dead one costs no node two in a row.
    Collections.rotate(nodes, (int) (map.version() % Math.max(1, nodes.size())));
    for (int first = 0; first < nodes.size(); first += group) {
      List<Integer> rest = nodes.subList(first + 1, Math.min(nodes.size(), first + group));
      Push push = new Push(leadership, map.version(), delta, List.copyOf(rest));
      context.send(Address.agent(nodes.get(first)), push);
    }
  }

  Pulse pulse(Leadership leadership, Heartbeat heartbeat, long clusterNs, boolean disksAreLow) {
    long theirVersion = heartbeat.mapVersion();
    long bootId = heartbeat.node().bootId();
    List<MapDelta> missed =
        recent.stream().dropWhile(d -> d.fromVersion() != theirVersion).toList();
    if (theirVersion >= map.version() || !missed.isEmpty()) {
      return new Pulse(
          leadership,
          bootId,
          heartbeat.sentNs(),
          context.monotonicNs(),
          clusterNs,
          disksAreLow,
          missed,
          null);
    }
    if (packed == null) {
      packed = PackedMap.of(map);
    }
    return new Pulse(
        leadership,
        bootId,
        heartbeat.sentNs(),
        context.monotonicNs(),
        clusterNs,
        disksAreLow,
        List.of(),
        packed);
  }
}
