package io.slicewatch.simulator.shard;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.control.ControlMessage.Health;
import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.cluster.verdicts.VerdictMessage.Summary;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class SmallDisksTest {
  /** The part of a disk that lanes never use. */
  private static final long LANES_RESERVE_BYTES = 256L << 20;

  /** The part that not even checkpoints use. */
  private static final long CHECKPOINTS_RESERVE_BYTES = 64L << 20;

  private static final int KEPT = 60_000;
  private static final int BLOBS = 80_000;
  private static final String RULES =
      """
      event keep(id: key)
      event blob(id: key, body: text)
      event audit(id: key)
      rule kept per id {
        state start { on keep -> held on blob if body == "" fail "empty" }
        state held { on audit fail "still here" }
      }
      """;

  private static final String LASTING =
      """
      event blob(id: key, body: text)
      event boom(id: key, body: text)
      rule loud per id { state start { on boom fail "boom" } }
      rule lasting per id {
        var kept: text = ""
        state start { on blob set kept = body -> seen }
        state seen  { on blob if body != kept fail "changed" }
      }
      """;

  private static final long MIB = 1 << 20;
  private static final String BODY = "x".repeat(15_000);
  private static final Shape THREE_NODES = new Shape(3, 3, 1, 2, 1L << 30, Duration.ofSeconds(30));
  private static final Shape ONE_RANGE = new Shape(3, 3, 1, 1, 32 * MIB, Duration.ofSeconds(30));

  @Test
  void aLogThatOutgrowsTheDisksIsHeldBackTrimmedAndFinished() {
    assertALargeLogIsFinished(_ -> {});
  }

  @Test
  void soIsOneThatOutgrowsThemWithinAStatedDelay() {
    assertALargeLogIsFinished(rig -> {
      Post.Part none = new Post.Part("", Post.Numbering.NODE, 0, 0, null, List.of());
      Post announcement =
          new Post(List.of(RuleSet.compile(RULES).event("audit")), List.of(none), new byte[0], null)
              .with(new Post.Batching(Duration.ofSeconds(20).toNanos(), 0));
      long nowNs = rig.world.host(0).monotonicNs();
      var submit = new PostDesk.Submit(announcement, false, false, nowNs, nowNs);
      rig.ask(PostDesk.address(0), submit, Post.Taken.class);
      rig.run(40);
    });
  }

  private static void assertALargeLogIsFinished(Consumer<ShardRig> beforeTheBurst) {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "keep", "blob", "audit");
      rig.play(KEPT, 5, i -> source.emit("keep", Map.of("id", "k" + i)));
      rig.run(10);
      beforeTheBurst.accept(rig);
      List<FakeDisk> disks =
          rig.cluster.map().members().stream()
              .map(Member::id)
              .map(id -> rig.world.host(id).disk())
              .toList();
      long roomBytes = rig.total(ShardStatus::bytes) / 2 + (1 << 20);
      disks.forEach(disk -> disk.setCapacity(disk.usedBytes() + LANES_RESERVE_BYTES + roomBytes));

      String body = "x".repeat(200);
      rig.play(BLOBS, 2, i -> source.emit("blob", Map.of("id", "b" + i, "body", body)));
      assertThat(pressures(rig)).contains(LaneStatus.Pressure.DISK);

      source.emit("audit", Map.of("id", "k7"));
      rig.run(120);
      rig.await(() -> rig.violated("kept", "id").equals(List.of("k7")));
      assertThat(source.dropped()).isZero();
      assertThat(rig.inconclusive()).isEmpty();
    }
  }

  /** Only checkpoints let the lanes be trimmed, so without room for them nothing would be freed. */
  @Test
  void copyingALostNodesBacklogLeavesRoomForCheckpoints() {
    try (ShardRig rig = new ShardRig(RULES, THREE_NODES)) {
      Application source = rig.source("till", "keep", "blob", "audit");
      source.emit("keep", Map.of("id", "k"));
      rig.run(10);
      rig.world.network().setFilter((_, _, message) -> message instanceof Delivery);
      String body = "x".repeat(200);
      rig.play(40_000, 10, i -> source.emit("blob", Map.of("id", "b" + i, "body", body)));
      source.emit("audit", Map.of("id", "k"));
      rig.run(2);
      Host lost =
          Collections.max(rig.cluster.hosts(), comparingLong(host -> host.disk().usedBytes()));
      for (Host host : rig.cluster.hosts()) {
        host.disk().setCapacity(host.disk().usedBytes() + CHECKPOINTS_RESERVE_BYTES + (2 << 20));
      }

      lost.kill();
      rig.run(40);
      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(120);

      assertThat(source.dropped()).isZero();
      assertThat(rig.violated("kept", "id")).containsExactly("k");
      assertThat(rig.cluster.hosts())
          .filteredOn(host -> !host.equals(lost))
          .allMatch(host -> host.disk().usedBytes() < 5 << 20);
    }
  }

  @Test
  void copyingALostNodesLanesLeavesRoomForEvents() {
    try (ShardRig rig = new ShardRig(RULES, THREE_NODES)) {
      Application source = rig.sourceOfLargeEvents("till", "blob");
      stallShards(rig);
      sendBlobs(rig, source, 30 * MIB, 10);
      Host lost =
          Collections.max(rig.cluster.hosts(), comparingLong(host -> host.disk().usedBytes()));
      leaveFree(rig, LANES_RESERVE_BYTES + 12 * MIB);

      lost.kill();
      rig.run(40);

      assertThat(pressures(rig)).doesNotContain(LaneStatus.Pressure.DISK);
    }
  }

  @Test
  void aBacklogStopsWhileTheSurvivorsCouldStillCopyALostNodesShare() {
    try (ShardRig rig = new ShardRig(RULES, THREE_NODES)) {
      Application source = rig.sourceOfLargeEvents("till", "blob");
      leaveFree(rig, (2L << 30) + 60 * MIB);
      stallShards(rig);
      for (int second = 0; pressures(rig).contains(LaneStatus.Pressure.NONE); second++) {
        assertThat(second).isLessThan(100);
        sendBlobs(rig, source, MIB, 1);
      }

      // Credit that was given is used up, which takes some seconds.
      long fullestBytes =
          rig.cluster.hosts().stream().mapToLong(host -> host.disk().usedBytes()).max().orElse(0);
      assertThat(fullestBytes).isBetween(38 * MIB, 48 * MIB);
    }
  }

  @Test
  void whatWaitsInTheLanesCostsNoStoredVerdict() {
    assertABurstCostsNoVerdict("event blob(id: key, body: text)");
  }

  @Test
  void norDoesTheMemoryThatCheckingItTakes() {
    assertABurstCostsNoVerdict(RULES);
  }

  /**
   * A rule that remembers the burst takes memory for it, and so more room is kept for checkpoints.
   */
  @Test
  void norDoInstancesThatSoonEnd() {
    assertABurstCostsNoVerdict(
        """
        event blob(id: key, body: text)
        rule brief per id {
          var kept: text = ""
          state start { on blob set kept = body -> seen }
          state seen  { on blob if body != kept fail "changed" after 20s -> done }
        }
        """);
  }

  /**
   * With their checkpoints and the room kept for those, the instances need more than is free, and
   * less than old verdicts could give them.
   */
  @Test
  void butOldVerdictsMakeWayForTilesBeforeARuleIsSuspended() {
    try (ShardRig rig =
        new ShardRig(LASTING, new Shape(2, 1, 1, 1, 32 * MIB, Duration.ofSeconds(30)))) {
      Application source = rig.sourceOfLargeEvents("till", "blob", "boom");
      rig.play(14_000, 50, i -> source.emit("boom", Map.of("id", "b" + i, "body", BODY)));
      rig.run(150);
      Summary before = verdicts(rig);
      leaveFree(rig, 512 * MIB + before.bytes() + 4 * MIB);

      sendBlobs(rig, source, 135 * MIB, 80);
      rig.run(100);
      source.emit("blob", Map.of("id", "b0", "body", "other"));
      rig.run(5);

      assertThat(rig.inconclusive()).isEmpty();
      assertThat(rig.violated("lasting", "id")).containsExactly("b0");
      assertThat(source.dropped()).isZero();
      assertThat(verdicts(rig).bytes()).isLessThan(before.bytes());
    }
  }

  private static void assertABurstCostsNoVerdict(String ofBlobs) {
    String rules =
        ofBlobs
            + """

            event boom(id: key, body: text)
            rule loud per id { state start { on boom fail "boom" } }
            """;
    try (ShardRig rig = new ShardRig(rules, THREE_NODES)) {
      Application source = rig.sourceOfLargeEvents("till", "blob", "boom");
      rig.play(3000, 10, i -> source.emit("boom", Map.of("id", "b" + i, "body", BODY)));
      rig.run(150);
      Summary before = verdicts(rig);
      assertThat(before.bytes()).isGreaterThan(40 * MIB);
      leaveFree(rig, 512 * MIB + before.bytes() + 4 * MIB);

      stallShards(rig);
      sendBlobs(rig, source, 48 * MIB, 3);
      rig.run(30);
      assertThat(verdicts(rig).verdicts()).isEqualTo(before.verdicts());

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(60);
      assertThat(verdicts(rig).verdicts()).isEqualTo(before.verdicts());
    }
  }

  @Test
  void inputThatWaitsForASourceDoesNotFillTheDiskAndIsCheckedOnceThereIsRoom() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 1, 1, 16 << 20, Duration.ofMinutes(5)))) {
      Application late = rig.source("late", "keep", "audit");
      Application source = rig.sourceOfLargeEvents("till", "blob");
      late.host().pause();
      stallShards(rig);
      sendBlobs(rig, source, 40 * MIB, 20);
      source.emit("blob", Map.of("id", "last", "body", ""));
      rig.run(2);
      leaveFree(rig, 80 * MIB);

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(30);
      assertThat(rig.copies())
          .extracting(copy -> rig.status(copy).spilledBytes())
          .allSatisfy(bytes -> assertThat(bytes).isBetween(MIB, 20 * MIB));

      leaveFree(rig, 100L << 30);
      late.host().resume();
      rig.await(() -> rig.violated("kept", "id").equals(List.of("last")));
    }
  }

  /** In an overload new copies do not catch up, so the lost ones stay in the map. */
  @Test
  void aLostNodesCopiesHoldNoLogOnceTheirReplacementsHaveCheckpoints() {
    Shape threeNodes = new Shape(3, 3, 1, 2, 16 << 20, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES, threeNodes)) {
      Application source = rig.source("till", "keep", "blob", "audit");
      source.emit("keep", Map.of("id", "k"));
      String body = "x".repeat(200);
      IntConsumer blob = i -> source.emit("blob", Map.of("id", "b" + i, "body", body));
      rig.world.costs().startCounting();
      rig.play(2000, 4, blob);
      rig.world.costs().setPrices(Duration.ofSeconds(2).toNanos(), 0);
      rig.play(60_000, 20, blob);
      for (Host host : rig.cluster.hosts()) {
        host.disk().setCapacity(host.disk().usedBytes() + LANES_RESERVE_BYTES + (64 << 20));
      }

      ShardCopy lost = rig.copies().getFirst();
      rig.world.host(lost.node()).kill();
      rig.play(5000, 5, blob);
      long trimmedAtLoss = rig.cluster.map().lanes().getFirst().trimOffset();
      for (int second = 0;
          rig.cluster.map().lanes().getFirst().trimOffset() == trimmedAtLoss;
          second++) {
        assertThat(second).as("seconds without a trim").isLessThan(60);
        rig.play(1000, 1, blob);
      }

      assertThat(rig.cluster.map().shard(lost.id())).as("the lost copy, at the trim").isNotNull();
      source.emit("audit", Map.of("id", "k"));
      rig.await(() -> rig.violated("kept", "id").equals(List.of("k")));
      assertThat(source.dropped()).isZero();
    }
  }

  /** Until it has, no lane is trimmed. */
  @Test
  void aLostCopysReplacementGetsItsTilesThoughNoOtherTileHasRoom() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 1, 1, 8 << 20, Duration.ofSeconds(30)))) {
      Application source = rig.source("till", "keep");
      rig.play(KEPT, 5, i -> source.emit("keep", Map.of("id", "k" + i)));
      rig.run(20);
      Host lost = rig.world.host(rig.copies().getFirst().node());
      assertThat(lost.disk().paths()).anyMatch(path -> path.endsWith(".tile"));
      leaveFree(rig, 400 * MIB);

      lost.kill();

      awaitRebuild(rig, lost);
    }
  }

  @Test
  void aLostCopyWaitsForADiskThatCanHoldItBesideEvents() {
    try (ShardRig rig = new ShardRig(LASTING, ONE_RANGE)) {
      Application source = rig.sourceOfLargeEvents("till", "blob");
      sendBlobs(rig, source, 40 * MIB, 20);
      rig.run(30);
      Host lost = rig.world.host(rig.copies().getFirst().node());
      FakeDisk small = hostWithoutACopy(rig).disk();
      small.setCapacity(small.usedBytes() + LANES_RESERVE_BYTES + 90 * MIB);

      lost.kill();
      rig.run(60);
      source.emit("blob", Map.of("id", "b0", "body", "other"));
      rig.run(5);

      assertThat(pressures(rig)).containsOnly(LaneStatus.Pressure.NONE);
      assertThat(rig.violated("lasting", "id")).containsExactly("b0");
      assertThat(waits(rig)).anyMatch(wait -> wait.startsWith("no disk can hold a new copy"));

      small.setCapacity(100L << 30);
      awaitRebuild(rig, lost);
      assertThat(waits(rig)).noneMatch(wait -> wait.contains("disk"));
    }
  }

  @Test
  void theRoomOfStoredVerdictsCountsAsFreeForThat() {
    try (ShardRig rig = new ShardRig(LASTING, ONE_RANGE)) {
      Map<Integer, Health> healths = new HashMap<>();
      rig.world
          .network()
          .addObserver((from, _, message) -> {
            if (message instanceof Heartbeat heartbeat) {
              healths.put(from.node(), heartbeat.health());
            }
          });
      Application source = rig.sourceOfLargeEvents("till", "boom");
      rig.play(1000, 5, i -> source.emit("boom", Map.of("id", "b" + i, "body", BODY)));
      rig.run(10);

      long storedBytes = verdicts(rig).bytes();
      assertThat(storedBytes).isGreaterThan(10 * MIB);
      for (int node : rig.cluster.map().log(LogChain.VERDICTS).open().holders()) {
        Health health = Objects.requireNonNull(healths.get(node));
        DiskRoom room = new DiskRoom(health.roomBytes(), health.passingBytes());
        assertThat(health.forStatesBytes())
            .isCloseTo(room.forStatesBytes(storedBytes), within(MIB));
      }
    }
  }

  private static Host hostWithoutACopy(ShardRig rig) {
    return rig.cluster.hosts().stream()
        .filter(host -> rig.copies().stream().noneMatch(copy -> copy.node() == host.id()))
        .findFirst()
        .orElseThrow();
  }

  private static void awaitRebuild(ShardRig rig, Host lost) {
    rig.await(() -> rig.isSettled() && rig.copies().stream().allMatch(c -> c.node() != lost.id()));
  }

  private static List<String> waits(ShardRig rig) {
    var reply = rig.operator.await(new OperatorRequest.GetStatus()).orElseThrow();
    return ((ControllerStatus) reply).waits().stream().map(ControllerStatus.Wait::reason).toList();
  }

  private static void stallShards(ShardRig rig) {
    rig.world.network().setFilter((_, _, message) -> message instanceof Delivery);
  }

  private static void sendBlobs(ShardRig rig, Application source, long bytes, int seconds) {
    int count = (int) (bytes / BODY.length());
    rig.play(count, seconds, i -> source.emit("blob", Map.of("id", "b" + i, "body", BODY)));
  }

  private static void leaveFree(ShardRig rig, long bytes) {
    rig.cluster.hosts().forEach(host -> host.disk().setCapacity(host.disk().usedBytes() + bytes));
  }

  private static List<LaneStatus.Pressure> pressures(ShardRig rig) {
    return rig.cluster.map().lanes().stream()
        .map(lane -> rig.ask(lane.primary(), new LaneMessage.Query(false), LaneStatus.class))
        .map(LaneStatus::pressure)
        .toList();
  }

  private static Summary verdicts(ShardRig rig) {
    Address store = rig.cluster.map().log(LogChain.VERDICTS).primary();
    return rig.ask(store, new VerdictMessage.Query(), Summary.class);
  }
}
