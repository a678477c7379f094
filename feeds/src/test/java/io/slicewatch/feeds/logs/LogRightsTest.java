package io.slicewatch.feeds.logs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that the agent may not read, and files that it may and a link's owner may not. */
class LogRightsTest {
  private static final int CAPABILITIES_VERSION = 0x20080522;

  private final TailRig rig;

  LogRightsTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
    rig.pattern = "*/*.log";
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "ln -s ../../private/audit.log shop/a.log; chown -h 65534 shop/a.log, false",
    "ln -s ../private mine; chown -h 65534 mine, false",
    "ln -s ../../private/audit.log shop/a; ln -s a shop/a.log; chown -h 65534 shop/a, false",
    "ln -s ../../private/audit.log shop/a.log, true",
    "ln -s ../private mine; chown -h 65534 mine ../private/audit.log, true"
  })
  void aUsersLinkLeadsOnlyToWhatThatUserMayRead(String command, boolean isRead) throws IOException {
    assumeTrue(Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0));
    rig.run();
    rig.shell("mkdir shop; mkdir -m 700 ../private; touch ../private/audit.log; " + command);
    rig.write("../private/audit.log", rig.event("secret"));
    rig.write("shop/own.log", rig.event("own"));
    rig.run();

    assertThat(rig.keys()).contains("own").hasSize(isRead ? 2 : 1);
    assertThat(rig.gaps).hasSize(isRead ? 0 : 1);
    assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
  }

  @ParameterizedTest
  @CsvSource({
    "job/0.log, false, false",
    "job/0.log, true, false",
    "job/0.log, true, true",
    "job, false, false",
    "job, true, false",
    "job, true, true"
  })
  void whatMayNotBeReadIsWaitedForAndIsAGapIfItGoes(String hidden, boolean goes, boolean restarts)
      throws Exception {
    withoutRootsRights(() -> {
      rig.run();
      long writtenNs = rig.nowNs;
      rig.write("job/0.log", rig.event("hidden"));
      rig.write("shop/0.log", rig.event("open"));
      rig.shell("chmod 0 " + hidden);
      for (int step = 0; step < 30; step++) {
        rig.step();
      }
      assertThat(rig.keys()).containsExactly("open");
      assertThat(rig.promisedNs).isLessThan(writtenNs);

      if (restarts) {
        rig.close();
      }
      rig.shell(goes ? "chmod 700 job; rm -rf job" : "chmod 700 " + hidden);
      rig.run();

      assertThat(rig.keys()).hasSize(goes ? 1 : 2);
      assertThat(rig.gaps).hasSize(goes ? 1 : 0).allMatch(gap -> gap.has(writtenNs));
      assertThat(rig.promisedNs).isGreaterThan(writtenNs);
    });
  }

  /** The kernel tells only root and a file's owner whether it has a writer. */
  @ParameterizedTest
  @CsvSource({"rm shop/a.log, true", "mv shop/a.log shop/a.log.1, rm shop/a.log.1"})
  void anothersQuietLogIsKeptUntilItsSuccessorIsWritten(String first, String later)
      throws Exception {
    readsAQuietWritersLine(first + "; touch shop/a.log", later);
  }

  @Test
  void soIsOneThatHasNoSuccessor() throws Exception {
    readsAQuietWritersLine("rm shop/a.log", "true");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void itIsLetGoInTheEndAndThenEachLineIsAGap(boolean writes, boolean restarts) throws Exception {
    OutputStream writer = openAnothersLog();
    withoutRootsRights(() -> {
      try (writer) {
        rig.run();
        rig.shell("rm shop/a.log");
        rig.run();
        rig.pass(Duration.ofHours(2));
        rig.run();
        assertThat(rig.gaps).isEmpty();
        assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
        for (int line = 0; writes && line < 2; line++) {
          if (restarts) {
            rig.close();
          }
          idle();
          long writtenNs = rig.nowNs;
          writer.write(rig.event(line).getBytes(UTF_8));
          idle();
          assertThat(restarts ? rig.promisedNs < writtenNs : rig.gaps.getLast().has(writtenNs))
              .isTrue();
        }
      }
      rig.run();
      int gaps = rig.gaps.size();
      if (restarts) {
        rig.close();
      }
      idle();

      assertThat(rig.openFiles()).isEmpty();
      assertThat(rig.gaps).hasSize(writes && !restarts ? 2 : gaps);
      assertThat(rig.promisedNs == rig.nowNs - TailRig.DELAY.toNanos())
          .isEqualTo(!writes || !restarts);
    });
  }

  @Test
  void aLargeLogOfAJobThatHasEndedIsSoonLetGo() throws Exception {
    openAnothersLog().close();
    rig.shell("truncate -s 65M shop/a.log; echo >> shop/a.log");
    withoutRootsRights(() -> {
      rig.run();
      rig.shell("rm shop/a.log");
      idle();
      assertThat(rig.openFiles()).isEmpty();
      rig.close();
      idle();
    });

    assertThat(rig.gaps).isEmpty();
    assertThat(rig.promisedNs).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
  }

  private OutputStream openAnothersLog() throws IOException {
    assumeTrue(Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0));
    rig.write("shop/a.log", "starting\n");
    rig.shell("chown 65534 shop/a.log; chmod 644 shop/a.log");
    return Files.newOutputStream(rig.logs.resolve("shop/a.log"), APPEND);
  }

  private void readsAQuietWritersLine(String first, String later) throws Exception {
    try (OutputStream writer = openAnothersLog()) {
      withoutRootsRights(() -> {
        rig.run();
        rig.shell(first);
        idle();
        rig.shell(later);
        idle();
        writer.write(rig.event("quiet").getBytes(UTF_8));
        rig.run();
        rig.write("shop/a.log", rig.event("reopened"));
        idle();
      });
    }

    assertThat(rig.keys()).containsExactly("quiet", "reopened");
    assertThat(rig.openFiles()).containsExactly(rig.logs.resolve("shop/a.log"));
  }

  private void idle() throws IOException {
    rig.run();
    rig.pass(Duration.ofMinutes(6));
    rig.run();
  }

  /** Root may read anything, unless its thread has given up its capabilities. */
  private static void withoutRootsRights(TailRig.Action action) throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(() -> {
          dropCapabilities();
          action.run();
          return true;
        });
    Thread.ofPlatform().start(task);
    assertThat(task.get()).isTrue();
  }

  @SuppressWarnings("restricted") // Java has no such call.
  private static void dropCapabilities() {
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment header = arena.allocateFrom(JAVA_INT, CAPABILITIES_VERSION, 0);
      Object result =
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow("capset"),
                  FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
              .invoke(header, arena.allocate(JAVA_INT, 6));
      assertThat(result).isEqualTo(0);
    } catch (Throwable failure) {
      throw new AssertionError(failure);
    }
  }
}
