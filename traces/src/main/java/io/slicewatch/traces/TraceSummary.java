package io.slicewatch.traces;

/**
 * What a whole trace held.
 *
 * @param events all its lines but blank ones, lost and undeclared ones included
 * @param backwards lines that were moved up to the time of their source's line before
 * @param firstNs the earliest effective time, if there is an event
 * @param lastNs the latest effective time, if there is an event
 */
public record TraceSummary(
    long events,
    long lost,
    long backwards,
    long firstBackwardsLine,
    int sources,
    long firstNs,
    long lastNs,
    Ignored ignored) {}
