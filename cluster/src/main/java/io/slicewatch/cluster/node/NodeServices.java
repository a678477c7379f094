package io.slicewatch.cluster.node;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.engine.MemoryBudget;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.InputSources;

/**
 * What the agent gives to each actor that it starts, beside the current map.
 *
 * @param bootId random, and new each time that the node's process starts
 * @param memoryBytes the memory that the node must stay inside
 * @param sources the sources that the node's engines know
 * @param rowBudget the part of the memory that the node's engines share
 */
public record NodeServices(
    long bootId,
    ClusterClock clock,
    int cores,
    long memoryBytes,
    Programs programs,
    InputSources sources,
    MemoryBudget rowBudget) {
  /** What a node needs whatever its size: the JVM's own code and data, and network buffers. */
  private static final long FIXED_BYTES = 256 << 20;

  public NodeServices(
      long bootId, ClusterClock clock, int cores, long memoryBytes, Programs programs) {
    this(
        bootId,
        clock,
        cores,
        memoryBytes,
        programs,
        new InputSources(new Sources()),
        rowBudget(memoryBytes));
  }

  /** A quarter of the memory is the heap's, and the budget may be exceeded by an eighth. */
  private static MemoryBudget rowBudget(long memoryBytes) {
    return new MemoryBudget(Math.max(memoryBytes / 64, memoryBytes * 5 / 8 - FIXED_BYTES));
  }
}
