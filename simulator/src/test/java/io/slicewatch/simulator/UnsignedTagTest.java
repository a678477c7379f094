package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

/** A tag from one source must prove nothing about another source's events. */
class UnsignedTagTest {
  private static final String RULES =
      """
      event request(id: key)
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }
      """;

  private final World world = new World(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final Subscriber subscriber = new Subscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void anOpenThatCame100MillisecondsBeforeTheLockIsNoViolation() {
    Application locks = connect("locks", "request", "lock");
    Application relay = connect("relay", "request");
    Application opens = connect("opens", "open");
    run(2_000);
    // A gateway whose clock is 0.3 s fast sends one request to two services.
    long fast = relay.tag() + Duration.ofMillis(300).toNanos();
    locks.emit("request", Map.of("id", "r"), fast);
    relay.emit("request", Map.of("id", "r"), fast);
    relay.tag();
    opens.emit("open", Map.of("id", "a"), relay.tag());
    run(100);
    locks.emit("lock", Map.of("id", "a"));
    run(10_000);

    assertThat(subscriber.violations()).isEmpty();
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
