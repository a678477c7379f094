package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bridge that is 6 s behind relays a timely capture, whose type it did not declare. */
class LaggingBridgeTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 3s }
      """;
  private static final EventType HOLD = EventType.named("hold").key("id");
  private static final EventType CAPTURE = EventType.named("capture").key("id");

  @BeforeEach
  void relay() {
    Emitter bridge =
        new EmitterHost(world, world.addHost(100), cluster.endpoints())
            .start(EmitterHost.small("bridge").ownTimes().declare(HOLD));
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    long heldNs = bridge.clusterTimeNs();
    world.runFor(Duration.ofSeconds(6));
    bridge.event(HOLD).at(heldNs).set("id", "a").emit();
    bridge.event(CAPTURE).at(heldNs + 1_000_000_000).set("id", "a").emit();
    CompletableFuture<?> closed = bridge.closeAsync();
    world.runFor(Duration.ofSeconds(20));
    assertThat(closed).isDone();
  }

  LaggingBridgeTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  void noViolationStands() {
    List<Verdict> all = subscriber.verdicts();
    assertThat(all).isNotEmpty();
    assertThat(subscriber.violations())
        .allMatch(one -> all.stream().anyMatch(other -> one.id().equals(other.withdraws())));
  }

  @Test
  @KnownBug("L28")
  void noViolationIsReportedAtAll() {
    assertThat(subscriber.violations()).isEmpty();
  }
}
