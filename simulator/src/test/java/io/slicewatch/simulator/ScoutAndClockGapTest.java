package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A step that the scout has called a violation must not be called inconclusive afterwards. */
class ScoutAndClockGapTest extends ClusterScenario {
  private static final String RULES =
      """
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }
      """;

  ScoutAndClockGapTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  @KnownBug("V23")
  void aStepHasOneVerdictThoughTheOverdueSourceWasSuspended() {
    Application till = connect("till", "lock", "open");
    Application sleeper = connect("sleeper", "open");
    run(1_000);
    sleeper.host().suspend();
    run(1_000);
    till.emit("lock", Map.of("id", "a"));
    till.emit("open", Map.of("id", "a"));
    run(4_000);
    sleeper.host().resume();
    sleeper.emit("open", Map.of("id", "b"));
    run(20_000);

    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.binding().equals(Map.of("id", "a")))
        .extracting(Verdict::kind)
        .hasSize(1);
  }
}
