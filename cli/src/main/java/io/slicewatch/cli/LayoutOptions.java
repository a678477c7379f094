package io.slicewatch.cli;

import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where records have their type, time and causal tag, for every command that reads them. */
class LayoutOptions {
  @Option(
      names = "--event-column",
      paramLabel = "NAME",
      description = "The column or member with the event's type. Default: event.")
  String eventColumn = TraceOptions.DEFAULT.eventColumn();

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      description =
          "The one with the time. Default: time, or else the time that Kafka or a container's runtime gave the record.")
  String timeColumn = TraceOptions.DEFAULT.timeColumn();

  @Option(
      names = "--time-unit",
      paramLabel = "s|ms|us|ns",
      description = "The unit of times that are numbers. Default: the one that gives 1990 to 2200.")
  TimeParser.@Nullable Unit timeUnit;

  // Takes times that name no zone. It is off because a guess would shift them by hours without a
  // word. Give it when you know the records' zone. See journal/switches.md.
  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone of times that give none, such as UTC. Default: refuse them.")
  @Nullable ZoneId zone;

  // Orders each record after its cause. It is off for tables and log files because those have
  // ordinary data of that name. Give it when the column means this. See journal/saved-files.md.
  @Option(
      names = {"--after-column", "--tag-column"},
      paramLabel = "NAME",
      description =
          "The column or member with the causal tag, or none. Default: after, in Slicewatch's own JSON, but not in log files.")
  @Nullable String afterColumn;

  /** The same, for records that may also name their source, or rehearse a drop. */
  static final class WithSources extends LayoutOptions {
    // Keeps each source's rows in their order. It is off for tables because exports have ordinary
    // columns of that name. Give it when the column means this. See journal/saved-files.md.
    @Option(
        names = "--source-column",
        paramLabel = "NAME",
        description = "The same for the source, whose default is source.")
    @Nullable String sourceColumn;

    // Rehearses the marked rows as drops. It is off for tables because exports have ordinary
    // columns of that name. Give it when the column means this. See journal/saved-files.md.
    @Option(
        names = "--lost-column",
        paramLabel = "NAME",
        description = "The same for the mark of a drop, whose default is lost.")
    @Nullable String lostColumn;
  }
}
