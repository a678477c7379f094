package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class RepairTest {
  private static final long MIDDLE = Long.MAX_VALUE;

  /** Copies 100 and 101 are being split. Of each half, one new copy is live, on a given node. */
  private static List<Long> leavingAfterFinishing(int nodeOfLiveHalves, LongPredicate proven) {
    ClusterMap map = new Model(1, 4, 4, 1).map;
    for (ShardCopy copy : map.shards()) {
      map = map.withoutShard(copy.id());
    }
    map =
        map.with(new ShardCopy(100, 0, 0, -1, false, true, true))
            .with(new ShardCopy(101, 1, 0, -1, false, true, true))
            .with(new ShardCopy(102, nodeOfLiveHalves, 0, MIDDLE, false, true, false))
            .with(new ShardCopy(103, 3, 0, MIDDLE, false, false, false))
            .with(new ShardCopy(104, nodeOfLiveHalves, MIDDLE + 1, -1, false, true, false))
            .with(new ShardCopy(105, 3, MIDDLE + 1, -1, false, false, false));
    MovePlan plan = new MovePlan(map, Loads.NONE);
    Repair.finishMoves(plan, proven);
    return plan.map().shards().stream().filter(ShardCopy::leaving).map(ShardCopy::id).toList();
  }

  /** Each range takes about 3 GB of a disk, mostly in tiles. */
  private static Model withLargeRanges(int nodes) {
    Model model = new Model(1, nodes, nodes, 1);
    model.shareInTiles = 0.9;
    model.spread(PositionRange.ALL, 0.1, 45e6 * Range.of(model.map).size());
    model.run(30);
    return model;
  }

  private static void leaveFree(Model model, int node, long bytes) {
    model.history.recordRoomForStates(node, new DiskRoom(bytes, 0).forStatesBytes(0));
  }

  private static List<Long> runningCopies(Model model) {
    return Range.of(model.map).stream().map(range -> range.runningCopies(model.map)).toList();
  }

  /** Its state would stop the lanes that have a copy on that disk. */
  @Test
  void aLostCopyIsNotRebuiltOnADiskThatCannotHoldIt() {
    Model model = withLargeRanges(3);
    leaveFree(model, 2, 300 << 20);
    List<ShardCopy> before = model.copiesOn(2);
    model.setState(0, false, false);
    model.run(30);

    assertThat(model.copiesOn(2)).hasSameSizeAs(before);
    assertThat(runningCopies(model)).contains(1L);

    leaveFree(model, 2, 100L << 30);
    model.run(30);
    assertThat(runningCopies(model)).containsOnly(2L);
  }

  /** A checkpoint that is being written counts against the free space, and has its reserve too. */
  @Test
  void norIfThatDiskSeemsForAMomentToHaveNoRoomForEventsAnyway() {
    Model model = withLargeRanges(3);
    leaveFree(model, 2, 100 << 20);
    List<ShardCopy> before = model.copiesOn(2);
    model.setState(0, false, false);
    model.run(30);

    assertThat(model.copiesOn(2)).hasSameSizeAs(before);
  }

  @Test
  void itGoesToADiskThatCan() {
    Model model = withLargeRanges(5);
    leaveFree(model, 1, 3L << 30);
    leaveFree(model, 2, 3L << 30);
    List<List<ShardCopy>> before = List.of(model.copiesOn(1), model.copiesOn(2));
    model.setState(0, false, false);
    model.run(60);

    assertThat(runningCopies(model)).containsOnly(2L);
    assertThat(model.copiesOn(1)).isSubsetOf(before.getFirst());
    assertThat(model.copiesOn(2)).isSubsetOf(before.getLast());
  }

  /** The estimate errs high, so the copy may well fit once the lanes have left. */
  @Test
  void orElseToOneThatTheLanesCanDoWithout() {
    Model model = withLargeRanges(4);
    model.map.members().forEach(node -> leaveFree(model, node.id(), 3L << 30));
    model.setState(0, false, false);

    assertThat(model.decisionsIn(2)).filteredOn(note -> note.startsWith("rebuild")).hasSize(1);
  }

  @Test
  void norIsAHotRangeCutUntilDisksCanHoldItsPieces() {
    Model model = withLargeRanges(4);
    model.map.members().forEach(node -> leaveFree(model, node.id(), 1L << 30));
    model.spread(Range.of(model.map).getFirst().positions(), 0.9, 0);
    assertThat(model.decisionsIn(30)).noneMatch(note -> note.startsWith("split"));

    List<Integer> hosts =
        Range.of(model.map).getFirst().copies().stream().map(ShardCopy::node).toList();
    long firstNewCopy = model.map.control().nextCopy();
    model.map.members().stream()
        .filter(node -> !hosts.contains(node.id()))
        .forEach(node -> leaveFree(model, node.id(), 100L << 30));
    hosts.forEach(node -> leaveFree(model, node, 400 << 20));

    assertThat(model.decisionsIn(30)).anyMatch(note -> note.startsWith("split"));
    assertThat(model.map.shards())
        .filteredOn(copy -> copy.id() >= firstNewCopy)
        .noneMatch(copy -> hosts.contains(copy.node()));
  }

  @Test
  void aNewLeaderRebuildsNothingBeforeItHasHeardItsSize() {
    Model model = withLargeRanges(3);
    model.setState(0, false, false);
    LoadHistory history = new LoadHistory();
    for (int second = 1; second <= 61; second++) {
      history.advance(model.map);
      MovePlan plan = new MovePlan(model.map, history.loads());
      Repair.replaceCopies(plan, node -> node == 0);
      assertThat(plan.notes().isEmpty()).as("waits in second %d", second).isEqualTo(second <= 60);
    }
  }

  /** Node 0 shares a zone with node 1, and a machine with node 2. */
  @Test
  void aNodeThatCanPairWithNoOtherGetsNoHalfOfASplit() {
    Model model = new Model(1, 3, 2, 1);
    ClusterMap map = model.map.with(model.member(0).withZone("a"));
    map = map.with(model.member(1).withZone("a")).with(model.member(2).withZone("b"));
    MovePlan plan = new MovePlan(map, Loads.NONE);

    assertThat(plan.hasAPair()).isTrue();
    Range range = Range.of(map).getFirst();
    plan.cut(range, List.of(1L << 40, 1L << 41, 1L << 42));
    assertThat(plan.map().shards())
        .filteredOn(copy -> !model.map.shards().contains(copy) && !copy.leaving())
        .hasSize(8)
        .allMatch(copy -> copy.node() != 0);
  }

  @Test
  void andItsCopyIsReplacedTooIfTheTwinIsLost() {
    Model model = new Model(1, 4, 2, 1);
    ClusterMap map = model.map;
    for (int node = 0; node < 4; node++) {
      map =
          map.with(
              model
                  .member(node)
                  .withZone(List.of("a", "a", "b", "c").get(node))
                  .withState(node < 3, false));
    }
    for (ShardCopy copy : map.shards()) {
      map = map.withoutShard(copy.id());
    }
    map =
        map.with(new ShardCopy(100, 0, 0, -1, false, true, false))
            .with(new ShardCopy(101, 3, 0, -1, false, true, false));
    MovePlan plan = new MovePlan(map, Loads.NONE);

    assertThat(Repair.replaceCopies(plan, node -> node == 3)).isFalse();
    assertThat(plan.map().shards())
        .filteredOn(copy -> !copy.leaving())
        .extracting(ShardCopy::node)
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aHalfDoneSplitKeepsOneOldCopyOnAnotherMachineThanTheNewOnes() {
    assertThat(leavingAfterFinishing(2, _ -> true)).hasSize(1);
    assertThat(leavingAfterFinishing(0, _ -> true)).containsExactly(101L);
    assertThat(leavingAfterFinishing(1, _ -> true)).containsExactly(100L);
  }

  @Test
  void aCopyThatHasShownNoCheckpointSinceItsNodeStartedReplacesNothing() {
    assertThat(leavingAfterFinishing(2, copy -> copy != 104)).containsExactly(100L, 101L);
  }
}
