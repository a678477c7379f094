package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set of tiles must agree with a map, however late its jobs run. */
class TileSetTest {
  private static final long SECOND = 1_000_000_000L;

  private record Kept(long dueNs, int parent, int length) {}

  private final HeapTileFiles files = new HeapTileFiles();
  private final TileSpace space = new TileSpace(files.newFolder(), new MemoryBudget(1 << 20));
  private final TileSet set = new TileSet(space, _ -> 1);
  private final int fullBytes = space.budget.bytesInATile();
  private final Map<Long, Kept> model = new LinkedHashMap<>();
  private SplittableRandom random = new SplittableRandom(0);
  private long nowNs;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void rowsOfAnyLengthComeBackOnceByHashParentAndTime(int seed) {
    random = new SplittableRandom(seed);
    files.holdsJobs = true;
    for (int round = 0; round < 300; round++) {
      write(random.nextInt(1, 300), seed % 3 * 10);
      files.runJobs(random.nextInt(6));
      set.scrubNext();
      set.tidy();
      long[] hashes =
          model.keySet().stream()
              .filter(_ -> random.nextInt(200) == 0)
              .mapToLong(hash -> hash)
              .toArray();
      set.want().withHashes(hashes, 0, hashes.length, 0).take(this::took);
      assertThat(Arrays.stream(hashes).noneMatch(model::containsKey)).isTrue();
      int parent = random.nextInt(300);
      while (!set.takeChildren(new int[] {parent}, 7, this::took)) {}
      assertThat(model.values().stream().noneMatch(row -> row.parent == parent)).isTrue();
      long clearNs = set.takeDue(0, nowNs + 1, nowNs + SECOND, 10, this::took);
      assertThat(clearNs).isGreaterThan(nowNs);
      assertThat(model.values().stream().noneMatch(row -> row.dueNs <= clearNs)).isTrue();
      nowNs = Math.min(clearNs, nowNs + SECOND);
    }
    for (long before = -1; before < files.bytesWritten; ) {
      before = files.bytesWritten;
      set.tidy();
      files.runJobs();
      set.tidy();
    }
    assertThat(smallTiles())
        .as("small tiles, once the folds have caught up")
        .isLessThan(3L * TileFold.TILES);
    assertThat(set.tiles.stream().mapToLong(tile -> tile.file.rows.rows).sum())
        .as("rows in files")
        .isLessThanOrEqualTo(model.size() * 3L / 2);
    while (set.takeSomeOf(_ -> true, this::took)) {}
    assertThat(model).isEmpty();
    set.close();
    assertThat(space.offHeapBytes() + space.heapBytes()).isZero();
    assertThat(files.names()).isEmpty();
  }

  @Test
  void newTilesWaitForFoldsThatLag() {
    files.holdsJobs = true;
    for (int round = 0; round < 200 && set.mayWrite(); round++) {
      write(5, 0);
      set.tidy();
    }
    assertThat(smallTiles()).isEqualTo(TileSet.MOST_SMALL_TILES);

    files.runJobs();
    set.tidy();
    assertThat(set.mayWrite()).isTrue();
  }

  @Test
  void aDiskThatTakesNoNewTilesIsFreedOfTheRowsThatHaveLeft() {
    write(3000, 0);
    files.roomBytes = -1;
    long before = space.fileBytes();
    long[] hashes = model.keySet().stream().skip(100).mapToLong(hash -> hash).toArray();
    set.want().withHashes(hashes, 0, hashes.length, 0).take(this::took);
    set.tidy();
    set.tidy();

    assertThat(set.mayWrite()).isFalse();
    assertThat(space.fileBytes()).isPositive().isLessThan(before / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 300, 9000})
  void rowsOfAnySizeHaveSamples(int bytes) {
    TileBatch batch = new TileBatch(0);
    random.longs(100).forEach(hash -> batch.add(hash, 1, TileRow.NEVER, new int[0], bytes));
    set.write(batch).finish(_ -> true);
    List<Double> shares = new ArrayList<>();
    set.sample((_, rows) -> shares.add(rows));

    assertThat(shares.stream().mapToDouble(each -> each).sum()).isBetween(99.9, 100.1);
    assertThat(shares.size() * bytes).isLessThanOrEqualTo(Math.max(4096, bytes));
  }

