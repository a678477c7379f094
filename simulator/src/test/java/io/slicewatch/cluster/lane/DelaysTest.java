package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.KeyHashes;
import io.slicewatch.wire.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The filter of the keys that were posted in a wait for retries. */
class DelaysTest {
  @ParameterizedTest
  @CsvSource({
    "20000, 1, 2, 128, 10",
    "100000, 5, 12, 512, 20",
    "1000000, 2, 16, 2048, 100",
    "300000, 100, 2, 128, 2200",
    "300000, 1, 2000, 128, 2200"
  })
  void itGrowsWithItsKeysAsFarAsRulesAndShardsCanAfford(
      int keys, int rules, int copies, int kibibytes, int mostMistakesIn10000) {
    Delays delays = new Delays();
    for (int from = 0; from < keys; from += 5000) {
      delays.add(new Note.Delay(List.of(), delays.lacking(hashes("posted", from, 5000)), null));
    }
    Delays restored = new Delays();
    restored.add(delays.all());
    KeyHashes filter = restored.keysFor(rules, copies);

    assertThat(filter).isEqualTo(delays.keysFor(rules, copies));
    assertThat(hashes("posted", 0, keys).allMatch(filter::mayHave)).isTrue();
    assertThat(hashes("other", 0, 10_000).filter(filter::mayHave).count())
        .isLessThanOrEqualTo(mostMistakesIn10000);
    assertThat(filter.toBytes().length).isEqualTo(kibibytes << 10);
  }

  private static IntStream hashes(String prefix, int from, int count) {
    return IntStream.range(from, from + count)
        .map(key -> KeyHashes.hash(Keys.pack(prefix + key), 0));
  }
}
