package io.slicewatch.cluster.lane;

/**
 * A record that came too late or too early to keep its time.
 *
 * @param wasEvent false if the emitter had dropped it already, so that it counts as no refusal
 * @param placeNs its place in time, after the frontier of every rule that uses its type
 * @param originalNs when it happened, which is no later
 * @param earlyNs how much earlier than that it may truly have happened
 * @param lateNs and how much later
 * @param keys the values of its keys
 */
public record RefusedEvent(
    long sequence,
    boolean wasEvent,
    long placeNs,
    long originalNs,
    long earlyNs,
    long lateNs,
    int schemaIndex,
    byte[] keys) {}
