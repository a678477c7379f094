package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;

/** One running copy of a range of positions. */
public final class Shard implements Actor {
  public Shard(Context context, NodeServices services, ClusterMap map, ShardCopy copy) {}

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {}
}
