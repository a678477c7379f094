package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.Subscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.World;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A step that the scout has called a violation must not be called inconclusive afterwards. */
class ScoutAndClockGapTest {
  private static final String RULES =
      """
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }
      """;

  private final World world = new World(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final Subscriber subscriber = new Subscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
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

  private Application connect(String name, String... types) {
    RuleSet rules = RuleSet.compile(RULES);
    Application application =
        new Application(cluster, name, Stream.of(types).map(rules::event).toList(), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  private void run(int millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
