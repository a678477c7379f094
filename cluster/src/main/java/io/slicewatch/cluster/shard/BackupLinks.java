package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Opens a node's links to and from each lane's backup before a failover needs them. Otherwise the
 * new primary of a large cluster would begin with two TLS handshakes for every node.
 */
final class BackupLinks {
  /** A new backup gets about 100 nodes a second, once the failover that made it one is over. */
  private static final long SPREAD_A_MEMBER_NS = Duration.ofMillis(10).toNanos();

  private static final long FIRST_NS = Duration.ofSeconds(3).toNanos();

  /** A firewall may forget a link that is idle for longer. */
  private static final long AGAIN_NS = Duration.ofSeconds(45).toNanos();

  private record Due(long epoch, long atNs) {}

  private final Context context;
  private final Map<Integer, Due> dueByLane = new HashMap<>();

  BackupLinks(Context context) {
    this.context = context;
  }

  /** Call this every second or so. */
  void keepOpen(ClusterMap map, LogChain lane) {
    long nowNs = context.monotonicNs();
    long epoch = lane.open().epoch();
    Due due = dueByLane.get(lane.id());
    if (due == null || due.epoch != epoch) {
      int turn = (context.self().node() + lane.id()) % map.members().size();
      dueByLane.put(lane.id(), new Due(epoch, nowNs + FIRST_NS + turn * SPREAD_A_MEMBER_NS));
    } else if (nowNs - due.atNs >= 0) {
      dueByLane.put(lane.id(), new Due(epoch, nowNs + AGAIN_NS));
      context.send(
          Address.log(lane.open().holders().getLast(), lane.id()), new FeedMessage.OpenLink());
    }
  }
}
