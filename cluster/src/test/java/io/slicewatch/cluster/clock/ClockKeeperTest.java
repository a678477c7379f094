package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Settings;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A leader whose clock has stopped too briefly for its uptime to show. */
class ClockKeeperTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 1000 * MS;

  private long monotonicNs;
  private long stoppedNs;
  private final SlewedClock clock =
      new SlewedClock(() -> monotonicNs, () -> monotonicNs + stoppedNs, () -> null);

  private ClockKeeper leadAfterAStop(long stopNs) {
    clock.aimAt(START_NS);
    clock.bound(START_NS, START_NS, 0);
    stoppedNs = stopNs;
    for (int i = 0; i < 7; i++) {
      assertThat(clock.errorNs()).isGreaterThanOrEqualTo(stopNs);
      monotonicNs += 100 * MS;
    }
    return new ClockKeeper(clock, 0, monotonicNs);
  }

  private ClockMessage.Reading probe(ClockKeeper keeper, int node, long aheadNs) {
    ClockMessage.Probe probe =
        new ClockMessage.Probe(node, 0, START_NS + monotonicNs + aheadNs, 0, 0, null);
    return Objects.requireNonNull(
        keeper.answer(node, probe, monotonicNs, ClusterMap.empty(Settings.defaults(1))));
  }

  @Test
  void statesTheStopUntilTheOthersHaveHadTimeToShowIt() {
    assertThat(probe(leadAfterAStop(15 * MS), 1, -MS).errorNs()).isGreaterThanOrEqualTo(15 * MS);
  }

  @Test
  void catchesUpWithOneNodeThatAgreesWithItsWallClock() {
    ClockKeeper keeper = leadAfterAStop(15 * MS);
    var _ = probe(keeper, 1, -MS);
    assertThat(probe(keeper, 2, 13 * MS).clusterNs()).isEqualTo(START_NS + monotonicNs + 13 * MS);
  }

  /** Their monotonic clocks jumped by 1 s before they answered, which makes them look behind. */
  @Test
  void votesWithNegativeRoundTripsDoNotTurnItsPauseIntoAJump() {
    ClockKeeper keeper = leadAfterAStop(0);
    monotonicNs += 2000 * MS;
    long nowNs = START_NS + monotonicNs;
    for (int node = 1; node <= 2; node++) {
      keeper.count(
          node,
          new ClockVote(ClockVote.Basis.RUNNING, nowNs, MS, nowNs, monotonicNs, TimeGuess.NONE),
          new RoundTrip(monotonicNs - MS, 0, 1000 * MS, monotonicNs),
          ClusterMap.empty(Settings.defaults(1)));
    }
    assertThat(clock.errorNs()).isLessThan(10 * MS);
  }

  @Test
  void oneNodeAloneDoesNotMoveIt() {
    ClockKeeper keeper = leadAfterAStop(0);
    var _ = probe(keeper, 1, -MS);
    assertThat(probe(keeper, 2, 13 * MS).clusterNs()).isEqualTo(START_NS + monotonicNs);
  }
}
