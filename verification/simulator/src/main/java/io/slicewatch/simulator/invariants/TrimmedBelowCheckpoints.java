package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.Network;
import java.util.HashMap;
import java.util.Map;

/** Holds each new map's trim points against the checkpoints that the copies have reported. */
public final class TrimmedBelowCheckpoints implements Network.Observer {
  private record Reader(long copy, int lane) {}

  private final Map<Reader, Long> checkpointed = new HashMap<>();
  private final Map<Integer, Long> trimmed = new HashMap<>();

  public TrimmedBelowCheckpoints(SimulatedCluster cluster) {
    cluster.onNewMap(this::check);
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof CopyCheckpointed report) {
      report
          .offsets()
          .forEach((lane, offset) ->
              checkpointed.merge(new Reader(report.copy(), lane), offset, Math::max));
    }
  }

  /** Every range starts at some copy's first position, so those are the only ones to check. */
  private void check(ClusterMap map) {
    for (LogChain lane : map.lanes()) {
      for (ShardCopy start : map.shards()) {
        long position = start.firstPosition();
        long nodes =
            map.shards().stream()
                .filter(copy ->
                    new PositionRange(copy.firstPosition(), copy.lastPosition()).contains(position))
                .filter(copy ->
                    checkpointed.getOrDefault(new Reader(copy.id(), lane.id()), 0L)
                        >= lane.trimOffset())
                .map(ShardCopy::node)
                .distinct()
                .count();
        Invariant.TRIMMED_BELOW_CHECKPOINTS.require(
            nodes >= 2 || lane.trimOffset() <= trimmed.getOrDefault(lane.id(), 0L),
            () ->
                "lane %d is trimmed to %d, but position %x has checkpoints there on %d nodes: %s"
                    .formatted(lane.id(), lane.trimOffset(), position, nodes, map.shards()));
      }
      trimmed.put(lane.id(), lane.trimOffset());
    }
  }
}
