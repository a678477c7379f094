package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.Subscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.World;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An emitter that slept through a power cut must not outvote wall clocks that are all right. */
class SuspendedWitnessTest {
  private static final String RULES =
      """
      event lock(id: key)
      event open(id: key)
      event ping(id: key)
      rule locked_for_20s per id {
        state start  { on lock -> locked }
        state locked { on open fail "opened too soon"  after 20s -> done }
      }
      rule pings per id { state start { on ping fail "unused" } }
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
  void anOpenAfter25SecondsIsNoViolation() {
    Application first = connect("first", "lock");
    Application sleeper = connect("sleeper", "ping");
    first.emit("lock", Map.of("id", "a"));
    first.close();
    run(2_000);
    cluster.hosts().forEach(Host::losePower);
    run(1_000);
    sleeper.host().suspend();
    run(10_000);
    sleeper.host().resume();
    // The nodes come back a few seconds apart, and no wall clock has been wrong.
    for (Host node : cluster.hosts()) {
      cluster.boot(node);
      run(2_000);
    }
    run(4_000);
    connect("second", "open").emit("open", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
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
