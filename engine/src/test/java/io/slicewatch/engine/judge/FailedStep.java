package io.slicewatch.engine.judge;

/**
 * A step that fails in the trace's order.
 *
 * @param events how many of the slice's events the trace has up to this step, counting its own
 * @param time when it may truly have happened
 */
public record FailedStep(long events, boolean isDeadline, long stampNs, Range time) {}
