package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.DetourFrame;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One node cannot be reached by clients, though the other nodes reach it and clients reach them.
 */
class UnreachablePrimaryTest extends ClusterScenario {
  private static final String RULES =
      """
      event alarm(id: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      """;

  UnreachablePrimaryTest() {
    super(Shape.PLAIN, RULES);
  }

  /** One of these nodes is the primary of the source's lane. The others are controls. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void everyEventIsAcceptedAndThereIsNoGap(int node) {
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    world.network().cut(shop.host().id(), cluster.hosts().get(node).id());
    world.network().cut(cluster.hosts().get(node).id(), shop.host().id());
    for (int second = 0; second < 45; second++) {
      shop.emit("alarm", Map.of("id", "alarm-" + second));
      world.runFor(Duration.ofSeconds(1));
    }
    world.runFor(Duration.ofSeconds(2));
    assertThat(subscriber.verdicts().stream().filter(Verdict::isViolation).count()).isEqualTo(45);
    assertThat(subscriber.verdicts()).allMatch(Verdict::isViolation);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 100, 300})
  void lostMessagesOnTheDetourLoseNoEventAndItEndsOnceThePrimaryIsInReach(int oneIn) {
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    cluster
        .map()
        .lanes()
        .forEach(lane -> world.network().cut(shop.host().id(), lane.primary().node()));
    AtomicInteger passedOn = new AtomicInteger();
    world
        .network()
        .setFilter((_, _, message) ->
            message instanceof DetourFrame && passedOn.incrementAndGet() % oneIn == 0);
    for (int second = 0; second < 60; second++) {
      shop.emit("alarm", Map.of("id", "alarm-" + second));
      world.runFor(Duration.ofSeconds(1));
    }
    world.network().healAll();
    world.runFor(Duration.ofSeconds(15));
    int before = passedOn.get();
    world.runFor(Duration.ofSeconds(5));

    assertThat(before).isGreaterThan(oneIn);
    assertThat(passedOn).hasValue(before);
    assertThat(subscriber.verdicts()).hasSize(60).allMatch(Verdict::isViolation);
  }

  @Test
  void aSourceThatEveryNodeTurnsAwayForWantOfRoomIsNotBlamed() {
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    cluster.hosts().forEach(node -> node.setFull(true));
    world.network().resetConnectionsOf(shop.host());
    for (int second = 0; second < 45; second++) {
      shop.emit("alarm", Map.of("id", "alarm-" + second));
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(subscriber.verdicts()).isEmpty();

    cluster.hosts().forEach(node -> node.setFull(false));
    world.runFor(Duration.ofSeconds(10));

    assertThat(subscriber.verdicts()).hasSize(45).allMatch(Verdict::isViolation);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 45})
  void aSourceThatStartsWhileEveryNodeIsFullIsWaitedFor(int fullSeconds) {
    cluster.hosts().forEach(node -> node.setFull(true));
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    for (int second = 0; second < fullSeconds; second++) {
      world.runFor(Duration.ofSeconds(1));
      shop.emit("alarm", Map.of("id", "alarm-" + second));
    }
    assertThat(shop.isWatched()).isFalse();

    cluster.hosts().forEach(node -> node.setFull(false));
    world.runFor(Duration.ofSeconds(10));

    assertThat(subscriber.verdicts()).hasSize(fullSeconds).allMatch(Verdict::isViolation);
  }
}
