package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut that is far shorter than the source wait, with good clocks, must make no gap. */
class ShortCutTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      rule settled per id { expect order followed by settle within 2s }
      """;

  ShortCutTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_700, 4_300, 4_700, 5_400, 5_900})
  void aSourceThatIsCutOffForAFewSecondsMakesNoGap(int millis) {
    Application orders = connect("orders", "order");
    Application settles = connect("settles", "settle");
    run(2_000);
    world.network().isolate(settles.host().id());
    orders.emit("order", Map.of("id", "never settled"));
    for (int i = 0; i < millis / 100; i++) {
      settles.emit("settle", Map.of("id", "other-" + i));
      run(100);
    }
    world.network().healAll();
    run(60_000);

    assertThat(subscriber.verdicts()).extracting(Verdict::reason).containsExactly("");
    assertThat(subscriber.violations()).hasSize(1);
  }
}
