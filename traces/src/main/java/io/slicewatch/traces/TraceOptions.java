package io.slicewatch.traces;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * How to read a trace that does not follow the usual layout.
 *
 * @param eventColumn the member or column that holds the event's type
 * @param sourceColumn null for the member {@code source} in JSON, and for none in a table
 * @param afterColumn the same for the causal tag
 * @param lostColumn the same for the mark of a rehearsed drop
 * @param timeUnit the unit of every time that is a number, or null to work it out for each
 * @param zone the zone of times that give none, or null to refuse them
 * @param exactKeys whether a table's keys are taken as they are, even where they look damaged
 */
public record TraceOptions(
    String eventColumn,
    String timeColumn,
    @Nullable String sourceColumn,
    @Nullable String afterColumn,
    @Nullable String lostColumn,
    Times.@Nullable Unit timeUnit,
    @Nullable ZoneId zone,
    boolean exactKeys) {
  /** The usual layout. */
  public static final TraceOptions DEFAULT = new TraceOptions("event", "time", null, null, null);

  /** Options that name no column for tags or drops. */
  public TraceOptions(
      String eventColumn,
      String timeColumn,
      @Nullable String sourceColumn,
      Times.@Nullable Unit timeUnit,
      @Nullable ZoneId zone) {
    this(eventColumn, timeColumn, sourceColumn, null, null, timeUnit, zone, false);
  }
}
