package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeanTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {-2000, 2000})
  void aStepHealsInSixHoursAndNoMinuteMovesByMoreThanItsFirstStampsBound(int stepMs) {
    Lean lean = new Lean(0);
    long[] skewsNs = new long[6 * 3600];
    long[] errorsNs = new long[skewsNs.length];
    skewsNs[0] = stepMs * MS;
    for (int second = 1; second < skewsNs.length; second++) {
      skewsNs[second] = skewsNs[second - 1] + lean.tick(skewsNs[second - 1], second * 1000L * MS);
      errorsNs[second] = lean.errorNs();
      int began = Math.max(0, second - 60);
      assertThat(Math.abs(skewsNs[second] - skewsNs[began])).isLessThanOrEqualTo(errorsNs[began]);
    }

    assertThat(Math.abs(skewsNs[skewsNs.length - 1])).isLessThanOrEqualTo(50 * MS);
    assertThat(lean.errorNs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 90, 600_000})
  void aSkewThatIsHarmlessOrHopelessIsLeft(int skewMs) {
    Lean lean = new Lean(0);
    for (int second = 1; second < 600; second++) {
      assertThat(lean.tick(skewMs * MS, second * 1000L * MS)).isZero();
      assertThat(lean.errorNs()).isZero();
    }
  }
}
