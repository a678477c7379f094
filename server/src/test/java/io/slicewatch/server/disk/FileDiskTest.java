package io.slicewatch.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  @TempDir Path root;
  private final BlockingQueue<String> failures = new LinkedBlockingQueue<>();

  @Test
  void operationsOnAPathKeepTheirOrderAcrossHandlesAndDeletes() throws IOException {
    List<String> seen = new CopyOnWriteArrayList<>();
    try (FileDisk files = open()) {
      Disk disk = files.viewFor(Runnable::run);
      for (int round = 0; round < 50; round++) {
        DiskFile file = disk.open("log/7/segment");
        assertThat(file.size()).isZero();
        file.write(0, ("round " + round + " and more").getBytes(UTF_8), 0, 12);
        file.sync(() -> seen.add("synced"));
        file.truncate(("round " + round).length());
        file.read(0, 100, bytes -> seen.add(new String(bytes, UTF_8)));
        file.close();
        disk.delete("log/7");
      }
    }

    assertThat(seen)
        .isEqualTo(
            IntStream.range(0, 50)
                .boxed()
                .flatMap(round -> Stream.of("synced", "round " + round))
                .toList());
    assertThat(root).isEmptyDirectory();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeAndSmallWritesAtAnyPlaceReadBackAsWritten(boolean isScratch) throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[0];
    List<Boolean> matchesOnce = new CopyOnWriteArrayList<>();
    List<Boolean> matches = new CopyOnWriteArrayList<>();
    try (FileDisk files = open()) {
      Disk disk = files.viewFor(Runnable::run);
      DiskFile file = isScratch ? disk.openScratch("mixed") : disk.open("mixed");
      for (int round = 0; round < 120; round++) {
        int length = random.nextInt(1 << random.nextInt(4, 23));
        int position = round % 4 == 0 ? random.nextInt(expected.length + 9000) : expected.length;
        position &= round % 7 == 0 ? -4096 : -1;
        byte[] bytes = new byte[length + 4];
        random.nextBytes(bytes);
        file.write(position, bytes, 3, length + 1);
        expected = Arrays.copyOf(expected, Math.max(expected.length, position + length + 1));
        System.arraycopy(bytes, 3, expected, position, length + 1);
        if (round % 5 == 0) {
          byte[] whole = expected;
          file.read(0, Integer.MAX_VALUE, read -> matches.add(Arrays.equals(read, whole)));
        } else if (round % 5 == 1) {
          int from = Math.max(0, position - round * 1001);
          byte[] around =
              Arrays.copyOfRange(expected, from, Math.min(expected.length, from + 3_000_000));
          file.readOnce(from, 3_000_000, read -> matchesOnce.add(Arrays.equals(read, around)));
          file.sync(() -> {});
        } else if (round % 11 == 0) {
          expected = Arrays.copyOf(expected, random.nextInt(expected.length) / 2);
          file.truncate(expected.length);
        }
      }
      file.close();
    }

    assertThat(matchesOnce).hasSize(24).containsOnly(true);
    assertThat(matches).hasSize(24).containsOnly(true);
    assertThat(Arrays.mismatch(Files.readAllBytes(root.resolve("mixed")), expected)).isEqualTo(-1);
    assertThat(failures).isEmpty();
  }

  @Test
  void aFolderThatIsALinkIsReadAndALinkInsideItIsRefused() throws IOException {
    Path real = Files.createDirectories(root.resolve("large/log"));
    Files.writeString(real.resolve("head"), "stored");
    Path link = Files.createSymbolicLink(root.resolve("state"), root.resolve("large"));
    try (FileDisk files = new FileDisk(link, (what, _) -> failures.add(what))) {
      assertThat(files.viewFor(Runnable::run).list("log")).containsExactly("head");
    }

    Files.createSymbolicLink(link.resolve("shard"), real);
    assertThatThrownBy(() -> new FileDisk(link, (what, _) -> failures.add(what)).close())
        .isInstanceOf(DataFolder.Unusable.class)
        .hasMessageContaining("shard is a link");
  }

  @Test
  void theEndOfTheDiskIsKeptForTheController() throws Exception {
    AtomicLong usableBytes = new AtomicLong(FreeSpace.CONTROLLERS_BYTES + 1000);
    CompletableFuture<Long> refused = new CompletableFuture<>();
    CompletableFuture<Long> usableAtSync = new CompletableFuture<>();
    CompletableFuture<Boolean> committed = new CompletableFuture<>();
    AtomicInteger readings = new AtomicInteger();
    ToLongFunction<File> system =
        _ -> {
          long bytes = usableBytes.get();
          // One is taken at the start and one for each try, so the log has then been turned away.
          if (readings.incrementAndGet() == 3) {
            refused.complete(bytes);
          }
          return bytes;
        };
    try (FileDisk files = new FileDisk(root, (what, _) -> failures.add(what), 16, system)) {
      Disk disk = files.viewFor(Runnable::run);
      DiskFile log = disk.open("log/0/entries");
      log.write(0, new byte[2000], 0, 2000);
      log.sync(() -> usableAtSync.complete(usableBytes.get()));
      CompletableFuture.anyOf(refused, usableAtSync).get();

      boolean tookTile = disk.tiles("tiles", _ -> true).write(1, 0, new byte[2000], 0, 2000);
      DiskFile ledger = disk.open("controller/1");
      ledger.write(0, new byte[2000], 0, 2000);
      ledger.sync(() -> committed.complete(true));
      committed.get();
      usableBytes.set(1L << 30);

      assertThat(tookTile).isFalse();
      assertThat(usableAtSync.get()).isEqualTo(1L << 30);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aRestartFindsNamesSizesAndContents() throws IOException {
    byte[] large = new byte[20 << 20];
    new Random(1).nextBytes(large);
    try (FileDisk files = open()) {
      Disk disk = files.viewFor(Runnable::run);
      DiskFile file = disk.open("shard/3/checkpoint");
      file.write(0, large, 0, large.length);
      file.close();
      disk.replace("shard/12/head", new byte[] {1}, () -> {});
      disk.replace("shard/12/head", new byte[] {2}, () -> {});
    }

    try (FileDisk files = open()) {
      Disk disk = files.viewFor(Runnable::run);
      CompletableFuture<byte[]> read = new CompletableFuture<>();
      CompletableFuture<Optional<byte[]>> missing = new CompletableFuture<>();
      DiskFile file = disk.open("shard/3/checkpoint");
      file.read(0, Integer.MAX_VALUE, read::complete);
      file.close();
      disk.readAll("shard/4/head", bytes -> missing.complete(Optional.ofNullable(bytes)));

      assertThat(disk.list("shard")).containsExactly("12", "3");
      assertThat(file.size()).isEqualTo(large.length);
      assertThat(Arrays.equals(read.join(), large)).isTrue();
      assertThat(missing.join()).isEmpty();
      assertThat(root.resolve("shard/12/head")).hasBinaryContent(new byte[] {2});
    }
  }

  @Test
  void aStuckFileDelaysNoOther() throws IOException {
    CompletableFuture<Boolean> logSynced = new CompletableFuture<>();
    try (FileDisk files = open()) {
      files.enqueue("shard/1/checkpoint", _ -> logSynced.join());

      DiskFile log = files.viewFor(Runnable::run).open("log/0/segment");
      log.sync(() -> logSynced.complete(true));
      log.close();

      assertThat(logSynced.orTimeout(60, SECONDS).join()).isTrue();
    }
  }

  @Test
  void afterAFailureNothingCallsBack() throws IOException {
    AtomicBoolean synced = new AtomicBoolean();
    try (FileDisk files = open()) {
      DiskFile log = files.viewFor(Runnable::run).open("log/0/segment");
      files.enqueue(
          "log/0/segment",
          _ -> {
            throw new IOException("Input/output error");
          });
      log.sync(() -> synced.set(true));
    }

    assertThat(failures).singleElement().asString().contains("log/0/segment");
    assertThat(synced).isFalse();
  }

  @Test
  void aSettingsFileThatIsDamagedOrNewerIsRefused() throws IOException {
    try (DataFolder folder = DataFolder.open(root)) {
      folder.write("settings", Map.of("port", "7400"));
      assertThat(folder.read("settings")).isEqualTo(Map.of("port", "7400"));
      String text = Files.readString(root.resolve("settings"));

      Files.writeString(root.resolve("settings"), text.replace("7400", "7401"));
      assertThatThrownBy(() -> folder.read("settings")).hasMessageContaining("damaged");
      Files.writeString(root.resolve("settings"), text.replace("format 1", "format 2"));
      assertThatThrownBy(() -> folder.read("settings")).hasMessageContaining("newer");
    }
  }

  @Test
  void manyOpenFilesHoldFewDescriptorsAndKeepTheirContent() throws Exception {
    BlockingQueue<String> seen = new LinkedBlockingQueue<>();
    try (FileDisk files =
        new FileDisk(root, (what, _) -> failures.add(what), 4, File::getUsableSpace)) {
      Disk disk = files.viewFor(Runnable::run);
      List<DiskFile> all = IntStream.range(0, 100).mapToObj(i -> disk.open("log/" + i)).toList();
      for (int i = 0; i < all.size(); i++) {
        all.get(i).write(0, "%02d".formatted(i).getBytes(UTF_8), 0, 2);
        all.get(i).read(0, 0, _ -> seen.add(""));
        seen.take();
      }
      disk.delete("log/0");
      disk.replace("log/1", new byte[9], () -> {});
      for (int i = 0; i < all.size(); i++) {
        all.get(i).read(0, 9, bytes -> seen.add(new String(bytes, UTF_8)));
        assertThat(seen.take()).isEqualTo("%02d", i);
      }
    }

    int held = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      held += descriptor.getCanonicalFile().toPath().startsWith(root.toRealPath()) ? 1 : 0;
    }
    assertThat(held).isBetween(1, 6);
    assertThat(root.resolve("log/0")).doesNotExist();
    assertThat(failures).isEmpty();
  }

  private FileDisk open() throws IOException {
    return new FileDisk(root, (what, _) -> failures.add(what));
  }
}
