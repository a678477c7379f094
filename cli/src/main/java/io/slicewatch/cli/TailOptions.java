package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.host.SourceHost;
import io.slicewatch.feeds.logs.TailSettings;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The agent's options for following log files. */
final class TailOptions {
  @Option(
      names = "--tail",
      paramLabel = "PATTERN",
      description =
          "Also follow the JSON log files that this names, such as '/var/log/shop/*.log'. Quote it.")
  List<String> patterns = List.of();

  @Option(
      names = "--max-delay",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description =
          "The longest that a line may take from its time to its file. Alerts wait as long. Required with --tail.")
  @Nullable Duration maxDelay;

  @Option(
      names = "--event-column",
      paramLabel = "NAME",
      description = "The member with a line's type. Default: event.")
  String eventColumn = TraceOptions.DEFAULT.eventColumn();

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      description =
          "The member with its time. Default: time, or else the time that a container's runtime gave it.")
  String timeColumn = TraceOptions.DEFAULT.timeColumn();

  @Option(
      names = "--after-column",
      paramLabel = "NAME",
      description = "The member with its causal tag. Default: none.")
  String afterColumn = TraceOptions.NO_COLUMN;

  @Option(
      names = "--time-unit",
      paramLabel = "s|ms|us|ns",
      description = "The unit of times that are numbers. Default: the one that gives 1990 to 2200.")
  TimeParser.@Nullable Unit timeUnit;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone of times that give none, such as UTC. Default: refuse them.")
  @Nullable ZoneId zone;

  @Mixin TimeErrorOption timeError;

  // Keeps other rules from waiting for the files. It is off because a type that is left out is not
  // waited for, and gives false violations. Use it when the rules also have events from elsewhere.
  // See journal/switches.md.
  @Option(
      names = "--types",
      paramLabel = "EVENT",
      split = ",",
      description = "The event types in the files. Only their rules wait for them. Default: all.")
  @Nullable List<String> types;

  // Keeps close lines of a file from racing. It is off because two threads may log in another order
  // than they acted. Use it if each file has one thread. See journal/log-files.md.
  @Option(
      names = "--one-producer",
      description = "Say that the lines of each file happened in its order.")
  boolean oneProducer;

  // Makes rules exact from the first start. It is off because an earlier line that does matter
  // would
  // then give a false violation. Use it if their keys are finished. See journal/log-files.md.
  @Option(
      names = "--fresh",
      description = "Say that the lines from before the first start do not matter: no gap.")
  boolean fresh;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "The source that stands for the files. Each agent needs its own. Default: logs@HOST.")
  @Nullable String name;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "Where offsets are kept. Default: slicewatch in $XDG_STATE_HOME, or in ~/.local/state.")
  @Nullable Path stateFolder;

  /** Null if no file is to be followed. */
  @Nullable TailSettings settings() {
    if (patterns.isEmpty()) {
      if (maxDelay != null || types != null || name != null) {
        throw CommandFailure.badInput("these options are about log files. Name those with --tail");
      }
      return null;
    } else if (maxDelay == null) {
      throw CommandFailure.badInput(
          "say with --max-delay how long a line may take from its time to its file, since a later"
              + " one can cause a false alert. Alerts wait as long. 1s suits a logger that writes each line at once");
    }
    String source =
        name != null ? name : "logs@" + SourceHost.OF_PROCESS.replaceFirst("/(pod|boot)/.*", "");
    String home =
        System.getenv()
            .getOrDefault("XDG_STATE_HOME", System.getProperty("user.home") + "/.local/state");
    return new TailSettings(
        source,
        patterns.stream()
            .map(each -> Path.of(each).toAbsolutePath().normalize().toString())
            .sorted()
            .toList(),
        (stateFolder != null ? stateFolder : Path.of(home, "slicewatch"))
            .resolve("tail-" + URLEncoder.encode(source, UTF_8)),
        new TraceOptions(
            eventColumn,
            timeColumn,
            oneProducer ? TailSettings.FILE_MEMBER : TraceOptions.NO_COLUMN,
            afterColumn,
            TraceOptions.NO_COLUMN,
            timeUnit,
            zone,
            false,
            null),
        types,
        maxDelay,
        timeError.value(),
        timeError.hasWholeSeconds,
        fresh);
  }
}
