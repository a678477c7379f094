package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntPredicate;

/** Looks on both disks for the newest entry that a primary calls committed. */
public final class SyncedOnTwoDisks implements Network.Observer {
  private static final int SAMPLE_ONE_IN = 8;

  private final SimulatedCluster cluster;
  private final IntPredicate hasBadDisk;
  private final SequencedSet<List<Member>> memberships = new LinkedHashSet<>();
  private long beats;

  /**
   * @param hasBadDisk the nodes whose disks have been damaged, and so prove nothing
   */
  public SyncedOnTwoDisks(SimulatedCluster cluster, IntPredicate hasBadDisk) {
    this.cluster = cluster;
    this.hasBadDisk = hasBadDisk;
    memberships.add(cluster.map().members());
    cluster.onNewMap(map -> memberships.addLast(map.members()));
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
        // Copies that one zone was left with take a while to move back, which the recovery checks.
        Invariant.SYNCED_ON_TWO_DISKS.require(
            memberships.reversed().stream()
                .anyMatch(nodes -> new LogPlacement(nodes).canPair(from.node(), to.node())),
            () -> "both copies of " + chain + " are in one zone, though two have always been up");
        chain.open().holders().forEach(node -> check(chain, node, newest));
      }
    }
  }

  private void check(LogChain chain, int node, long offset) {
    FakeDisk disk = cluster.world().host(node).disk();
    boolean synced =
        SyncedEntries.of(disk, chain.id(), chain.open().epoch(), offset).get((int) offset);
    Invariant.SYNCED_ON_TWO_DISKS.require(
        synced || hasBadDisk.test(node),
        () ->
            "entry %d of log %d is committed, but not synced on node %d"
                .formatted(offset, chain.id(), node));
  }
}
