package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;

/** Stands between a node's shards and the lanes. The agent starts one on every node. */
public final class Dispatcher implements Actor {
  private static final long SERVICE_ID = 100;

  public Dispatcher(Context context, ClusterMap map) {}

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {}
}
