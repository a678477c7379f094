package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.bytes;
import static io.slicewatch.cli.Terminal.count;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows and changes how many verdicts and events a running cluster keeps. */
@Command(
    name = "retention",
    description = {
      "Show or change how long verdicts and events are kept, and how much room they get.",
      "They never take more of a disk than they leave free."
    })
final class RetentionCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(
      names = "--keep-verdicts",
      paramLabel = "TIME",
      converter = Units.Age.class,
      description = "Drop the verdicts that are older than this.")
  @Nullable Duration age;

  // Bounds the verdict log below what the disk allows. It is off because no one size suits most
  // disks, and verdicts already give way to a full one. Set it where the disk is shared. See
  // journal/verdict-log.md, "Retention by size".
  @Option(
      names = "--max-size",
      paramLabel = "SIZE",
      description = "Drop the oldest beyond this size, such as 500m or 20g. 'none' undoes that.")
  @Nullable String size;

  // Kept events are what backtests run on. It is off because it doubles what lanes write, and
  // leaves
  // every field on disk for longer. Turn it on where rules are still written. See
  // journal/backtests.md.
  @Option(
      names = "--keep-events",
      paramLabel = "TIME",
      description =
          "Keep accepted events this long, for 'rules backtest' and 'events'. 'none' deletes them.")
  @Nullable String eventsAge;

  @Option(
      names = "--max-events-size",
      paramLabel = "SIZE",
      description = "Drop a node's oldest events beyond this size. It is 10g at first.")
  @Nullable String eventsSize;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public Integer call() {
    Map<String, Long> change = new HashMap<>();
    if (age != null) {
      change.put("age_ms", age.toMillis());
    }
    if (size != null) {
      change.put("max_bytes", size.equals("none") ? 0 : parse(size));
    }
    if (eventsAge != null) {
      change.put("events_age_ms", eventsAge.equals("none") ? 0 : parseAgeMs(eventsAge));
    }
    if (eventsSize != null) {
      if (Units.bytesIn(eventsSize) == 0) {
        throw CommandFailure.badInput("--max-events-size takes a size such as 500m or 20g");
      }
      change.put("events_max_bytes", Units.bytesIn(eventsSize));
    }
    if (change.isEmpty()) {
      JsonNode report = cluster.client().call("GET", "/v1/retention", null);
      Terminal.println(json ? report.toString() : describe(report) + "\n" + describeEvents(report));
    } else {
      cluster.client().order("/v1/retention", change);
    }
    return 0;
  }

  private static long parse(String size) {
    long bytes = Units.bytesIn(size);
    if (bytes == 0) {
      throw CommandFailure.badInput("--max-size takes a size such as 500m or 20g, or 'none'");
    }
    return bytes;
  }

  private static long parseAgeMs(String text) {
    Duration age = text.matches("[0-9]+") ? null : Units.durationIn(text);
    if (age == null) {
      throw CommandFailure.badInput("--keep-events takes a time such as 48h, or 'none'");
    }
    return age.toMillis();
  }

  private static String describeEvents(JsonNode report) {
    Duration age = Duration.ofMillis(report.path("events_age_ms").asLong(0));
    return age.isZero()
        ? "Events are not kept."
        : "Events are kept for %s, up to %s on each node. Stored now, on all nodes: %s."
            .formatted(
                Units.textOf(age),
                bytes(report.path("events_max_bytes")),
                bytes(report.path("events_bytes")));
  }

  private static String describe(JsonNode report) {
    Duration kept = Duration.ofMillis(report.path("age_ms").asLong());
    boolean isDays = kept.equals(Duration.ofDays(kept.toDays()));
    return "Verdicts are kept for %s, up to %s. The disks allow %s.%nStored now: %s, in %s."
        .formatted(
            isDays ? kept.toDays() + "d" : kept.toSeconds() + "s",
            report.has("max_bytes") ? bytes(report.path("max_bytes")) : "any size",
            bytes(report.path("disk_limit_bytes")),
            count(report.path("verdicts")),
            bytes(report.path("bytes")));
  }
}
