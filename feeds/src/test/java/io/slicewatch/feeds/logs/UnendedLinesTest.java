package io.slicewatch.feeds.logs;

import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsExtendedWithZerosAndFilledInIsRead(boolean wasThereFirst) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(rig.logs.resolve("0.log").toFile(), "rw")) {
      log.setLength(4 << 20);
      log.write("starting\n".repeat(1000).getBytes(UTF_8));
      if (wasThereFirst) {
        rig.close();
        rig.shell("rm -r ../state");
        rig.position = RelayBatch.NO_POSITION;
      }
      for (int key = 1; key <= 3; key++) {
        rig.run();
        rig.pass(Duration.ofSeconds(5));
        rig.run();
        FileTime modified = Files.getLastModifiedTime(rig.logs.resolve("0.log"));
        log.write(rig.event(key).getBytes(UTF_8));
        Files.setLastModifiedTime(rig.logs.resolve("0.log"), modified);
        rig.run();
        log.setLength(key < 3 ? (key * 4L) << 20 : log.getFilePointer());
      }
    }
    rig.run();

    assertThat(rig.keys()).containsExactly("1", "2", "3");
    assertThat(rig.gaps).isEmpty();
    assertThat(heldNs()).isZero();
  }

  @Test
  void zerosThatAreNoHoleAreReadOnceForABatch() throws IOException {
    int zeros = 16 << 20;
    rig.write("0.log", rig.event("x".repeat(1000)).repeat(1000) + "\0".repeat(zeros));
    long before = bytesRead();
    var _ = rig.step();

    assertThat(rig.arrivals).hasSizeGreaterThan(200);
    assertThat(bytesRead() - before).isLessThan(2L * zeros);
  }

  private static long bytesRead() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().split(" ", -1)[1]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfItsWriterCrashesAndGoesOnBeyondTheZeros(boolean restarts) throws IOException {
    try (FileChannel log = FileChannel.open(rig.logs.resolve("0.log"), CREATE, READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      for (int key = 1; key <= 3; key++) {
        ByteBuffer region = log.map(READ_WRITE, log.size(), 4 << 20, arena).asByteBuffer();
        rig.run();
        if (restarts) {
          rig.close();
          rig.run();
        }
        region.put(rig.event(key).getBytes(UTF_8));
        rig.run();
      }
    }

    assertThat(rig.keys()).containsExactly("1", "2", "3");
    assertThat(rig.arrivals).allMatch(each -> each.timeNs() > each.promisedNs());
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
