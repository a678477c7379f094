package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.Reply;
import io.slicewatch.cluster.control.Request;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;

/** Follows the cluster map, and starts and stops the node's other actors. */
public final class NodeAgent implements Actor {
  private final Context context;
  private final NodeConfig config;

  public NodeAgent(Context context, NodeConfig config) {
    this.context = context;
    this.config = config;
  }

  @Override
  public void start() {
    context.setPeers(config.seeds());
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Request) {
      context.send(from, new Reply.Refused("this node has no map yet", true));
    }
  }
}
