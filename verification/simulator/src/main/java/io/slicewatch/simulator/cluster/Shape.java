package io.slicewatch.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The size of a simulated cluster.
 *
 * @param machines nodes are dealt round these
 * @param memoryBytes each node's. Little memory makes shards spill
 * @param isCrowded whether each lane treats its sources as it would hundreds
 */
public record Shape(
    int nodes,
    int machines,
    int lanes,
    int shards,
    long memoryBytes,
    Duration sourceWait,
    boolean isCrowded) {
  /** Four nodes on four machines, with the product's usual wait for a silent source. */
  public static final Shape PLAIN = new Shape(4, 4, 2, 2, 1L << 30, Duration.ofSeconds(30));

  public Shape(
      int nodes, int machines, int lanes, int shards, long memoryBytes, Duration sourceWait) {
    this(nodes, machines, lanes, shards, memoryBytes, sourceWait, false);
  }

  public Shape crowdedIf(boolean condition) {
    return new Shape(nodes, machines, lanes, shards, memoryBytes, sourceWait, condition);
  }

  /** Picks a shape. With no size given it is small, to meet most faults for each second of CPU. */
  public static Shape random(RandomGenerator random, int size) {
    int small = List.of(2, 3, 3, 3, 4, 4, 5, 6).get(random.nextInt(8));
    int nodes = size == 0 ? small : size;
    return new Shape(
        nodes,
        random.nextInt(4) == 0 ? random.nextInt(1, nodes + 1) : nodes,
        random.nextInt(1, 4 + nodes / 16),
        random.nextInt(1, 4 + nodes / 8),
        random.nextInt(3) == 0 ? 1L << 30 : 1L << random.nextInt(14, 24),
        Duration.ofSeconds(random.nextInt(3) == 0 ? 30 : 6));
  }
}
