package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Emitters with their own times, whose events' true order keeps the rule. */
class BridgesTest {
  private static final long MS = 1_000_000;
  private static final String RULES =
      """
      event lock(id: key) event open(id: key) event ping(id: key)
      rule locked per id { expect no open after lock }
      """;
  private static final EventType LOCK = EventType.named("lock").key("id");
  private static final EventType OPEN = EventType.named("open").key("id");
  private static final EventType PING = EventType.named("ping").key("id");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final List<Emitter> bridges = new ArrayList<>();

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void anEventWithoutATimeMayHaveHappenedAtAnySinceTheLastPromise() {
    Emitter guard = connect(LOCK, 0);
    Emitter visitor = connect(OPEN, 0);
    guard.promise(world.trueTimeNs());
    world.runFor(Duration.ofMillis(200));
    visitor.event(OPEN).at(world.trueTimeNs()).set("id", "k").emit();
    world.runFor(Duration.ofMillis(200));

    assertThat(guard.event(LOCK).set("id", "k").emit()).isEqualTo(EmitStatus.MALFORMED);

    assertThat(verdicts()).isNotEmpty().noneMatch(Verdict::isViolation);
  }

  @Test
  void aFewMillisecondsOfSkewAreNoViolationByDefault() {
    Emitter guard = connect(EmitterHost.small("guard").ownTimes().declare(LOCK));
    Emitter visitor = connect(EmitterHost.small("visitor").ownTimes().declare(OPEN));
    long nowNs = world.trueTimeNs();
    // The first open truly comes 2 ms before its lock, whose clock is 5 ms behind.
    guard.event(LOCK).at(nowNs - 3 * MS).set("id", "skewed").emit();
    guard.event(LOCK).at(nowNs).set("id", "planted").emit();
    visitor.event(OPEN).at(nowNs).set("id", "skewed").emit();
    visitor.event(OPEN).at(nowNs + 120 * MS).set("id", "planted").emit();

    assertThat(verdicts())
        .extracting(verdict -> verdict.binding().get("id"), Verdict::isViolation)
        .containsExactlyInAnyOrder(tuple("skewed", false), tuple("planted", true));
  }

  @Test
  void aTagProvesNothingAboutASourceThatWasLiftedToAnotherTime() {
    assertThat(verdictsAfterLifts(1000)).singleElement().matches(Verdict::suspect);
  }

  @Test
  void aTagProvesNothingAboutASourceThatWasLiftedToTheSameTime() {
    assertThat(verdictsAfterLifts(0)).singleElement().matches(Verdict::suspect);
  }

  /** All three events have one millisecond. Only the tag tells which of two the open followed. */
  @ParameterizedTest
  @CsvSource({
    "time, false",
    "web's, false",
    "named web, false",
    "guard's, true",
    "named guard, true"
  })
  void amongCoarseTimesOnlyATagOfTheLocksSourceProvesItsOrder(String form, boolean isProof) {
    Emitter web = connect(PING, 50);
    Emitter guard = connect(LOCK, 50);
    Emitter visitor = connect(OPEN, 50);
    long nowNs = world.trueTimeNs() / MS * MS;
    guard.event(LOCK).at(nowNs).set("id", "k").emit();
    web.event(PING).at(nowNs).set("id", "k").emit();
    Map<String, Long> tags =
        Map.of(
            "time", nowNs,
            "web's", web.tag(),
            "guard's", guard.tag(),
            "named web", CausalTag.parse(nowNs + "@ping"),
            "named guard", CausalTag.parse(nowNs + "@lock"));
    visitor.event(OPEN).at(nowNs).after(tags.getOrDefault(form, 0L)).set("id", "k").emit();

    assertThat(verdicts()).extracting(Verdict::isViolation).containsExactly(isProof);
  }

  /** The open truly comes 100 ms before the lock, and is relayed after a later ping. */
  @ParameterizedTest
  @CsvSource({"0, 500", "50, 500", "0, 4000", "50, 4000"})
  void anEventThatIsRelayedOutOfOrderKeepsItsTrueTimeInItsBound(int errorMs, int laterMs) {
    Emitter guard = connect(LOCK, 0);
    Emitter tables =
        connect(
            EmitterHost.small("tables").ownTimes(Duration.ofMillis(errorMs)).declare(OPEN, PING));
    long openedNs = world.trueTimeNs();
    tables.promise(openedNs - 1);
    guard.event(LOCK).at(openedNs + 100 * MS).set("id", "k").emit();
    world.runFor(Duration.ofMillis(laterMs));
    tables.event(PING).at(world.trueTimeNs()).set("id", "p").emit();
    world.runFor(Duration.ofSeconds(1));
    tables.event(OPEN).at(openedNs).set("id", "k").emit();
    world.runFor(Duration.ofSeconds(1));
    guard.event(LOCK).at(world.trueTimeNs()).set("id", "planted").emit();
    tables.event(OPEN).at(world.trueTimeNs() + 200 * MS).set("id", "planted").emit();

    assertThat(verdicts())
        .filteredOn(Verdict::isViolation)
        .map(verdict -> verdict.binding().get("id"))
        .containsExactly("planted");
  }

  @Test
  void aPromiseFromARowOfTheFutureHarmsNoOtherEvent() {
    Emitter guard = connect(LOCK, 50);
    long lockedNs = world.trueTimeNs();
    guard.promise(lockedNs + 3_600_000 * MS);
    world.runFor(Duration.ofSeconds(3));
    guard.event(LOCK).at(lockedNs).set("id", "k").emit();

    assertThat(verdicts()).isEmpty();
    assertThat(guard.stats().accepted()).isOne();
  }

