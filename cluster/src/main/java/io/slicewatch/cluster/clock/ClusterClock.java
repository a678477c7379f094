package io.slicewatch.cluster.clock;

/** A node's view of cluster time. Any of the node's actors may read it. */
public interface ClusterClock {
  /** Nanoseconds since the Unix epoch. Never goes back. */
  long nowNs();
}
