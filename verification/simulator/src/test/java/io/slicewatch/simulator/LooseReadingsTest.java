package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While one of two nodes is down there is no leader, so the other's readings grow loose. */
class LooseReadingsTest extends ClusterScenario {
  LooseReadingsTest() {
    super(
        new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30)),
        """
        event hold(id: key) event capture(id: key)
        rule settled per id { expect hold followed by capture within 20s }
        """);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEmitterStillGivesTheTimeBackAfterAnOutage(int killed) {
    connect("shop", "hold", "capture").emit("hold", Map.of("id", "a"));
    run(5000);
    world.host(killed).kill();
    run(5000);
    cluster.hosts().forEach(Host::losePower);
    run(1000);
    cluster.hosts().forEach(cluster::boot);
    run(40_000);

    assertThat(subscriber.verdicts()).hasSize(1).isEqualTo(subscriber.violations());
  }
}
