package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tag from one source must prove nothing about another source's events. */
class UnsignedTagTest extends ClusterScenario {
  private static final String RULES =
      """
      event request(id: key)
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }
      """;

  UnsignedTagTest() {
    super(Shape.PLAIN, RULES);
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
}
