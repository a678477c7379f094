package io.slicewatch.traces;

/**
 * What a whole trace held.
 *
 * @param events all its lines but blank ones, lost and undeclared ones included
 * @param firstNs the earliest effective time, if there is an event
 * @param lastNs the latest effective time, if there is an event
 */
public record TraceSummary(
    long events, long lost, int sources, long firstNs, long lastNs, Ignored ignored) {}
