package io.slicewatch.cluster.lane;

import static io.slicewatch.engine.gaps.Gap.SEVERAL_SOURCES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedOverflowsTest {
  private static final long MS = 1_000_000;
  private static final List<String> HOLD = List.of("hold");
  private static final List<List<String>> TYPES =
      List.of(HOLD, List.of("capture"), List.of("hold", "capture"));

  private final LoggedOverflows overflows = new LoggedOverflows();

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 5000})
  void everyPieceLiesInWhatIsLoggedAndNoneStartsInJudgedTime(int longestMs) {
    SplittableRandom random = new SplittableRandom(longestMs);
    Map<String, BitSet> loggedMs = Map.of("hold", new BitSet(), "capture", new BitSet());
    for (int frontierMs = 0; frontierMs < 1_000_000; frontierMs += random.nextInt(longestMs)) {
      List<String> types = TYPES.get(random.nextInt(TYPES.size()));
      int fromMs = frontierMs + random.nextInt(1, 3000);
      int untilMs = fromMs + random.nextInt(longestMs);
      long startNs =
          overflows.add(SEVERAL_SOURCES, types, fromMs * MS, untilMs * MS, frontierMs * MS);

      assertThat(startNs).isGreaterThan(frontierMs * MS);
      int startMs = (int) Math.ceilDiv(startNs, MS);
      for (String type : types) {
        BitSet logged = Objects.requireNonNull(loggedMs.get(type));
        logged.set(startMs, Math.max(startMs, untilMs + 1));
        assertThat(logged.nextClearBit(fromMs)).isGreaterThan(untilMs);
      }
    }
  }

  @Test
  void aThousandSourcesThatOverflowInTenSecondsHaveAFewStarts() {
    Set<Long> startsNs = new HashSet<>();
    for (long fromMs = 10_000; fromMs < 20_000; fromMs += 10) {
      startsNs.add(
          overflows.add(
              SEVERAL_SOURCES, HOLD, fromMs * MS, (fromMs + 20_000) * MS, fromMs * MS - 1));
    }
    assertThat(startsNs).contains(10_000 * MS).hasSizeLessThan(5);
  }

  @Test
  void soDoThoseOfSourcesThatAreFurtherBehind() {
    var _ = overflows.add(SEVERAL_SOURCES, HOLD, 50_001 * MS, 60_000 * MS, 0);
    Set<Long> startsNs = new HashSet<>();
    for (long fromMs = 10_000; fromMs < 20_000; fromMs += 10) {
      startsNs.add(overflows.add(SEVERAL_SOURCES, HOLD, fromMs * MS, (fromMs + 20_000) * MS, 0));
    }
    assertThat(startsNs).hasSizeLessThan(15);
  }

  @Test
  void aPieceRestsOnlyOnNoticesWhoseDismissalSpeaksForItsSource() {
    long fromNs = 2001 * MS;
    var _ = overflows.add("noisy", HOLD, 1001 * MS, 9000 * MS, 0);

    assertThat(overflows.sourceFor("noisy", HOLD, fromNs)).isEqualTo("noisy");
    assertThat(overflows.add("noisy", HOLD, fromNs, 9000 * MS, 0)).isGreaterThan(fromNs);
    assertThat(overflows.sourceFor("shop", HOLD, 20_000 * MS)).isEqualTo("shop");
    assertThat(overflows.sourceFor("shop", HOLD, fromNs)).isEqualTo(SEVERAL_SOURCES);
    assertThat(overflows.add(SEVERAL_SOURCES, HOLD, fromNs, 9000 * MS, 0)).isEqualTo(1001 * MS);
    assertThat(overflows.add(SEVERAL_SOURCES, HOLD, fromNs, 9000 * MS, 0)).isGreaterThan(fromNs);
  }

  @Test
  void anotherTypeALaterLossAndOneAfterADismissalKeepTheirOwnStarts() {
    var _ = overflows.add(SEVERAL_SOURCES, HOLD, 1001 * MS, 9000 * MS, 0);
    assertThat(overflows.add(SEVERAL_SOURCES, List.of("capture"), 2001 * MS, 9000 * MS, 0))
        .isEqualTo(2001 * MS);
    assertThat(overflows.add(SEVERAL_SOURCES, HOLD, 10_001 * MS, 19_000 * MS, 0))
        .isEqualTo(10_001 * MS);
    overflows.forget();
    assertThat(overflows.add(SEVERAL_SOURCES, HOLD, 11_001 * MS, 19_000 * MS, 0))
        .isEqualTo(11_001 * MS);
  }
}
