package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.CopyingCost.Choice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyingCostTest {
  private static final long SECOND_NS = 1_000_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a short trail,                        40, 0.5,  1000,   10,  0, true,  REPLAY",
    "few events that are dear,             50, 0.5,  1000,  500,  0, true,  COPY",
    "the same while alerts are late,       50, 0.5,  1000,  500,  0, false, REPLAY",
    "a small state while alerts are late,  50, 0.5,  1000,   50,  0, false, COPY_AT_ONCE",
    "few events that are cheap,            50, 0.01, 1000,  500,  0, true,  REPLAY",
    "many events and no measure,           50, 0,  200000,  500,  0, true,  COPY",
    "a trail that the last transfer left,  60, 0.5,  1000,   50, 60, true,  REPLAY",
    "three minutes whatever that took,    180, 0.5,  1000,  900, 600, true, COPY",
  })
  void choosesByWhatEachWouldCost(
      String situation,
      long trailSeconds,
      double cores,
      long eventsPerSecond,
      long stateMiB,
      long transferSeconds,
      boolean isDue,
      Choice expected) {
    CopyingCost cost = new CopyingCost();
    cost.reached(600 * SECOND_NS, 600 * eventsPerSecond, (long) (600 * cores * SECOND_NS));

    assertThat(
            cost.choose(
                trailSeconds * SECOND_NS, stateMiB << 20, transferSeconds * SECOND_NS, isDue))
        .as(situation)
        .isEqualTo(expected);
  }

  @Test
  void aTwinThatRestsOnANewStateStillKnowsWhatItsEventsCost() {
    CopyingCost cost = new CopyingCost();
    cost.reached(10 * SECOND_NS, 100_000, 10 * SECOND_NS);

    cost.startAt(60 * SECOND_NS, 10 * SECOND_NS);
    cost.reached(60 * SECOND_NS, 0, 10 * SECOND_NS);

    assertThat(cost.choose(50 * SECOND_NS, 10 << 20, 0, true)).isEqualTo(Choice.COPY_AT_ONCE);
  }
}
