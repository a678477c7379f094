package io.slicewatch.engine.tiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan must agree with a map, through folds and while the oldest rows leave. */
class TimeScanTest {
  private static final TimeField FIELD = new TimeField(1, 3);

  private final TileSet set =
      new TileSet(
          new TileSpace(new HeapTileFiles().newFolder(), new MemoryBudget(8 << 20)), _ -> 1);
  private final Map<Long, Long> timeByHash = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "1, 0",
    "3, 0",
    "1000000, 0",
    "1000, -900000",
    "4000000000000000000, -4000000000000000000"
  })
  void whetherTimesAreAllEqualOrFarApart(long spanNs, long leastNs) {
    try (set) {
      for (int round = 1; round <= 30; round++) {
        write(leastNs, spanNs);
        set.tidy();
        long cutNs = leastNs + spanNs / 40 * round;
        long[] leaving =
            timeByHash.entrySet().stream()
                .filter(row -> row.getValue() < cutNs || random.nextInt(50) == 0)
                .mapToLong(Map.Entry::getKey)
                .toArray();
        set.want()
            .withHashes(leaving, 0, leaving.length, 0)
            .take(row -> timeByHash.remove(row.hash));

        long someNs = leastNs + random.nextLong(spanNs);
        check(Long.MIN_VALUE, someNs);
        check(someNs, someNs);
        check(someNs, Long.MAX_VALUE);
      }
    }
  }

  private void write(long leastNs, long spanNs) {
    TileBatch batch = new TileBatch(0);
    batch.listBy(FIELD);
    for (int left = 4 * TimeList.ROWS_IN_A_BLOCK; left > 0; left--) {
      long hash = random.nextLong();
      long kind = left % 4 == 0 ? 2 : FIELD.kind();
      long timeNs = leastNs + random.nextLong(spanNs);
      int at = batch.add(hash, kind, TileRow.NEVER, new int[0], FIELD.offset() + Long.BYTES);
      Bytes.putLong(batch.array(), at + FIELD.offset(), timeNs);
      if (kind == FIELD.kind()) {
        timeByHash.put(hash, timeNs);
      }
    }
    set.write(batch).finish(_ -> true);
  }

  private void check(long earliestNs, long latestNs) {
    List<SavedTile> tiles = set.save(PositionRange.ALL);
    List<Long> seen = new ArrayList<>();
    for (TimeScan scan = new TimeScan(tiles, earliestNs, _ -> latestNs); scan.hasMore(); ) {
      scan.seeSome((_, row) -> {
        long timeNs = Bytes.getLong(row.bytes, row.at + FIELD.offset());
        if (timeNs >= earliestNs && timeNs <= latestNs) {
          seen.add(row.hash);
        }
      });
    }
    tiles.forEach(SavedTile::close);
    assertThat(seen.stream().sorted().toList())
        .isEqualTo(
            timeByHash.entrySet().stream()
                .filter(row -> row.getValue() >= earliestNs && row.getValue() <= latestNs)
                .map(Map.Entry::getKey)
                .sorted()
                .toList());
  }
}
