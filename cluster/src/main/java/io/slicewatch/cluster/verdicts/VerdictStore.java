package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;

/** The owner of the verdict log. */
public final class VerdictStore implements LogOwner {
  public VerdictStore(Context context, NodeServices services, ClusterMap map) {}

  @Override
  public void restore(byte[] head) {}

  @Override
  public void apply(long offset, byte[] entry) {}

  @Override
  public byte[] head() {
    return new byte[0];
  }

  @Override
  public void lead(Log log) {}

  @Override
  public void receive(Address from, Message message) {}

  @Override
  public void resign() {}
}
