package io.slicewatch.cluster.entries;

/**
 * A record that was not accepted: it came too late or too early, or its post was wrong.
 *
 * @param wasEvent false if the emitter had dropped it already, so that it counts as no refusal
 * @param isInTime whether no time at which it may have happened has been judged
 * @param placeNs its place in time, after the frontier of every rule that uses its type
 * @param originalNs when it happened, which is no later
 * @param earlyNs how much earlier than that it may truly have happened
 * @param lateNs and how much later
 * @param keys the values of its keys
 */
public record RefusedEvent(
    long sequence,
    boolean wasEvent,
    boolean isInTime,
    long placeNs,
    long originalNs,
    long earlyNs,
    long lateNs,
    int schemaIndex,
    byte[] keys) {}
