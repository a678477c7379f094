package io.slicewatch.traces;

import java.util.List;

/**
 * What a whole trace held.
 *
 * @param events all its lines but blank ones, lost and undeclared ones included
 * @param backwards lines that were moved up to the time of their source's line before
 * @param firstNs the earliest effective time, if there is an event
 * @param lastNs the latest effective time, if there is an event
 * @param notes what its reader should know about how it was read
 * @param missed where the trace itself shows that it may lack events of any type
 */
public record TraceSummary(
    long events,
    long lost,
    long backwards,
    long firstBackwardsLine,
    int sources,
    long firstNs,
    long lastNs,
    Ignored ignored,
    List<String> notes,
    List<Missed> missed) {
  /** A stretch of time, with both its ends. */
  public record Missed(long fromNs, long untilNs) {}
}
