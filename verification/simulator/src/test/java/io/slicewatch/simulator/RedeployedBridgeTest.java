package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two orders are placed while their bridge is down. One is shipped in time, and one never. */
class RedeployedBridgeTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key) event ship(id: key) event refund(id: key)
      rule shipped per id { expect order followed by ship within 2s }
      """;
  private static final EventType SHIP = EventType.named("ship").key("id");
  private static final EventType REFUND = EventType.named("refund").key("id");

  private final Application shop = connect("shop", "order");
  private final EmitterHost firstHost = newHost();
  private final Emitter first = start(firstHost, SHIP);
  private long shippedNs;

  RedeployedBridgeTest() {
    super(new Shape(4, 4, 4, 2, 1L << 30, Duration.ofSeconds(30)), RULES);
    keepUp(first, 2000);
  }

  @Test
  void theSuccessorOfAPausedBridgeHasItsBacklogAccepted() {
    var paused = first.pauseAsync();
    var _ = first.closeAsync();
    placeOrders(5000);
    assertThat(paused).isDone();

    assertExactAfter(start(newHost(), SHIP));
  }

  @Test
  void aSuccessorMayDeclareMoreTypes() {
    var _ = first.pauseAsync();
    placeOrders(5000);

    assertExactAfter(start(newHost(), SHIP, REFUND));
  }

  @Test
  void aSuccessorMayStartBeforeThePause() {
    Emitter second = start(newHost(), SHIP);
    keepUp(first, 2000);
    var _ = first.pauseAsync();
    placeOrders(5000);

    assertExactAfter(second);
  }

  @Test
  void aSuccessorThatPausesAtOnceLeavesTheBacklogToTheNext() {
    var _ = first.pauseAsync();
    placeOrders(5000);
    var _ = start(newHost(), SHIP).pauseAsync();
    run(3000);

    assertExactAfter(start(newHost(), SHIP));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theAdopterOfAKilledBridgePausesIt(boolean beforeTheSuccessorStarts) {
    firstHost.host().kill();
    firstHost.host().boot();
    if (beforeTheSuccessorStarts) {
      var _ = firstHost.adoptSpools();
    }
    placeOrders(5000);
    Emitter second = start(newHost(), SHIP, REFUND);
    var _ = firstHost.adoptSpools();
    run(2000);

    assertExactAfter(second);
  }

  @Test
  void aSuccessorWaitsForTheSpoolOfOneThatNeverReachedTheCluster() {
    var _ = first.pauseAsync();
    placeOrders(5000);
    EmitterBuilder builder = EmitterHost.small("bridge").ownTimes().declare(SHIP);
    firstHost.start(builder).event(SHIP).at(shippedNs).set("id", "shipped").emit();
    firstHost.host().kill();
    firstHost.host().boot();
    Emitter third = firstHost.start(builder);
    third.promise(world.trueTimeNs());
    run(2000);
    var _ = firstHost.adoptSpools();
    keepUp(third, 40_000);

    assertThat(violated()).containsExactly("planted");
    assertThat(subscriber.verdicts()).hasSize(1);
    assertThat(openBridges()).hasSize(1);
  }

  @Test
  void aPauseOutlivesAPowerCutOfEveryNode() {
    var _ = first.pauseAsync();
    placeOrders(3000);
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(cluster::boot);
    run(10_000);

    assertExactAfter(start(newHost(), SHIP));
  }

  @Test
  void aBridgeStaysInItsLaneWhenThatShedsSources() {
    Operator operator = new Operator(cluster);
    for (var lane : cluster.map().lanes()) {
      var shed = new LaneMessage.Shed((lane.id() + 1) % 4, 1, 10);
      var _ = operator.await(lane.primary(), shed, Duration.ofMillis(10));
    }
    keepUp(first, 3000);
    var _ = first.pauseAsync();
    placeOrders(5000);

    assertExactAfter(start(newHost(), SHIP));
  }

  /** With 1,500 late events the lane keeps no keys, so the unshipped order stays a suspect too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1500})
  void aPauseThatOutlastsTheWaitIsAGapThatTheSuccessorEnds(int otherShipments) {
    var _ = first.pauseAsync();
    placeOrders(40_000);
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(2);
    Emitter second = start(newHost(), SHIP);
    for (int i = 0; i < otherShipments; i++) {
      second.event(SHIP).at(shippedNs).set("id", i).emit();
      run(2);
    }
    relayBacklog(second);

    assertThat(violated()).isEqualTo(otherShipments == 0 ? List.of("planted") : List.of());
    assertThat(openBridges()).singleElement().matches(source -> source.gapId() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExplicitCloseIsFinalEvenIfAnAdopterFinishesIt(boolean isKilled) {
    var _ = first.closeAsync();
    if (isKilled) {
      firstHost.host().kill();
      firstHost.host().boot();
      var _ = firstHost.adoptSpools();
    }
    placeOrders(5000);

    assertThat(violated()).containsExactlyInAnyOrder("shipped", "planted");
    assertThat(openBridges()).isEmpty();
  }

  @Test
  void aBridgeOfTheSameNameAndOtherTypesIsNoSuccessor() {
    var _ = first.pauseAsync();
    placeOrders(1000);
    Emitter other = start(newHost(), REFUND);
    keepUp(other, 4000);
    var _ = other.closeAsync();

    assertExactAfter(start(newHost(), SHIP));
  }

  @Test
  void aTypeThatTheSuccessorLacksIsStillAwaited() {
    var _ = first.pauseAsync();
    Emitter both = start(newHost(), SHIP, REFUND);
    keepUp(both, 2000);
    var _ = both.pauseAsync();
    placeOrders(1000);
    Emitter half = start(newHost(), REFUND);
    keepUp(half, 4000);
    var _ = half.closeAsync();

    assertExactAfter(start(newHost(), SHIP));
  }

  private void placeOrders(int downMs) {
    shop.emit("order", Map.of("id", "shipped"));
    shop.emit("order", Map.of("id", "planted"));
    shippedNs = shop.clusterTimeNs() + 1_000_000_000;
    run(downMs);
  }

  private void assertExactAfter(Emitter successor) {
    relayBacklog(successor);

    assertThat(successor.stats().refused()).isZero();
    assertThat(violated()).containsExactly("planted");
    assertThat(subscriber.verdicts()).hasSize(1);
    assertThat(openBridges()).hasSize(1);
  }

  private void relayBacklog(Emitter successor) {
    run(1000);
    successor.event(SHIP).at(shippedNs).set("id", "shipped").emit();
    keepUp(successor, 40_000);
  }

  private void keepUp(Emitter bridge, int millis) {
    for (int ms = 0; ms < millis; ms += 200) {
      bridge.promise(bridge.clusterTimeNs());
      run(200);
    }
  }

  private EmitterHost newHost() {
    return new EmitterHost(world, world.addHost(100 + world.hosts().size()), cluster.endpoints());
  }

  private Emitter start(EmitterHost host, EventType... types) {
    Emitter bridge = host.start(EmitterHost.small("bridge").ownTimes().declare(types));
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    return bridge;
  }

  private List<String> violated() {
    return subscriber.violations().stream()
        .map(verdict -> verdict.binding().getOrDefault("id", ""))
        .toList();
  }

  private List<LaneStatus.SourceStatus> openBridges() {
    Operator operator = new Operator(cluster);
    return cluster.map().lanes().stream()
        .map(lane ->
            operator.await(lane.primary(), new LaneMessage.Query(true), Duration.ofSeconds(2)))
        .flatMap(status -> ((LaneStatus) status.orElseThrow()).sources().stream())
        .filter(source -> source.name().equals("bridge"))
        .toList();
  }
}
