package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's clock runs fast for a while, and an order is settled just in time. */
class LeadersDriftTest extends ClusterScenario {
  LeadersDriftTest() {
    super(
        Shape.PLAIN,
        """
        event order(id: key) event settle(id: key)
        rule settled per id { expect order followed by settle within 60s }
        """);
  }

  @ParameterizedTest
  @CsvSource({"500, 59000, 500", "5000, 2000, 3000"})
  @KnownBug("N105")
  void whatItGainsUntilThatIsProvedShortensNoTimer(int ppm, int forMs, int earlyUs) {
    Application shop = connect("shop", "order", "settle");
    run(3000);
    shop.emit("order", Map.of("id", "k"));
    long dueNs = world.trueTimeNs() + Duration.ofMinutes(1).toNanos();
    run((59_000 - forMs) / 2);
    Host leader = leader();
    leader.setDrift(ppm);
    run(forMs);
    leader.setDrift(0);
    world.runFor(Duration.ofNanos(dueNs - earlyUs * 1000L - world.trueTimeNs()));
    shop.emit("settle", Map.of("id", "k"));
    run(5000);

    assertThat(subscriber.violations()).isEmpty();
  }

  private Host leader() {
    var status = new Operator(cluster).await(new OperatorRequest.GetStatus()).orElseThrow();
    return world.host(((ControllerStatus) status).leader());
  }
}
