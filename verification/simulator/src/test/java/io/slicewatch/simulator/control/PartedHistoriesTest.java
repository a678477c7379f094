package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.consensus.RaftWire;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that come back with a map that the cluster has left behind, or that never was its own. */
class PartedHistoriesTest {
  @Test
  void aNodeWhosePeersWereAllReplacedIsFoundAgain() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      replaceThePeersOfNodeZero(rig);

      rig.boot(0);

      rig.await("it runs", 5, () -> rig.mapOrNull(0) != null);
      assertThat(rig.map(0).member(5)).isNotNull();
    }
  }

  @Test
  void anOverrideOnSuchANodeNeverReachesTheClusterEvenThroughAnOutage() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      replaceThePeersOfNodeZero(rig);
      rig.set(3, "kept");
      rig.world.network().isolate(0);
      rig.boot(0);
      rig.run(5);
      override(rig, 0, 1, 2);

      List.of(3, 4, 5).forEach(node -> rig.host(node).losePower());
      rig.world.network().healAll();
      for (int node : List.of(3, 4, 5)) {
        rig.boot(node);
        rig.run(10);
      }

      for (int node : List.of(3, 4, 5)) {
        assertThat(rig.map(node).settings().values()).containsKey("kept");
      }
      assertThat(reasons(rig, 0)).anyMatch(reason -> reason.contains("Two controllers"));
    }
  }

  @Test
  void theSideThatOverrodeARunningMajorityStandsDownAndNobodyDeletesAnything() {
    try (ControlRig rig = ControlRig.started(1, 5, 5)) {
      rig.run(10);
      Network network = rig.world.network();
      network.setFilter((from, to, _) -> from.node() < 3 != to.node() < 3);
      rig.run(10);
      override(rig, 3, 0, 1, 2);
      rig.set(3, "minority");
      rig.set(0, "majority");
      rig.run(30);

      network.setFilter((_, _, _) -> false);
      rig.run(5);
      Set<String> files = Set.copyOf(rig.host(3).disk().paths());
      rig.run(30);

      for (int node : List.of(3, 4)) {
        assertThat(reasons(rig, node)).singleElement().asString().contains("stood down");
        assertThat(rig.ask(node, OperatorRequest.SetValue.of("late", "")))
            .isInstanceOf(OperatorReply.Refused.class);
        assertThat(rig.map(node).settings().values()).containsKey("minority");
      }
      assertThat(rig.host(3).disk().paths()).isEqualTo(files);
      List.of(0, 1, 2).forEach(node -> rig.host(node).losePower());
      List.of(0, 1, 2).forEach(rig::boot);
      for (int node : List.of(3, 4)) {
        rig.restartWith(node, withoutMapAndShards(rig.host(node).disk().image()));
      }
      rig.await("one cluster", 30, rig::allReady);
      assertThat(rig.map(3).settings().values())
          .containsKey("majority")
          .doesNotContainKey("minority");
    }
  }

  @Test
  void votersThatWereGivenUpAndKnowMoreKeepItAndLeaveTheClusterAlone() {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      List.of(2, 3).forEach(node -> rig.host(node).losePower());
      rig.set(0, "only on nodes 0 and 1");
      List.of(0, 1).forEach(node -> rig.host(node).losePower());
      List.of(2, 3).forEach(rig::boot);
      rig.run(5);
      override(rig, 2, 0, 1);

      List.of(0, 1).forEach(rig::boot);
      rig.run(20);

      assertThat(rig.mapOrNull(0)).isNull();
      assertThat(reasons(rig, 0)).singleElement().asString().contains("second controller");
      assertThat(reasons(rig, 2)).anyMatch(reason -> reason.startsWith("node 0 runs, but"));
      rig.set(2, "later");
    }
  }

  @Test
  void aVoterThatReturnsDoesNotUndoWhatFollowedAVouchForRestoredDisks() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      List<FakeDisk.Image> backups =
          Stream.of(0, 1, 2).map(node -> rig.host(node).disk().image()).toList();
      for (int node : List.of(0, 1, 2, 0, 1, 2)) {
        rig.restartWith(node, rig.host(node).disk().image());
        rig.run(10);
      }
      List.of(0, 1, 2).forEach(node -> rig.host(node).losePower());
      List.of(1, 2).forEach(node -> rig.restartWith(node, backups.get(node)));
      rig.run(5);
      List.of(1, 2).forEach(node -> rig.ask(1, new OperatorRequest.Vouch(node, true)));
      rig.run(10);
      rig.set(1, "after the vouch");

      rig.boot(0);
      rig.run(20);

      assertThat(rig.map(1).settings().values()).containsKey("after the vouch");
      assertThat(reasons(rig, 1)).anyMatch(reason -> reason.startsWith("node 0 runs, but"));
      rig.restartWith(0, withoutMapAndShards(rig.host(0).disk().image()));
      rig.await("one cluster", 30, rig::allReady);
      assertThat(rig.map(0).settings().values()).containsKey("after the vouch");
    }
  }

  @Test
  void aVoterThatKnowsNoMoreFollowsSuchAVouch() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      FakeDisk.Image backup = rig.host(1).disk().image();
      rig.set(0, "after the backup");
      rig.run(1);
      rig.host(0).losePower();
      rig.restartWith(1, backup);
      rig.run(5);
      assertThat(rig.ask(2, new OperatorRequest.Vouch(1, true)))
          .isInstanceOf(OperatorReply.Done.class);
      rig.run(10);

      rig.boot(0);

      rig.await("all run", 15, rig::allReady);
      assertThat(rig.map(0).settings().values()).containsKey("after the backup");
    }
  }

  @Test
  void anOldLeaderFollowsAnOverrideThatLacksOnlyWhatWasNeverCommitted() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      List.of(1, 2).forEach(node -> rig.host(node).losePower());
      rig.send(0, OperatorRequest.SetValue.of("never committed", ""), _ -> {});
      rig.run(3);
      rig.host(0).losePower();
      rig.boot(2);
      rig.run(5);
      override(rig, 2, 0, 1);

      List.of(0, 1).forEach(rig::boot);

      rig.await("all run", 15, rig::allReady);
    }
  }

  @Test
  void suspendedVotersThatWakeAFewSecondsBeforeTheyReachTheRestFollowTheOverride() {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      rig.run(5);
      List.of(0, 1).forEach(node -> rig.host(node).suspend());
      rig.world.network().setFilter((from, to, _) -> from.node() < 2 != to.node() < 2);
      rig.run(5);
      override(rig, 2, 0, 1);
      rig.set(2, "after the override");
      List.of(0, 1).forEach(node -> rig.host(node).resume());
      rig.run(6);

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(5);

      assertThat(rig.map(0).settings().values()).containsKey("after the override");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersThatWereSuspendedDuringAnOverrideDoNotMakeItsSideStandDown(boolean everyClockStops) {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      rig.run(5);
      long suspendedNs = rig.world.trueTimeNs();
      List.of(0, 1).forEach(node -> rig.host(node).suspend());
      rig.world.network().setFilter((from, to, _) -> from.node() < 2 != to.node() < 2);
      rig.run(5);
      override(rig, 2, 0, 1);
      rig.run(1);
      Duration lost = Duration.ofNanos(everyClockStops ? rig.world.trueTimeNs() - suspendedNs : 0);
      for (int node : List.of(0, 1)) {
        rig.host(node).loseUptime(lost);
        rig.host(node).setWallError(lost.negated());
        rig.host(node).resume();
      }
      rig.set(0, "on the stale side");

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(15);

      rig.set(2, "later");
      assertThat(reasons(rig, 2)).anyMatch(reason -> reason.contains("Two controllers"));
    }
  }

  @Test
  void votersThatStillListenAfterASuspensionDoNotMakeTheOverridingSideStandDown() {
    try (ControlRig rig = ControlRig.started(1, 4, 2)) {
      rig.run(5);
      rig.host(1).losePower();
      rig.await("node 1 is down", 10, () -> !rig.map(0).isUp(1));
      assertThat(rig.map(0).voters()).containsExactlyInAnyOrder(0, 1, 2);
      rig.host(3).losePower();
      rig.set(0, "only on nodes 0 and 2");
      List.of(0, 2).forEach(node -> rig.host(node).suspend());
      List.of(1, 3).forEach(rig::boot);
      rig.run(5);
      override(rig, 1, 0, 2);

      List.of(0, 2).forEach(node -> rig.host(node).resume());
      rig.run(15);

      for (int node : List.of(1, 3)) {
        assertThat(reasons(rig, node))
            .noneMatch(reason -> reason.contains("stood down"))
            .anyMatch(reason -> reason.contains("Two controllers"));
        rig.set(node, "later");
      }
    }
  }

  @Test
  void aVoterThatWasPausedDoesNotWaitForTheLeaderThatItHasFollowedSince() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(5);
      rig.host(0).pause();
      rig.run(6);
      rig.host(0).resume();
      rig.run(2.5);
      int leader = rig.status(0).leader();
      assertThat(leader).isNotZero();
      // Only node 0 can win the election.
      rig.world
          .network()
          .setFilter((from, _, sent) -> from.node() != 0 && sent instanceof RaftWire.Candidacy);

      rig.host(leader).losePower();

      rig.await("a failover", 4, rig::allReady);
      assertThat(rig.status(0).leader()).isZero();
    }
  }

  @Test
  void aFounderOnASnapshotFromBeforeAnyJoinedCatchesUp() {
    try (ControlRig rig = ControlRig.started(1, 1, 1)) {
      FakeDisk.Image alone = growAndLoseTheFounder(rig);

      rig.host(0).disk().restore(alone);
      rig.boot(0);
      int fourth = rig.join(0, "m3");

      rig.await("all run", 10, rig::allReady);
      assertThat(rig.map(fourth).settings().values()).containsKey("kept");
    }
  }

  @Test
  void suchAFounderThatIsCutOffAndAskedToDecideStandsDownOnceItIsFound() {
    try (ControlRig rig = ControlRig.started(1, 1, 1)) {
      FakeDisk.Image alone = growAndLoseTheFounder(rig);
      rig.world.network().isolate(0);
      rig.host(0).disk().restore(alone);
      rig.boot(0);
      rig.set(0, "on the copy");

      rig.world.network().healAll();
      rig.run(10);

      assertThat(reasons(rig, 0)).singleElement().asString().contains("stood down");
      rig.set(1, "later");
      assertThat(rig.map(1).settings().values()).containsKey("kept");
    }
  }

  @Test
  void anOverrideStartsFromAllThatANodeWithoutAVoteHadLearned() {
    try (ControlRig rig = ControlRig.started(1, 4, 2)) {
      assertThat(rig.map(0).voters()).containsExactlyInAnyOrder(0, 1, 2);
      rig.run(5);
      rig.host(1).losePower();
      rig.await("failovers", 10, rig::allReady);
      rig.set(3, "revoked");
      rig.run(0.1);
      List<Long> epochs = rig.map(3).logs().stream().map(log -> log.open().epoch()).toList();
      List.of(0, 2, 3).forEach(node -> rig.host(node).losePower());
      List.of(1, 3).forEach(rig::boot);
      rig.run(5);

      override(rig, 1, 0, 2);

      assertThat(rig.map(1).settings().values()).containsKey("revoked");
      assertThat(rig.map(1).logs()).extracting(log -> log.open().epoch()).isEqualTo(epochs);
    }
  }

  private static void replaceThePeersOfNodeZero(ControlRig rig) {
    rig.host(0).losePower();
    List.of("m3", "m4", "m5").forEach(machine -> rig.join(1, machine));
    rig.run(5);
    for (int old : List.of(1, 2)) {
      assertThat(rig.ask(3, new OperatorRequest.Drain(old, false)))
          .isInstanceOf(OperatorReply.Done.class);
      rig.await("a drain", 90, () -> rig.map(3).member(old) == null);
      rig.host(old).losePower();
    }
  }

  /** Gives the founder's disk from before the others joined. */
  private static FakeDisk.Image growAndLoseTheFounder(ControlRig rig) {
    rig.run(2);
    FakeDisk.Image alone = rig.host(0).disk().image();
    rig.join(0, "m1");
    rig.join(0, "m2");
    rig.run(15);
    rig.set(1, "kept");
    rig.host(0).losePower();
    rig.run(25);
    return alone;
  }

  private static void override(ControlRig rig, int through, Integer... gone) {
    assertThat(rig.ask(through, new OperatorRequest.OverrideVoters(List.of(gone))))
        .isInstanceOf(OperatorReply.Done.class);
    rig.run(5);
  }

  private static FakeDisk.Image withoutMapAndShards(FakeDisk.Image disk) {
    disk.files()
        .keySet()
        .removeIf(path -> path.startsWith("controller/") || path.startsWith("shard/"));
    return disk;
  }

  private static List<String> reasons(ControlRig rig, int node) {
    return rig.status(node).waits().stream().map(ControllerStatus.Wait::reason).toList();
  }
}
