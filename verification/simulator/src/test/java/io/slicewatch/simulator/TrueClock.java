package io.slicewatch.simulator;

import io.slicewatch.cluster.clock.ClusterClock;
import java.util.function.LongSupplier;

/** Cluster time that is always right, for a rig without a node's agent to keep it. */
public record TrueClock(LongSupplier trueTimeNs) implements ClusterClock {
  @Override
  public long nowNs() {
    return trueTimeNs.getAsLong();
  }

  @Override
  public long offsetNs() {
    throw new UnsupportedOperationException("this clock belongs to no machine");
  }
}
