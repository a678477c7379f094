package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A leader whose clock has stopped too briefly for its uptime to show, or has only now been set.
 */
class ClockKeeperTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 1000 * MS;

  private ClusterMap map = mapAt(Release.THIRD_LEVEL);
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
    return Objects.requireNonNull(keeper.answer(node, probe, monotonicNs, map));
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
          0,
          new RoundTrip(monotonicNs - MS, 0, 1000 * MS, monotonicNs),
          map);
    }
    assertThat(clock.errorNs()).isLessThan(10 * MS);
  }

  @Test
  void aRestartedLeaderPutsRightWhatASlowNetworkShifted() {
    ClockKeeper keeper = restartBehindAOneWayDelay();
    assertThat(probe(keeper, 1, -20 * MS).errorNs()).isGreaterThanOrEqualTo(13 * MS);
    hearNodeOne(keeper, 0);

    ClockMessage.Reading reading = probe(keeper, 1, -20 * MS);
    assertThat(reading.clusterNs()).isEqualTo(START_NS + monotonicNs);
    assertThat(reading.guess().atNs()).isZero();
  }

  @Test
  void orAddsItToEveryBoundIfNoVoteIsPromptForAMinute() {
    ClockKeeper keeper = restartBehindAOneWayDelay();
    for (int i = 0; i < 600; i++) {
      hearNodeOne(keeper, 26 * MS);
    }
    assertThat(probe(keeper, 1, -20 * MS).leanErrorNs()).isEqualTo(13 * MS);
    assertThat(clock.guess().atNs()).isZero();
  }

  /** A leader of release 0.3.0 would forget the error, so below level 3 the time is a guess. */
  @ParameterizedTest
  @CsvSource({"3, 13, false", "2, 0, true"})
  void orIfAnotherNodeNeedsTheTimeFirst(int level, long errorMs, boolean isGuess) {
    map = mapAt(level);
    ClockKeeper keeper = restartBehindAOneWayDelay();
    var _ = keeper.answer(2, new ClockMessage.Probe(2, 0, 0, 0, 0, byWall()), monotonicNs, map);
    assertThat(clock.timerError().errorNs()).isEqualTo(errorMs * MS);
    assertThat(clock.guess().atNs() > 0).isEqualTo(isGuess);
  }

  @ParameterizedTest
  @CsvSource({"80, 93, false", "90, 90, true"})
  void errorsAddUpUntilAGapIsBetter(long votersMs, long errorMs, boolean isGuess) {
    ClockKeeper keeper = new ClockKeeper(clock, 0, monotonicNs);
    keeper.inherit(new TimerError(votersMs * MS, START_NS), byWall());
    monotonicNs += 1000 * MS;
    while (!clock.isSet()) {
      hearNodeOne(keeper, 26 * MS);
      keeper.count(0, byWall(), 0, new RoundTrip(monotonicNs, 0, 0, monotonicNs), map);
      keeper.count(2, byWall(), 0, new RoundTrip(monotonicNs, 0, 0, monotonicNs), map);
    }
    assertThat(clock.timerError().errorNs()).isEqualTo(errorMs * MS);
    assertThat(clock.guess().atNs() > 0).isEqualTo(isGuess);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0, 0, false", "60000, 0, 0, true", "3000, 5, 0, true", "3000, 0, 10, true"})
  void butNotIfItsOwnClockHasJustCarriedTheTimeExactly(
      long downMs, long aheadMs, long measuredMs, boolean isOff) {
    ClockKeeper keeper = new ClockKeeper(clock, 0, monotonicNs);
    long savedNs = START_NS + monotonicNs - downMs * MS;
    monotonicNs += 1000 * MS;
    while (!clock.isSet()) {
      hearNodeOne(keeper, 26 * MS);
      RoundTrip instant = new RoundTrip(monotonicNs, 0, 0, monotonicNs);
      long ownNs = START_NS + monotonicNs + aheadMs * MS;
      var own =
          new ClockVote(
              ClockVote.Basis.CONFIRMED, ownNs, 20 * MS, savedNs, monotonicNs, TimeGuess.NONE);
      keeper.count(0, own.measuredWithin(measuredMs * MS), 0, instant, map);
      keeper.count(2, byWall(), 0, instant, map);
    }

    assertThat(clock.timerError().errorNs()).isEqualTo(isOff ? 13 * MS : 0);
    assertThat(clock.nowNs()).isEqualTo(START_NS + monotonicNs - (isOff ? 13 * MS : 0));
  }

  private ClockKeeper restartBehindAOneWayDelay() {
    ClockKeeper keeper = new ClockKeeper(clock, 0, monotonicNs);
    monotonicNs += 1000 * MS;
    while (!clock.isSet()) {
      hearNodeOne(keeper, 26 * MS);
      keeper.count(0, byWall(), 0, new RoundTrip(monotonicNs, 0, 0, monotonicNs), map);
    }
    assertThat(clock.nowNs()).isEqualTo(START_NS + monotonicNs - 13 * MS);
    assertThat(clock.guess().atNs()).isZero();
    return keeper;
  }

  private static ClusterMap mapAt(int level) {
    return ClusterMap.empty(Settings.defaults(1))
        .with(
            new Change(
                0, Map.of(), null, Set.of(), Map.of(), Map.of(), true, 0, Set.of(), true, false,
                false, null, level));
  }

  private ClockVote byWall() {
    return new ClockVote(ClockVote.Basis.WALL, monotonicNs, 0, 0, monotonicNs, TimeGuess.NONE);
  }

  private void hearNodeOne(ClockKeeper keeper, long delayNs) {
    monotonicNs += 100 * MS;
    long castNs = monotonicNs - delayNs;
    var vote =
        new ClockVote(ClockVote.Basis.RUNNING, START_NS + castNs, MS, 0, castNs, TimeGuess.NONE);
    keeper.count(1, vote, 0, new RoundTrip(castNs, castNs, castNs, monotonicNs), map);
  }

  @Test
  void oneNodeAloneDoesNotMoveIt() {
    ClockKeeper keeper = leadAfterAStop(0);
    var _ = probe(keeper, 1, -MS);
    assertThat(probe(keeper, 2, 13 * MS).clusterNs()).isEqualTo(START_NS + monotonicNs);
  }
}
