package io.slicewatch.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnTest {
  @Test
  void numbersOfEveryWidthAndSignComeBack() {
    Random random = new Random(1);
    Column.Writer writer = new Column.Writer();
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      int count = 1 + random.nextInt(200);
      long least = random.nextLong() | Long.MIN_VALUE;
      long[] values = writer.start(count);
      for (int i = 0; i < count; i++) {
        values[i] = least + (bits == 0 ? 0 : random.nextLong() >>> (Long.SIZE - bits));
      }
      int size = writer.measure();
      byte[] bytes = new byte[3 + size + Long.BYTES];
      int end = writer.write(bytes, 3);
      Arrays.fill(bytes, end, bytes.length, (byte) -1);

      Column column = new Column(bytes, 3);
      assertThat(end).isEqualTo(3 + size).isEqualTo(column.end(count));
      assertThat(IntStream.range(0, count).mapToLong(column::get).toArray())
          .isEqualTo(Arrays.copyOf(values, count));
    }
  }
}
