package io.slicewatch.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The error bound of the times that a command relays. */
final class TimeErrorOption {
  private static final Duration MOST = Duration.ofMillis(900);
  private static final Duration MOST_WITH_WHOLE_SECONDS = MOST.minusMillis(500);

  @Option(
      names = "--time-error",
      paramLabel = "DURATION",
      description =
          "How wrong the events' times may be, up to 900ms. 0 means exact. Default: 50ms.")
  String text = "50ms";

  // Keeps a deadline that was met from being blamed on a time that was cut. It is off because such
  // events race for a second. Use it if the times have no fractions. See journal/debezium.md.
  @Option(
      names = "--whole-seconds",
      description =
          "Say that times are cut to the second. Each is placed in the middle of that, and adds 0.5s to --time-error.")
  boolean hasWholeSeconds;

  Duration value() {
    Duration error = text.matches("0(ms|s)?") ? Duration.ZERO : Units.durationIn(text);
    if (error == null || error.compareTo(MOST) > 0) {
      throw CommandFailure.badInput(
          "--time-error is from 0 to 900ms, such as 50ms. The nodes' own skew is added to it, and over 1s every event is a gap");
    } else if (hasWholeSeconds && error.compareTo(MOST_WITH_WHOLE_SECONDS) > 0) {
      throw CommandFailure.badInput(
          "with --whole-seconds, which adds 500ms, --time-error is from 0 to 400ms");
    }
    return error;
  }
}
