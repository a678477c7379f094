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

  private Emitter startBridge() {
    Emitter bridge =
        new EmitterHost(world, world.addHost(100), cluster.endpoints())
            .start(EmitterHost.small("bridge").ownTimes().declare(HOLD));
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    return bridge;
  }

  private void relayOne() {
    Emitter bridge = startBridge();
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
    relayOne();
    List<Verdict> all = subscriber.verdicts();
    assertThat(all).isNotEmpty();
    assertThat(subscriber.violations())
        .allMatch(one -> all.stream().anyMatch(other -> one.id().equals(other.withdraws())));
  }

  /** From the first capture on, the cluster knows that the bridge has them. */
  @Test
  void laterCapturesAreWaitedFor() {
    Emitter bridge = startBridge();
    run(6000);
    for (int second = 0; second < 30; second++) {
      long timeNs = bridge.clusterTimeNs() - 6_000_000_000L;
      bridge.event(CAPTURE).at(timeNs).set("id", "h" + (second - 1)).emit();
      if (second >= 7 && second < 20) {
        bridge.event(HOLD).at(timeNs).set("id", "h" + second).emit();
      }
      bridge.promise(timeNs);
      run(1000);
    }

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(13);
  }

  @Test
  @KnownBug("L28")
  void noViolationIsReportedAtAll() {
    relayOne();
    assertThat(subscriber.violations()).isEmpty();
  }
}
