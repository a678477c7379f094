package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.traces.ExactJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogRelayTest {
  private static final String WRITTEN = "2027-01-15T08:00:00.000000001Z";

  private final TailRig rig;

  LogRelayTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatCameBeforeTheFirstStartIsAGapUnlessItIsSaidNotToMatter(boolean isFresh)
      throws IOException {
    rig.isFresh = isFresh;
    rig.write("a.log", rig.event("old") + rig.event("half").substring(0, 9));
    rig.write("a.log.1", rig.event("older"));
    String rest = rig.event("half").substring(9);
    rig.step();
    rig.write("a.log", rest + rig.event("new"));
    rig.run();

    assertThat(rig.keys()).containsExactly("half", "new");
    assertThat(rig.gaps).hasSize(isFresh ? 0 : 1);
  }

  @Test
  void anOptionThatSeemsToBeWrongIsNamed() throws IOException {
    List<String> lines =
        List.of("{\"msg\":\"paid\"}\n", "{\"event\":\"paid\",\"ts\":1799056800}\n");
    rig.step();
    assertThat(rig.doubtOfOptions()).contains("--tail");
    for (String option : List.of("--event-column", "--time-column")) {
      rig.pass(Duration.ofSeconds(5));
      rig.write("a.log", option.equals("--event-column") ? lines.getFirst() : lines.getLast());
      rig.step();
      assertThat(rig.doubtOfOptions()).contains(option);
    }
    rig.write("a.log", rig.event(1));
    rig.step();
    assertThat(rig.doubtOfOptions()).isNull();
  }

  @Test
  void linesThatAreNoEventsAreCountedAndWhatMayBeLeftOfOneIsRelayed() throws IOException {
    rig.run();
    List<String> foreign =
        List.of(
            "Starting shop", "\tat Shop.pay(Shop.java:3)", "{'python': 1}", "{\"level\":1}", "[1]");
    List<String> broken =
        List.of(
            "{\"ti{\"event\":\"e\"}",
            "INFO {\"event\": \"e\"}",
            "{\"time\":17",
            "{\"event\":\"a\",\"event\":\"b\"}");
    rig.write(
        "a.log",
        "\uFEFF" + rig.event(1).replace("\n", "\r\n") + "\n" + String.join("\n", foreign) + "\n");
    rig.write("a.log", String.join("\n", broken) + "\n{\"event\":\"untimed\"}\n");
    rig.run();

    assertThat(rig.ignoredLines()).isEqualTo(foreign.size());
    assertThat(rig.keys())
        .startsWith("1")
        .containsSubsequence(broken)
        .endsWith("{\"time\":\"missing\",\"event\":\"untimed\"}")
        .hasSize(6);
  }

  @Test
  void eventsInUtf16AreNotTakenForOtherLines() throws IOException {
    rig.run();
    Files.writeString(rig.logs.resolve("a.log"), "\uFEFF" + rig.event(1), UTF_16LE);
    rig.run();

    assertThat(rig.arrivals).hasSize(1);
    assertThat(rig.ignoredLines()).isZero();
  }

  @Test
  void aHalfWrittenLineHoldsThePromiseAndIsGivenUpOnlyWhenItsWriterHas() throws IOException {
    rig.run();
    long writtenNs = rig.nowNs;
    rig.write("a.log", rig.event("torn").substring(0, 20));
    rig.run();
    rig.run();
    assertThat(rig.arrivals).isEmpty();

    rig.pass(Duration.ofSeconds(5));
    rig.run();
    rig.write("a.log", rig.event("next") + rig.event("unended").strip());
    rig.run();
    rig.pass(Duration.ofSeconds(5));
    rig.run();

    assertThat(rig.keys()).containsExactly(rig.event("torn").substring(0, 20), "next", "unended");
    assertThat(rig.arrivals.getFirst().promisedNs()).isLessThan(writtenNs);
    assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
  }

  @Test
  void containersLinesAreUnwrappedAndJoined() throws IOException {
    rig.run();
    String untimed = "{\"event\":\"e\",\"k\":\"";
    rig.write(
        "cri.log",
        WRITTEN
            + " stdout P "
            + untimed
            + "jo\n"
            + WRITTEN
            + " stderr F "
            + untimed
            + "between\"}\n");
    rig.write("docker.log", docker(untimed + "dock") + docker("er\"}\n") + docker("plain text\n"));
    rig.step();
    rig.close();
    rig.write("cri.log", WRITTEN + " stdout F ined\"}\n" + WRITTEN + " stdout F\n");
    rig.run();

    assertThat(rig.keys()).containsExactly("between", "docker", "joined");
    assertThat(rig.arrivals).allMatch(each -> each.timeNs() == 1_800_000_000_000_000_001L);
  }

  private static String docker(String text) {
    return "{\"log\":%s,\"stream\":\"stdout\",\"time\":\"%s\"}\n"
        .formatted(ExactJson.MAPPER.writeValueAsString(text), WRITTEN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log.%d", "app.log-2027011%d", "app-2027-01-1%d.0.log", "app.%d.log"})
  void aFileThatCameAndWasRotatedUnwatchedIsRead(String rotated) throws IOException {
    rig.pattern = "app.log";
    rig.run();
    rig.write("app.log", rig.event(1));
    rig.write("app-2.log", rig.event("of another program"));
    rig.run();
    rig.close();
    rig.write("app.log", rig.event(2));
    rig.move("app.log", rotated.formatted(2));
    rig.write("app.log", rig.event(3));
    rig.move("app.log", rotated.formatted(1));
    rig.write("app.log", rig.event(4));
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void aLinksTargetIsFollowedThroughItsRotation() throws IOException {
    rig.write("pod/0.log", "");
    Files.createSymbolicLink(rig.logs.resolve("app.log"), rig.logs.resolve("pod/0.log"));
    rig.run();
    rig.close();
    for (int key = 1; key <= 2; key++) {
      rig.write("pod/0.log", rig.event(key));
      rig.move("pod/0.log", "pod/0.log.20270115-08000" + key);
    }
    rig.write("pod/0.log", rig.event(3));
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2", "3");
    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatIsDeletedIsAGapOnlyIfNoAgentHadItOpen(boolean isDown) throws IOException {
    rig.write("a.log", rig.event(0));
    rig.run();
    if (isDown) {
      rig.close();
    }
    rig.write("a.log", rig.event(1));
    Files.delete(rig.logs.resolve("a.log"));
    rig.run();
    rig.close();
    rig.run();

    assertThat(rig.keys()).hasSize(isDown ? 0 : 1);
    assertThat(rig.gaps).hasSize(isDown ? 1 : 0);
  }

  @Test
  void aTruncationIsAGapAndItsCopyRepeatsNothing() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.run();
    rig.write("a.log", rig.event(2));
    Files.copy(rig.logs.resolve("a.log"), rig.logs.resolve("a.log.1"));
    Files.write(rig.logs.resolve("a.log"), new byte[0]);
    rig.pass(Duration.ofMillis(1));
    rig.write("a.log", rig.event(3) + rig.event(4) + rig.event(5));
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2", "3", "4", "5");
    assertThat(rig.gaps).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyFileThatWasWrittenAndTruncatedUnwatchedIsAGap(boolean isWritten) throws IOException {
    rig.write("a.log", "");
    Files.setLastModifiedTime(rig.logs.resolve("a.log"), FileTime.fromMillis(1000));
    rig.run();
    rig.close();
    if (isWritten) {
      rig.write("a.log", rig.event(1));
      Files.write(rig.logs.resolve("a.log"), new byte[0]);
    }
    rig.run();

    assertThat(rig.gaps).hasSize(isWritten ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.log.1", "a.log.1.gz", "a-2027-01-04.log"})
  void soIsOneThatWasWrittenAgainIfACopyShowsTheTruncation(String copy) throws IOException {
    rig.write("a.log", "");
    rig.run();
    rig.close();
    rig.write(copy, rig.event("copied"));
    // The file system's clock is coarse.
    while (Files.getAttribute(rig.logs.resolve(copy), "creationTime")
        .equals(Files.getAttribute(rig.logs.resolve("a.log"), "creationTime"))) {
      Files.delete(rig.logs.resolve(copy));
      rig.write(copy, rig.event("copied"));
    }
    rig.write("a.log", rig.event("after"));
    rig.run();

    assertThat(rig.keys()).contains("after");
    assertThat(rig.gaps).hasSize(1);
  }

  @Test
  void filesWithOneBannerAreNotTakenForCopies() throws IOException {
    rig.run();
    for (String file : List.of("a.log", "b.log")) {
      rig.write(file, "Welcome to the shop\n".repeat(100));
      rig.run();
      rig.write(file, rig.event(file));
      rig.run();
    }

    assertThat(rig.keys()).containsExactly("a.log", "b.log");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void afterARebootItGoesOnFromTheEndsAfterAGap() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.run();
    rig.close();
    long lostNs = rig.nowNs;
    rig.write("a.log", rig.event(2));
    rig.boot = "second";
    rig.run();
    rig.write("a.log", rig.event(3));
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "3");
    assertThat(rig.gaps)
        .singleElement()
        .matches(gap -> gap.fromNs() < lostNs && lostNs < gap.untilNs());
  }

  @ParameterizedTest
  @EnumSource
  void aBacklogOfSeveralFilesMakesPromisesAsItGoesAndBreaksNone(TailRig.Kill midway)
      throws IOException {
    rig.mostBytes = 300_000;
    rig.run();
    rig.close();
    long downNs = rig.nowNs;
    for (int second = 0; second < 20; second++) {
      rig.pass(Duration.ofSeconds(1));
      for (String file : List.of("a.log", "b.log")) {
        String prefix = file + second + "-";
        rig.write(
            file,
            IntStream.range(0, 2000)
                .mapToObj(n -> rig.event(prefix + n))
                .collect(Collectors.joining()));
      }
    }
    while (rig.arrivals.size() < 20_000) {
      rig.step();
    }
    rig.kill = midway;
    rig.run();

    assertThat(rig.gaps).isEmpty();
    assertThat(rig.keys()).hasSize(80_000).doesNotHaveDuplicates();
    assertThat(rig.arrivals).allMatch(each -> each.timeNs() > each.promisedNs());
    assertThat(rig.arrivals.get(60_000).promisedNs())
        .isGreaterThan(downNs + Duration.ofSeconds(10).toNanos());
  }

  @ParameterizedTest
  @ValueSource(ints = {200_000, 3_000_000})
  void aLineThatIsTooLongCostsNoOther(int length) throws IOException {
    rig.mostBytes = length == 200_000 ? 100_000 : rig.mostBytes;
    rig.run();
    rig.write("a.log", rig.event(1) + rig.event("x".repeat(length)) + rig.event(2));
    rig.run();

    assertThat(rig.keys()).hasSize(3).startsWith("1").endsWith("2");
  }

  @Test
  void aFileOfOneProducerIsItsLinesSource() throws IOException {
    rig.sourceColumn = TailSettings.FILE_MEMBER;
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.run();
    rig.close();
    rig.write("a.log", rig.event(2));
    rig.move("a.log", "a.log.1");
    rig.write("a.log", rig.event(3));
    rig.run();

    assertThat(
            rig.arrivals.stream()
                .map(each -> ExactJson.MAPPER.readTree(each.text()).path("@file").asString())
                .distinct())
        .hasSize(2)
        .allMatch(source -> source.contains("a.log#"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"**/a.log", "[a.log", ""})
  void aPatternThatNamesNoFilesIsRefused(String pattern) {
    rig.pattern = pattern;

    assertThatThrownBy(rig::step).isInstanceOf(IllegalArgumentException.class);
  }
}
