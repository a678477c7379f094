package io.slicewatch.emitter;

/**
 * What the cluster has answered for so far. The counts trail {@code emit} by one to three seconds.
 *
 * @param accepted events that are durable on two nodes
 * @param dropped events that {@code emit} dropped, which are gaps
 * @param refused events that the cluster refused, such as late ones, which are gaps too
 * @param clockErrorNs the most that cluster time could be off by, going by the latest round trip
 * @param problem what is keeping events from being accepted, or an empty string
 */
public record EmitterStats(
    long accepted, long dropped, long refused, long clockErrorNs, String problem) {}
