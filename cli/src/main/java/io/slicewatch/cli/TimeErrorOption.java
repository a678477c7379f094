package io.slicewatch.cli;

import io.slicewatch.wire.Protocol;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The error bound of the times that a command relays. */
final class TimeErrorOption {
  @Option(
      names = "--time-error",
      paramLabel = "DURATION",
      description = "How wrong the events' times may be, up to 1s. 0 means exact. Default: 50ms.")
  String text = "50ms";

  Duration value() {
    Duration error = text.matches("0(ms|s)?") ? Duration.ZERO : Units.durationIn(text);
    if (error == null || error.toNanos() > Protocol.MAX_ERROR_NS) {
      throw CommandFailure.badInput("--time-error is from 0 to 1s, such as 50ms");
    }
    return error;
  }
}
