package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the balancer does so that the loss of a node finds the others ready. */
class FailoverReadinessTest {
  @Test
  void theLanesOfOneNodeGetTheirBackupsOnDifferentNodes() {
    Model model = twoCouples();
    model.run(12);

    assertThat(model.map.lanes()).allMatch(lane -> lane.primary().node() == lane.id() / 2);
    assertThat(model.map.lanes().stream().map(lane -> lane.open().holders()))
        .doesNotHaveDuplicates();
    assertThat(model.decisionsIn(200)).isEmpty();
  }

  @Test
  void aNodeThatInheritsTooManySourcesHandsALaneOnAtOnce() {
    Model model = twoCouples();
    model.run(1);
    failOver(model, 4, 2, 0);
    failOver(model, 5, 2, 1);
    failOver(model, 6, 2, 0);
    failOver(model, 7, 2, 1);
    model.run(2);

    for (int node = 0; node < 3; node++) {
      assertThat(lanesOn(model, node)).hasSizeBetween(2, 3);
    }
    assertThat(lanesOn(model, 3)).isEmpty();
  }

  @Test
  void andSoonAlsoIfItsBackupsHaveNoRoom() {
    Model model = twoCouples();
    model.run(1);
    model.waitsForNodesThatAreDown = true;
    model.setState(3, false, false);
    failOver(model, 2, 0, 1);
    for (int lane = 4; lane < 8; lane++) {
      failOver(model, lane, 2, 0);
    }
    model.run(4);

    assertThat(lanesOn(model, 2)).hasSize(3);
    assertThat(lanesOn(model, 1)).hasSize(2);
  }

  /** The other two have too many sources, so the full node is the one that could take some. */
  @Test
  void aLaneThatHasLeftAFullDiskIsNotSentBack() {
    Model model = twoCouples();
    model.run(1);
    model.waitsForNodesThatAreDown = true;
    model.setState(3, false, false);
    model.history.recordRoom(2, new DiskRoom(100 << 20, 0));
    int moves = 0;
    for (int second = 0; second < 20; second++) {
      for (LogChain lane : model.map.lanes()) {
        if (lane.open().holders().stream().anyMatch(node -> node > 1)) {
          failOver(model, lane.id(), lane.id() % 2, 1 - lane.id() % 2);
          moves++;
        }
      }
      model.run(1);
    }

    assertThat(moves).isLessThanOrEqualTo(model.map.lanes().size());
  }

