package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An older version of an application, which lacks a field that a rule reads. */
class MissingFieldTest {
  private static final String RULES =
      """
      event order(id: key) event refund(id: key, amount: int)
      rule small per id { state start { on order -> done  on refund if amount > 9 fail "much" } }
      """;
  private static final EventType ORDER = EventType.named("order").key("id");
  private static final EventType REFUND = EventType.named("refund").key("id");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));

  private final EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void aFlushTellsOfThoseEventsAndOfNoOthers() {
    Emitter emitter = watched(ORDER, REFUND);

    assertThat(deliveryOf(emitter, ORDER)).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(deliveryOf(emitter, REFUND)).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(deliveryOf(emitter, ORDER)).isCompletedWithValue(Delivery.ACCEPTED);
  }

  @Test
  void theyCountAsRefusedWheneverTheConnectionBreaks() {
    Emitter emitter = watched(ORDER, REFUND);

    for (int round = 0; round < 40; round++) {
      emitter.event(ORDER).set("id", "a").emit();
      emitter.event(REFUND).set("id", "a").emit();
      CompletableFuture<Delivery> flushed = emitter.flushAsync();
      world.runFor(Duration.ofNanos(500_000L * round));
      world.network().resetConnectionsOf(host.host());
      assertThat(world.runUntil(flushed::isDone, Duration.ofSeconds(30))).isTrue();
      assertThat(flushed).isCompletedWithValue(Delivery.WITH_GAPS);
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(emitter.stats().accepted()).isEqualTo(40);
    assertThat(emitter.stats().refused()).isEqualTo(40);
  }

  @Test
  void soDoesAValueThatFailsOnlyByItsSize() {
    EventType asText = EventType.named("order").text("id");
    Emitter emitter = watched(asText);

    assertThat(deliveryOf(emitter, asText)).isCompletedWithValue(Delivery.ACCEPTED);
    emitter.event(asText).set("id", "x".repeat(513)).emit();

    assertThat(deliveryOf(emitter, asText)).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(emitter.stats().accepted()).isEqualTo(2);
    assertThat(emitter.stats().refused()).isEqualTo(1);
  }

  /** Each refund would have averted its order's timeout, if the new rule could read it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 900})
  void soDoesEveryEventThatANewRuleCannotReadWhileItIsApplied(int aheadMs) {
    SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
    EventType refund = REFUND.integer("amount");
    Emitter emitter = watched(ORDER, refund);
    String more =
        """
        event order(id: key) event refund(id: key, amount: int, fee: int)
        rule soon per id { state start { on order -> open }
          state open { on refund if fee >= 0 -> done  after 1s fail "slow" -> done } }
        """;
    Map<String, Delivery> answers = new HashMap<>();
    for (int id = 0; id < 200; id++) {
      if (id == 20) {
        new Operator(cluster)
            .request(new OperatorRequest.ApplyRules(Map.of("all", more), true, false), _ -> {});
      }
      emitter.event(ORDER).after(world.trueTimeNs() + aheadMs * 1_000_000L).set("id", id).emit();
      emitter.event(refund).set("id", id).set("amount", 1).emit();
      CompletableFuture<Delivery> flushed = emitter.flushAsync();
      assertThat(world.runUntil(flushed::isDone, Duration.ofSeconds(30))).isTrue();
      world.runFor(Duration.ofMillis(10));
      answers.put(String.valueOf(id), flushed.join());
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(answers).containsEntry("0", Delivery.ACCEPTED);
    assertThat(subscriber.verdicts())
        .filteredOn(Verdict::suspect)
        .isNotEmpty()
        .allMatch(each -> answers.get(each.binding().get("id")) == Delivery.WITH_GAPS);
  }

  private Emitter watched(EventType... types) {
    Emitter emitter = host.start(EmitterHost.small("shop").maxEventBytes(1000).declare(types));
    assertThat(world.runUntil(emitter::isWatched, Duration.ofSeconds(10))).isTrue();
    world.runFor(Duration.ofSeconds(3));
    return emitter;
  }

  private CompletableFuture<Delivery> deliveryOf(Emitter emitter, EventType type) {
    emitter.event(type).set("id", "a").emit();
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    world.runFor(Duration.ofSeconds(1));
    return flushed;
  }
}
