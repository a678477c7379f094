package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Which file is which, and what becomes of those that are edited, moved or deleted. */
class LogFilesTest {
  private final TailRig rig;

  LogFilesTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{%2$s,%1$s}\n", "{%s,%s}\n"})
  void filesWhoseLinesStartOrEndAlikeAreNoCopies(String format) throws IOException {
    rig.run();
    int key = 0;
    for (String file : List.of("a.log", "b.log", "b.log", "c.log")) {
      String own = "\"event\":\"e\",\"time\":%d,\"k\":\"%d\"".formatted(rig.nowNs, key++);
      rig.write(file, format.formatted(own, "\"static\":\"" + "x".repeat(9000) + "\""));
    }
    rig.run();

    assertThat(rig.arrivals).hasSize(4).doesNotHaveDuplicates();
    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tail -n 2 a.log > ../t; cat ../t > a.log",
        "sed -i 's/\"e\",/\"e\", /' a.log",
        "sed -i.bak 1d a.log",
        "mv a.log a.log.1; tail -n 2 a.log.1 > a.log"
      })
  void theLinesOfARewrittenLogDoNotCountAgain(String command) throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1) + rig.event(2) + rig.event(3));
    rig.step();
    rig.shell(command);
    rig.write("a.log", rig.event(4));
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "2", "3", "4");
    assertThat(rig.gaps).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "GET /orders/{id} 200"         | 0
          7                              | 0
          "{\\"event\\":\\"e\\",\\"k"  | 1
          "{\\"event\\":\\"e\\",\\"n\\":\\"\\ud83d\\"}" | 1
          [{"event":"e"}]                | 1
          """)
  void plainTextInPlaceOfTheObjectWithTheTypeIsNoEvent(String message, int relayed)
      throws IOException {
    rig.eventColumn = "message.event";
    rig.run();
    rig.write("a.log", "{\"time\":%d,\"message\":%s}\n".formatted(rig.nowNs, message));
    rig.run();

    assertThat(rig.arrivals).hasSize(relayed);
  }

  @Test
  void twoWritersOfTheSameLinesAreAGapSinceTheyMayNotBeCopies() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.write("b.log", rig.event(1));
    rig.run();

    assertThat(rig.keys()).containsExactly("1");
    assertThat(rig.gaps).hasSize(1);
  }

  @Test
  void aCopyThatIsSlowlyMadeOfABusyLogRepeatsNothing() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(0));
    rig.run();
    rig.awaitTick();
    for (int key = 1, copied = 0; key <= 20; key++) {
      rig.write("a.log", rig.event(key));
      String all = Files.readString(rig.logs.resolve("a.log"));
      int end = Math.min(all.length(), copied + 70);
      rig.write("a.log.1", all.substring(copied, end));
      copied = end;
      rig.step();
    }

    assertThat(rig.keys()).hasSize(21).doesNotHaveDuplicates();
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void filesThatStartWithZerosAreNotTakenForOneAnother() throws IOException {
    rig.run();
    for (int round = 1; round <= 3; round++) {
      for (String file : List.of("a.log", "b.log")) {
        int hole = round * (file.equals("a.log") ? 90_000 : 900);
        Files.writeString(rig.logs.resolve(file), "\0".repeat(hole) + rig.event(file + round));
      }
      rig.run();
    }

    assertThat(rig.keys()).hasSize(6).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLogThatIsWrittenAndCompressedUnseenIsAGap(boolean wasThere) throws IOException {
    rig.write(wasThere ? "a.log" : "b.log", "");
    rig.run();
    rig.close();
    long writtenNs = rig.nowNs;
    rig.write("a.log", rig.event(1));
    rig.logrotate("a.log", "rotate 3", "create", "compress");
    rig.run();

    assertThat(rig.gaps).singleElement().matches(gap -> gap.has(writtenNs));
  }

  @ParameterizedTest
  @CsvSource({
    "worker.1.log, worker.1.log.1",
    "app.log, app-7.log",
    "app.log, app.log.2027-01-10.0123456789.tmp"
  })
  void aRenameThatOnlyAddsANumberOrADateLosesNoLine(String log, String rotated) throws IOException {
    rig.run();
    String ofTheSameTime = rig.event(2);
    rig.write(log, rig.event(1));
    var _ = rig.step();
    Files.move(rig.logs.resolve(log), rig.logs.resolve(rotated));
    rig.write(log, ofTheSameTime);
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void aLaterLogOfTheSameNameDoesNotAccountForAnArchive() throws IOException {
    rig.run();
    rig.close();
    long writtenNs = rig.nowNs;
    rig.write("a.log", rig.event(1));
    rig.shell("gzip a.log");
    rig.write("a.log", rig.event(2));
    rig.run();

    assertThat(rig.gaps).singleElement().matches(gap -> gap.has(writtenNs));
  }

  /** A listing misses a file that is renamed while it runs. */
  @Test
  void anArchiveThatOneListingMissesIsNotNewToTheNext() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.run();
    rig.logrotate("a.log", "rotate 3", "create", "compress");
    rig.run();
    Path hidden = Files.move(rig.logs.resolve("a.log.1.gz"), rig.logs.resolve("hidden"));
    var _ = rig.step();
    Files.move(hidden, rig.logs.resolve("a.log.2.gz"));
    rig.run();

    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void anIdleRotatedFileIsClosedAndMayBeCompressedUnseen() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.logrotate("a.log", "rotate 3", "create", "compress", "delaycompress");
    rig.run();
    rig.pass(Duration.ofMinutes(6));
    rig.run();
    assertThat(rig.openFiles()).containsExactly(rig.logs.resolve("a.log"));

    rig.write("a.log.1", rig.event(2));
    rig.run();
    rig.pass(Duration.ofMinutes(6));
    rig.run();
    rig.close();
    rig.write("a.log", rig.event(3));
    rig.logrotate("a.log", "rotate 3", "create", "compress", "delaycompress");
    rig.write("a.log", rig.event(4));
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void theMarksOfIdleRotatedFilesAreNotWrittenWithEachBatch() throws IOException {
    for (int number = 1; number <= 200; number++) {
      rig.write("a.log." + number, rig.event(number));
    }
    rig.run();
    rig.pass(Duration.ofMinutes(6));
    rig.write("a.log", rig.event("before"));
    rig.run();
    rig.write("a.log", rig.event("again"));
    rig.run();
    List<Path> written = FilePatterns.entriesOf(rig.state);
    rig.write("a.log", rig.event("after"));
    rig.run();

    assertThat(FilePatterns.entriesOf(rig.state)).isEqualTo(written);
    assertThat(Files.size(rig.state.resolve("marks.json"))).isLessThan(5000);
  }

  @Test
  void aLogThatIsDeletedUnderItsWriterWhileTheAgentIsDownStaysAGap() throws IOException {
    losesNoLineOfAHiddenWriter("rm a.log; touch a.log");
  }

  @Test
  @KnownBug("N7406")
  void soDoesOneInWhosePlaceNoFileIsMade() throws IOException {
    losesNoLineOfAHiddenWriter("rm a.log");
  }

  private void losesNoLineOfAHiddenWriter(String deletion) throws IOException {
    rig.write("a.log", rig.event(0));
    rig.run();
    rig.close();
    try (OutputStream writer = Files.newOutputStream(rig.logs.resolve("a.log"), APPEND)) {
      rig.shell(deletion);
      rig.run();
      rig.pass(Duration.ofMinutes(1));
      long writtenNs = rig.nowNs;
      writer.write(rig.event(1).getBytes(UTF_8));
      rig.pass(Duration.ofMinutes(1));
      rig.run();

      assertThat(
              rig.promisedNs < writtenNs || rig.gaps.stream().anyMatch(gap -> gap.has(writtenNs)))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm shop/a.log", "rm shop/a.log; touch shop/a.log", "rm -r shop"})
  void aDeletedLogIsReadOnThroughItsWritersDescriptor(String deletion) throws IOException {
    rig.seesWriters = true;
    rig.pattern = "*/*.log";
    rig.write("shop/a.log", rig.event(0));
    rig.run();
    rig.close();
    try (OutputStream writer = Files.newOutputStream(rig.logs.resolve("shop/a.log"), APPEND)) {
      rig.shell(deletion);
      for (int key = 1; key <= 3; key++) {
        writer.write(rig.event(key).getBytes(UTF_8));
        rig.close();
        rig.run();
        rig.pass(Duration.ofMinutes(10));
        rig.run();
      }
    }
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "2", "3");
    assertThat(rig.gaps).isEmpty();
    assertThat(rig.openFiles()).noneMatch(path -> path.toString().endsWith("(deleted)"));
    assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedFolderDoesNotShowThatItsWriterHasEnded(boolean seesWriters) throws IOException {
    rig.seesWriters = seesWriters;
    rig.pattern = "*/*.log";
    rig.write("shop/a.log", "");
    rig.run();
    try (OutputStream _ = Files.newOutputStream(rig.logs.resolve("shop/a.log"), APPEND)) {
      rig.shell("rm -r shop");
      rig.run();
      rig.close();
    }
    long endedNs = rig.nowNs;
    rig.pass(Duration.ofMinutes(1));
    rig.run();

    assertThat(rig.promisedNs > endedNs).isEqualTo(seesWriters);
  }

  @Test
  void theHostsProcessesShowADeletedFile() throws IOException {
    Path file = rig.logs.resolve("a.log");
    try (OutputStream _ = Files.newOutputStream(file)) {
      String inode = String.valueOf(Files.getAttribute(file, "fileKey"));
      Files.delete(file);

      assertThat(DeletedFiles.ofTheHost().descriptors()).containsKey(inode);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleRotatedLogsThatLeaveAndComeBackAreNoNews(boolean restarts) throws IOException {
    rig.pattern = "*/*.log";
    rig.run();
    rig.write("shop/a.log", "");
    rig.run();
    for (int number = 1; number <= 60; number++) {
      rig.write("shop/a.log", rig.event(number));
      rig.move("shop/a.log", "shop/a.log." + number);
      var _ = rig.step();
    }
    rig.write("shop/a.log", "");
    for (int round = 0; round < 2; round++) {
      rig.run();
      rig.pass(Duration.ofMinutes(6));
    }
    rig.shell("mkdir ../away; mv shop/a.log.* ../away");
    rig.run();
    if (restarts) {
      rig.close();
    }
    rig.shell("mv ../away/* shop");
    rig.write("shop/a.log.1", rig.event(61));
    rig.run();

    assertThat(rig.keys()).hasSize(61).doesNotHaveDuplicates();
    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"job/0.log, job", "shop/job.log, shop/job.log"})
  void aLogThatComesAndGoesWhileTheAgentIsDownIsAGap(String log, String removed)
      throws IOException {
    rig.pattern = "*/*.log";
    rig.write("shop/a.log", "");
    rig.run();
    rig.close();
    long writtenNs = rig.nowNs;
    rig.write(log, rig.event(1));
    rig.write("shop/a.log", rig.event(2));
    rig.shell("rm -r " + removed);
    rig.run();

    assertThat(rig.gaps).singleElement().matches(gap -> gap.has(writtenNs));
  }

  @Test
  void anOldLogThatIsUnpackedIsNoNews() throws IOException {
    rig.write("a.log.2", rig.event("old"));
    rig.write("a.log", "");
    rig.shell("gzip a.log.2");
    rig.pass(Duration.ofDays(1));
    rig.run();
    rig.shell("gunzip a.log.2.gz");
    rig.run();
    rig.shell("gzip a.log.2");
    rig.run();

    assertThat(rig.arrivals).isEmpty();
    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatComesAndGoesInAnOutageOfTheClusterIsReadOrElseAGap(boolean isKilled)
      throws IOException {
    rig.run();
    rig.stepInAnOutage(() -> {
      rig.write("job.log", rig.event(1));
      rig.watch();
      Files.delete(rig.logs.resolve("job.log"));
      rig.watch();
      if (isKilled) {
        throw new TailRig.Killed();
      }
    });
    rig.run();

    assertThat(rig.keys()).hasSize(isKilled ? 0 : 1);
    assertThat(rig.gaps).hasSize(isKilled ? 1 : 0);
    assertThat(rig.openFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgentThatFirstStartsInAnOutageReadsAllFromThenOn(boolean isKilled) throws IOException {
    rig.write("a.log", rig.event("before"));
    rig.stepInAnOutage(() -> {
      rig.write("a.log", rig.event(1));
      rig.pass(Duration.ofSeconds(20));
      if (isKilled) {
        throw new TailRig.Killed();
      }
    });
    rig.run();

    assertThat(rig.keys()).containsExactly("1");
    assertThat(rig.arrivals).allMatch(each -> each.timeNs() > each.promisedNs());
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void thePastIsAGapOnlyForTheTypesAndTimesOfItsLines() throws IOException {
    rig.isFresh = false;
    long firstNs = rig.nowNs;
    rig.write("a.log", "starting\n{\"level\":1}\n" + rig.event(1));
    rig.pass(Duration.ofMinutes(1));
    long lastNs = rig.nowNs;
    rig.write("a.log", rig.event(2));
    rig.write("b.log", "only text\n");
    rig.pass(Duration.ofHours(1));
    rig.run();

    assertThat(rig.gaps).containsExactly(new TailRig.Gap(firstNs, lastNs, "e"));
  }

  @Test
  void aPastThatCannotBeReadIsAGapAtTheStart() throws IOException {
    rig.isFresh = false;
    rig.write("a.log.1.gz", "");
    long startNs = rig.nowNs;
    rig.run();

    assertThat(rig.gaps)
        .singleElement()
        .matches(gap -> gap.fromNs() >= startNs && gap.spelling() == null);
  }

  @Test
  void aDeletedLogThatIsStillWrittenHoldsARestartedAgentUntilItsWriterReopens() throws IOException {
    rig.write("a.log", "");
    rig.run();
    long lostNs;
    try (OutputStream writer = Files.newOutputStream(rig.logs.resolve("a.log"), APPEND)) {
      rig.shell("rm a.log; touch a.log");
      rig.run();
      writer.write(rig.event(1).getBytes(UTF_8));
      rig.run();
      rig.close();
      rig.run();
      rig.pass(Duration.ofMinutes(10));
      lostNs = rig.nowNs;
      writer.write(rig.event(2).getBytes(UTF_8));
      rig.run();
    }
    rig.write("a.log", rig.event(3));
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "3");
    assertThat(rig.gaps).singleElement().matches(gap -> gap.has(lostNs));
  }

  @Test
  void anotherWorkersLogIsNotTheSuccessorOfADeletedOne() throws IOException {
    rig.write("worker.1.log", "");
    rig.run();
    try (OutputStream writer = Files.newOutputStream(rig.logs.resolve("worker.1.log"), APPEND)) {
      rig.shell("rm worker.1.log");
      rig.write("worker.2.log", rig.event(1));
      rig.run();
      rig.close();
      rig.run();
      rig.pass(Duration.ofMinutes(1));
      long writtenNs = rig.nowNs;
      writer.write(rig.event(2).getBytes(UTF_8));
      rig.pass(Duration.ofMinutes(1));
      rig.run();

      assertThat(rig.promisedNs).isLessThan(writtenNs);
    }
  }

  @Test
  void aQuietLogWithAnOlderDateIsNotFinishedWhileItsWriterHasItOpen() throws IOException {
    Path older = rig.logs.resolve("job-2027-01-09.log");
    rig.run();
    rig.write("job-2027-01-09.log", rig.event(1));
    rig.shell("touch -d '1 minute ago' job-2027-01-09.log");
    try (OutputStream writer = Files.newOutputStream(older, APPEND)) {
      rig.write("job-2027-01-10.log", rig.event(2));
      rig.run();
      rig.pass(Duration.ofMinutes(6));
      rig.run();
      rig.close();
      long writtenNs = rig.nowNs;
      writer.write(rig.event(3).getBytes(UTF_8));
      Files.delete(older);
      rig.run();

      assertThat(rig.gaps).anyMatch(gap -> gap.has(writtenNs));
    }
  }

  @Test
  void norIsOneThatWasIdleBeforeTheAgentStarted() throws IOException {
    Path older = rig.logs.resolve("job-2027-01-09.log");
    rig.write("job-2027-01-09.log", rig.event(1));
    rig.shell("touch -d '10 minutes ago' job-2027-01-09.log");
    try (OutputStream writer = Files.newOutputStream(older, APPEND)) {
      rig.write("job-2027-01-10.log", rig.event(2));
      rig.run();
      rig.close();
      rig.run();
      writer.write(rig.event(3).getBytes(UTF_8));
    }
    rig.shell("gzip job-2027-01-09.log");
    rig.run();

    assertThat(rig.keys()).containsExactly("3");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aLogThatIsAppendedToItsRotatedFileCountsOnce(boolean isReadFirst, boolean isSeenBetween)
      throws IOException {
    rig.write("app.log", "");
    rig.run();
    String padding = "x".repeat(10_000);
    for (int round = 0, key = 0; round < 3; round++) {
      rig.pass(Duration.ofSeconds(5));
      rig.run();
      for (int line = 0; line < 200; line++) {
        rig.write("app.log", rig.event(key++ + padding));
      }
      while (isReadFirst && rig.step()) {}
      rig.shell("cat app.log >> app.log.2027-01-15");
      while (isSeenBetween && rig.step()) {}
      rig.shell(": > app.log");
      rig.run();
    }

    List<String> keys = rig.keys().stream().map(key -> key.replace(padding, "")).toList();
    assertThat(keys).doesNotHaveDuplicates().contains("0", "200", "400");
  }

  @Test
  void aNumberedLogThatStartsBesideABusyOneLosesNoLine() throws IOException {
    rig.write("app.log", "");
    rig.run();
    String ofTheSameTime = rig.event(2);
    rig.write("app.log", rig.event(1));
    var _ = rig.step();
    rig.write("app.1.log", ofTheSameTime);
    rig.run();

    assertThat(rig.keys()).containsExactlyInAnyOrder("1", "2");
    assertThat(rig.gaps).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "5, true", "0, false"})
  void aCopyOfALongEndOfALogRepeatsNothing(int ageSeconds, boolean stays) throws IOException {
    rig.write("app.log", "");
    rig.run();
    String padding = "x".repeat(10_000);
    for (int key = 0; key < 400; key++) {
      rig.write("app.log", rig.event(key + padding));
    }
    while (rig.step()) {}
    rig.pass(Duration.ofSeconds(ageSeconds));
    var _ = rig.step();
    rig.shell("tail -n 399 app.log > app.1.log" + (stays ? "" : "; : > app.log"));
    rig.run();

    assertThat(rig.keys().size()).isEqualTo(400);
  }

  @Test
  void aFileThatHasLeftItsFolderIsFollowedThroughARestartAndBack() throws IOException {
    rig.run();
    rig.write("a.log", rig.event(1));
    rig.run();
    rig.shell("mkdir old; mv a.log old/a.log.1");
    rig.run();
    rig.close();
    rig.write("old/a.log.1", rig.event(2));
    rig.run();
    rig.pass(Duration.ofMinutes(6));
    rig.run();
    rig.move("old/a.log.1", "a.log.1");
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "2");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void aLinksRotatedTargetIsReadOnceThoughTheLinkDangles() throws IOException {
    rig.write("pod/0.log", "");
    Files.createSymbolicLink(rig.logs.resolve("a.log"), Path.of("pod/../pod/0.log"));
    rig.run();
    rig.write("pod/0.log", rig.event(1));
    rig.move("pod/0.log", "pod/0.log.20270115-080001");
    rig.run();
    rig.write("pod/0.log", rig.event(2));
    for (int round = 0; round < 2; round++) {
      rig.run();
      rig.pass(Duration.ofMinutes(6));
    }

    assertThat(rig.keys()).containsExactly("1", "2");
    assertThat(rig.gaps).isEmpty();
  }

  @Test
  void neitherALoopOfLinksNorANameInAnotherEncodingStopsAnything() throws IOException {
    rig.run();
    rig.write("odd", rig.event(1));
    rig.shell("ln -s loop.log loop.log; mv odd \"$(printf 'r\\351sum\\351.log.1')\"");
    rig.run();
    rig.close();
    rig.write("a.log", rig.event(2));
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "2");
    assertThat(rig.gaps).isEmpty();
    assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
  }

  @Test
  void theMarksOfRelease040AreReadOnFrom() throws IOException {
    Path fixture = Path.of("src/test/log-marks/a32f0e7a");
    String marks = Files.readString(fixture.resolve("marks.json"));
    List<String> names = List.of("app.log", "app.log.1", "long.log");
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      Files.copy(fixture.resolve("logs").resolve(name), rig.logs.resolve(name));
      marks =
          marks.replace(
              "(dev=fe00,ino=%d)".formatted(2180268 + 2 * index), "<%d>".formatted(index));
    }
    for (int index = 0; index < names.size(); index++) {
      Object inode = Files.getAttribute(rig.logs.resolve(names.get(index)), "fileKey");
      marks = marks.replace("<%d>".formatted(index), String.valueOf(inode));
    }
    Files.writeString(
        Files.createDirectories(rig.state).resolve("marks.json"),
        marks.replace("/tmp/host/logs", rig.logs.toString()));
    JsonNode lane = JsonMapper.shared().readTree(fixture.resolve("lane.json"));
    rig.position = lane.path("position").asLong();
    rig.bookmark = lane.path("bookmark").asLong();
    rig.nowNs = lane.path("nowNs").asLong();
    for (String name : List.of("app.log", "app.log.1", "long.log", "empty.log")) {
      rig.write(name, rig.event(name));
    }
    rig.run();

    assertThat(rig.keys())
        .containsExactlyInAnyOrder("app.log", "app.log.1", "long.log", "empty.log");
    assertThat(rig.gaps).isEmpty();
  }
}
