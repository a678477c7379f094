package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.World;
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

  private final World world = new World(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void aFlushTellsOfThoseEventsAndOfNoOthers() {
    Emitter emitter =
        new EmitterHost(world, world.addHost(100), cluster.endpoints())
            .start(EmitterHost.small("shop").declare(ORDER, REFUND));
    assertThat(world.runUntil(emitter::isWatched, Duration.ofSeconds(10))).isTrue();
    world.runFor(Duration.ofSeconds(3));

    assertThat(deliveryOf(emitter, ORDER)).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(deliveryOf(emitter, REFUND)).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(deliveryOf(emitter, ORDER)).isCompletedWithValue(Delivery.ACCEPTED);
  }

  private CompletableFuture<Delivery> deliveryOf(Emitter emitter, EventType type) {
    emitter.event(type).set("id", "a").emit();
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    world.runFor(Duration.ofSeconds(1));
    return flushed;
  }
}
