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

/** Shows and changes how many verdicts a running cluster keeps. */
@Command(
    name = "retention",
    description = {
      "Show or change how long verdicts are kept, and how much room they get.",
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
    if (change.isEmpty()) {
      JsonNode report = cluster.client().call("GET", "/v1/retention", null);
      Terminal.println(json ? report.toString() : describe(report));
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
