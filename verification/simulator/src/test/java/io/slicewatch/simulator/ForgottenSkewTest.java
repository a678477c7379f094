package io.slicewatch.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that knows its date to be wrong must go on knowing it when a node restarts. */
class ForgottenSkewTest extends ClusterScenario {
  private static final String RULES =
      """
      event lease(id: key, ends_ms: int)
      event renew(id: key)
      rule renewed per id {
        var due: int = 0
        state start { on lease set due = ends_ms * 1ms -> held }
        state held  { on renew -> done  at due fail "lapsed" -> done }
      }
      """;
  private static final Shape TWO_NODES = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30));

  ForgottenSkewTest() {
    super(TWO_NODES, RULES);
  }

  @Test
  void aSkewThatWasMendedIsStillKnownForRecordsThatWaitedOutARestart() {
    run(10_000);
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMillis(-800)));
    run(10_000);
    long datedNs = world.trueTimeNs() - 800_000_000;
    cluster.hosts().forEach(host -> host.setWallError(Duration.ZERO));
    run(10_000);
    world.host(0).kill();
    cluster.boot(world.host(0));
    run(10_000);

    var agent = (NodeAgent) requireNonNull(world.host(0).actor(Address.agent(0)));
    ClusterClock clock = agent.services().clock();
    assertThat(clock.mostSkewSinceNs(datedNs)).isGreaterThan(750_000_000);
    assertThat(clock.mostSkewSinceNs(clock.nowNs())).isLessThan(50_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noLeaseLapsesFiveMinutesEarly(int restarted) {
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMinutes(10)));
    Application leases = connect("leases", "lease");
    cluster.hosts().forEach(host -> host.setWallError(Duration.ZERO));
    run(5_000);
    for (int i = 0; i < 200; i++) {
      long endsMs = world.trueTimeNs() / 1_000_000 + 300_000;
      leases.emit("lease", Map.of("id", "lease-" + i, "ends_ms", endsMs));
      if (i == 50) {
        world.host(restarted).kill();
        cluster.boot(world.host(restarted));
      }
      run(100);
    }
    run(60_000);

    assertThat(subscriber.verdicts()).hasSize(200).noneMatch(Verdict::isViolation);
  }
}
