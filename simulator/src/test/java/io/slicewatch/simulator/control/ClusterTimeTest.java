package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.world.FakeDisk;
import java.time.Duration;
import java.util.List;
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
  void timeDoesNotGoBackWhenEveryWallClockDoesDuringAnOutage() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      NODES.forEach(node -> rig.host(node).losePower());
      NODES.forEach(node -> rig.host(node).setWallError(Duration.ofDays(-1)));
      NODES.forEach(rig::boot);
      rig.await("the cluster is back", 5, rig::allReady);
      assertThat(rig.clockError(0)).isBetween(Duration.ZERO, Duration.ofMinutes(1));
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

  private static void assertClose(ControlRig rig) {
    NODES.forEach(node -> assertThat(rig.clockError(node).abs()).isLessThan(CLOSE));
  }
}
