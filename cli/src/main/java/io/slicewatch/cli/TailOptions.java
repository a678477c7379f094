package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.host.SourceHost;
import io.slicewatch.feeds.logs.TailSettings;
import io.slicewatch.traces.TraceOptions;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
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

  @Mixin LayoutOptions columns = new LayoutOptions();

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
            columns.eventColumn,
            columns.timeColumn,
            oneProducer ? TailSettings.FILE_MEMBER : TraceOptions.NO_COLUMN,
            Objects.requireNonNullElse(columns.afterColumn, TraceOptions.NO_COLUMN),
            TraceOptions.NO_COLUMN,
            columns.timeUnit,
            columns.zone,
            false,
            null),
        types,
        maxDelay,
        timeError.value(),
        timeError.hasWholeSeconds,
        fresh);
  }
}