  @Test
  void aNodeThatLogsHaveJustLeftIsGivenNoShards() {
    Model model = new Model(1, 4, 4, 4);
    model.spread(PositionRange.ALL, 2, 1e6);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.4));
    model.run(60);
    List<ShardCopy> before = model.copiesOn(3);
    lanesOn(model, 3).forEach(lane -> failOver(model, lane.id(), lane.id() % 2, 2));
    model.run(5);

    assertThat(model.copiesOn(3)).isEqualTo(before);
  }

  @Test
  void aLostNodeCostsTheRebuildOfItsCopiesAndNoMergeOrSplit() {
    Model model = new Model(1, 4, 4, 3);
    model.spread(PositionRange.ALL, 0.3, 1e6);
    model.run(60);
    model.waitsForNodesThatAreDown = true;
    model.setState(3, false, false);
    assertThat(model.decisionsIn(15)).noneMatch(step -> step.contains("shard"));

    model.waitsForNodesThatAreDown = false;
    assertThat(model.decisionsIn(120))
        .noneMatch(step -> step.startsWith("merge"))
        .filteredOn(step -> step.startsWith("rebuild"))
        .hasSize(3);

    model.setState(3, true, false);
    assertThat(model.decisionsIn(120)).noneMatch(step -> step.startsWith("split"));
    assertThat(model.copiesOn(3)).isNotEmpty();
  }

  @Test
  void aTwinThatStaysBehindIsMovedAndItsNodeIsNotGivenTheWorkBack() {
    Model model = new Model(1, 6, 6, 4);
    model.spread(PositionRange.ALL, 4, 2e6);
    model.run(30);
    model.coresLeft.put(2, 0.85 * model.coresOn(2));

    assertThat(model.decisionsIn(25)).anyMatch(note -> note.contains("from node 2"));
    assertThat(model.secondsBehind).isEmpty();
    assertThat(model.decisionsIn(200)).noneMatch(note -> note.contains("to node 2"));
    assertThat(model.secondsBehind).isEmpty();
  }

  @Test
  void underBackpressureTheCopyThatTheOthersWaitForIsMoved() {
    Model model = new Model(1, 6, 6, 4);
    model.spread(PositionRange.ALL, 3, 2e6);
    model.run(30);
    model.sharedLagSeconds = 10;
    assertThat(model.decisionsIn(20)).isEmpty();

    model.coresLeft.put(2, 0.85 * model.coresOn(2));
    assertThat(model.decisionsIn(25)).isNotEmpty().allMatch(note -> note.contains("from node 2"));
    assertThat(model.secondsBehind).isEmpty();
  }

  @Test
  void aCopyThatIsBehindAndHasLostItsTwinIsRelievedOfItsNeighbours() {
    Model model = new Model(1, 6, 6, 4);
    model.spread(PositionRange.ALL, 3, 2e6);
    model.run(30);
    List<ShardCopy> pair = Range.of(model.map).getFirst().copies();
    ShardCopy last = pair.getFirst();
    model.setState(pair.getLast().node(), false, false);
    model.waitsForNodesThatAreDown = true;
    for (int second = 0; second < 10; second++) {
      model.secondsBehind.put(last.id(), 5.0);
      model.run(1);
    }

    assertThat(model.notes)
        .anyMatch(note -> note.matches("move .* from node " + last.node() + " .*"));
    assertThat(model.map.shards()).contains(last);
  }

  @Test
  void aTwinThatIsCatchingUpIsLeftToIt() {
    Model model = new Model(1, 6, 6, 4);
    model.spread(PositionRange.ALL, 4, 2e6);
    model.run(30);
    model.copiesOn(2).forEach(copy -> model.secondsBehind.put(copy.id(), 20.0));

    assertThat(model.decisionsIn(60)).isEmpty();
  }

  @Test
  void aTwinIsNotMovedToANodeWithNoCoresToSpare() {
    Model model = new Model(1, 4, 4, 1);
    model.spread(PositionRange.ALL, 1.4, 1e6);
    model.run(30);
    model.coresLeft.put(2, 0.5);

    assertThat(model.decisionsIn(60)).isEmpty();
    assertThat(model.secondsBehind).isNotEmpty();
  }

  @Test
  void theHalvesOfAHotShardDoNotBothStartBesideItOnNodesThatAreNearlyFull() {
    Model model = new Model(1, 4, 4, 2);
    model.spread(PositionRange.ALL, 1.6, 1e6);
    model.addHotAccount(0.35, 1e5);
    for (int second = 0; second < 20 && model.notes.isEmpty(); second++) {
      model.run(1);
    }

    List<ShardCopy> old = model.map.shards().stream().filter(ShardCopy::leaving).toList();
    assertThat(model.notes.getFirst()).startsWith("split");
    assertThat(old)
        .isNotEmpty()
        .allSatisfy(copy ->
            assertThat(model.copiesOn(copy.node()))
                .filteredOn(each -> !each.live())
                .hasSizeLessThan(2));
  }

  /** Four nodes with 10,000 sources each, where 0 and 1 back each other up, as do 2 and 3. */
  private static Model twoCouples() {
    Model model = new Model(1, 4, 4, 4);
    assertThat(model.map.lanes()).hasSize(8);
    for (LogChain lane : model.map.lanes()) {
      int primary = lane.id() / 2;
      failOver(model, lane.id(), primary, primary ^ 1);
      model.laneConnections.put(lane.id(), 5_000);
    }
    return model;
  }

  private static void failOver(Model model, int lane, int primary, int backup) {
    LogChain log = model.map.log(lane);
    Segment next = new Segment(log.open().epoch() + 1, 0, List.of(primary, backup), List.of());
    model.map = model.map.with(log.continuedBy(next));
  }

  private static List<LogChain> lanesOn(Model model, int node) {
    return model.map.lanes().stream().filter(lane -> lane.primary().node() == node).toList();
  }
}
