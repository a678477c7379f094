package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources of a crowded lane lose both of its nodes, which to them looks like a stalled cluster. */
class CutOffFromAPairTest {
  private static final String RULES =
      """
      event alarm(id: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      """;

  @ParameterizedTest
  @ValueSource(ints = {30, 15, 10})
  void eachFindsAnotherWayBeforeItCountsAsSilent(int sourceWaitSeconds) {
    Shape shape = new Shape(4, 4, 1, 2, 1L << 30, Duration.ofSeconds(sourceWaitSeconds));
    ClusterScenario rig = new ClusterScenario(shape.crowdedIf(true), RULES) {};
    List<Application> sources =
        IntStream.range(0, 20).mapToObj(i -> rig.connect("s" + i, "alarm")).toList();
    rig.run(10_000);
    for (int node : rig.cluster.map().lanes().getFirst().open().holders()) {
      for (Application source : sources) {
        rig.world.network().cut(node, source.host().id());
        rig.world.network().cut(source.host().id(), node);
      }
    }
    sources.getFirst().emit("alarm", Map.of("id", "a"));
    rig.run(900 * sourceWaitSeconds);
    assertThat(rig.subscriber.verdicts()).hasSize(1);
    rig.run(40_000);

    assertThat(rig.subscriber.verdicts()).singleElement().matches(Verdict::isViolation);
    rig.shutDown();
  }
}
