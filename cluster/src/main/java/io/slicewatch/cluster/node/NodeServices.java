package io.slicewatch.cluster.node;

import io.slicewatch.cluster.clock.ClusterClock;

/**
 * What the agent gives to each actor that it starts, beside the current map.
 *
 * @param bootId random, and new each time that the node's process starts
 * @param memoryBytes the memory that the node must stay inside
 */
public record NodeServices(
    long bootId, ClusterClock clock, int cores, long memoryBytes, Programs programs) {}
