package io.slicewatch.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The times are those of the run in {@code journal/bugs/N900}. */
class TenantHistoryTest {
  private final TenantHistory history = new TenantHistory();

  TenantHistoryTest() {
    history.noteTimeLost(648_786_043_848L, 604_731_168_209L);
    history.noteFirstContact("new", 649_079_386_992L);
  }

  @Test
  void aNewcomersEventsFromBeforeTheGuessAreDatedByIt() {
    assertThat(history.timeByGuessNs(emitted("new", 648_775_603_014L)))
        .isCloseTo(604_720_997_098L, within(1_000_000L));
  }

  @Test
  void itsLaterOnesHaveOnlyTheTimeThatTheClusterThenHad() {
    long happenedNs = 648_875_642_902L;
    assertThat(history.timeByGuessNs(emitted("new", happenedNs))).isNull();
    assertThat(happenedNs + history.aheadNsByStep().getOrDefault(648_786_043_848L, 0L))
        .isCloseTo(604_821_036_986L, within(1_000_000L));
  }

  @Test
  void thoseOfASourceThatHasHadTheTimeAreNot() {
    assertThat(history.timeByGuessNs(emitted("new", 649_100_000_000L))).isNull();
    assertThat(history.timeByGuessNs(emitted("old", 648_775_603_014L))).isNull();
    assertThat(history.timeByGuessNs(emitted("old", 648_875_642_902L))).isNull();
  }

  private static Emission emitted(String client, long trueNs) {
    return new Emission(
        0,
        client,
        client,
        "order",
        Map.of(),
        trueNs,
        Emission.Timing.EMITTER,
        0,
        Emission.Tag.NONE);
  }
}
