package io.slicewatch.cluster.clock;

/** The cluster's time now, by a clock that ran on while this node was down. */
record Witness(long nowNs, long errorNs) {}
