package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link between two of three nodes fails and stays down. That must need nobody's help. */
class OneLinkTest {
  private static final String RULES =
      """
      event alarm(id: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 1", "3, 0, 2", "3, 1, 2", "2, 0, 1", "2, 0, 2", "2, 1, 2"})
  void alertsGoOn(int machines, int one, int other) {
    Shape shape = new Shape(3, machines, 3, 3, 1L << 30, Duration.ofSeconds(30));
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    world.runFor(Duration.ofSeconds(30));
    world.network().cut(cluster.hosts().get(one).id(), cluster.hosts().get(other).id());
    world.network().cut(cluster.hosts().get(other).id(), cluster.hosts().get(one).id());
    for (int second = 0; second < 120; second++) {
      shop.emit("alarm", Map.of("id", "alarm-" + second));
      world.runFor(Duration.ofSeconds(1));
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(subscriber.violations().size()).isEqualTo(120);
  }
}
