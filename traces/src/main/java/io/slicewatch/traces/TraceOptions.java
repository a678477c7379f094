package io.slicewatch.traces;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.ZoneId;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to read a trace that does not follow the usual layout.
 *
 * @param eventColumn the member or column that holds the event's type
 * @param sourceColumn may be {@link #NO_COLUMN}. Null stands for the member {@code source} in
 *     Slicewatch's own JSON, and for none in a table or a CloudEvent
 * @param afterColumn the same for the causal tag
 * @param lostColumn the same for the mark of a rehearsed drop
 * @param timeUnit the unit of every time that is a number, or null to work it out for each
 * @param zone the zone of times that give none, or null to refuse them
 * @param exactKeys whether a table's keys are taken as they are, even where they look damaged
 * @param keepsOrder true if even a file that is newest first is read first line first
 * @param eventsIn the member of each object that holds its events, or null if it is one itself
 * @param isDebezium true if each event is a {@link RowChange}
 * @param assumed what is stated of the changes' database. Nodes get only events, so it is not sent
 */
public record TraceOptions(
    String eventColumn,
    String timeColumn,
    @Nullable String sourceColumn,
    @Nullable String afterColumn,
    @Nullable String lostColumn,
    TimeParser.@Nullable Unit timeUnit,
    @Nullable ZoneId zone,
    boolean exactKeys,
    @Nullable Boolean keepsOrder,
    @Nullable String eventsIn,
    @Nullable Boolean isDebezium,
    @JsonIgnore @Nullable Set<Assumption> assumed) {
  /** In place of a name, says that no member or column is the source, the tag or the mark. */
  public static final String NO_COLUMN = "none";

  /** The usual layout. */
  public static final TraceOptions DEFAULT = new TraceOptions("event", "time", null, null, null);

  /** Options that name no column for tags or drops. */
  public TraceOptions(
      String eventColumn,
      String timeColumn,
      @Nullable String sourceColumn,
      TimeParser.@Nullable Unit timeUnit,
      @Nullable ZoneId zone) {
    this(eventColumn, timeColumn, sourceColumn, null, null, timeUnit, zone, false, null);
  }

  /** Options for events that nothing wraps. */
  public TraceOptions(
      String eventColumn,
      String timeColumn,
      @Nullable String sourceColumn,
      @Nullable String afterColumn,
      @Nullable String lostColumn,
      TimeParser.@Nullable Unit timeUnit,
      @Nullable ZoneId zone,
      boolean exactKeys,
      @Nullable Boolean keepsOrder) {
    this(
        eventColumn,
        timeColumn,
        sourceColumn,
        afterColumn,
        lostColumn,
        timeUnit,
        zone,
        exactKeys,
        keepsOrder,
        null,
        null,
        null);
  }

  @JsonIgnore
  @Override
  public Set<Assumption> assumed() {
    return Objects.requireNonNullElse(assumed, Set.of());
  }

  /** Whether the input must go through an {@link Unwrapper}. */
  public boolean wrapsEvents() {
    return eventsIn != null || Boolean.TRUE.equals(isDebezium);
  }

  @Nullable String columnFor(MemberMeaning meaning) {
    return switch (meaning) {
      case SOURCE -> sourceColumn;
      case AFTER -> afterColumn;
      case LOST -> lostColumn;
    };
  }
}
