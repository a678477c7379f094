package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member.Fitness;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The balancer's answer to a passing trouble must not make that trouble worse. */
class RepeatedAssignmentsTest {
  @Test
  void rangesThatOnlyWaitForALateLaneAreNotCut() {
    Model model = new Model(1, 64, 64, 1);
    model.spread(PositionRange.ALL, 0.3, 1e6);
    model.spread(PositionRange.part(0, 4), 0.6, 1e6);
    model.run(30);
    model.sharedLagSeconds = 10;
    model.sharedSpeed = 0.08;

    assertThat(model.decisionsIn(60)).isEmpty();
  }

  /**
   * Doubt doubles the cost of events for a while. All ranges are as late, and none is short of CPU.
   */
  @Test
  @KnownBug("N8102")
  void norAreRangesThatAllLoseGroundAlikeAfterAStall() {
    Model model = new Model(1, 64, 64, 1);
    model.spread(PositionRange.ALL, 4, 150e6);
    model.run(150);
    model.spread(PositionRange.ALL, 4, 0);

    List<String> steps = new ArrayList<>();
    for (int second = 0; second < 45; second++) {
      model.sharedLagSeconds = 10 + second / 2.0;
      steps.addAll(model.decisionsIn(1));
    }

    assertThat(steps).isEmpty();
  }

  @Test
  void amongManyNodesASurgeOfDearStepsIsCutAtOnce() {
    Model model = new Model(1, 128, 128, 1);
    model.run(15);
    model.lanesSample = true;
    model.secondsAStep = 700e-9;
    model.spread(PositionRange.ALL, 6, 1e6);
    model.addHotAccount(2.5, 1e6);
    model.run(1);

    assertThat(Range.of(model.map)).allMatch(range -> model.cores(range.positions()) < 1);
  }

  @Test
  void eveningOutWaitsUntilTheClusterHasCaughtUp() {
    Model model = sixBusyNodes();
    model.sharedLagSeconds = 10;
    beSlowFor20Seconds(model, 0);

    assertThat(model.decisionsIn(300)).isEmpty();
    model.sharedLagSeconds = 0;
    assertThat(model.decisionsIn(20)).anyMatch(note -> note.contains("spread the lanes"));
  }

  @Test
  void aNodeThatWasSlowGetsNoWorkBackForMinutesAndTwiceAsLongTheNextTime() {
    Model model = sixBusyNodes();
    for (int seconds : new int[] {170, 350}) {
      beSlowFor20Seconds(model, 0);
      var copies = model.copiesOn(0);
      model.run(seconds);
      assertThat(model.map.lanes()).noneMatch(lane -> lane.open().involves(0));
      assertThat(model.copiesOn(0)).isSubsetOf(copies);

      model.run(40);
      assertThat(model.map.lanes()).anyMatch(lane -> lane.primary().node() == 0);
    }
  }

  @Test
  void aNodeThatWasSlowTakesTheCopiesThatNoOtherCan() {
    Model model = new Model(1, 3, 3, 4);
    model.run(10);
    beSlowFor20Seconds(model, 0);
    model.setState(1, false, false);
    model.run(30);

    assertThat(Range.of(model.map)).allMatch(range -> range.runningCopies(model.map) >= 2);
  }

  private static Model sixBusyNodes() {
    Model model = new Model(1, 6, 6, 4);
    model.spread(PositionRange.ALL, 3, 2e6);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.3));
    model.run(30);
    return model;
  }

  private static void beSlowFor20Seconds(Model model, int node) {
    model.map = model.map.with(model.member(node).withFitness(Fitness.SLOW));
    for (LogChain log : model.map.logs()) {
      model.map = model.map.with(LogPlacement.tend(log, model.map.members(), model.map.members()));
    }
    model.run(20);
    model.map = model.map.with(model.member(node).withFitness(Fitness.FIT));
  }
}
