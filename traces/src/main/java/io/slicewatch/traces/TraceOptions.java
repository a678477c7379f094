package io.slicewatch.traces;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * How to read a trace that does not follow the usual layout.
 *
 * @param eventColumn the member or column that holds the event's type
 * @param timeUnit the unit of every time that is a number, or null to work it out for each
 * @param zone the zone of times that give none, or null to refuse them
 */
public record TraceOptions(
    String eventColumn,
    String timeColumn,
    String sourceColumn,
    Times.@Nullable Unit timeUnit,
    @Nullable ZoneId zone) {
  /** The usual layout. */
  public static final TraceOptions DEFAULT =
      new TraceOptions("event", "time", "source", null, null);
}
