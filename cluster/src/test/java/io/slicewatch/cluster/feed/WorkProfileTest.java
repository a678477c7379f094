package io.slicewatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkProfileTest {
  private static final long KEY = 1L << Integer.SIZE;

  @Test
  void cutsShareWorkEvenlyAndFallBetweenKeysAcrossTheSignBit() {
    long[] positions = LongStream.range(0, 8).map(i -> (i << 61) + 5).toArray();

    assertThat(WorkProfile.of(positions).cuts(4))
        .containsExactly((3L << 60) + KEY - 1, (7L << 60) + KEY - 1, (11L << 60) + KEY - 1);
  }

  @Test
  void aHeavyKeyIsCutOutWholeAndThenInside() {
    long[] positions =
        LongStream.concat(
                LongStream.of(KEY, 9 * KEY), LongStream.range(0, 30).map(i -> 5 * KEY + 2 * i))
            .toArray();

    assertThat(WorkProfile.of(positions).cuts(PositionRange.ALL, 10))
        .containsExactly(5 * KEY - 1, 5 * KEY + 18, 5 * KEY + 38, 6 * KEY - 1);
    assertThat(WorkProfile.of(positions).cuts(new PositionRange(0, -1L), 100)).isEmpty();
  }

  @Test
  void aCutLeavesAKeyAtItsNearerEndUnlessThatKeyOverfillsAPiece() {
    WorkProfile work =
        WorkProfile.of(
            LongStream.concat(
                    LongStream.of(1, 2, 3, 7, 8, 9).map(key -> key * KEY),
                    LongStream.range(0, 4).map(i -> 5 * KEY + 10 * i))
                .toArray());
    List<Long> thirds = List.of(5 * KEY + 5, 5 * KEY + 25);

    assertThat(work.besideLightKeys(List.of(5 * KEY + 5))).containsExactly(5 * KEY - 1);
    assertThat(work.besideLightKeys(List.of(5 * KEY + 25))).containsExactly(6 * KEY - 1);
    assertThat(work.besideLightKeys(thirds)).isEqualTo(thirds);
  }

  @Test
  void onePositionCannotBeCut() {
    WorkProfile work = WorkProfile.of(new long[] {7, 7, 7, 7});

    assertThat(work.cuts(4)).isEqualTo(List.of());
    assertThat(work.heaviest()).isEqualTo(new WorkProfile.Point(7, 4));
  }
}
