package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.simulator.world.FakeDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that send heartbeats, but whose disks let them do no work. */
class UnfitNodesTest {
  private static final long ROOMY_BYTES = 100L << 30;

  enum Fault {
    NO_ROOM_FOR_CHECKPOINTS,
    FULL,
    HUNG
  }

  @ParameterizedTest
  @CsvSource({"NO_ROOM_FOR_CHECKPOINTS, 2", "FULL, 0", "FULL, 2", "HUNG, 0", "HUNG, 2"})
  void theOthersTakeItsWorkAndTrimTheirLogs(Fault fault, int node) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      strike(rig.host(node).disk(), fault);

      rig.await("its work has moved", 60, () -> holdsNothing(rig.map(1), node));

      assertThat(reasons(rig))
          .anyMatch(reason -> reason.matches("node " + node + " .*disk, so other.*"));
      awaitTrim(rig);
      rig.host(1).kill();
      rig.boot(1);
      rig.set(1, "after a restart");
    }
  }

  @Test
  void aNodeThatRestartsOnAFullDiskDeletesWhatHasMovedAndRunsAgain() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(60);
      FakeDisk disk = rig.host(2).disk();
      rig.host(2).kill();
      disk.setCapacity(disk.usedBytes() - 1_000);
      rig.boot(2);

      rig.await("it runs", 60, () -> rig.mapOrNull(2) != null);

      disk.setCapacity(ROOMY_BYTES);
      rig.await("it votes", 60, () -> rig.map(0).voters().contains(2));
      rig.run(60);
      assertThat(reasons(rig)).isEmpty();
    }
  }

  @Test
  void aDrainPutsNothingOnAFullDisk() {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      rig.run(20);
      strike(rig.host(2).disk(), Fault.NO_ROOM_FOR_CHECKPOINTS);

      assertThat(rig.ask(0, new OperatorRequest.Drain(3, false)))
          .isInstanceOf(OperatorReply.Done.class);

      rig.await(
          "both are empty", 90, () -> rig.map(0).member(3) == null && holdsNothing(rig.map(0), 2));
    }
  }

  @Test
  void aNodeKeepsItsWorkIfNoOtherCanTakeIt() {
    try (ControlRig rig = ControlRig.started(1, 2, 2)) {
      rig.run(20);
      strike(rig.host(1).disk(), Fault.NO_ROOM_FOR_CHECKPOINTS);
      rig.run(30);

      assertThat(reasons(rig))
          .anyMatch(reason -> reason.contains("no other node can take its work"));
      assertThat(rig.map(0).members()).allMatch(member -> member.available());
    }
  }

  @Test
  void copiesThatPinTheLogForAnyOtherReasonMoveOnceDisksAreLow() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      int node = rig.map(0).shards().stream().mapToInt(ShardCopy::node).max().orElseThrow();
      rig.world
          .network()
          .setFilter((from, _, message) ->
              from.node() == node
                  && message instanceof ControlMessage.Heartbeat beat
                  && !beat.checkpoints().isEmpty());
      rig.running().forEach(each -> rig.host(each).disk().setCapacity(1_500L << 20));

      rig.await("its work has moved", 240, () -> holdsNothing(rig.map(0), node));
    }
  }

  @ParameterizedTest
  @CsvSource({"HUNG, 1, false", "HUNG, 2, false", "HUNG, 1, true", "FULL, 2, true"})
  void theTwoHealthyVotersGoOnAfterOneWasAway(Fault fault, int away, boolean restarts) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(20);
      strike(rig.host(0).disk(), fault);
      rig.await("its work has moved", 60, () -> holdsNothing(rig.map(1), 0));
      rig.run(8);
      rig.set(1, "before");

      rig.host(away).pause();
      rig.run(7);
      comeBack(rig, away, restarts);

      rig.set(away, "after");
      assertThat(rig.map(away).settings().values()).containsKeys("before", "after");
      assertThat(rig.map(away).voters()).containsExactlyInAnyOrder(1, 2);
    }
  }

  /** The standby has had nothing to write, so it takes a seat before it knows of its fault. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void aVoterGetsItsSeatBackFromAStandbyWhoseDiskHangs(int away, boolean restarts) {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.host(0).pause();
      rig.await("two voters", 30, () -> rig.map(1).voters().size() == 2);
      rig.set(1, "before");
      rig.host(away).pause();
      rig.run(2);
      strike(rig.host(0).disk(), Fault.HUNG);
      rig.host(0).resume();
      rig.run(7);
      comeBack(rig, away, restarts);

      rig.set(away, "after");
      assertThat(rig.map(away).settings().values()).containsKeys("before", "after");
    }
  }

  private static void comeBack(ControlRig rig, int node, boolean restarts) {
    if (restarts) {
      rig.host(node).kill();
      rig.boot(node);
    } else {
      rig.host(node).resume();
    }
  }

  private static void strike(FakeDisk disk, Fault fault) {
    switch (fault) {
      case NO_ROOM_FOR_CHECKPOINTS -> disk.setCapacity(disk.usedBytes() + (30 << 20));
      case FULL -> disk.setCapacity(0);
      case HUNG -> disk.setSyncTime(Duration.ofDays(1));
    }
  }

  private static boolean holdsNothing(ClusterMap map, int node) {
    return !map.voters().contains(node)
        && map.shards().stream().noneMatch(copy -> copy.node() == node)
        && map.logs().stream().noneMatch(log -> log.nodes().contains(node));
  }

  private static void awaitTrim(ControlRig rig) {
    List<LogChain> before = rig.map(1).lanes();
    rig.await(
        "a trim",
        300,
        () ->
            before.stream()
                .allMatch(lane -> rig.map(1).log(lane.id()).trimOffset() > lane.trimOffset()));
  }

  private static List<String> reasons(ControlRig rig) {
    return rig.status(1).waits().stream().map(ControllerStatus.Wait::reason).toList();
  }
}
