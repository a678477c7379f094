package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private void assertNoWithdrawals(int delayMs, int suspendedMs) {
    RuleSet rules = RuleSet.compile(RULES);
    Application shop =
        new Application(
            cluster, "shop", List.of(rules.event("order"), rules.event("settle")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    var _ = world.network().delayOneWay(shop.host().id(), true, Duration.ofMillis(delayMs));
    for (int round = 0; round < 8; round++) {
      for (int order = 0; order < 500 + 7 * round; order++) {
        shop.emit("order", Map.of("id", round + "-" + order));
        world.runFor(Duration.ofMillis(5));
      }
      shop.host().suspend();
      world.runFor(Duration.ofMillis(suspendedMs));
      shop.host().resume();
      world.runFor(Duration.ofSeconds(10));
    }

    assertThat(subscriber.violations()).isNotEmpty();
    assertThat(subscriber.verdicts()).filteredOn(one -> one.withdraws() != null).isEmpty();
  }
}
