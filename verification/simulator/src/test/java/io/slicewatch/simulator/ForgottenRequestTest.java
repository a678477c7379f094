package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Request;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An emitter must go on expecting the answer to its hello or close, whatever else it hears. */
class ForgottenRequestTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      rule settled per id { expect order followed by settle within 5s }
      """;
  private static final Shape ONE_LANE = new Shape(4, 4, 1, 1, 1L << 30, Duration.ofSeconds(30));

  ForgottenRequestTest() {
    super(ONE_LANE, RULES);
  }

  @Test
  void aNodeThatAsksForTheTimeAndThenDiesStrandsNoEmitter() {
    Application shop = connect("shop", "order", "settle");
    run(2_000);
    Host primary = world.host(cluster.map().log(0).primary().node());
    // The primary restarts, and has not yet heard from the other nodes when the emitter says hello.
    primary.kill();
    cluster.hosts().forEach(other -> world.network().cut(other.id(), primary.id()));
    cluster.boot(primary);
    loseAtFirst(Request.Time.class, primary);
    run(1_000);
    assertThat(primary.running()).isFalse();

    shop.emit("order", Map.of("id", "never settled"));
    run(120_000);

    assertThat(cluster.map().log(0).primary().node()).isNotEqualTo(primary.id());
    assertThat(subscriber.violations()).hasSize(1);
  }

  /** Takes a node's power when an emitter first sends a kind of request. It stays down. */
  private void loseAtFirst(Class<?> kind, Host node) {
    world
        .network()
        .setFrameObserver(frame -> {
          if (node.running()
              && !DataFrame.isData(frame, 0, frame.length)
              && kind.isInstance(Request.decode(frame, 0, frame.length))) {
            world.schedule(0, node::losePower);
          }
        });
  }
}
