package io.slicewatch.emitter.sender;

/**
 * What the cluster has answered for so far.
 *
 * @param accepted events that are durable on two nodes
 * @param dropped events that the emitter dropped, which are gaps
 * @param refused events that the cluster refused, which are gaps too
 * @param malformedNotices how often the lane said that events were malformed. Those that lack a
 *     field which the rules need are gaps, though they count as accepted
 */
public record Totals(long accepted, long dropped, long refused, long malformedNotices) {}
