package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterTimeTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final Duration CLOSE = Duration.ofMillis(2);

  @ParameterizedTest
  @CsvSource({"0,1", "0,-1", "2,1", "2,-1"})
  void oneWallClockThatIsADayWrongNeverMatters(int node, int days) {
    try (ControlRig rig = new ControlRig(1, 3, 3)) {
      rig.host(node).setWallError(Duration.ofDays(days));
      rig.await("the cluster is ready", 5, rig::allReady);
      assertClose(rig);

      rig.host(node).setWallError(Duration.ofDays(-days));
      rig.run(5);
      assertClose(rig);

      NODES.forEach(each -> rig.host(each).losePower());
      rig.host(node).setWallError(Duration.ofDays(3L * days));
      rig.run(120);
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      assertClose(rig);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,120000", "0,-120000", "1,120000", "1,-120000", "0,-800", "1,-800"})
  void norDoesItWhenNodesJoinOneByOne(int wrong, int byMs) {
    try (ControlRig rig = new ControlRig(1, 1, 1)) {
      for (int node : NODES) {
        if (node > 0) {
          assertThat(rig.join(0, "m" + node)).isEqualTo(node);
        }
        rig.host(node).setWallError(Duration.ofMillis(node == wrong ? byMs : 0));
        rig.run(Math.abs(byMs) > 1000 ? 60 : 2);
      }
      rig.await("the cluster is ready", 20, rig::allReady);
      assertClose(rig);
    }
  }

  @Test
  void twoWallClocksThatDisagreeFoundNoTimeUntilOneIsSet() {
    try (ControlRig rig = new ControlRig(1, 2, 2)) {
      rig.host(1).setWallError(Duration.ofMinutes(-2));
      rig.run(60);
      assertThat(rig.allReady()).isFalse();
      assertThat(rig.status(0).waits().toString()).contains("wall clocks", "120 s apart");

      rig.host(1).setWallError(Duration.ZERO);
      rig.await("the cluster is ready", 20, rig::allReady);
      assertThat(rig.clockError(1).abs()).isLessThan(CLOSE);
      assertThat(rig.status(0).waits().toString()).doesNotContain("wall clocks");
    }
  }

  @Test
  void twoThatAreUnderASecondApartFoundItOnTheEarlier() {
    try (ControlRig rig = new ControlRig(1, 2, 2)) {
      rig.host(0).setWallError(Duration.ofMillis(800));
      rig.await("the cluster is ready", 20, rig::allReady);
      assertThat(rig.clockError(0).abs()).isLessThan(CLOSE);
    }
  }

  @Test
  void rulesThatALoneNodeTookMakeNoGuessOfTheFirstTime() {
    try (ControlRig rig = new ControlRig(1, 1, 1)) {
      rig.await("the node runs", 20, () -> rig.mapOrNull(0) != null);
      var rules = Map.of("all", "event a(id: key) rule r per id { expect no a after a for 1s }");
      var _ = rig.ask(0, new OperatorRequest.ApplyRules(rules, true, false));
      rig.await("the rules are in force", 20, () -> rig.map(0).inForce().number() == 1);
      var _ = rig.join(0, "m1");
      rig.await("the cluster is ready", 20, () -> !rig.map(0).logs().isEmpty() && rig.allReady());

      assertThat(Objects.requireNonNull(rig.agent(0)).services().clock().guess().atNs()).isZero();
    }
  }

  @Test
  void wallClocksThatAllJumpWhileNodesRunDoNotMoveTimeEvenAfterARestart() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofDays(1)));
      rig.run(5);
      NODES.forEach(node -> rig.host(node).losePower());
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      assertClose(rig);
    }
  }

  @Test
  void timeGoesNeitherBackNorAheadWhenEveryWallClockDoesDuringAnOutage() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      long usedNs = rig.world.trueTimeNs();
      NODES.forEach(node -> rig.host(node).losePower());
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofDays(-1)));
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      Duration sinceUsed = Duration.ofNanos(rig.world.trueTimeNs() - usedNs);
      assertThat(rig.clockError(0)).isBetween(sinceUsed.negated(), Duration.ZERO);
    }
  }

  @ParameterizedTest
  @CsvSource({"60", "-60", "-5"})
  void machinesThatStayedUpOutvoteWallClocksThatWereSetWhileNoNodeRan(int wallErrorS) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      NODES.forEach(node -> rig.host(node).kill());
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofSeconds(wallErrorS)));
      rig.run(10);
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      NODES.forEach(
          node -> assertThat(rig.clockError(node).abs()).isLessThan(Duration.ofMillis(12)));
    }
  }

  @Test
  void aWipedNodeOutvotesAPartnerWhoseWallClockJumpedDuringAnOutage() {
    try (ControlRig rig = ControlRig.started(1, 2, 2)) {
      rig.run(2);
      rig.host(1).losePower();
      rig.host(1).setWallError(Duration.ofDays(1));
      rig.restartWith(0, FakeDisk.Image.EMPTY);
      rig.boot(1);
      rig.await("the cluster is back", 5, rig::allReady);
      assertThat(rig.clockError(1).abs()).isLessThan(CLOSE);
    }
  }

  @Test
  void timeSurvivesEveryNodeLeadingAndRestartingInTurn() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      for (int round = 0; round < 6; round++) {
        int leader = rig.status(0).leader();
        rig.host(leader).kill();
        rig.host(leader).setWallError(Duration.ofHours(round + 1));
        rig.run(2);
        rig.boot(leader);
        rig.run(3);
        assertClose(rig);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0,50", "0,500", "0,8000", "1,50", "1,500", "1,8000"})
  void aNodeWhoseClockStopsAdmitsItAndCatchesUpEvenIfItLeads(int afterLeader, int stopMs) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      Host stopped = rig.host((rig.status(0).leader() + afterLeader) % 3);
      stopped.suspend();
      rig.run(stopMs / 1000.0);
      stopped.resume();
      for (int step = 0; step < 300; step++) {
        assertIntervalsOverlap(rig);
        rig.run(0.01);
      }
      assertClose(rig);
    }
  }

  @Test
  void aLeaderCatchesUpEvenIfItsWallClockStoppedToo() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      Host leader = rig.host(rig.status(0).leader());
      leader.suspend();
      rig.run(0.5);
      leader.setWallError(Duration.ofMillis(-500));
      leader.resume();
      rig.run(0.5);
      assertClose(rig);
    }
  }

  @Test
  void theIntervalsOfAllNodesAlwaysOverlapThroughDriftAndChangesOfLeader() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      NODES.forEach(node -> rig.host(node).setDrift(500 * (node - 1)));
      for (int round = 0; round < 6; round++) {
        int leader = rig.status(0).leader();
        rig.world.network().isolate(leader);
        for (int step = 0; step < 400; step++) {
          if (step == 200) {
            rig.world.network().healAll();
          }
          rig.run(0.05);
          assertIntervalsOverlap(rig);
        }
        NODES.forEach(node -> assertThat(rig.clockBound(node)).isLessThan(Duration.ofMillis(1)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void theOnlyRunningClockLosesNoTimeToASuspension(int afterLeader) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      int stopped = (rig.status(0).leader() + afterLeader) % 3;
      List<Integer> others = NODES.stream().filter(node -> node != stopped).toList();
      rig.host(stopped).suspend();
      others.forEach(node -> rig.host(node).losePower());
      rig.run(5);
      rig.host(stopped).resume();
      others.forEach(rig::boot);
      rig.run(10);
      assertClose(rig);
    }
  }

  @ParameterizedTest
  @CsvSource({"15", "-15", "60000"})
  void machinesThatStayedUpCarryTheTimeOverAnOutageExactly(int wallErrorMs) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      NODES.forEach(node -> rig.host(node).kill());
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofMillis(wallErrorMs)));
      rig.run(3.007);
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      assertClose(rig);
    }
  }

  @Test
  void anElectionThatASlowNetworkShiftedStatesItsErrorAndIsThenPutRight() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      NODES.forEach(node -> rig.host(node).kill());
      // After a restart with a wrong wall clock, the next leader has only the others' votes.
      rig.host(0).losePower();
      rig.host(0).setWallError(Duration.ofDays(1));
      Runnable endDelay = rig.world.network().delayOneWay(0, true, Duration.ofMillis(26));
      NODES.forEach(rig::boot);
      rig.run(10);
      assertThat(rig.status(0).leader()).isZero();
      assertThat(rig.clockBound(0)).isGreaterThan(rig.clockError(0).abs());

      endDelay.run();
      rig.run(8);
      assertClose(rig);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "9, true", "26, true"})
  void aRestartedLeaderOnASlowNetworkKeepsTheTimeOrStatesItsError(int delayMs, boolean isOff) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      applyATimerOfTwoMinutes(rig);
      rig.run(5);
      // The only running clock is out of reach until one of the others leads.
      rig.world.network().isolate(2);
      List.of(0, 1).forEach(node -> rig.host(node).losePower());
      Runnable endDelay = rig.world.network().delayOneWay(2, false, Duration.ofMillis(delayMs));
      List.of(0, 1).forEach(rig::boot);
      rig.run(1.5);
      rig.world.network().healAll();
      rig.run(10);
      assertThat(rig.status(0).leader()).isNotEqualTo(2);
      endDelay.run();
      rig.run(10);

      assertThat(Objects.requireNonNull(rig.agent(2)).services().clock().guess().atNs()).isZero();
      assertThat(rig.clockError(2).abs().compareTo(CLOSE) > 0).isEqualTo(isOff);
      if (isOff) {
        assertBoundsHoldTheTruth(rig);
      } else {
        assertClose(rig);
      }
    }
  }

  @Test
  void anElectionsErrorOutlastsItsLeaderAndAnOutageAndEndsWithTheLongestTimer() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      applyATimerOfTwoMinutes(rig);
      rig.run(5);
      NODES.forEach(node -> rig.host(node).kill());
      // The wall clocks are set, and the uptimes overrule the monotonic clocks, to within 10 ms.
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofSeconds(5)));
      NODES.forEach(node -> rig.host(node).loseUptime(Duration.ofMillis(-30)));
      rig.run(1);
      NODES.forEach(rig::boot);
      rig.run(10);
      assertBoundsAreAtLeast(rig, Duration.ofMillis(10));

      NODES.forEach(node -> rig.host(node).setWallError(Duration.ZERO));
      int leader = rig.status(0).leader();
      rig.host(leader).kill();
      rig.run(10);
      rig.boot(leader);
      rig.run(10);
      assertBoundsAreAtLeast(rig, Duration.ofMillis(10));

      NODES.forEach(node -> rig.host(node).kill());
      NODES.forEach(rig::boot);
      rig.run(10);
      assertBoundsAreAtLeast(rig, Duration.ofMillis(10));
      assertThat(Objects.requireNonNull(rig.agent(0)).services().clock().guess().atNs()).isZero();

      rig.run(130);
      NODES.forEach(node -> assertThat(rig.clockBound(node)).isLessThan(CLOSE));
    }
  }

  private static void applyATimerOfTwoMinutes(ControlRig rig) {
    String rule =
        "event a(id: key) event b(id: key) rule r per id { expect a followed by b within 2m }";
    var _ = rig.ask(0, new OperatorRequest.ApplyRules(Map.of("all", rule), true, false));
  }

  private static void assertBoundsAreAtLeast(ControlRig rig, Duration least) {
    NODES.forEach(node -> assertThat(rig.clockBound(node)).isGreaterThanOrEqualTo(least));
  }

  private static void assertBoundsHoldTheTruth(ControlRig rig) {
    NODES.forEach(
        node -> assertThat(rig.clockBound(node)).isGreaterThan(rig.clockError(node).abs()));
  }

  @Test
  void anOldDiskFromBeforeTheWallClocksWereSetIsNoGuess() {
    try (ControlRig rig = ControlRig.started(1, 2, 2)) {
      rig.run(5);
      var old = rig.host(1).disk().image();
      List.of(0, 1).forEach(node -> rig.host(node).setWallError(Duration.ofSeconds(5)));
      rig.run(10);
      rig.host(1).losePower();
      rig.host(1).disk().restore(old);
      rig.boot(1);
      rig.run(10);

      assertThat(Objects.requireNonNull(rig.agent(0)).services().clock().guess().atNs()).isZero();
      assertThat(rig.clockBound(1)).isLessThan(CLOSE);
    }
  }

  @Test
  void aWallClockThatIsSetAheadWidensNoBoundForLongThoughNoLeaderIsHeard() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      rig.world.network().isolate(2);
      rig.host(2).setWallError(Duration.ofSeconds(30));
      rig.run(0.5);
      assertThat(rig.clockBound(2)).isLessThan(CLOSE);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,500", "0,-500", "0,100", "1,500"})
  void oneDriftingClockChangesNoDurationEvenIfItLeads(int afterLeader, int partsPerMillion) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      int leader = rig.status(0).leader();
      rig.host((leader + afterLeader) % 3).setDrift(partsPerMillion);
      rig.run(20);
      Duration before = rig.clockError(leader);
      rig.run(30);
      assertThat(rig.clockError(leader).minus(before).abs()).isLessThan(Duration.ofMillis(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"1200,false", "-1200,false", "300,false", "1200,true", "-1200,true"})
  void whatALeaderGainsBeforeItsRateIsProvedIsTakenBack(int ppm, boolean isReplaced) {
    try (ControlRig rig = ControlRig.started(1, 5, 5)) {
      rig.run(20);
      int leader = rig.status(0).leader();
      int other = (leader + 1) % 5;
      Duration before = rig.clockError(other);
      rig.host(leader).setDrift(ppm);
      for (int step = 0; step < 900; step++) {
        if (isReplaced && step == 80) {
          rig.host(leader).kill();
        }
        rig.run(0.1);
        assertThat(rig.clockError(other).minus(before).abs())
            .isLessThan(rig.clockBound(other).plusMillis(1));
      }
      assertThat(rig.clockBound(other)).isLessThan(Duration.ofMillis(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"400,true", "-400,true", "40,false"})
  void wallClocksThatDifferByLessThanASecondPutDatesInDoubt(int wallErrorMs, boolean isInDoubt) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(3);
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofMillis(wallErrorMs)));
      rig.run(3);
      assertThat(rig.status(0).waits().toString().contains("rules that read dates"))
          .isEqualTo(isInDoubt);
    }
  }

  @Test
  void aClockThatWasSetJustBeforeASuspensionLosesNoTimeToIt() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      NODES.forEach(node -> rig.host(node).losePower());
      NODES.forEach(rig::boot);
      rig.run(0.1);
      IntPredicate hasTime = node -> rig.clockError(node).abs().toSeconds() == 0;
      assertThat(
              rig.world.runUntil(
                  () -> IntStream.range(0, 3).anyMatch(hasTime), Duration.ofSeconds(10)))
          .isTrue();
      NODES.forEach(node -> rig.host(node).suspend());
      rig.run(0.5);
      NODES.forEach(node -> rig.host(node).resume());
      rig.run(10);
      assertClose(rig);
    }
  }

  private static void assertIntervalsOverlap(ControlRig rig) {
    for (int one : NODES) {
      for (int other : NODES) {
        assertThat(rig.clockError(one).minus(rig.clockError(other)))
            .isLessThanOrEqualTo(rig.clockBound(one).plus(rig.clockBound(other)));
      }
    }
  }

  private static void assertClose(ControlRig rig) {
    NODES.forEach(node -> assertThat(rig.clockError(node).abs()).isLessThan(CLOSE));
  }
}
