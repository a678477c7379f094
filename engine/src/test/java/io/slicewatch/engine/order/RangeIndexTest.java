package io.slicewatch.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeIndexTest {
  private static final long KEY = 1L << Integer.SIZE;

  @ParameterizedTest
  @ValueSource(longs = {5 * KEY, Long.MIN_VALUE, -5 * KEY})
  void aKeyHasOnePieceUnlessACutIsInsideIt(long key) {
    assertThat(cutAfter(key - 1).pieceAround(key + 7)).isOne();
    assertThat(cutAfter(key).pieceAround(key + 7)).isNegative();
    assertThat(cutAfter(key + KEY - 2).pieceAround(key + 7)).isNegative();
    assertThat(cutAfter(key + KEY - 1).pieceAround(key + 7)).isZero();
  }

  private static RangeIndex cutAfter(long last) {
    return new RangeIndex(List.of(new PositionRange(0, last), new PositionRange(last + 1, -1L)));
  }
}
