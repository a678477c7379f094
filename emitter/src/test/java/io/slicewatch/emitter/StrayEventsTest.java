package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Events that an emitter cannot take, and what its callers hear of gaps. */
class StrayEventsTest {
  private static final EventType OTHER = EventType.named("other").key("id");

  private final VirtualHost host = new VirtualHost(1);

  @Test
  void aBridgesStrayIsAGapAtItsOwnTimeOfASourceThatPromisesAndClosesWithTheBridge() {
    Emitter bridge = host.connect(Holds.source().ownTimes(Duration.ZERO));
    long happenedNs = host.trueTimeNs();
    host.run(6000);
    assertThat(bridge.event(OTHER).at(happenedNs).set("id", "k").emit())
        .isEqualTo(EmitStatus.UNDECLARED);
    host.run(1200);

    FakeLane.Source second = host.lane.sources().get(1);
    assertThat(second.texts()).containsExactly("MALFORMED k");
    assertThat(second.records.get(0).timeNs()).isEqualTo(happenedNs);
    assertThat(second.promiseNs).isLessThanOrEqualTo(happenedNs);

    bridge.promise(happenedNs + 5_000_000_000L);
    host.run(1200);
    assertThat(second.promiseNs).isEqualTo(host.lane.sources().get(0).promiseNs);

    CompletableFuture<?> unused = bridge.closeAsync();
    host.run(100);
    assertThat(second.ending).isEqualTo(Request.Ending.CLEAN);
  }

  @Test
  void aBridgeSendsNothingPastALateStrayUntilTheLaneHasIt() {
    Emitter bridge = host.connect(Holds.source().ownTimes(Duration.ZERO));
    long happenedNs = host.trueTimeNs();
    host.run(6000);
    host.hopNs = 5_000_000;
    hold(bridge, "h").at(happenedNs).emit();
    bridge.event(OTHER).at(happenedNs + 1).set("id", "k").emit();
    CompletableFuture<?> flushed = bridge.flushAsync();
    FakeLane.Source first = host.lane.sources().get(0);
    while (host.lane.sources().size() < 2 || host.lane.sources().get(1).records.isEmpty()) {
      assertThat(first.records).isEmpty();
      host.run(1);
    }

    host.run(100);
    assertThat(first.records).hasSize(1);
    assertThat(flushed).isDone();
  }

  @Test
  void aFlushWaitsForStraysAndTellsOfThem() {
    Emitter emitter = host.connect(Holds.source());
    emitter.event(OTHER).set("id", "k").emit();
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    assertThat(flushed).isNotDone();
    host.run(10);
    assertThat(flushed).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(host.lane.sources().get(1).texts()).containsExactly("MALFORMED k");
    assertThat(emitter.stats().dropped()).isOne();
  }

  @Test
  void aThreadHearsOfItsGapEvenIfAnotherFlushedFirst() throws InterruptedException {
    Emitter emitter = host.connect(Holds.source());
    assertThat(hold(emitter, "").emit()).isEqualTo(EmitStatus.MALFORMED);
    Thread other = new Thread(() -> assertThat(emitter.flushAsync()).isNotDone());
    other.start();
    other.join();
    host.run(10);

    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    host.run(10);
    assertThat(flushed).isCompletedWithValue(Delivery.WITH_GAPS);
  }

  @Test
  void everyOpenFlushHearsOfAGap() {
    Emitter emitter = host.connect(Holds.source());
    hold(emitter, "").emit();
    CompletableFuture<Delivery> first = emitter.flushAsync();
    CompletableFuture<Delivery> second = emitter.flushAsync();
    host.run(10);

    assertThat(first).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(second).isCompletedWithValue(Delivery.WITH_GAPS);
  }

  @Test
  void aBridgeOfAnyTypeKeepsItsNewTypesUntilTheClusterCanTakeThem() {
    host.lane.isBelowLevel2 = true;
    Emitter bridge = host.connect(Holds.source().ownTimes().mayRelayAnyType());
    bridge.event(OTHER).at(host.trueTimeNs()).set("id", "k").emit();
    CompletableFuture<Delivery> flushed = bridge.flushAsync();
    host.run(3000);
    assertThat(flushed).isNotDone();
    assertThat(bridge.stats().problem()).contains("Finalize the cluster's upgrade");

    host.lane.isBelowLevel2 = false;
    host.run(3000);
    assertThat(flushed).isCompletedWithValue(Delivery.ACCEPTED);
  }

  @Test
  void aFlushThatWasGivenUpDoesNotUseUpTheNews() {
    Emitter emitter = host.connect(Holds.source());
    hold(emitter, "").emit();
    assertThatThrownBy(() -> emitter.flushAsync().get(0, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    host.run(10);
    CompletableFuture<Delivery> retry = emitter.flushAsync();
    host.run(10);

    assertThat(retry).isCompletedWithValue(Delivery.WITH_GAPS);
  }

  @Test
  void aSecondEmitAndAnEventWithoutATypeAreGaps() {
    Emitter emitter = host.connect(Holds.source());
    Event event = hold(emitter, "h");
    event.emit();

    assertThat(event.emit()).isEqualTo(EmitStatus.MALFORMED);
    assertThat(emitter.event(Recorder.NO_TYPE).emit()).isEqualTo(EmitStatus.UNDECLARED);
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    host.run(10);

    assertThat(flushed).isCompletedWithValue(Delivery.WITH_GAPS);
    assertThat(emitter.stats().dropped()).isEqualTo(2);
  }
}
