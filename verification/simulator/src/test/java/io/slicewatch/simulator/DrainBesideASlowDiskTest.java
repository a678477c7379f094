package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node of three is drained, so each of its copies must move to a node that lacks it. */
class DrainBesideASlowDiskTest extends ClusterScenario {
  DrainBesideASlowDiskTest() {
    super(
        new Shape(3, 3, 3, 3, 1L << 30, Duration.ofSeconds(30)),
        "event e(k: key) rule r per k { state start { on e fail \"e\" } }");
    run(5_000);
    connect("source", "e").emit("e", Map.of("k", "a"));
  }

  @Test
  void aDrainEnds() {
    assertThat(drains()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 900})
  void evenIfANodeThatStaysIsSlowToSync(int syncMs) {
    world.host(2).disk().setSyncTime(Duration.ofMillis(syncMs));

    assertThat(drains()).isTrue();
  }

  private boolean drains() {
    run(15_000);
    new Operator(cluster).request(new OperatorRequest.Drain(1, false), _ -> {});
    return world.runUntil(() -> cluster.map().member(1) == null, Duration.ofSeconds(75));
  }
}
