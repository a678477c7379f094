package io.slicewatch.cluster.control.balance;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerTest {
  private static final PositionRange ALL = PositionRange.ALL;

  @ParameterizedTest
  @CsvSource({"2,2,4", "3,1,1", "3,3,10", "4,4,4", "6,6,4", "12,2,1", "40,8,1"})
  void aNewIdleClusterIsEvenAndStaysPut(int nodes, int machines, int cores) {
    Model model = new Model(1, nodes, machines, cores);
    assertThat(model.decisionsIn(100)).isEmpty();
    assertThat(machines == 1 || model.twinsAreOnTwoMachines()).isTrue();
    assertThat(model.map.members()).allMatch(node -> !model.copiesOn(node.id()).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"1,4,4", "2,4,4", "3,6,4", "4,6,4", "5,3,8", "6,32,1", "7,16,2"})
  void aHotAccountIsSplitInsideAndTheNodesEndEven(int seed, int nodes, int cores) {
    Model model = new Model(seed, nodes, nodes, cores);
    double work = 0.25 * nodes * cores;
    model.spread(ALL, 0.7 * work, 2e6);
    model.addHotAccount(0.3 * work, 1e6);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.1));
    model.run(120);

    assertThat(model.busiest()).isLessThan(1.25);
    assertThat(Range.of(model.map))
        .anyMatch(
            r -> r.positions().first() >>> Integer.SIZE == Model.HOT_ACCOUNT >>> Integer.SIZE);
    assertThat(model.decisionsIn(300).size()).as("%s", model.notes).isLessThan(nodes / 2 + 1);
  }

  @Test
  void aSequentialSliceEndsAloneOnItsThreadAndIsThenLeftInPeace() {
    Model model = new Model(1, 4, 4, 2);
    model.spread(ALL, 1.2, 1e6);
    model.addSequentialSlice(Model.HOT_ACCOUNT, 0.9);
    model.run(120);

    Range hot =
        Range.of(model.map).stream()
            .filter(r -> r.positions().contains(Model.HOT_ACCOUNT))
            .findAny()
            .orElseThrow();
    assertThat(model.cores(hot.positions())).isLessThan(1.0);
    assertThat(hot.copies()).allMatch(copy -> model.coresOn(copy.node()) < 1.3);
    assertThat(model.decisionsIn(200)).isEmpty();
  }

  @Test
  void shardsSplitByRowsAndMergeAgainWhenTheRowsAreGone() {
    Model model = new Model(1, 4, 4, 4);
    int first = Range.of(model.map).size();
    model.spread(ALL, 1, 140e6);
    model.addHotAccount(0.4, 60e6);
    model.run(240);
    assertThat(Range.of(model.map))
        .allMatch(r -> model.rows(r.positions()) <= Cuts.mostRows(model.map.members()));
    assertThat(model.decisionsIn(100)).isEmpty();

    model.clearLoad();
    model.run(400);
    assertThat(Range.of(model.map)).hasSize(first);
    assertThat(model.decisionsIn(100)).isEmpty();
  }

  @Test
  void shardsThatGrowFastAreSplitAFewAtATimeBeforeTheyAreHalfFull() {
    Model model = new Model(1, 4, 4, 4);
    model.bytesARow /= 4;
    for (int second = 0; second < 32; second++) {
      model.spread(ALL, 0, Cuts.mostRows(model.map.members()) / 8.0);
      model.run(1);
      assertThat(Range.of(model.map))
          .filteredOn(range -> !range.leaving().isEmpty())
          .hasSizeLessThan(5);
      assertThat(Range.of(model.map))
          .allMatch(r -> model.rows(r.positions()) < Cuts.mostRows(model.map.members()) / 2);
      if (second == 19) {
        assertThat(Range.of(model.map)).hasSize(16);
      }
    }
    assertThat(Range.of(model.map)).hasSize(16);
  }

  @Test
  void rowsThatPileUpBeyondMemoryAreNoReasonToSplit() {
    assertThat(shortOfMemory().decisionsIn(60)).noneMatch(note -> note.startsWith("split"));
  }

  @Test
  void norAreThoseThatAreAboutTo() {
    Model model = new Model(1, 4, 4, 2);
    model.map.members().forEach(node -> setMemory(model, node, 2L << 30));
    for (int second = 0; second < 40; second++) {
      model.spread(ALL, 0, 1e6);
      assertThat(model.decisionsIn(1)).noneMatch(note -> note.startsWith("split"));
    }
  }

  private static Model shortOfMemory() {
    Model model = new Model(1, 4, 4, 8);
    model.map.members().forEach(node -> setMemory(model, node, 1 << 30));
    model.spread(ALL, 0, 40e6);
    return model;
  }

  @Test
  void aNodeThatIsShortOfMemorySplitsOneShardAtATime() {
    Model model = shortOfMemory();
    // Each shard then has 5 GB, and must be split whatever that costs.
    model.bytesARow = 2000;
    for (int second = 0; second < 60; second++) {
      model.run(1);
      assertThat(model.map.shards().stream().filter(ShardCopy::leaving).map(ShardCopy::node))
          .doesNotHaveDuplicates();
    }
    assertThat(Range.of(model.map)).allMatch(range -> model.rows(range.positions()) <= 2_000_000);
  }

  @Test
  void rowsInTilesAreNoReasonToSplitUntilAMoveWouldCopyTooMany() {
    Model model = shortOfMemory();
    model.shareInTiles = 0.99;
    assertThat(model.decisionsIn(60)).noneMatch(note -> note.startsWith("split"));

    model.map.members().forEach(node -> setMemory(model, node, 8L << 30));
    model.spread(ALL, 0, 1200e6);
    model.run(200);
    assertThat(Range.of(model.map))
        .allMatch(range -> model.rows(range.positions()) * 0.99 * 60 <= 4L << 30)
        .allMatch(range -> model.rows(range.positions()) > 16e6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gigabytesOfTilesAreMovedForANewNodeButNotToEvenOutALittle(boolean hasTiles) {
    Model model = new Model(1, 6, 6, 4);
    model.shareInTiles = 0.99;
    model.spread(ALL, 2.4, hasTiles ? 480e6 : 1e6);
    model.run(120);

    model.slowness.put(0, 1.5);
    assertThat(model.decisionsIn(200).stream().anyMatch(note -> note.startsWith("move shard")))
        .isEqualTo(!hasTiles);

    int joined = model.join("new", 4);
    model.run(200);
    assertThat(model.copiesOn(joined)).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"0,true", "0.9,false"})
  void aRangeWithTilesIsNotCutJustToCatchUpSooner(double shareInTiles, boolean isCut) {
    Model model = new Model(1, 4, 4, 2);
    model.shareInTiles = shareInTiles;
    model.spread(ALL, 0.8, 20e6);
    model.run(20);
    model.spread(PositionRange.part(0, 4), 0.3, 0);
    assertThat(model.decisionsIn(30).stream().anyMatch(note -> note.contains("which needs")))
        .isEqualTo(isCut);
  }

  private static void setMemory(Model model, Member node, long bytes) {
    model.map =
        model.map.with(Member.of(node.id(), node.endpoint(), node.machine(), node.cores(), bytes));
  }

  /** The nodes that have no memory to spare have the most cores, so they would cost least. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noNewCopyGoesToANodeThatLacksTheMemoryForIt(int roomyNodes) {
    Model model = new Model(1, 4, 4, 2);
    model.map.members().forEach(node -> setMemory(model, node, 1 << 30));
    model.spread(ALL, 0.1, 7e6);
    model.run(30);
    Set<Long> before = model.map.shards().stream().map(ShardCopy::id).collect(toSet());
    List<Integer> roomy =
        IntStream.range(0, roomyNodes).mapToObj(i -> model.join("m" + i, 1)).toList();

    model.spread(PositionRange.part(0, 4), 0.6, 0);
    for (int second = 0; second < 20; second++) {
      model.run(1);
      assertThat(model.map.shards())
          .filteredOn(copy -> !before.contains(copy.id()))
          .allMatch(copy ->
              roomy.contains(copy.node())
                  || rowsOn(model, copy.node()) * model.bytesARow
                      <= NodeServices.rowBytes(1 << 30));
    }
    assertThat(model.map.shards().stream().anyMatch(copy -> !before.contains(copy.id())))
        .isEqualTo(roomyNodes > 0);
  }

  private static double rowsOn(Model model, int node) {
    return model.map.shards().stream()
        .filter(other -> other.node() == node)
        .mapToDouble(other -> model.rows(Range.positionsOf(other)))
        .sum();
  }

  @Test
  void memoryIsEvenedOutWhenItIsWhatRunsShort() {
    Model model = new Model(1, 4, 4, 1);
    model.spread(PositionRange.part(0, 4), 0.01, 60e6);
    model.run(300);
    for (Member node : model.map.members()) {
      long rows =
          model.copiesOn(node.id()).stream().mapToLong(c -> model.rows(Range.positionsOf(c))).sum();
      assertThat(rows).isLessThan((long) (1.25 * 30e6));
    }
  }

  @Test
  void nodesThatJoinTakeTheirShareAndNodesThatDrainGiveItBack() {
    Model model = new Model(1, 3, 3, 4);
    model.spread(ALL, 3, 30e6);
    model.run(60);
    List<Integer> joined = List.of(model.join("a", 4), model.join("b", 4), model.join("c", 8));
    model.run(120);
    assertThat(model.busiest()).isLessThan(1.25);
    assertThat(model.coresOn(joined.get(2))).isGreaterThan(1.5 * model.coresOn(joined.get(0)));

    joined.forEach(node -> model.setState(node, true, true));
    model.run(120);
    assertThat(joined).allMatch(node -> model.copiesOn(node).isEmpty());
    assertThat(model.busiest()).isLessThan(1.25);
  }

  @ParameterizedTest
  @CsvSource({"128,1,5", "128,1,12", "4,4,2.5"})
  void aRangeThatCannotKeepUpIsScatteredOverIdleNodes(int nodes, int cores, double hotCores) {
    Model model = new Model(1, nodes, nodes, cores);
    model.run(10);
    model.threadsSaturate = true;
    model.spread(ALL, 0.08 * nodes * cores, 1e6);
    model.addHotAccount(hotCores, 1e6);
    model.run(45);
    assertThat(model.map.shards()).allMatch(copy -> model.cores(Range.positionsOf(copy)) < 1);
  }

  @ParameterizedTest
  @CsvSource({"128,1,5", "256,1,12", "1000,1,5", "8,4,4"})
  void aSurgeIsCutIntoPiecesThatKeepUpAsSoonAsTheLanesSeeIt(int nodes, int cores, double hotCores) {
    Model model = new Model(1, nodes, nodes, cores);
    model.run(5);
    model.threadsSaturate = true;
    model.lanesSample = true;
    model.spread(ALL, 0.08 * Math.min(256, nodes * cores), 1e6);
    model.addHotAccount(hotCores, 1e6);
    model.run(1);
    assertThat(Range.of(model.map)).allMatch(range -> model.cores(range.positions()) < 1);
    model.run(5);
    assertThat(model.map.shards()).allMatch(copy -> model.cores(Range.positionsOf(copy)) < 1);
  }

  @Test
  void aHotAccountThatMovesIsFollowedAndLeavesNoShardsBehind() {
    Model model = new Model(1, 32, 32, 1);
    model.run(5);
    model.threadsSaturate = true;
    model.lanesSample = true;
    int first = Range.of(model.map).size();
    for (long account = 1; account <= 10; account++) {
      model.clearLoad();
      model.spread(ALL, 1.6, 1e6);
      long position = (account * 0x1777_7777L) << Integer.SIZE;
      model.spread(new PositionRange(position, position + 0xFFFF_FFFFL), 2.4, 1e5);
      model.run(2);
      assertThat(Range.of(model.map)).allMatch(range -> model.cores(range.positions()) < 0.8);
      model.run(28);
      assertThat(Range.of(model.map)).hasSizeLessThan(4 * first);
    }
    model.run(240);
    assertThat(model.decisionsIn(100)).hasSizeLessThan(8);
  }

  @Test
  void piecesThatAreCutAgainStayOffTheNodesOfTheDrowningCopiesAndOfTheLanes() {
    Model model = new Model(1, 128, 128, 1);
    model.run(30);
    model.threadsSaturate = true;
    model.lanesSample = true;
    model.spread(ALL, 3, 1e6);
    for (int step = 0; step < 2; step++) {
      model.addHotAccount(0.5 + step, 1e5);
      model.run(1);
    }

    List<Integer> taken = new ArrayList<>();
    model.map.lanes().forEach(lane -> taken.add(lane.primary().node()));
    model.map.shards().stream().filter(ShardCopy::leaving).forEach(copy -> taken.add(copy.node()));
    assertThat(model.map.shards())
        .filteredOn(copy -> !copy.live())
        .hasSizeGreaterThan(16)
        .noneMatch(copy -> taken.contains(copy.node()));
  }

  @Test
  void aRangeThatWouldLimitACatchUpIsCutThoughItKeepsUp() {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, 0.9, 1e6);
    model.addHotAccount(0.3, 1e5);

    model.run(40);

    assertThat(Range.of(model.map)).allMatch(range -> model.cores(range.positions()) < 0.33);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 0.1", "0.4, 0.25"})
  void aRangeWithAQuarterOfTheWorkIsCutBesideItsHotAccount(double others, double account) {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, others, 1e6);
    model.addHotAccount(account, 1e5);

    model.run(120);

    List<Range> ranges = Range.of(model.map);
    assertThat(ranges).allMatch(range -> (int) range.positions().first() == 0);
    assertThat(ranges).allMatch(r -> model.cores(r.positions()) < Math.max(0.19, account + 0.04));
    assertThat(model.notes).filteredOn(note -> note.startsWith("split")).hasSize(1);
  }

  @Test
  void anAccountThatFitsInOnePieceStaysWholeThoughItHasTheMiddleOfTheWork() {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, 0.6, 1e6);
    model.spread(new PositionRange(Model.HOT_ACCOUNT + (1L << 32), 0x54L << 56), 0.1, 0);
    model.addHotAccount(0.15, 1e5);

    assertThat(model.decisionsIn(120)).anyMatch(note -> note.startsWith("split"));
    assertThat(Range.of(model.map)).allMatch(range -> (int) range.positions().first() == 0);
  }

  @Test
  void nothingIsCutOrMovedWhileRulesWaitForASource() {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, 0.6, 1e6);
    model.run(30);

    model.sharedSpeed = 0;
    model.run(1);
    model.join("new", 3);
    assertThat(model.decisionsIn(25)).noneMatch(note -> note.contains("shard"));

    model.sharedSpeed = 1;
    assertThat(model.decisionsIn(20)).anyMatch(note -> note.contains("shard"));
  }

  @Test
  void nothingIsCutOrMovedUntilACatchUpIsOver() {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, 0.6, 1e6);
    model.run(30);
    model.addHotAccount(0.7, 1e5);
    model.join("new", 3);

    for (int lag = 30; lag > 1; lag--) {
      model.sharedLagSeconds = lag;
      assertThat(model.decisionsIn(1)).noneMatch(note -> note.contains("shard"));
    }
    model.sharedLagSeconds = 0;

    assertThat(model.decisionsIn(20)).anyMatch(note -> note.startsWith("split"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogThatComesInBlocksMakesNoRangeLookLarge(boolean losesANode) {
    Model model = new Model(1, 4, 4, 3);
    model.spread(ALL, 1.1, 1e6);
    model.run(120);
    model.waitsForNodesThatAreDown = true;
    model.setState(3, !losesANode, false);
    model.notes.clear();

    model.progressComesInLeaps = true;
    for (int lag = 120; lag > 2; lag--) {
      model.sharedLagSeconds = lag / 2.0;
      model.run(1);
      assertThat(model.believedCores()).isLessThan(1.3);
    }
    model.progressComesInLeaps = false;
    model.sharedLagSeconds = 0;
    model.run(10);

    assertThat(model.notes).noneMatch(note -> note.startsWith("split"));
  }

  @Test
  void aRangeThatOverrunsItsThreadIsCutWithinSecondsThoughAlertsAreLate() {
    Model model = new Model(1, 4, 4, 4);
    model.threadsSaturate = true;
    model.spread(ALL, 1, 1e6);
    model.run(30);
    model.addHotAccount(1.5, 1e5);

    assertThat(model.decisionsIn(9)).anyMatch(note -> note.startsWith("split"));
  }

  @Test
  void aColdStartCutsNothingThatAThreadCanCarryUntilTheLoadHasSettled() {
    Model model = new Model(1, 4, 4, 3);
    model.lanesSample = true;
    model.run(30);
    model.spread(ALL, 0.9, 1e6);
    model.addHotAccount(0.3, 1e5);

    assertThat(model.decisionsIn(7)).noneMatch(note -> note.startsWith("split"));
    assertThat(model.decisionsIn(20)).anyMatch(note -> note.startsWith("split"));
  }

  @Test
  void aSurgeOnOneSliceIsNotCutAgainAndAgain() {
    Model model = new Model(1, 16, 16, 1);
    model.lanesSample = true;
    model.spread(ALL, 1, 1e6);
    model.addSequentialSlice(Model.HOT_ACCOUNT, 0.9);
    model.run(60);
    assertThat(model.decisionsIn(100)).noneMatch(note -> note.startsWith("split"));
  }

  @Test
  void aClusterThatGrowsByHundredsHasItsShardsInSeconds() {
    Model model = new Model(1, 2, 2, 1);
    model.run(5);
    for (int node = 2; node < 256; node++) {
      model.join("m" + node, 1);
    }
    model.run(10);
    assertThat(Range.of(model.map))
        .hasSize(Sizing.leastRanges(model.map))
        .hasSizeGreaterThan(40)
        .allMatch(range -> range.runningCopies(model.map) >= 2);
  }

  @ParameterizedTest
  @CsvSource({"300,0,298", "500,0,498", "600,0,526", "600,40,526", "24,0.01,24"})
  void nodesThatJoinAreGivenWorkUntilTheirPacketsWouldCostMore(int nodes, double work, int least) {
    Model model = new Model(1, nodes * 2 / 3, nodes, 1);
    model.spread(ALL, work, 1e7);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), work / 500));
    model.run(10);
    for (int node = nodes * 2 / 3; node < nodes; node++) {
      model.join("m" + node, 1);
    }
    model.run(60);

    Set<Integer> working = new HashSet<>();
    model.map.shards().forEach(copy -> working.add(copy.node()));
    model.map.logs().forEach(log -> working.add(log.primary().node()));
    assertThat(working).hasSizeGreaterThanOrEqualTo(least);
  }

  @ParameterizedTest
  @CsvSource({"1,4,1", "2,4,3", "3,6,4", "4,32,1", "5,64,1"})
  void aSteadyLoadHasAtMostTwoMovesInTenMinutes(int seed, int nodes, int cores) {
    Model model = new Model(seed, nodes, nodes, cores);
    model.lanesSample = nodes < 10;
    model.spread(ALL, 0.16 * nodes * cores, 2e6);
    model.addHotAccount(0.07 * nodes * cores, 1e6);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.1));
    model.run(150);
    assertThat(model.decisionsIn(600)).hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"4,1,1.5", "4,3,3", "6,4,5"})
  void anOverloadOfTheWholeClusterMovesNothing(int nodes, int cores, double multiple) {
    Model model = new Model(1, nodes, nodes, cores);
    model.lanesSample = true;
    model.nodesSaturate = true;
    model.spread(ALL, 0.18 * nodes * cores, 2e6);
    model.run(150);
    model.spread(ALL, (0.375 * multiple - 0.18) * nodes * cores, 0);
    assertThat(model.decisionsIn(200)).isEmpty();
  }

  @Test
  void anOverloadThatLeavesHalfOfTheNodesIdleIsSpreadOverThem() {
    Model model = new Model(1, 4, 4, 1);
    model.nodesSaturate = true;
    model.spread(ALL, 0.2, 2e6);
    model.run(30);
    model.spread(ALL, 1, 0);
    model.addHotAccount(1.1, 0);
    model.run(90);
    assertThat(model.busiest()).isLessThan(1.25);
  }

  @Test
  void anOverloadedClusterCutsNothingThatItHasNoMemoryToHoldTwice() {
    Model model = new Model(1, 3, 3, 1);
    for (Member node : model.map.members()) {
      model.map =
          model.map.with(Member.of(node.id(), node.endpoint(), node.machine(), 1, 3L << 30));
    }
    model.spread(ALL, 0.2, 15e6);
    model.run(60);
    model.nodesSaturate = true;
    model.addHotAccount(3, 9e6);
    assertThat(model.decisionsIn(60)).noneMatch(note -> note.startsWith("split"));
  }

  @Test
  void nodesThatJoinAnOverloadedClusterAreUsed() {
    Model model = new Model(1, 4, 4, 2);
    model.nodesSaturate = true;
    model.spread(ALL, 3.6, 2e7);
    model.run(60);
    for (int node = 4; node < 8; node++) {
      model.join("m" + node, 2);
    }
    model.run(120);
    assertThat(model.map.members()).allMatch(node -> model.coresOn(node.id()) < 1.2);
  }

  @Test
  void slowMachinesAreGivenLess() {
    Model model = new Model(1, 6, 6, 4);
    model.slowness.putAll(Map.of(0, 2.0, 3, 2.0));
    model.spread(ALL, 3.6, 2e6);
    model.run(120);
    assertThat(model.busiest()).isLessThan(1.25);
    assertThat(model.decisionsIn(200)).hasSizeLessThan(3);
  }

  @Test
  void busyLanesMoveApartWithinAMinuteButNotAtOnce() {
    Model model = new Model(1, 4, 4, 2);
    model.map.lanes().stream()
        .filter(lane -> lane.primary().node() == 0)
        .forEach(lane -> model.laneCores.put(lane.id(), 0.6));
    assertThat(model.decisionsIn(55)).noneMatch(note -> note.contains("to relieve"));
    model.run(5);
    assertThat(model.map.members()).allMatch(node -> model.coresOn(node.id()) < 0.7);
  }

  @Test
  void unusedLogsSpreadEvenlyOverNodesThatJoin() {
    Model model = new Model(1, 2, 2, 4);
    for (int node = 2; node < 5; node++) {
      model.join("m" + node, 4);
      model.run(2);
    }
    assertThat(model.map.logs()).hasSize(5);
    for (int role : List.of(0, 1)) {
      assertThat(model.map.logs().stream().map(log -> log.open().holders().get(role)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theCopiesOfALostMachineAreRebuiltOnTheOthersAFewAtATime() {
    Model model = new Model(1, 9, 3, 2);
    model.spread(ALL, 2, 60e6);
    model.run(90);
    List.of(0, 3, 6).forEach(node -> model.setState(node, false, false));
    for (int second = 0; second < 60; second++) {
      model.run(1);
      assertThat(model.map.members())
          .allMatch(node -> model.copiesOn(node.id()).stream().filter(c -> !c.live()).count() <= 2);
    }
    assertThat(Range.of(model.map)).allMatch(range -> range.runningCopies(model.map) >= 2);
    assertThat(model.twinsAreOnTwoMachines()).isTrue();
  }

  @Test
  void twinsMoveApartOnceThereIsASecondMachine() {
    Model model = new Model(1, 3, 1, 2);
    model.run(10);
    model.join("another", 2);
    model.run(90);
    assertThat(model.twinsAreOnTwoMachines()).isTrue();
    assertThat(model.decisionsIn(100)).isEmpty();
  }

  @Test
  void lanesAreAddedForConnectionsButNotForASmallLoad() {
    Model model = new Model(1, 3, 3, 1);
    assertThat(Sizing.missingLanes(model.map, lanesWith(1_000), true)).isZero();
    assertThat(Sizing.missingLanes(model.map, lanesWith(10_000), true)).isEqualTo(3);
  }

  private static Loads lanesWith(int connections) {
    LaneLoad each = new LaneLoad(0, 0.1, 0, connections, 0, 0);
    return new Loads(
        Map.of(),
        Map.of(0, each, 1, each, 2, each),
        Map.of(),
        Set.of(),
        Set.of(),
        Set.of(),
        false,
        false,
        Loads.Allowance.NONE,
        0,
        new Payback(),
        Loads.NONE.disks());
  }
}
