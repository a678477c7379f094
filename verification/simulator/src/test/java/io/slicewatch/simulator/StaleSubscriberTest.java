package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node wakes after its copies were rebuilt, and asks for entries that have been trimmed. */
class StaleSubscriberTest {
  private static final String RULES =
      """
      event ping(id: key)
      rule every_ping per id { state start { on ping fail "ping" } }
      """;
  private static final List<EventSchema> SCHEMAS = List.of(RuleSet.compile(RULES).event("ping"));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final List<Application> services =
      IntStream.range(0, 12)
          .mapToObj(i -> new Application(cluster, "service-" + i, SCHEMAS, 1 << 16, 0))
          .toList();
  private int pings;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeThatWakesFromALongPauseStopsNoOtherNode(int node) {
    try {
      world.runFor(Duration.ofSeconds(8));
      runShortJobs(110);
      world.host(node).pause();
      runShortJobs(25);
      world.host(node).resume();
      runShortJobs(5);
      world.runFor(Duration.ofSeconds(10));

      assertThat(subscriber.violations()).hasSize(pings);
    } finally {
      world.shutDown();
    }
  }

  /** Once a second a process starts, emits one event and closes. Services go on. */
  private void runShortJobs(int seconds) {
    for (int i = 0; i < seconds; i++) {
      Application job = new Application(cluster, "job-" + pings, SCHEMAS, 1 << 16, 0);
      assertThat(world.runUntil(job::isWatched, Duration.ofSeconds(20))).isTrue();
      ping(job);
      job.close();
      services.forEach(this::ping);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private void ping(Application source) {
    source.emit("ping", Map.of("id", Integer.toString(pings++)));
  }
}
