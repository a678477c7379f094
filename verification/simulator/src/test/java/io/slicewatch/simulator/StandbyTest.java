package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources follow a lane to its backup on connections that they already have. Times are virtual. */
class StandbyTest {
  private static final Duration PLANNED = Duration.ofMillis(1300);

  @Test
  void sourcesOpenNoConnectionInAFailoverAndNoneInTheNext() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      for (int turn = 0; turn < 2; turn++) {
        LogChain lane = rig.lane(0);
        long opened = rig.world.network().connectionsOpened();
        rig.world.host(lane.primary().node()).pause();
        rig.ping(2);

        assertThat(rig.primaries()).containsExactly(lane.open().holders().getLast());
        assertThat(rig.world.network().connectionsOpened()).isEqualTo(opened);
        rig.ping(3);
        rig.world.host(lane.primary().node()).resume();
        rig.ping(5);
        assertThat(rig.world.network().connectionsOpened()).isEqualTo(opened + Pingers.SOURCES);
      }
      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofMillis(2500));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void aKilledPrimaryIsReplacedSoonerThanASilentOne() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      int leader = rig.cluster.map().voters().getFirst();
      int primary = rig.primaries().stream().filter(node -> node != leader).findAny().orElseThrow();
      long killedNs = rig.world.elapsedNs();
      rig.world.host(primary).kill();
      rig.pingUntil(() -> !rig.primaries().contains(primary), 2);

      assertThat(Duration.ofNanos(rig.world.elapsedNs() - killedNs))
          .isLessThan(Duration.ofMillis(400));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void sourcesThatTheBackupHadNoRoomForStillFindIt() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      Host backup = rig.world.host(pair.getLast());
      backup.setFull(true);
      rig.world.network().resetConnectionsOf(backup);
      rig.ping(12);
      backup.setFull(false);
      rig.world.host(pair.getFirst()).pause();
      rig.ping(5);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(3));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourcesLeaveAFullBackupAloneAndThenCallItFirst(boolean isPlanned) {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      Host backup = rig.world.host(pair.getLast());
      backup.setFull(true);
      rig.ping(1);
      long opened = rig.world.network().connectionsOpened();
      rig.world.network().resetConnectionsOf(backup);
      rig.ping(12);
      assertThat(rig.world.network().connectionsOpened()).isEqualTo(opened);

      backup.setFull(false);
      if (isPlanned) {
        rig.operator.ask(Address.agent(pair.getFirst()), new OperatorRequest.HandOver(), _ -> {});
      } else {
        rig.world.host(pair.getFirst()).pause();
      }
      rig.ping(3);

      assertThat(rig.primaries()).containsExactly(backup.id());
      assertThat(rig.world.network().connectionsOpened()).isEqualTo(opened + Pingers.SOURCES);
      assertThat(rig.takeWorstAlert()).isLessThan(isPlanned ? PLANNED : Duration.ofMillis(2500));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aRollingRestartHoldsNoAlertUpAndLeavesTheLanesSpread(int nodes) {
    try (Pingers rig = new Pingers(nodes, nodes, 0)) {
      for (Host node : rig.cluster.hosts()) {
        List<Message> replies = new ArrayList<>();
        rig.operator.ask(Address.agent(node.id()), new OperatorRequest.HandOver(), replies::add);
        rig.pingUntil(() -> !replies.isEmpty(), 3);
        assertThat(replies.getFirst()).isInstanceOf(OperatorReply.Done.class);
        assertThat(rig.writesToALog(node.id())).isFalse();
        node.kill();
        rig.ping(2);
        rig.cluster.boot(node);
        rig.ping(6);
      }
      rig.pingUntil(() -> rig.primaries().stream().distinct().count() == nodes, 60);
      rig.ping(2);

      assertThat(rig.takeWorstAlert()).isLessThan(PLANNED);
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void sourcesStopDoubtingALaneThatIsAlwaysLate() {
    try (Pingers rig = new Pingers(3, 1, 0)) {
      Host backup = rig.world.host(rig.lane(0).open().holders().getLast());
      backup.setFull(true);
      rig.ping(1);
      rig.world.network().resetConnectionsOf(backup);
      rig.cluster.hosts().forEach(node -> node.disk().setSyncTime(Duration.ofMillis(500)));
      rig.ping(10);
      long opened = rig.world.network().connectionsOpened();

      rig.ping(30);

      assertThat(rig.world.network().connectionsOpened() - opened).isLessThan(Pingers.SOURCES);
      rig.cluster.hosts().forEach(node -> node.disk().setSyncTime(Duration.ofMillis(1)));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void aNodeThatNoOtherCanReplaceDoesNotWaitToStop() {
    try (Pingers rig = new Pingers(2, 1, 0)) {
      assertThat(rig.operator.await(Address.agent(0), new OperatorRequest.HandOver(), PLANNED))
          .containsInstanceOf(OperatorReply.Refused.class);
    }
  }

  @Test
  void whenBothCopiesDrainTheNextPrimaryIsFirstTheBackup() {
    try (Pingers rig = new Pingers(6, 1, 0)) {
      List<Integer> leaving = rig.lane(0).open().holders();
      List<List<Integer>> pairs = new ArrayList<>();
      rig.cluster.onNewMap(map -> pairs.add(map.log(0).open().holders()));
      rig.operator.request(new OperatorRequest.Drain(leaving, false), _ -> {});
      rig.pingUntil(() -> rig.cluster.map().members().size() == 4, 60);

      List<List<Integer>> steps = pairs.stream().distinct().toList();
      assertThat(steps).hasSize(3);
      assertThat(steps.get(1)).containsExactly(leaving.getFirst(), steps.get(2).getFirst());
      assertThat(rig.takeWorstAlert()).isLessThan(PLANNED);
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void lanesDoNotPileUpWithALossEveryMinute() {
    try (Pingers rig = new Pingers(4, 4, 0)) {
      for (int minute = 0; minute < 3; minute++) {
        Host victim = rig.world.host(rig.primaries().getFirst());
        victim.losePower();
        rig.ping(25);
        rig.cluster.boot(victim);
        rig.ping(35);

        assertThat(rig.primaries()).doesNotHaveDuplicates();
      }
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void oneZoneOfThreeCanBeLost() {
    try (Pingers rig = new Pingers(9, 4, 3)) {
      assertThat(rig.cluster.map().voters().stream().map(node -> node % 3).distinct()).hasSize(3);
      rig.cluster.hosts().stream().filter(node -> node.id() % 3 == 0).forEach(Host::losePower);
      rig.ping(40);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(3));
      assertThat(rig.waitsAt(1)).allMatch(wait -> wait.contains(" is down"));
      assertThat(rig.cluster.map().logs())
          .allMatch(log -> log.open().holders().stream().map(n -> n % 3).distinct().count() == 2);
      rig.assertEveryPingIsOneViolation();
    }
  }
}