  @Test
  void rowsThatStayAreWrittenOnceHoweverManyTilesThereAre() {
    long[] hashes = random.longs(1200 * 270).toArray();
    for (int from = 0; from < hashes.length; from += 270) {
      TileBatch batch = new TileBatch(0);
      Arrays.stream(hashes, from, from + 270)
          .forEach(hash -> batch.add(hash, 1, TileRow.NEVER, new int[0], 48));
      set.write(batch).finish(_ -> true);
      set.tidy();
    }
    assertThat(files.bytesWritten).isEqualTo(space.fileBytes());

    files.reads = 0;
    set.want().withHashes(random.longs(100_000).toArray(), 0, 100_000, 0).see(_ -> {});
    assertThat(files.reads).as("reads for new keys").isLessThan(10);
    List<Long> taken = new ArrayList<>();
    set.want().withHashes(hashes, 0, hashes.length, 0).take(row -> taken.add(row.hash));
    assertThat(taken.stream().mapToLong(hash -> hash).sorted().toArray())
        .isEqualTo(Arrays.stream(hashes).sorted().toArray());
  }

  @Test
  void rowsWithDeadlinesAreStoredOnceAndATileOfAFewSecondsIsReadAFewTimes() {
    TileBatch batch = new TileBatch(0);
    for (int row = 0; row < 50_000; row++) {
      batch.add(random.nextLong(), 1, 100 * SECOND + row * 100_000L, new int[0], 60);
    }
    set.write(batch).finish(_ -> true);
    assertThat(files.bytesWritten).isLessThan(batch.bytes() * 5L / 4);

    files.lacksRoom = true;
    files.bytesRead = 0;
    int[] taken = {0};
    for (long untilNs = 99 * SECOND; untilNs < 106 * SECOND; untilNs += SECOND / 20) {
      set.takeDue(0, untilNs, untilNs, 1000, _ -> taken[0]++);
      long due = Math.clamp((untilNs - 100 * SECOND) / 100_000, 0, 50_000);
      assertThat((long) taken[0]).isBetween(due, due + 25_000);
    }
    assertThat(files.bytesRead).isLessThan(3 * files.bytesWritten);
  }

  @Test
  void aKeyWhoseRowHasLeftCostsNoReadAndNoMemory() {
    write(60_000, 0);
    long[] hashes = model.keySet().stream().mapToLong(hash -> hash).toArray();
    long before = space.offHeapBytes();
    files.lacksRoom = true;
    set.takeDue(0, 0, TileRow.NEVER, Integer.MAX_VALUE, this::took);
    set.tidy();
    assertThat(space.offHeapBytes()).isLessThan(before / 2);

    long[] left = Arrays.stream(hashes).filter(hash -> !model.containsKey(hash)).toArray();
    files.reads = 0;
    set.want().withHashes(left, 0, left.length, 0).take(this::took);
    assertThat(files.reads).isZero();
  }

  /** Rows of one hash fill a bucket, and those of one print a slice that cannot be halved. */
  @Test
  void rowsWithOneHashAreEachFoundAndEachForgotten() {
    long[] hash = {random.nextLong()};
    for (int round = 0; round < 3; round++) {
      TileBatch batch = new TileBatch(0);
      for (int row = 0; row < 9000; row++) {
        batch.add(row % 9 == 0 ? random.nextLong() : hash[0], 1, row, new int[0], 0);
      }
      set.write(batch).finish(_ -> true);
    }
    List<Long> taken = new ArrayList<>();
    set.want().withHashes(hash, 0, 1, 0).take(row -> taken.add(row.hash));
    assertThat(taken.stream().filter(each -> each == hash[0]).count()).isEqualTo(24_000);

    set.takeDue(0, 0, TileRow.NEVER, Integer.MAX_VALUE, row -> taken.add(row.hash));
    set.tidy();
    assertThat(taken).hasSize(27_000);
    assertThat(set.isEmpty()).isTrue();
  }

  @Test
  void aFullOrFaultyDiskLeavesTheRowsWithTheirOwner() {
    files.isFull = true;
    write(100, 0);
    files.isFull = false;
    files.spoilsWrites = true;
    write(100, 0);

    assertThat(model).isEmpty();
    assertThat(files.names()).isEmpty();
    assertThat(files.warnings).hasSize(1);
  }

