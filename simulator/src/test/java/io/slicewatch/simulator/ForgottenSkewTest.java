package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.Subscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.World;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that knows its date to be wrong must go on knowing it when a node restarts. */
class ForgottenSkewTest {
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

  private final World world = new World(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, TWO_NODES, Map.of("all", RULES));
  private final Subscriber subscriber = new Subscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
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
