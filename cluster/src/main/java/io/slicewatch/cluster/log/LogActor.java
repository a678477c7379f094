package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.util.function.Function;

/** A node's part in one log. */
public final class LogActor implements Actor {
  public LogActor(
      Context context,
      NodeServices services,
      ClusterMap map,
      int logId,
      Function<ClusterMap, LogOwner> owners) {}

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {}
}