  @Test
  void aTileThatIsGivenUpWhileItIsWrittenIsNotCalledDamagedAndGoesLater() {
    files.holdsJobs = true;
    TileBatch batch = new TileBatch(0);
    random.longs(20_000).forEach(hash -> batch.add(hash, 1, TileRow.NEVER, new int[0], 42));
    TileSet.Writing writing = set.write(batch);
    files.afterEachWrite =
        () -> {
          files.afterEachWrite = () -> {};
          writing.cancel();
        };
    files.runJobs();

    assertThat(files.warnings).isEmpty();
    space.folder.deleteStrays();
    assertThat(files.names()).isEmpty();
  }

  @Test
  void everyFlippedByteIsFoundAndMendedByAScrub() {
    write(40, 0);
    TileFile.Label label = set.tiles.getFirst().file.label;
    byte[] bytes = requireNonNull(files.contents.get(label.name()));
    byte[] sound = bytes.clone();
    for (int at = 0; at < label.size(); at++) {
      bytes[at] ^= 4;
      set.scrubNext();
      set.tidy();
      assertThat(Arrays.mismatch(bytes, sound)).isEqualTo(-1);
    }
    assertThat(files.warnings).hasSize(label.size());
  }

  @Test
  void aReadMendsAsMuchAsAStripeOfZeros() {
    write(5000, 0);
    byte[] bytes = requireNonNull(files.contents.get(set.tiles.getFirst().file.label.name()));
    Arrays.fill(bytes, 8192, 8192 + TileParity.STRIPE_BYTES, (byte) 0);

    while (set.takeSomeOf(_ -> true, this::took)) {}

    assertThat(model).isEmpty();
    assertThat(files.warnings).singleElement().asString().contains("mended");
  }

  @Test
  void everyFlippedByteIsFoundThoughItsParityIsDamagedToo() {
    write(40, 0);
    TileFile file = set.tiles.getFirst().file;
    byte[] bytes = requireNonNull(files.contents.get(file.label.name()));
    Arrays.fill(bytes, file.label.size(), file.label.fileBytes(), (byte) 0);
    for (int at = 0; at < file.label.size(); at++) {
      bytes[at] ^= 4;
      assertThatThrownBy(file::check).isInstanceOf(DamagedTileException.class);
      bytes[at] ^= 4;
    }
    bytes[9] ^= 1;
    set.scrubNext();
    assertThatThrownBy(set::tidy).isInstanceOf(DamagedTileException.class);
  }

  @Test
  void aRowTakesAboutThreeBytesOfMemoryAndANewKeyAlmostNoRead() {
    int rows = 200_000;
    TileBatch batch = new TileBatch(0);
    random
        .longs(rows)
        .forEach(hash -> batch.add(hash, 1, random.nextLong(1L << 50), new int[0], 42));
    set.write(batch).finish(_ -> true);
    files.reads = 0;

    set.want().withHashes(random.longs(rows).toArray(), 0, rows, 0).see(_ -> {});

    assertThat(files.reads).isLessThan(rows / 2000);
    assertThat((space.offHeapBytes() + space.heapBytes()) / (double) rows).isLessThan(3.2);
  }

  private long smallTiles() {
    return set.tiles.stream().filter(tile -> TileFold.isSmall(tile, fullBytes)).count();
  }

  /** The hashes share so many top bits, as those of one shard do. */
  private void write(int count, int sharedBits) {
    TileBatch batch = new TileBatch(0);
    List<Map.Entry<Long, Kept>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long hash = ~(random.nextLong() >>> sharedBits);
      long dueNs =
          random.nextInt(3) == 0 ? TileRow.NEVER : nowNs + random.nextLong(1, 400 * SECOND);
      Kept row =
          new Kept(
              dueNs,
              random.nextInt(300),
              random.nextInt(100) == 0 ? random.nextInt(20_000) : random.nextInt(60));
      int at = batch.add(hash, hash & 3, dueNs, new int[] {row.parent}, row.length);
      Arrays.fill(batch.array(), at, at + row.length, (byte) hash);
      rows.add(Map.entry(hash, row));
    }
    set.write(batch)
        .finish(
            i -> i % 10 != 9 && model.put(rows.get(i).getKey(), rows.get(i).getValue()) == null);
  }

  private void took(TileRow row) {
    byte[] expected = new byte[requireNonNull(model.remove(row.hash), "a row came twice").length];
    Arrays.fill(expected, (byte) row.hash);
    assertThat(Arrays.equals(row.bytes, row.at, row.at + row.length, expected, 0, expected.length))
        .isTrue();
    assertThat(row.kind).isEqualTo(row.hash & 3);
  }
}
