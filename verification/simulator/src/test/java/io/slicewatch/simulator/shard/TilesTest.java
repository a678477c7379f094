package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with no memory for rows, so that every idle hold is in a tile. */
class TilesTest {
  private static final String RULES =
      """
      event hold(account: key, hold: key, amount: int)
      event review(hold: key, amount: int)
      event close(account: key)
      rule reviewed per hold {
        var held: int = 0
        state start { on hold set held = amount -> kept  on review fail "never held" }
        state kept { on review if amount != held fail f"{held}" }
      }
      rule settled per account, hold {
        state start { on hold -> open }
        state open { on close fail "closed" -> done  after 200s fail "late" -> done }
      }
      """;

  private static final int HOLDS = 3000;
  private static final int ACCOUNTS = 30;

  private ShardRig rig = newRig(2 << 20, Release.highestLevel());
  private Application source = rig.source("till", "hold", "review", "close");

  private static ShardRig newRig(long memoryBytes, int level) {
    return new ShardRig(RULES, new Shape(3, 3, 2, 2, memoryBytes, Duration.ofSeconds(30)), level);
  }

  private void startAgain(long memoryBytes, int level) {
    rig.close();
    rig = newRig(memoryBytes, level);
    source = rig.source("till", "hold", "review", "close");
  }

  @AfterEach
  void shutDown() {
    rig.close();
  }

  private static boolean isTile(String path) {
    return path.endsWith(".tile");
  }

  private long tiles() {
    return rig.cluster.hosts().stream()
        .flatMap(host -> host.disk().paths().stream())
        .filter(TilesTest::isTile)
        .count();
  }

  private void hold() {
    rig.play(
        HOLDS,
        20,
        i ->
            source.emit(
                "hold",
                Map.of("account", "a" + i % ACCOUNTS, "hold", "h" + i, "amount", (long) i)));
    rig.run(10);
  }

