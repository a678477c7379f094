package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.SlewedClock;
import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControlMessage.Leadership;
import io.slicewatch.cluster.control.ControlMessage.Pulse;
import io.slicewatch.cluster.control.ControlMessage.Push;
import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Lineage;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets committed maps to the nodes. Each difference is pushed at once, in a large cluster through
 * relays, and whoever misses one catches up with its next heartbeat.
 *
 * <p>A group of nodes always has the same two relays. So a push needs no new connection, which
 * would cost a TLS handshake, and a dead relay delays nobody.
 */
final class MapFeed {
  private static final int DELTAS_KEPT = 64;

  /**
   * Each difference may have all the settings, and all that a node has missed go in one message.
   */
  private static final long VALUE_CHARS_KEPT = 2 << 20;

  private static final int PUSHED_DIRECTLY = 64;
  private static final int GROUP = 32;
  private static final int RELAYS = 2;
  private static final long WARM_NS = Duration.ofSeconds(10).toNanos();

  private final Context context;
  private final LongSupplier lapsedNs;
  private final ArrayDeque<MapDelta> recent = new ArrayDeque<>();
  private long valueChars;
  private long pushedNs;
  private ClusterMap map;
  private @Nullable PackedMap packed;

  MapFeed(Context context, ClusterMap map, LongSupplier lapsedNs) {
    this.context = context;
    this.lapsedNs = lapsedNs;
    this.map = map;
  }

  ClusterMap map() {
    return map;
  }

  void committed(ClusterMap next, MapDelta delta, Leadership leadership) {
    map = next;
    packed = null;
    recent.add(delta);
    valueChars += valueCharsOf(delta);
    while (recent.size() > DELTAS_KEPT || valueChars > VALUE_CHARS_KEPT) {
      valueChars -= valueCharsOf(recent.remove());
    }
    push(leadership, delta);
  }

  private static long valueCharsOf(MapDelta delta) {
    return delta.settings() == null ? 0 : delta.settings().valueChars();
  }

  /** With no delta, this only tells every node who leads. */
  void push(Leadership leadership, @Nullable MapDelta delta) {
    pushedNs = context.monotonicNs();
    int size = map.members().size() <= PUSHED_DIRECTLY ? 1 : GROUP;
    Map<Integer, List<Integer>> groups =
        map.members().stream()
            .filter(Member::up)
            .map(Member::id)
            .collect(Collectors.groupingBy(node -> node / size, TreeMap::new, Collectors.toList()));
    for (List<Integer> group : groups.values()) {
      int relays = Math.min(RELAYS, group.size());
      List<Integer> rest = List.copyOf(group.subList(relays, group.size()));
      Push push = new Push(leadership, ancestry(), context.wallNs(), delta, rest);
      group.subList(0, relays).forEach(relay -> context.send(Address.agent(relay), push));
    }
  }

  /** Call this once a second. The next push may be a failover's, which must find the links open. */
  void keepRelaysWarm(Leadership leadership) {
    if (map.members().size() > PUSHED_DIRECTLY && context.monotonicNs() - pushedNs >= WARM_NS) {
      push(leadership, null);
    }
  }

  /** A node that was long away, or is on an old disk, may know no member that still runs. */
  void callMissing(Leadership leadership) {
    map.members().stream()
        .filter(member -> !member.up())
        .forEach(member -> call(member.id(), leadership));
  }

  void call(int node, Leadership leadership) {
    context.send(
        Address.agent(node), new Push(leadership, ancestry(), context.wallNs(), null, List.of()));
  }

  /** Owns up to a lapse that is in no map yet, or those who overrode it would stand down. */
  private Ancestry ancestry() {
    Lineage lineage = map.control().lineage();
    long resumedNs = Math.max(lineage.resumedNs(), lapsedNs.getAsLong());
    return new Ancestry(lineage.resumedAt(resumedNs), map.version());
  }

  Pulse pulse(Leadership leadership, Heartbeat heartbeat, SlewedClock clock, boolean disksAreLow) {
    long theirVersion = heartbeat.mapVersion();
    long bootId = heartbeat.node().bootId();
    List<MapDelta> missed =
        heartbeat.ancestry().lineage().branch() == map.control().lineage().branch()
            ? recent.stream().dropWhile(d -> d.fromVersion() != theirVersion).toList()
            : List.of();
    boolean needsWholeMap = theirVersion < map.version() && missed.isEmpty();
    if (needsWholeMap && packed == null) {
      packed = PackedMap.of(map);
    }
    return new Pulse(
        leadership,
        map.ancestry(),
        bootId,
        heartbeat.sentNs(),
        context.monotonicNs(),
        clock.isSet() ? clock.nowNs() : 0,
        disksAreLow,
        missed,
        needsWholeMap ? packed : null,
        clock.pastSkews());
  }
}
