package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** From 48 nodes on, lanes ask one voter at a time, and clocks are probed seldom. */
class LargeClusterTest {
  private static final int NODES = 48;
  private static final int LANES = 8;

  @Test
  void aLaneWhoseCopiesAreCutOffTogetherBlamesNoSource() {
    try (Pingers rig = new Pingers(NODES, LANES, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      pair.forEach(rig.world.network()::isolate);
      rig.world.network().heal(pair.getFirst(), pair.getLast());
      rig.world.network().heal(pair.getLast(), pair.getFirst());
      rig.ping(40);
      rig.world.network().healAll();
      rig.ping(15);

      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void lanesOnTheSideWithTheShardsButFewVotersWaitForSourcesBornMeanwhile() {
    try (Pingers rig = new Pingers(NODES, LANES, 0)) {
      List<Integer> voters = rig.cluster.map().voters();
      List<Integer> withMostVoters = new ArrayList<>(voters.subList(0, 3));
      withMostVoters.addAll(rig.lane(0).open().holders());
      List<Integer> others =
          rig.cluster.hosts().stream()
              .map(Host::id)
              .filter(node -> !withMostVoters.contains(node))
              .toList();
      withMostVoters.forEach(node -> rig.cutOff(node, others));
      for (int newborn = 0; newborn < 12; newborn++) {
        rig.cutOff(rig.pingFromANewSource(voters.get(1)).host().id(), others);
        rig.world.runFor(Duration.ofMillis(300));
      }
      rig.ping(10);
      rig.world.network().healAll();
      rig.ping(20);

      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void alertsStayPromptWithTwoVotersOfFiveDown() {
    try (Pingers rig = new Pingers(NODES, LANES, 0)) {
      rig.cluster.map().voters().subList(3, 5).forEach(node -> rig.world.host(node).losePower());
      rig.ping(8);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(2));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void sourcesGoToANewBackupSlowlyEnoughForItsHandshakes() {
    try (Pingers rig = new Pingers(NODES, 1, 0)) {
      rig.world.host(rig.lane(0).open().holders().getLast()).losePower();
      List<Long> openedByStep = new ArrayList<>();
      for (int step = 0; step < 50; step++) {
        long before = rig.world.network().connectionsOpened();
        rig.world.runFor(Duration.ofMillis(200));
        openedByStep.add(rig.world.network().connectionsOpened() - before);
      }

      assertThat(openedByStep).allMatch(opened -> opened <= Pingers.SOURCES / 2);
      assertThat(openedByStep.stream().reduce(0L, Long::sum)).isEqualTo(Pingers.SOURCES);
    }
  }

  @Test
  void aPrimaryThatStallsNeedNotWaitForItsNextHeartbeatToTrustItsClock() {
    try (Pingers rig = new Pingers(NODES, LANES, 0)) {
      Host primary = rig.world.host(rig.primaries().getFirst());
      for (int stall = 0; stall < 5; stall++) {
        primary.pause();
        rig.world.schedule(Duration.ofMillis(400).toNanos(), primary::resume);
        rig.ping(3);
      }

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofMillis(1500));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void theLossOfAPrimaryDelaysNoAlertByThreeSeconds() {
    try (Pingers rig = new Pingers(NODES, LANES, 0)) {
      rig.world.host(rig.primaries().getFirst()).losePower();
      rig.ping(25);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(3));
      rig.assertEveryPingIsOneViolation();
    }
  }
}
