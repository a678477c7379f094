package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An emitter that slept through a power cut must not outvote wall clocks that are all right. */
class SuspendedWitnessTest extends ClusterScenario {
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

  SuspendedWitnessTest() {
    super(Shape.PLAIN, RULES);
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
}
