package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Looks on both disks for the newest entry that a primary calls committed. */
public final class SyncedOnTwoDisks implements Network.Observer {
  private static final int SAMPLE_ONE_IN = 8;

  /** A move that was planned by an older map may take this long to land. */
  private static final Duration MOVE = Duration.ofSeconds(10);

  /** The holders of a log's open segment, and whether they could pair, zones included. */
  private record Holders(Set<Integer> nodes, boolean wereAllowed) {}

  private final SimulatedCluster cluster;
  private final IntPredicate hasBadDisk;
  private final Map<List<Member>, Long> endNsByMembers = new HashMap<>();
  private final Map<Integer, Holders> holdersByLog = new HashMap<>();
  private long beats;

  /**
   * @param hasBadDisk the nodes whose disks have been damaged, and so prove nothing
   */
  public SyncedOnTwoDisks(SimulatedCluster cluster, IntPredicate hasBadDisk) {
    this.cluster = cluster;
    this.hasBadDisk = hasBadDisk;
    follow(cluster.map());
    cluster.onNewMap(this::follow);
  }

  /**
   * A log may move into one zone only while no other is up. It may then stay until the recovery.
   */
  private void follow(ClusterMap map) {
    long nowNs = cluster.world().elapsedNs();
    endNsByMembers.replaceAll((_, endNs) -> Math.min(endNs, nowNs));
    endNsByMembers.values().removeIf(endNs -> endNs < nowNs - MOVE.toNanos());
    endNsByMembers.put(map.members(), Long.MAX_VALUE);
    for (LogChain log : map.logs()) {
      List<Integer> nodes = log.open().holders();
      boolean areAllowed =
          new Holders(Set.copyOf(nodes), true).equals(holdersByLog.get(log.id()))
              || endNsByMembers.keySet().stream()
                  .anyMatch(members -> new LogPlacement(members).pairAmong(nodes).isPresent());
      holdersByLog.put(log.id(), new Holders(Set.copyOf(nodes), areAllowed));
    }
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof LogMessage.Beat beat && beats++ % SAMPLE_ONE_IN == 0) {
      LogChain chain = cluster.map().findLog((int) from.id());
      long newest = beat.committed() - 1;
      if (chain != null
          && chain.open().epoch() == beat.epoch()
          && newest >= Math.max(chain.trimOffset(), chain.open().firstOffset())) {
        Invariant.SYNCED_ON_TWO_DISKS.require(
            new LogPlacement(
                    cluster.map().members().stream().map(node -> node.withZone("")).toList())
                .canPair(from.node(), to.node()),
            () -> "both copies of " + chain + " are on one machine");
        Invariant.SYNCED_ON_TWO_DISKS.require(
            new Holders(Set.of(from.node(), to.node()), true).equals(holdersByLog.get(chain.id())),
            () -> "both copies of " + chain + " were put in one zone, though two were up");
        chain.open().holders().forEach(node -> check(chain, node, newest));
      }
    }
  }

  private void check(LogChain chain, int node, long offset) {
    FakeDisk disk = cluster.world().host(node).disk();
    boolean synced =
        SyncedEntries.firstLacking(disk, chain.id(), chain.open().epoch(), offset) > offset;
    Invariant.SYNCED_ON_TWO_DISKS.require(
        synced || hasBadDisk.test(node),
        () ->
            "entry %d of log %d is committed, but not synced on node %d"
                .formatted(offset, chain.id(), node));
  }
}
