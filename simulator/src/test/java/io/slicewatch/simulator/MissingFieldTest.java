package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
