package io.slicewatch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  @Test
  void hasWhatWasAddedAndNothingElse() {
    Fingerprints set = new Fingerprints();
    IntStream.range(0, 100_000).forEach(i -> set.add("rule hold=" + 2 * (i / 2)));

    assertThat(IntStream.range(0, 100_000).filter(i -> set.contains("rule hold=" + i)).boxed())
        .hasSize(50_000)
        .allMatch(i -> i % 2 == 0);
  }
}
