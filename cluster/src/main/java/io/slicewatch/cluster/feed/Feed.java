package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.lane.LaneEntries;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;

/** Serves a lane's log to the shards that subscribe to it. */
public final class Feed {
  public Feed(
      Context context,
      NodeServices services,
      ClusterMap map,
      int lane,
      Log log,
      LaneEntries entries) {}

  public void committed(long offset, byte[] entry) {}

  public void receive(Address from, Message message) {}

  public void close() {}

  public long takenFrontierNs() {
    return Long.MAX_VALUE;
  }
}
