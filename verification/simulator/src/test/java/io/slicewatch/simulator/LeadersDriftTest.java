package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  @CsvSource({"500, 59000, 500", "100, 59000, 10", "1200, 59000, 10", "1200, 3000, 10"})
  void whatItGainsUntilThatIsProvedShortensNoTimer(int ppm, int forMs, int earlyUs) {
    settleEarly(0, ppm, forMs, earlyUs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 3000, 5000, 8000})
  void norIfItBeginsJustBeforeTheDeadline(int beforeMs) {
    Application shop = connect("shop", "order", "settle");
    run(3000);
    shop.emit("order", Map.of("id", "k"));
    long dueNs = world.trueTimeNs() + Duration.ofMinutes(1).toNanos();
    run(60_000 - beforeMs);
    leader().setDrift(1200);
    world.runFor(Duration.ofNanos(dueNs - 10_000 - world.trueTimeNs()));
    shop.emit("settle", Map.of("id", "k"));
    run(5000);

    assertThat(subscriber.violations()).isEmpty();
  }

  @Test
  void anOrderThatIsSettled20MsLateIsStillAViolation() {
    Application shop = connect("shop", "order", "settle");
    run(3000);
    shop.emit("order", Map.of("id", "k"));
    run(55_000);
    leader().setDrift(1200);
    run(5020);
    shop.emit("settle", Map.of("id", "k"));
    run(5000);

    assertThat(subscriber.violations()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"5000, 2000, 3000", "2000, 30000, 1000"})
  void aSlewOfManySmallPushesShortensNoTimer(int ppm, int forMs, int earlyUs) {
    settleEarly(0, ppm, forMs, earlyUs);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 83_333})
  void norOneThatBeganAfterTheSlewDid(int ppm) {
    settleEarly(ppm, ppm, 59_000, 1000);
  }

  @Test
  void aFollowersSlewPutsNoViolationInDoubt() {
    Application shop = connect("shop", "order", "settle");
    run(3000);
    shop.emit("order", Map.of("id", "k"));
    Host leader = leader();
    cluster.hosts().stream()
        .filter(host -> !host.equals(leader))
        .findFirst()
        .orElseThrow()
        .setDrift(-5000);
    run(65_000);

    assertThat(subscriber.violations()).hasSize(1);
  }

  private void settleEarly(int usualPpm, int ppm, int forMs, int earlyUs) {
    Application shop = connect("shop", "order", "settle");
    leader().setDrift(usualPpm);
    run(3000);
    shop.emit("order", Map.of("id", "k"));
    long dueNs = world.trueTimeNs() + Duration.ofMinutes(1).toNanos();
    run((59_000 - forMs) / 2);
    Host leader = leader();
    leader.setDrift(ppm);
    run(forMs);
    leader.setDrift(usualPpm);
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