  /**
   * Each hold answers a review, and fails once more: for its parent's event or for its deadline.
   */
  private void assertEveryHoldIsKnown() {
    source.emit("close", Map.of("account", "a7"));
    rig.play(HOLDS / 2, 5, i -> source.emit("review", Map.of("hold", "h" + 2 * i, "amount", -1L)));
    rig.run(210);

    assertThat(rig.subscriber.violations())
        .filteredOn(verdict -> verdict.rule().name().equals("reviewed"))
        .hasSize(HOLDS / 2)
        .allSatisfy(verdict ->
            assertThat("h" + verdict.message()).isEqualTo(verdict.binding().get("hold")));
    assertThat(rig.violated("settled", "hold")).hasSize(HOLDS).doesNotHaveDuplicates();
    assertThat(rig.subscriber.violations())
        .filteredOn(verdict -> verdict.message().equals("closed"))
        .hasSize(HOLDS / ACCOUNTS);
    assertThat(rig.longestDelay("settled")).isLessThan(Duration.ofSeconds(2));
    assertThat(rig.inconclusive()).isEmpty();
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  @Test
  void aCheckpointNamesItsTilesAndOutlastsALossOfPower() {
    hold();
    rig.run(100);
    assertThat(tiles()).isPositive();
    for (Host host : rig.cluster.hosts()) {
      host.losePower();
      rig.cluster.boot(host);
      rig.run(15);
    }
    assertEveryHoldIsKnown();
  }

  /** Release 0.4.0 knows no tiles, and may be given this node's folder, or a state of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void belowTheFourthLevelACheckpointNeedsNoTile(boolean isFinalized) {
    startAgain(2 << 20, Release.THIRD_LEVEL);
    hold();
    rig.shuffle(Move.SPLIT_SHARD, 1);
    rig.run(100);
    assertThat(tiles()).isPositive();

    rig.cluster.hosts().forEach(Host::kill);
    for (Host host : rig.cluster.hosts()) {
      Map<String, byte[]> files = new TreeMap<>(host.disk().image().files());
      files.keySet().removeIf(TilesTest::isTile);
      host.disk().restore(new FakeDisk.Image(files));
      rig.cluster.boot(host);
    }
    // After an outage of every node, alerts wait as long as for a silent source.
    rig.run(40);
    if (isFinalized) {
      assertThat(rig.operator.await(new OperatorRequest.FinalizeUpgrade())).isPresent();
      rig.await(() -> rig.cluster.map().level() == Release.FOURTH_LEVEL);
      rig.shuffle(Move.SPLIT_SHARD, 2);
      rig.run(2);
      rig.await(rig::isSettled);
    }
    assertEveryHoldIsKnown();
  }

  @ParameterizedTest
  @EnumSource(Move.class)
  void tilesFollowEachMove(Move move) {
    hold();
    assertThat(tiles()).isPositive();
    rig.shuffle(move, 1);
    rig.run(2);
    rig.await(rig::isSettled);
    assertEveryHoldIsKnown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWithDamagedTilesTakesItsTwinsState(boolean restarts) {
    hold();
    ShardCopy copy = rig.copies().getFirst();
    Host host = rig.world.host(copy.node());
    List<String> own = tilesOf(copy);
    // That is more than a tile can mend.
    own.forEach(path -> flipBits(host, path, 200));
    if (restarts) {
      host.kill();
      rig.cluster.boot(host);
      rig.run(15);
    }
    assertEveryHoldIsKnown();
    assertThat(own).isNotEmpty().doesNotContainAnyElementsOf(host.disk().paths());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedBitInEveryTileOfEveryCopyLosesNothing(boolean restarts) {
    hold();
    rig.run(130);
    for (ShardCopy copy : rig.copies()) {
      assertThat(tilesOf(copy))
          .isNotEmpty()
          .allSatisfy(path -> flipBits(rig.world.host(copy.node()), path, 1));
    }
    if (restarts) {
      for (Host host : rig.cluster.hosts()) {
        host.kill();
        rig.cluster.boot(host);
        rig.run(10);
      }
    }
    assertEveryHoldIsKnown();
  }

  private List<String> tilesOf(ShardCopy copy) {
    return rig.world.host(copy.node()).disk().paths().stream()
        .filter(path -> path.startsWith("shard/" + copy.id() + "/tiles/"))
        .toList();
  }

  private static void flipBits(Host host, String path, int count) {
    for (int i = 0; i < count; i++) {
      host.disk().flipBit(path::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsStayInMemoryWhileTheDiskIsFullOrSpoilsTiles(boolean isFull) {
    for (Host host : rig.cluster.hosts()) {
      host.disk().setTileReserve(isFull ? Long.MAX_VALUE : 0);
      host.disk().spoilWrites(TilesTest::isTile);
    }
    hold();
    assertThat(tiles()).isLessThanOrEqualTo(isFull ? 0 : 2L * rig.copies().size());

    for (Host host : rig.cluster.hosts()) {
      host.disk().setTileReserve(0);
      host.disk().spoilWrites(_ -> false);
    }
    rig.run(20);
    assertThat(tiles()).isPositive();
    assertEveryHoldIsKnown();
  }

  @Test
  void withMemoryFullTooCheckingWaitsUntilTheDiskHasRoom() {
    startAgain(128 << 20, Release.highestLevel());
    rig.cluster.hosts().forEach(host -> host.disk().setTileReserve(Long.MAX_VALUE));
    hold();
    for (Host host : rig.cluster.hosts()) {
      NodeAgent agent = (NodeAgent) requireNonNull(host.actor(Address.agent(host.id())));
      MemoryBudget budget = requireNonNull(agent.services()).rowBudget();
      while (!budget.isExhausted()) {
        budget.add(0, 1 << 10);
      }
      budget.add(0, 32 << 10);
    }
    source.emit("review", Map.of("hold", "h1", "amount", -1L));
    rig.run(20);
    assertThat(rig.copies())
        .allSatisfy(copy -> assertThat(rig.status(copy).phase()).startsWith("out of memory"));
    assertThat(rig.subscriber.violations()).isEmpty();

    rig.cluster.hosts().forEach(host -> host.disk().setTileReserve(0));
    rig.run(20);
    assertThat(rig.violated("reviewed", "hold")).containsExactly("h1");
    rig.run(200);
    assertThat(rig.violated("settled", "hold")).hasSize(HOLDS).doesNotHaveDuplicates();
    assertThat(rig.inconclusive()).isEmpty();
  }

  /** One lane's events reach the copy, while the other lane holds its cut where it was loaded. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCopyThatHasJustLoadedItsTilesKeepsThemThoughItTrails(int heldLane) {
    hold();
    rig.run(125);
    ShardCopy copy = rig.copies().getFirst();
    Host host = rig.world.host(copy.node());
    List<Address> takers = new ArrayList<>();
    rig.world
        .network()
        .addObserver((_, to, message) -> {
          if (message instanceof ShardMessage.StatePage) {
            takers.add(to);
          }
        });
    host.kill();
    rig.world
        .network()
        .setFilter((_, to, message) ->
            to.node() == copy.node()
                && message instanceof Delivery delivery
                && delivery.lane() == heldLane);
    rig.cluster.boot(host);
    rig.play(60, 60, i -> source.emit("review", Map.of("hold", "h" + i, "amount", (long) i)));

    assertThat(takers).doesNotContain(ShardRig.address(copy));
  }
}
