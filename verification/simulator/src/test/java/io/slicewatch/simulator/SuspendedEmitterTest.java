package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that the cluster has waited for brings no late news. */
class SuspendedEmitterTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key) event settle(id: key)
      rule settled per id { expect order followed by settle within 1s }
      """;

  SuspendedEmitterTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "15, 5000", "60, 1500", "0, 300"})
  void itsSuspensionWithdrawsNoViolation(int delayMs, int suspendedMs) {
    assertNoWithdrawals(delayMs, suspendedMs);
  }

  @Test
  void norDoesOneThatOutlastsTheSourceWait() {
    assertNoWithdrawals(15, 35_000);
  }

  /** So many fall silent at once that they share a gap, which names none of them. */
  @Test
  void norDoesOneAmongMany() {
    assertNoWithdrawals(15, 35_000, 150, 4);
  }

  /**
   * The event is stamped 35 s early, so it is refused as late, or with a tag is dropped as well.
   * Its source closes before any reading shows the jump, so only its bound tells when it happened.
   * A slow source keeps that moment ahead of the frontier, where the refusal is placed.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateEventIsAGapForAllOfAWideBound(boolean hasTag) {
    RuleSet rules = RuleSet.compile(RULES);
    Application shop =
        new Application(cluster, "shop", List.of(rules.event("order")), 1 << 20, 100);
    Application bank =
        new Application(cluster, "bank", List.of(rules.event("settle")), 1 << 20, 100);
    Application slow =
        new Application(cluster, "slow", List.of(rules.event("settle")), 1 << 20, 100);
    for (Application each : List.of(shop, bank, slow)) {
      assertThat(world.runUntil(each::isWatched, Duration.ofSeconds(10))).isTrue();
    }
    world.runFor(Duration.ofSeconds(2));
    world.network().isolate(bank.host().id());
    bank.host().suspend();
    world.runFor(Duration.ofSeconds(35));
    world.network().isolate(slow.host().id());
    world.runFor(Duration.ofSeconds(5));
    bank.host().resume();

    shop.emit("order", Map.of("id", "settled"));
    world.runFor(Duration.ofMillis(100));
    bank.emit("settle", Map.of("id", "settled"), hasTag ? shop.tag() : Tags.NONE);
    bank.close();
    world.runFor(Duration.ofSeconds(1));
    world.network().healAll();
    world.network().isolate(slow.host().id());
    world.runFor(Duration.ofSeconds(15));
    world.network().healAll();
    world.runFor(Duration.ofSeconds(30));
    shop.emit("order", Map.of("id", "planted"));
    world.runFor(Duration.ofSeconds(5));

    assertThat(bank.isFinished()).isTrue();
    assertThat(subscriber.violations())
        .extracting(violation -> violation.binding().get("id"))
        .containsExactly("planted");
  }

  private void assertNoWithdrawals(int delayMs, int suspendedMs) {
    assertNoWithdrawals(delayMs, suspendedMs, 0, 8);
  }

  private void assertNoWithdrawals(int delayMs, int suspendedMs, int others, int rounds) {
    RuleSet rules = RuleSet.compile(RULES);
    List<Application> crowd =
        IntStream.range(0, others)
            .mapToObj(i ->
                new Application(cluster, "till" + i, List.of(rules.event("order")), 1 << 20, 100))
            .toList();
    Application shop =
        new Application(
            cluster, "shop", List.of(rules.event("order"), rules.event("settle")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    for (Application each : crowd) {
      assertThat(world.runUntil(each::isWatched, Duration.ofSeconds(10))).isTrue();
      world.runFor(Duration.ofMillis(20));
    }
    var _ = world.network().delayOneWay(shop.host().id(), true, Duration.ofMillis(delayMs));
    for (int round = 0; round < rounds; round++) {
      for (int order = 0; order < 500 + 7 * round; order++) {
        shop.emit("order", Map.of("id", round + "-" + order));
        world.runFor(Duration.ofMillis(5));
      }
      crowd.forEach(each -> each.host().suspend());
      world.runFor(Duration.ofMillis(others == 0 ? 0 : 300));
      shop.host().suspend();
      world.runFor(Duration.ofMillis(suspendedMs));
      shop.host().resume();
      crowd.forEach(each -> each.host().resume());
      world.runFor(Duration.ofSeconds(10));
    }

    assertThat(subscriber.violations()).isNotEmpty();
    assertThat(subscriber.verdicts()).filteredOn(one -> one.withdraws() != null).isEmpty();
  }
}
