package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SkewCorrectionTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {-2000, 2000})
  void aStepHealsInSixHoursAndNoMinuteMovesByMoreThanItsFirstStampsBound(int stepMs) {
    SkewCorrection correction = new SkewCorrection(0);
    long[] skewsNs = new long[6 * 3600];
    long[] errorsNs = new long[skewsNs.length];
    skewsNs[0] = stepMs * MS;
    for (int second = 1; second < skewsNs.length; second++) {
      skewsNs[second] =
          skewsNs[second - 1] + correction.tick(skewsNs[second - 1], 0, second * 1000L * MS);
      errorsNs[second] = correction.errorNs();
      int began = Math.max(0, second - 60);
      assertThat(Math.abs(skewsNs[second] - skewsNs[began])).isLessThanOrEqualTo(errorsNs[began]);
    }

    assertThat(Math.abs(skewsNs[skewsNs.length - 1])).isLessThanOrEqualTo(50 * MS);
    assertThat(correction.errorNs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"61, true", "600, true", "3600, true", "3601, false", "604800, false"})
  void norDoesTheLongestDurationThatARuleMeasures(int longestS, boolean heals) {
    SkewCorrection correction = new SkewCorrection(0);
    long[] skewsNs = new long[4 * 86_400];
    long[] errorsNs = new long[skewsNs.length];
    skewsNs[0] = 500 * MS;
    for (int second = 1; second < skewsNs.length; second++) {
      long byNs = correction.tick(skewsNs[second - 1], longestS * 1000L * MS, second * 1000L * MS);
      skewsNs[second] = skewsNs[second - 1] + byNs;
      errorsNs[second] = correction.errorNs();
      int began = Math.max(0, second - longestS);
      assertThat(skewsNs[began] - skewsNs[second]).isBetween(0L, errorsNs[began]);
    }

    assertThat(skewsNs[skewsNs.length - 1] <= 50 * MS).isEqualTo(heals);
    assertThat(correction.errorNs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 90, 600_000})
  void aSkewThatIsHarmlessOrHopelessIsLeft(int skewMs) {
    SkewCorrection correction = new SkewCorrection(0);
    for (int second = 1; second < 600; second++) {
      assertThat(correction.tick(skewMs * MS, 0, second * 1000L * MS)).isZero();
      assertThat(correction.errorNs()).isZero();
    }
  }
}
