package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two sources break a rule with events 50 ms apart, and then the cluster is down for a minute. */
class UnsentAtAnOutageTest extends ClusterScenario {
  UnsentAtAnOutageTest() {
    super(
        Shape.PLAIN,
        "event lock(id: key) event open(id: key) rule shut per id { expect no open after lock for 5s }");
  }

  @Test
  void itIsAViolationIfTheyHadBeenSent() {
    assertViolationIfTheOutageComesAfter(3000);
  }

  @Test
  @KnownBug("N1244")
  void andIfTheyHadNot() {
    assertViolationIfTheOutageComesAfter(1);
  }

  private void assertViolationIfTheOutageComesAfter(int millis) {
    Application guard = connect("guard", "lock");
    Application visitor = connect("visitor", "open");
    run(5000);
    guard.emit("lock", Map.of("id", "k"));
    run(50);
    visitor.emit("open", Map.of("id", "k"));
    run(millis);
    cluster.hosts().forEach(Host::kill);
    run(60_000);
    cluster.hosts().forEach(cluster::boot);
    run(60_000);

    assertThat(subscriber.violations()).hasSize(1);
  }
}
