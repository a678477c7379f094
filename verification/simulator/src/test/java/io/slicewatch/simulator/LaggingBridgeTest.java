package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.world.EmitterHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bridge that is 6 s behind relays a timely capture, whose type it did not declare. */
class LaggingBridgeTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 3s }
      """;
  private static final EventType HOLD = EventType.named("hold").key("id");
  private static final EventType CAPTURE = EventType.named("capture").key("id");

  private final EmitterBuilder builder =
      EmitterHost.small("bridge").ownTimes(Duration.ZERO).declare(HOLD);

  private Emitter startBridge() {
    Emitter bridge = new EmitterHost(world, world.addHost(100), cluster.endpoints()).start(builder);
    assertThat(world.runUntil(bridge::isWatched, Duration.ofSeconds(10))).isTrue();
    return bridge;
  }

  private void relayOne(int pauseMs) {
    Emitter bridge = startBridge();
    long heldNs = bridge.clusterTimeNs();
    world.runFor(Duration.ofSeconds(6));
    bridge.event(HOLD).at(heldNs).set("id", "a").emit();
    if (pauseMs > 0) {
      run(pauseMs);
    }
    bridge.event(CAPTURE).at(heldNs + 1_000_000_000).set("id", "a").emit();
    CompletableFuture<?> closed = bridge.closeAsync();
    world.runFor(Duration.ofSeconds(20));
    assertThat(closed).isDone();
  }

  LaggingBridgeTest() {
    super(Shape.PLAIN, RULES);
  }

  /** Until the capture comes, nothing tells this run from one that has none. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1000, 3000})
  void noViolationStands(int pauseMs) {
    relayOne(pauseMs);
    assertEveryViolationIsWithdrawn();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1000, 3000})
  void norIfAnotherRuleUsesOnlyTheUndeclaredType(int pauseMs) {
    addARuleOfCapturesAlone();
    relayOne(pauseMs);
    assertEveryViolationIsWithdrawn();
  }

  private void assertEveryViolationIsWithdrawn() {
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
  void noViolationIsReportedAtAll() {
    relayOne(0);
    assertThat(subscriber.violations()).isEmpty();
  }

  @Test
  void aBacklogGivesOnlyItsTrueViolation() {
    Emitter bridge = startBridge();
    long startNs = bridge.clusterTimeNs();
    run(12_000);
    for (int i = 0; i < 100; i++) {
      long timeNs = startNs + i * 100_000_000L;
      bridge.event(HOLD).at(timeNs).set("id", "h" + i).emit();
      if (i != 50) {
        bridge.event(CAPTURE).at(timeNs + 1_000_000).set("id", "h" + i).emit();
      }
      bridge.promise(timeNs + 1_000_000);
      run(7);
    }
    bridge.promise(bridge.clusterTimeNs() + 900_000_000);
    var _ = bridge.closeAsync();
    run(20_000);

    assertThat(subscriber.violations())
        .extracting(one -> one.binding().get("id"))
        .containsExactly("h50");
    assertThat(subscriber.verdicts()).allMatch(one -> one.withdraws() == null);
  }

  @Test
  void aBridgeWhoseClockIsAnHourBehindHoldsUpDeadlinesOnlyForTheSourceWait() {
    builder.declare(CAPTURE);
    Emitter bridge = startBridge();
    connect("auth", "hold").emit("hold", Map.of("id", "a"));
    for (int second = 0; second < 35; second++) {
      long timeNs = bridge.clusterTimeNs() - Duration.ofHours(1).toNanos();
      bridge.event(HOLD).at(timeNs).set("id", "late").emit();
      bridge.promise(timeNs);
      run(1000);
    }

    assertThat(subscriber.verdicts())
        .anyMatch(verdict -> verdict.suspect() && verdict.binding().containsValue("a"));
  }

  @Test
  void aBridgeThatFallsFurtherBehindThanTheSourceWaitIsNotSilent() {
    Emitter bridge = startBridge();
    long heldNs = bridge.clusterTimeNs();
    for (int second = 0; second < 80; second++) {
      bridge.promise(heldNs);
      heldNs += 500_000_000;
      run(1000);
    }
    bridge.event(HOLD).at(heldNs).set("id", "a").emit();
    var _ = bridge.closeAsync();
    run(5000);

    assertThat(subscriber.verdicts()).hasSize(1).allMatch(Verdict::isViolation);
  }

  /** The second rule uses only the undeclared type. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1000, 3000})
  void aBridgeThatMayRelayAnyTypeIsWaitedForOnAll(int pauseMs) {
    builder.mayRelayAnyType();
    addARuleOfCapturesAlone();
    relayOne(pauseMs);
    assertThat(subscriber.verdicts()).isEmpty();
  }

  private void addARuleOfCapturesAlone() {
    run(5000);
    String more = RULES + "rule once per id { expect capture at most once in any 3s }";
    assertThat(
            new Operator(cluster)
                .await(new OperatorRequest.ApplyRules(Map.of("all", more), true, false)))
        .get()
        .isInstanceOf(OperatorReply.Applied.class);
    run(3000);
  }
}
