package io.slicewatch.cluster.map;

/**
 * A node of the cluster.
 *
 * @param endpoint its {@code host:port}, for HTTP, emitters and peers alike
 * @param machine equal for nodes that fail together
 * @param up whether the controller hears from it
 */
public record Member(
    int id, String endpoint, String machine, int cores, long memoryBytes, boolean up) {}
