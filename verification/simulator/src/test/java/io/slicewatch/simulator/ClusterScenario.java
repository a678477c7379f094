package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** What a scripted test starts from: a new cluster with its rules, and a reader of its verdicts. */
abstract class ClusterScenario {
  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster;
  final SimulatedSubscriber subscriber;
  private final RuleSet declarations;

  ClusterScenario(Shape shape, String rules) {
    this(shape, rules, Release.highestLevel());
  }

  ClusterScenario(Shape shape, String rules, int level) {
    cluster = new SimulatedCluster(world, shape, Map.of("all", rules), 0, level);
    subscriber = new SimulatedSubscriber(cluster);
    declarations = RuleSet.compile(rules);
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  /** Starts a source of these types, and waits until it is watched. */
  Application connect(String name, String... types) {
    Application application =
        new Application(
            cluster, name, Stream.of(types).map(declarations::event).toList(), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  void run(int millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
