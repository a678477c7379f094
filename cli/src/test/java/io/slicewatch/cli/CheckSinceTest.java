package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A capture comes 5 s after {@code check --since}, so its hold may lie before that. */
class CheckSinceTest {
  @TempDir Path folder;

  @Test
  void itIsASuspect() throws IOException {
    assertThat(check(1000).outIfOk()).contains("\"suspect\":true");
  }

  @Test
  void aTimeThatLeavesNoRoomForThePastIsRefused() throws IOException {
    Processes.Ended refused = check(0);

    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.err()).contains("--since is too early for rule held");
  }

  private Processes.Ended check(int since) throws IOException {
    Path rules =
        Files.writeString(
            folder.resolve("a.rules"),
            "event hold(id: key) event capture(id: key) rule held per id { expect capture only after hold within 1m }");
    Path events =
        Files.writeString(
            folder.resolve("a.csv"), "event,id,time\ncapture,a," + (since + 5) + "\n");
    return slicewatch(
        "check",
        rules.toString(),
        "--events=" + events,
        "--time-unit=s",
        "--since=" + since,
        "--json");
  }
}
