package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node is suspended while the others restart. Cluster time must not lose the suspension. */
class LostSuspensionTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      event lock(id: key)
      event open(id: key)
      rule settled per id { expect order followed by settle within 25s }
      rule locked_for_20s per id {
        state start  { on lock -> locked }
        state locked { on open fail "opened too soon"  after 20s -> done }
      }
      """;

  LostSuspensionTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anOpenAfter24SecondsIsNoViolation(int suspended) {
    Application first = connect("first", "lock");
    first.emit("lock", Map.of("id", "a"));
    first.close();
    suspendWhileTheOthersRestart(suspended);
    run(14_000);
    connect("second", "open").emit("open", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSettlementAfter30SecondsIsAViolationOrASuspect(int suspended) {
    Application first = connect("first", "order");
    first.emit("order", Map.of("id", "a"));
    first.close();
    suspendWhileTheOthersRestart(suspended);
    run(20_000);
    connect("second", "settle").emit("settle", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.verdicts()).isNotEmpty();
  }

  /** Takes 10 s, of which the node sleeps for 8. */
  private void suspendWhileTheOthersRestart(int node) {
    run(2_000);
    world.host(node).suspend();
    cluster.hosts().stream().filter(host -> host.id() != node).forEach(Host::kill);
    run(8_000);
    world.host(node).resume();
    cluster.hosts().forEach(cluster::boot);
  }
}