  @Test
  void aSuccessorsEventComesAfterItsPredecessorsOfTheSameTime() {
    EmitterBuilder ledger = EmitterHost.small("ledger").ownTimes(Duration.ZERO).declare(OPEN, LOCK);
    Emitter bridge = connect(ledger);
    for (int restart = 0; restart < 10; restart++) {
      long committedNs = world.trueTimeNs();
      bridge.promise(committedNs - 1);
      bridge.event(OPEN).at(committedNs).set("id", restart).emit();
      var _ = bridge.pauseAsync();
      bridge = connect(ledger);
      bridge.event(LOCK).at(committedNs).set("id", "other").emit();
      bridge.event(LOCK).at(committedNs).set("id", restart).emit();
    }
    bridge.event(OPEN).at(world.trueTimeNs()).set("id", "other").emit();

    assertThat(verdicts())
        .extracting(verdict -> verdict.binding().get("id"), Verdict::isViolation)
        .containsExactly(tuple("other", true));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aBridgeThatMayRelayAnyTypeRelaysNewOnesWholeAndInOrder(int errorMs) {
    Emitter bridge =
        connect(EmitterHost.small("log").ownTimes(Duration.ofMillis(errorMs)).mayRelayAnyType());
    long committedNs = world.trueTimeNs();
    bridge.promise(committedNs - 1);
    world.runFor(Duration.ofSeconds(3));
    bridge.event(PING).at(committedNs).set("id", "p").emit();
    bridge.event(OPEN).at(committedNs).set("id", "fine").emit();
    bridge.event(LOCK).at(committedNs).set("id", "fine").emit();
    bridge.event(LOCK).at(committedNs + 200 * MS).set("id", "planted").emit();
    bridge.event(OPEN).at(committedNs + 200 * MS).set("id", "planted").emit();
    var flushed = bridge.flushAsync();

    assertThat(verdicts())
        .extracting(verdict -> verdict.binding().get("id"), Verdict::isViolation)
        .containsExactly(tuple("planted", true));
    assertThat(flushed).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(bridge.stats().accepted()).isEqualTo(5);
  }

  /** Every row has one time and a shape of its own, and some have types that no rule declares. */
  @ParameterizedTest
  @CsvSource({
    "0, lives",
    "50, lives",
    "0, killed",
    "50, killed",
    "50, killed midway",
    "50, failover"
  })
  void aBridgeOfAnyTypeKeepsTheOrderOfItsRows(int errorMs, String fate) {
    EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
    EmitterBuilder log = EmitterHost.small("log").ownTimes(Duration.ofMillis(errorMs));
    Emitter bridge = host.start(log);
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    world.runFor(Duration.ofSeconds(1));
    long committedNs = world.trueTimeNs();
    bridge.promise(committedNs - 1);
    world.runFor(Duration.ofSeconds(2));
    for (int row = 0; row < 100; row++) {
      String extra = "extra" + row;
      for (EventType type : row % 2 == 0 ? List.of(OPEN, PING, LOCK) : List.of(LOCK, PING, OPEN)) {
        assertThat(
                bridge
                    .event(type.integer(extra))
                    .at(committedNs)
                    .set("id", row)
                    .set(extra, 1)
                    .emit())
            .isEqualTo(EmitStatus.BUFFERED);
      }
      bridge.event(EventType.named(extra).key("id")).at(committedNs).set("id", row).emit();
      if (row == 50 && fate.equals("failover")) {
        cluster
            .hosts()
            .forEach(node -> {
              node.kill();
              world.runFor(Duration.ofSeconds(2));
              cluster.boot(node);
              world.runFor(Duration.ofSeconds(3));
            });
      } else if (row < 60 && !fate.equals("killed")) {
        world.runFor(Duration.ofMillis(20));
      }
    }
    if (fate.startsWith("killed")) {
      host.host().kill();
      host.host().boot();
      var _ = host.adoptSpools();
      world.runFor(Duration.ofSeconds(2));
      bridge = host.start(log);
      world.runFor(Duration.ofSeconds(2));
    }
    bridges.add(bridge);

    assertThat(verdicts())
        .hasSize(50)
        .allMatch(each -> each.isViolation() && each.binding().toString().matches(".*[13579]}"));
  }

  /** The open follows only the ping, and truly comes 100 ms before the lock. */
  private List<Verdict> verdictsAfterLifts(long apartNs) {
    Emitter web = connect(PING, 0);
    Emitter guard = connect(LOCK, 200);
    Emitter visitor = connect(OPEN, 200);
    long nowNs = world.trueTimeNs();
    long ahead = nowNs + 500 * MS;
    web.event(PING).at(nowNs).after(ahead).set("id", "w").emit();
    visitor.event(OPEN).at(nowNs).after(web.tag()).set("id", "k").emit();
    guard.event(LOCK).at(nowNs + 100 * MS).after(ahead - apartNs).set("id", "k").emit();
    return verdicts();
  }

  private Emitter connect(EventType type, int errorMs) {
    return connect(
        EmitterHost.small(type.schema().name()).ownTimes(Duration.ofMillis(errorMs)).declare(type));
  }

  private Emitter connect(EmitterBuilder builder) {
    Emitter bridge =
        new EmitterHost(world, world.addHost(100 + bridges.size()), cluster.endpoints())
            .start(builder);
    bridges.add(bridge);
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    world.runFor(Duration.ofSeconds(1));
    return bridge;
  }

  private List<Verdict> verdicts() {
    var closed = bridges.stream().map(Emitter::closeAsync).toList();
    world.runFor(Duration.ofSeconds(10));
    assertThat(closed).allMatch(each -> each.isDone());
    return subscriber.verdicts();
  }
}
