package io.slicewatch.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The loss of each node of a cluster in turn, so also of the controller's leader. Times are
 * virtual, and so show what the protocols need with no CPU or disk in the way.
 */
class FailoverTest extends ClusterScenario {
  private static final String RULES =
      """
      event ping(id: key)
      rule every_ping per id { state start { on ping fail "ping" } }
      """;
  private static final Duration STEP = Duration.ofMillis(50);

  enum Loss {
    KILL,
    PAUSE,
    POWER_LOSS,
    PARTITION
  }

  private long longestWaitNs;

  static Stream<Arguments> losses() {
    return Stream.of(Loss.values())
        .flatMap(loss ->
            IntStream.range(0, Shape.PLAIN.nodes()).mapToObj(node -> Arguments.of(loss, node)));
  }

  FailoverTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void acceptsAgainWithinTwoSecondsAndAlertsWithinFour(Loss loss, int node) {
    List<EventSchema> schemas = List.of(RuleSet.compile(RULES).event("ping"));
    List<Application> sources =
        IntStream.range(0, 6)
            .mapToObj(i -> new Application(cluster, "source-" + i, schemas, 1 << 16, 0))
            .toList();
    world.runFor(Duration.ofSeconds(8));
    ping(sources, 20);
    switch (loss) {
      case KILL -> world.host(node).kill();
      case PAUSE -> world.host(node).pause();
      case POWER_LOSS -> world.host(node).losePower();
      case PARTITION -> world.network().isolate(node);
    }
    ping(sources, 100);
    world.runFor(Duration.ofSeconds(2));

    assertThat(subscriber.violations()).hasSize(120 * sources.size());
    assertThat(Duration.ofNanos(longestWaitNs)).isLessThan(Duration.ofSeconds(2));
    assertThat(subscriber.deliveries())
        .allMatch(
            delivery -> delivery.arrivedNs() - delivery.verdict().timeNs() < SECONDS.toNanos(4));
  }

  private void ping(List<Application> sources, int rounds) {
    for (int i = 0; i < rounds; i++) {
      long nowNs = world.elapsedNs();
      for (Application source : sources) {
        source.emit("ping", Map.of("id", source.name()));
        source.whenAccepted(
            () -> longestWaitNs = Math.max(longestWaitNs, world.elapsedNs() - nowNs));
      }
      world.runFor(STEP);
    }
  }
}
