package io.slicewatch.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.engine.memory.TileFiles;
import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class TileDiskTest {
  @TempDir Path root;

  private FileDisk open() throws IOException {
    return new FileDisk(
        root,
        (what, cause) -> {
          throw new AssertionError(what, cause);
        });
  }

  @Test
  void aTileOnAFullDiskCanBeMendedButNotGrow() throws IOException {
    AtomicLong usableBytes = new AtomicLong(FreeSpace.CONTROLLERS_BYTES + 3000);
    try (FileDisk disk =
        new FileDisk(root, (what, cause) -> fail(what, cause), 16, _ -> usableBytes.get())) {
      TileFiles files = disk.viewFor(Runnable::run).tiles("tiles", _ -> true);
      assertThat(files.write(7, 0, new byte[2000], 0, 2000)).isTrue();
      usableBytes.set(0);

      assertThat(files.write(7, 1000, new byte[1000], 0, 1000)).isTrue();
      assertThat(files.write(7, 1001, new byte[1000], 0, 1000)).isFalse();
    }
  }

  /** Release 0.4.0 opens a folder in the same way, and never deletes a tile later. */
  @Test
  @KnownBug("N8806")
  void aTileThatNoCheckpointCanNeedIsGoneOnceItsFolderHasBeenOpened() throws IOException {
    try (FileDisk disk = open()) {
      TileFiles files = disk.viewFor(Runnable::run).tiles("shard/1/tiles", _ -> true);
      assertThat(files.write(8, 0, new byte[2000], 0, 2000)).isTrue();
    }

    try (FileDisk disk = open()) {
      assertThat(disk.viewFor(Runnable::run).tiles("shard/1/tiles", _ -> true).names()).isEmpty();
    }
  }

  @Test
  void aTileIsReadInManyPlacesAfterARestartAndGoesWithItsFolder() throws IOException {
    byte[] bytes = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    try (FileDisk disk = open()) {
      TileFiles files = disk.viewFor(Runnable::run).tiles("shard/1/tiles", _ -> true);
      assertThat(files.write(7, 0, bytes, 0, bytes.length) && files.sync(7)).isTrue();
    }

    try (FileDisk disk = open()) {
      Disk view = disk.viewFor(Runnable::run);
      TileFiles files = view.tiles("shard/1/tiles", _ -> true);
      assertThat(files.names()).containsExactly(7L);
      assertThat(files.size(7)).isEqualTo(bytes.length);
      List<TileFiles.Read> reads =
          IntStream.range(0, 1000)
              .mapToObj(i -> new TileFiles.Read(7, 1000L * i, new byte[700]))
              .toList();
      files.read(reads);
      assertThat(reads)
          .allSatisfy(read ->
              assertThat(read.into())
                  .isEqualTo(
                      Arrays.copyOfRange(
                          bytes, (int) read.position(), (int) read.position() + 700)));
      TileFiles.Read missing = new TileFiles.Read(8, 0, new byte[4]);
      files.read(List.of(missing));
      assertThat(missing.into()).containsOnly(0);

      files.close();
      view.delete("shard/1");
      assertThat(files.write(9, 0, bytes, 0, 10)).isFalse();
    }
    assertThat(root.resolve("shard")).doesNotExist();
  }

  @Test
  void readsOfSeveralFilesFillTheirOwnPartsOfOneArrayThoughAFileIsMissing() throws IOException {
    try (FileDisk disk = open()) {
      TileFiles files = disk.viewFor(Runnable::run).tiles("shard/1/tiles", _ -> true);
      files.write(1, 0, new byte[] {1, 2, 3}, 0, 3);
      files.write(3, 0, new byte[] {4, 5}, 0, 2);
      byte[] all = new byte[7];

      files.read(
          List.of(
              new TileFiles.Read(1, 0, all, 0, 1),
              new TileFiles.Read(1, 2, all, 1, 1),
              new TileFiles.Read(2, 0, all, 2, 1),
              new TileFiles.Read(2, 1, all, 3, 1),
              new TileFiles.Read(3, 0, all, 4, 3)));

      assertThat(all).containsExactly(1, 3, 0, 0, 4, 5, 0);
    }
  }

  /** It reaches into the JDK, so a later one may break it. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void readAheadCanBeTurnedOff() throws IOException {
    try (FileChannel channel = FileChannel.open(Files.createFile(root.resolve("tile")))) {
      assertThat(ReadAhead.turnOff(channel)).isTrue();
    }
  }

  @Test
  void theCacheOfAnEarlierReleaseIsDeleted() throws IOException {
    Files.writeString(Files.createDirectories(root.resolve("cold")).resolve("000007.blob"), "rows");
    open().close();
    assertThat(root).isEmptyDirectory();
  }
}
