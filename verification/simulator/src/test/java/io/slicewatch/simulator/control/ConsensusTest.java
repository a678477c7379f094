package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.simulator.world.FakeDisk;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConsensusTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void aNewClusterIsReadyAtOnceAndKeepsItsLeader(int nodes) {
    try (ControlRig rig = new ControlRig(1, nodes, nodes)) {
      rig.await("the cluster is ready", 2, rig::allReady);
      ControllerStatus before = rig.status(0);
      rig.run(10);
      assertThat(rig.map(0).voters()).hasSize(nodes == 7 ? 5 : nodes);
      assertThat(rig.map(0).generation()).isEqualTo(1);
      assertThat(rig.status(1).term()).isEqualTo(before.term());
    }
  }

  @Test
  void changesOfLargeSettingsSoonEndTheirGeneration() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      rig.ask(0, OperatorRequest.SetValue.of("large", "x".repeat(1 << 20)));
      long first = rig.map(0).generation();
      for (int change = 0; change < 40; change++) {
        rig.ask(0, OperatorRequest.SetValue.of("small", "" + change));
      }
      assertThat(rig.map(0).generation() - first).isBetween(2L, 3L);
    }
  }

  @Test
  void andAGenerationThatHasEndedLeavesTheHeap() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      rig.ask(0, OperatorRequest.SetValue.of("large", "x".repeat(1 << 20)));
      List<WeakReference<?>> entries = new ArrayList<>();
      rig.world
          .network()
          .setFilter((_, _, message) -> {
            if (message instanceof ControlMessage.Push push && push.delta() != null) {
              entries.add(new WeakReference<>(push.delta()));
            }
            return false;
          });
      for (int change = 0; change < 40; change++) {
        rig.ask(0, OperatorRequest.SetValue.of("small", "" + change));
      }
      rig.run(20);
      System.gc();

      assertThat(entries.getFirst().refersTo(null)).isTrue();
    }
  }

  @Test
  void aGenerationsSizeCountsAcrossItsLeaders() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      long first = rig.map(0).generation();
      int leader = rig.status(0).leader();
      for (int change = 0; change < 12; change++) {
        rig.ask(leader, OperatorRequest.SetValue.of("large", change + "x".repeat(1 << 20)));
      }
      rig.world
          .network()
          .setFilter((from, to, _) -> (from.node() == leader) != (to.node() == leader));
      rig.run(2);
      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(2);
      assertThat(rig.status(0).leader()).isNotEqualTo(leader);
      assertThat(rig.map(0).generation()).isEqualTo(first);

      for (int change = 0; change < 8; change++) {
        rig.ask(leader, OperatorRequest.SetValue.of("small", "" + change));
      }
      rig.run(1);
      assertThat(rig.map(0).generation()).isGreaterThan(first);
    }
  }

  @Test
  void aNodeThatMissesChangesOfLargeSettingsGetsThemOnce() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      int leader = rig.status(0).leader();
      int behind = (leader + 1) % 3;
      boolean[] isDeaf = {true};
      long[] mostCopies = {0};
      rig.world
          .network()
          .setFilter((_, to, message) -> {
            if (message instanceof ControlMessage.Pulse pulse) {
              mostCopies[0] =
                  Math.max(
                      mostCopies[0],
                      pulse.deltas().stream().filter(each -> each.settings() != null).count());
            }
            return isDeaf[0] && to.equals(Address.agent(behind));
          });
      rig.ask(leader, OperatorRequest.SetValue.of("large", "x".repeat(1 << 20)));
      for (int change = 0; change < 10; change++) {
        rig.ask(leader, OperatorRequest.SetValue.of("small", "" + change));
      }
      isDeaf[0] = false;
      rig.run(5);

      assertThat(rig.map(behind).settings().values().get("small")).isEqualTo("9");
      assertThat(mostCopies[0]).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void oneNodeAcceptsNothingUntilASecondJoins() {
    try (ControlRig rig = ControlRig.started(1, 1, 1)) {
      rig.run(3);
      assertThat(((OperatorReply.NodeView) rig.ask(0, new OperatorRequest.GetView())).notReady())
          .contains("second node");
      int second = rig.join(0, "m1");
      rig.await("logs", 5, () -> !rig.map(0).logs().isEmpty() && rig.allReady());
      rig.await("a second voter", 5, () -> rig.map(second).voters().size() == 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void logsThatLoseAHolderWithTheLeaderReopenInLittleOverASecond(int seed) {
    assertThat(failoverAfter(seed, 10)).isLessThan(Duration.ofMillis(1_200));
  }

  /** Logs wait twice as long for a partner in their first seconds, when a process may be cold. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void justAfterTheStartTheyStillReopenWithinASecondAndAHalf(int seed) {
    assertThat(failoverAfter(seed, 3)).isLessThan(Duration.ofMillis(1_500));
  }

  private static Duration failoverAfter(int seed, int seconds) {
    try (ControlRig rig = ControlRig.started(seed, 3, 3)) {
      rig.run(seconds);
      rig.host(rig.status(0).leader()).losePower();
      return rig.await("failover", 5, rig::allReady);
    }
  }

  @Test
  void aVoterWithAnOldDiskCannotElectALeaderThatLacksACommit() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      FakeDisk.Image old = rig.host(1).disk().image();
      rig.world.network().isolate(2);
      rig.set(0, "only on nodes 0 and 1");
      rig.host(0).losePower();
      rig.restartWith(1, old);
      rig.world.network().healAll();
      rig.run(20);

      ControllerStatus stuck = rig.status(2);
      assertThat(stuck.leader()).isEqualTo(ControllerStatus.NO_LEADER);
      assertThat(stuck.waits().getFirst().nodes()).containsExactly(0);
      assertThat(stuck.waits().getFirst().command()).isEqualTo("slicewatch node vouch 1");

      rig.boot(0);
      rig.set(2, "later");
      assertThat(rig.map(2).settings().values()).containsKey("only on nodes 0 and 1");
    }
  }

  @Test
  void anOperatorsWordForTheRestartedDiskEndsTheWait() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.set(0, "before");
      rig.host(0).losePower();
      rig.host(1).losePower();
      rig.boot(1);
      rig.run(5);
      assertThat(rig.ask(2, new OperatorRequest.Vouch(1))).isInstanceOf(OperatorReply.Done.class);
      rig.await("logs reopen", 10, rig::allReady);
      assertThat(rig.map(1).settings().values()).containsKey("before");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterAnOutageTheNewestLogWinsWhicheverDiskIsEmpty(int wiped) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.set(0, "before");
      List.of(0, 1, 2).forEach(node -> rig.host(node).losePower());
      rig.host(wiped).disk().restore(FakeDisk.Image.EMPTY);
      List.of(0, 1, 2).forEach(rig::boot);
      rig.await("the cluster is back", 3, rig::allReady);
      assertThat(rig.map(wiped).settings().values()).containsKey("before");
    }
  }

  @Test
  void eachOfTwoVouchesIsAnsweredAsDone() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      List.of(0, 1, 2).forEach(node -> rig.host(node).losePower());
      List.of(0, 1).forEach(rig::boot);
      rig.run(5);

      assertThat(rig.ask(0, new OperatorRequest.Vouch(2)))
          .isInstanceOf(OperatorReply.Refused.class);
      assertThat(rig.ask(0, new OperatorRequest.Vouch(0))).isInstanceOf(OperatorReply.Done.class);
      assertThat(rig.ask(0, new OperatorRequest.Vouch(1))).isInstanceOf(OperatorReply.Done.class);
      rig.set(0, "after");
      rig.await("logs that waited for either word", 10, rig::allReady);
    }
  }

  @Test
  void wipedNodesNeverFoundASecondCluster() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      List.of(0, 1, 2).forEach(node -> rig.restartWith(node, FakeDisk.Image.EMPTY));
      rig.run(10);
      assertThat(rig.status(0).leader()).isEqualTo(ControllerStatus.NO_LEADER);
    }
  }

  @Test
  void anEmptyNodeGetsItsOldIdBackEvenWithNoLeader() {
    try (ControlRig rig = ControlRig.started(1, 2, 2)) {
      rig.set(0, "before");
      rig.host(1).losePower();
      rig.run(5);
      OperatorReply reply = rig.ask(0, new OperatorRequest.Join("host-1:7000", "m1", 1, 1L << 30));
      assertThat(((OperatorReply.Joined) reply).node()).isEqualTo(1);
      rig.host(1).disk().restore(FakeDisk.Image.EMPTY);
      rig.boot(1);
      rig.set(1, "after");
      assertThat(rig.map(1).settings().values()).containsKeys("before", "after");
    }
  }

  @Test
  void lostVotersAreReplacedOneAfterAnother() {
    try (ControlRig rig = ControlRig.started(1, 6, 3)) {
      for (int lost = 0; lost < 3; lost++) {
        int node = lost;
        rig.host(node).losePower();
        rig.await("a new voter", 30, () -> !rig.map(5).voters().contains(node));
      }
      rig.set(5, "after");
      assertThat(rig.map(5).voters()).containsExactlyInAnyOrder(3, 4, 5);
    }
  }

  @Test
  void anOverrideGoesOnWithoutTheMajorityAndIsRefusedWhileItRuns() {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      assertThat(rig.ask(3, new OperatorRequest.OverrideVoters(List.of(0, 1))))
          .isInstanceOf(OperatorReply.Refused.class);
      rig.set(0, "before");
      rig.host(0).losePower();
      rig.host(1).losePower();
      rig.run(3);
      assertThat(rig.status(3).waits().getFirst().command()).endsWith("override 0 1");
      assertThat(rig.ask(3, new OperatorRequest.OverrideVoters(List.of(1))))
          .isInstanceOf(OperatorReply.Refused.class);
      assertThat(rig.ask(3, new OperatorRequest.OverrideVoters(List.of(0, 1))))
          .isInstanceOf(OperatorReply.Done.class);
      rig.set(3, "after");
      rig.boot(0);
      rig.boot(1);
      rig.await("the others follow", 10, rig::allReady);
      assertThat(rig.map(0).settings().values()).containsKeys("before", "after");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVoterThatLostItsSeatInALongPauseStillMakesAMajority(int killed) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.host(2).pause();
      rig.await("two voters", 30, () -> rig.map(0).voters().size() == 2);
      rig.set(0, "before");
      rig.host(killed).losePower();
      rig.run(2);
      rig.host(2).resume();

      rig.set(2, "after");

      assertThat(rig.map(2).settings().values()).containsKeys("before", "after");
    }
  }

  @Test
  void twoVotersThatHaveLostEachOtherDoNotBothGoOnWithTheFormerThird() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.host(2).pause();
      rig.await("two voters", 30, () -> rig.map(0).voters().size() == 2);
      rig.world.network().setFilter((from, to, _) -> from.node() + to.node() == 1);
      rig.run(2);
      rig.host(2).resume();
      rig.set(2, "during");

      rig.world.network().setFilter((_, _, _) -> false);
      List.of(0, 1).forEach(node -> rig.set(node, "after at " + node));

      assertThat(rig.map(1).settings().values()).containsKeys("during", "after at 0", "after at 1");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 2", "2, 1"})
  void aVoterRestartsJustAsAnothersDiskFills(int full, int restarted) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      rig.host(full).disk().setCapacity(0);
      rig.host(restarted).kill();
      rig.boot(restarted);

      rig.set(restarted, "after");
    }
  }

  @Test
  void aVoterGoesOnWhenItsDiskHasRoomAfterAnHour() {
    try (ControlRig rig = ControlRig.started(1, 2, 2)) {
      int follower = 1 - rig.status(0).leader();
      rig.host(follower).disk().setCapacity(0);
      rig.send(0, OperatorRequest.SetValue.of("during", ""), _ -> {});
      rig.run(3_600);
      rig.host(follower).disk().setCapacity(100L << 30);

      rig.set(follower, "after");
    }
  }

  @Test
  void aLongLogIsCutShortWithoutLosingTheLeaderOrARequest() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      int leader = rig.status(0).leader();
      IntStream.range(0, 1_050).forEach(i -> rig.set(1, "key" + i % 7));
      assertThat(rig.map(0).generation()).isEqualTo(2);
      assertThat(rig.status(0).leader()).isEqualTo(leader);
      assertThat(rig.host(1).disk().paths())
          .filteredOn(p -> p.startsWith("controller/"))
          .map(p -> p.replaceFirst("[0-9]+$", ""))
          .containsExactly("controller/", "controller/learned/");
    }
  }

  @Test
  void slowDisksDelayCommitsButCauseNoElection() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      long term = rig.status(0).term();
      List.of(0, 1, 2).forEach(node -> rig.host(node).disk().setSyncTime(Duration.ofSeconds(2)));
      rig.set(0, "slowly");
      assertThat(rig.status(0).term()).isEqualTo(term);
    }
  }
}
