package io.slicewatch.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The error bound of the times that a command relays. */
final class TimeErrorOption {
  private static final Duration MOST = Duration.ofMillis(900);

  @Option(
      names = "--time-error",
      paramLabel = "DURATION",
      description =
          "How wrong the events' times may be, up to 900ms. 0 means exact. Default: 50ms.")
  String text = "50ms";

  Duration value() {
    Duration error = text.matches("0(ms|s)?") ? Duration.ZERO : Units.durationIn(text);
    if (error == null || error.compareTo(MOST) > 0) {
      throw CommandFailure.badInput(
          "--time-error is from 0 to 900ms, such as 50ms. The nodes' own skew is added to it, and over 1s every event is a gap");
    }
    return error;
  }
}
