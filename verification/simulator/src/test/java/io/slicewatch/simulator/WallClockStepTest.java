package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Setting wall clocks ahead must make no gap, not even for a source that is just starting. */
class WallClockStepTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      rule settled per id { expect order followed by settle within 2s }
      """;

  WallClockStepTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  void aSourceThatStartsAsWallClocksAreSetMakesNoGap() {
    Application orders = connect("orders", "order");
    run(5_000);
    orders.emit("order", Map.of("id", "never settled"));
    run(1_000);
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofSeconds(5)));
    Application settles =
        new Application(
            cluster, "settles", List.of(RuleSet.compile(RULES).event("settle")), 1 << 20, 100);
    settles.emit("settle", Map.of("id", "other"));
    run(60_000);

    assertThat(subscriber.verdicts()).extracting(Verdict::reason).containsExactly("");
    assertThat(subscriber.violations()).hasSize(1);
  }
}
