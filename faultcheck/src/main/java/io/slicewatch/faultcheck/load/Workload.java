package io.slicewatch.faultcheck.load;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to record.
 *
 * @param sourceWait the cluster's setting, which a straggler outlasts once in a long enough run
 * @param settle how long the cluster gets to catch up after the load
 * @param shared whether the cluster may have served runs that did not finish
 * @param command the {@code slicewatch} command, if its {@code alerts} is to be a reader too
 */
public record Workload(
    long seed,
    Duration length,
    int eventsPerSecond,
    int sources,
    Duration sourceWait,
    Duration settle,
    boolean shared,
    @Nullable Path command) {
  /** Whether this source is one that rules are made to wait for. */
  public static boolean isSlowOnPurpose(String source) {
    return source.endsWith("-straggler") || source.contains("-vanishing");
  }
}
