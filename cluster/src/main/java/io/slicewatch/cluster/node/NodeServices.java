package io.slicewatch.cluster.node;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.InputSources;

/**
 * What the agent gives to each actor that it starts, beside the current map.
 *
 * @param bootId random, and new each time that the node's process starts
 * @param memoryBytes the memory that the node must stay inside
 * @param sources the sources that the node's engines know
 */
public record NodeServices(
    long bootId,
    ClusterClock clock,
    int cores,
    long memoryBytes,
    Programs programs,
    InputSources sources) {

  public NodeServices(
      long bootId, ClusterClock clock, int cores, long memoryBytes, Programs programs) {
    this(bootId, clock, cores, memoryBytes, programs, new InputSources(new Sources()));
  }
}
