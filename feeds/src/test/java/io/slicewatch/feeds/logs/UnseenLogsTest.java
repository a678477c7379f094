package io.slicewatch.feeds.logs;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that the agent has had no look at: those that come and go, and those that may be copies. */
class UnseenLogsTest {
  private final TailRig rig;

  UnseenLogsTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
    rig.pattern = "*/*.log";
    rig.write("shop/app.log", "");
    rig.run();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mkdir next; touch next/0.log", "touch shop.pid"})
  void aContainerThatComesAndGoesIsAGapWhateverElseChanges(String other) throws IOException {
    isAGap("job/0.log", "rm -r job; " + other);
  }

  @ParameterizedTest
  @ValueSource(strings = {"touch shop/app.pid", "ln -s ../nowhere shop/next.log"})
  void soIsALogBesideOthers(String other) throws IOException {
    isAGap("shop/job.log", "rm shop/job.log; " + other);
  }

  /** The rotation alone leaves the same folder, and must make no gap. */
  @Test
  @KnownBug("N8601")
  void evenIfOneOfThoseIsRotated() throws IOException {
    isAGap("shop/job.log", "rm shop/job.log; mv shop/app.log shop/app.log.1; touch shop/app.log");
  }

  @Test
  void theAgentsOwnStateIsNoSuchChange() throws IOException {
    rig.close();
    Files.createSymbolicLink(rig.logs.resolve("state"), rig.state);
    rig.run();
    rig.gaps.clear();
    for (int key = 0; key < 3; key++) {
      rig.awaitTick();
      rig.write("shop/app.log", rig.event(key));
      var _ = rig.step();
      rig.close();
    }
    rig.run();

    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv day1 day1.1; touch day1", "touch day2; ln -sf day2 now.log"})
  void norIsTheRotationOfALinksTarget(String rotation) throws IOException {
    rig.shell("cd shop; touch day1; ln -s day1 now.log");
    rig.run();
    rig.close();
    rig.shell("cd shop; " + rotation);
    rig.write("shop/now.log", rig.event(1));
    rig.run();

    assertThat(rig.keys()).containsExactly("1");
    assertThat(rig.gaps).isEmpty();
  }

  private void isAGap(String log, String then) throws IOException {
    rig.close();
    long writtenNs = rig.nowNs;
    rig.write(log, rig.event(1));
    rig.shell(then);
    rig.run();

    assertThat(rig.gaps).singleElement().matches(gap -> gap.has(writtenNs));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyLogOfRelease040IsAGapOnlyIfItHasChangedSince(boolean changes) throws IOException {
    rig.close();
    Path log = rig.logs.resolve("shop/app.log");
    Files.writeString(
        rig.state.resolve("marks.json"),
        """
        {"format":1,"boot":"first","patterns":["%s/*/*.log"],"saved":[{"position":%d,"number":%d,
        "marks":{"files":[{"id":"%s","path":"%s","source":"s","offset":0,"head":"","tailHash":0,
        "isFinished":false}],"former":[]}}]}
        """
            .formatted(
                rig.logs, rig.position, rig.bookmark, Files.getAttribute(log, "fileKey"), log));
    rig.shell(changes ? "echo x > shop/app.log; : > shop/app.log" : "true");
    rig.run();

    assertThat(rig.gaps).hasSize(changes ? 1 : 0);
  }

  @Test
  void aLineOfTheSameWholeSecondAsATruncatedOneIsInAGap() throws IOException {
    rig.close();
    rig.hasWholeSeconds = true;
    String sameSecond = rig.event(2);
    long happenedNs = rig.nowNs + 950_000_000;
    rig.write("shop/app.log", rig.event(1));
    var _ = rig.step();
    rig.shell(": > shop/app.log; echo starting > shop/app.log");
    while (rig.nowNs < happenedNs + 500_000_000) {
      var _ = rig.step();
    }
    rig.write("shop/app.log", sameSecond);
    rig.run();

    assertThat(rig.keys()).containsExactly("1");
    assertThat(rig.gaps).anyMatch(gap -> gap.has(happenedNs));
  }

  @Test
  void aLateFirstLineOfANumberedLogIsRelayed() throws IOException {
    rig.write("shop/app.log", rig.event(1));
    rig.run();
    String late = rig.event(2);
    rig.pass(Duration.ofSeconds(5));
    rig.write("shop/app.log", rig.event(3));
    rig.run();
    rig.write("shop/app.1.log", late);
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "3", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 196, 290})
  void anEditedCopyOfOldLinesIsNot(int firstLine) throws IOException {
    String padding = "x".repeat(10_000);
    for (int key = 1; key <= 300; key++) {
      rig.pass(Duration.ofMillis(100));
      rig.write("shop/app.log", rig.event(key + padding));
    }
    rig.run();
    rig.pass(Duration.ofSeconds(5));
    rig.run();
    rig.shell("sed -n '%d,$s/xx/y/p' shop/app.log > shop/app.1.log".formatted(firstLine));
    rig.run();

    assertThat(rig.arrivals.size()).isEqualTo(300);
    assertThat(rig.gaps).isEmpty();
  }
}
