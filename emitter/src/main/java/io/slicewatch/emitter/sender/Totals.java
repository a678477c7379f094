package io.slicewatch.emitter.sender;

/**
 * What the cluster has answered for so far.
 *
 * @param accepted events that are durable on two nodes
 * @param dropped events that the emitter dropped, which are gaps
 * @param refused events that the cluster refused, which are gaps too
 */
public record Totals(long accepted, long dropped, long refused) {}
