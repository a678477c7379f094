package io.slicewatch.engine.windows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeriesTest implements Series.ChunkStore {
  private final Map<Long, byte[]> chunks = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void numbersOfAnySizeSurviveAnySavesAndRowsPastTheEndDoNot(int width) {
    SplittableRandom random = new SplittableRandom(width);
    List<long[]> rows = new ArrayList<>();
    Series series = new Series(0, width, this);
    for (int round = 0; round < 2000; round++) {
      int leastShift = round / 20 % Long.SIZE;
      for (int more = random.nextInt(2 << random.nextInt(6)); more > 0; more--) {
        rows.add(
            random.longs(width).map(n -> n >> random.nextInt(leastShift, Long.SIZE)).toArray());
        series.grow();
        for (int column = 0; column < width; column++) {
          series.set(column, rows.getLast()[column]);
        }
      }
      if (random.nextBoolean()) {
        series.grow();
      }
      ByteWriter out = new ByteWriter(0);
      series.save(out, rows.size() - 70, rows.size());
      out.skip(PackedRows.SPARE_BYTES);
      series = new Series(0, width, this);
      series.read(new ByteReader(out.toArray(), 0, out.size()));

      assertThat(series.size()).isEqualTo(rows.size());
      assertThat(chunks).hasSizeLessThan(4);
      List<long[]> kept = rows.subList(Math.max(0, rows.size() - 70), rows.size());
      assertThat(lastNumbers(series, kept.size(), width))
          .isEqualTo(kept.stream().flatMapToLong(Arrays::stream).toArray());
    }
  }

  private static long[] lastNumbers(Series series, int rows, int width) {
    long[] numbers = new long[rows * width];
    Arrays.setAll(numbers, i -> series.get(series.size() - rows + i / width, i % width));
    return numbers;
  }

  @Override
  public byte[] get(int series, long chunk) {
    return Objects.requireNonNull(chunks.get(chunk));
  }

  @Override
  public void put(int series, long chunk, byte[] rows) {
    chunks.put(chunk, rows);
  }

  @Override
  public void remove(int series, long chunk) {
    chunks.remove(chunk);
  }
}
