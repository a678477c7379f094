package io.slicewatch.feeds.logs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnendedLinesTest {
  private final TailRig rig;

  UnendedLinesTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
    rig.run();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  private String cri(String stream, char tag, String text) {
    return "%s %s %c %s\n"
        .formatted(Instant.ofEpochSecond(0, rig.nowNs), stream, tag, text.strip());
  }

  private long heldNs() {
    return rig.nowNs - TailRig.DELAY.toNanos() - rig.promisedNs;
  }

  @Test
  void aProgressBarHoldsNothing() throws IOException {
    rig.write("0.log", cri("stderr", 'P', "loading"));
    for (int key = 1; key <= 30; key++) {
      rig.write("0.log", cri("stdout", 'F', rig.event(key)));
      rig.write("dots.log", ".");
      rig.step();

      assertThat(rig.arrivals).hasSize(key);
      assertThat(heldNs()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatMayBeAnEventHoldsThePromiseForTheDelayHoweverItsFileGrows(boolean isOfContainer)
      throws IOException {
    long begunNs = rig.nowNs;
    rig.write("0.log", isOfContainer ? cri("stderr", 'P', "{\"a\":") : "{\"a\":");
    for (int step = 0; step < 30; step++) {
      rig.write("0.log", isOfContainer ? cri("stdout", 'F', "GET /health") : "1");
      rig.step();
    }

    assertThat(rig.arrivals).singleElement().matches(broken -> broken.promisedNs() < begunNs);
    assertThat(heldNs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLineIsJoinedAcrossARotation(int when) throws IOException {
    String line = rig.event("joined");
    rig.write(
        "0.log",
        cri("stdout", 'F', "x".repeat(300_000)) + cri("stdout", 'P', line.substring(0, 20)));
    if (when > 0) {
      rig.step();
    }
    if (when > 1) {
      rig.close();
    }
    rig.move("0.log", "0.log.20270115-080000");
    rig.write("0.log", cri("stdout", 'F', line.substring(20)));
    rig.run();

    assertThat(rig.keys()).containsExactly("joined");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void aContainersLastPieceHasTheRuntimesTime() throws IOException {
    long writtenNs = rig.nowNs;
    rig.write("0.log", cri("stdout", 'P', "{\"event\":\"e\",\"k\":\"last\"}"));
    for (int step = 0; step < 20; step++) {
      rig.step();
    }

    assertThat(rig.keys()).containsExactly("last");
    assertThat(rig.arrivals.getFirst().timeNs()).isEqualTo(writtenNs);
    assertThat(rig.arrivals.getFirst().promisedNs()).isLessThan(writtenNs);
  }
}
