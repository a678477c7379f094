package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static io.slicewatch.emitter.VirtualHost.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeTest {
  private final VirtualHost host = new VirtualHost(1);

  private List<Long> times() {
    host.run(1500);
    return host.lane.only().records.stream().map(FakeLane.Taken::timeNs).toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {-200, 0, 200})
  void clusterTimeStaysWithinAHopAndNeverGoesBack(long driftPerMillion) {
    host.driftPerMillion = driftPerMillion;
    Emitter emitter = host.connect(Holds.source());
    long previousNs = 0;
    for (int ms = 0; ms < 60_000; ms++) {
      host.run(1);
      long nowNs = emitter.clusterTimeNs();
      assertThat(nowNs).isGreaterThanOrEqualTo(previousNs);
      long driftBetweenAcksNs = 1100 * Math.abs(driftPerMillion);
      assertThat(Math.abs(nowNs - host.trueTimeNs()))
          .isLessThan(host.hopNs + 2000 + driftBetweenAcksNs);
      previousNs = nowNs;
    }
  }

  @Test
  void aTagAheadOfTheClockOrdersItsEventAndThoseAfterIt() {
    Emitter emitter = host.connect(Holds.source());
    long tag = emitter.clusterTimeNs() + 900 * MS;
    hold(emitter, "a").after(tag).emit();
    hold(emitter, "b").emit();
    assertThat(emitter.tag()).isEqualTo(Tags.sign(tag + 1, host.lane.only().info.incarnation()));
    assertThat(times()).containsExactly(tag + 1, tag + 1);
  }

  @Test
  void aGuessedTagIsItsEventsTimeAndNotOneThatTagsGiveOtherSources() {
    Emitter emitter = host.start(Holds.source());
    long received = host.trueTimeNs() + 200 * MS;
    hold(emitter, "a").after(received).emit();
    long first = emitter.tag();
    hold(emitter, "b").emit();
    long second = emitter.tag();

    // Whoever else gave or got one of these tags may have an event 1 ns after it.
    assertThat(first).isBetween(received + 2, received + 1000);
    assertThat(second).isBetween(first + 2, first + 1000);
    assertThat(times()).containsExactly(first, second);
  }

  @Test
  void aTagADayAheadIsAGapAndMovesNoClock() {
    Emitter emitter = host.connect(Holds.source());
    long nowNs = emitter.clusterTimeNs();
    assertThat(hold(emitter, "a").after(nowNs + 86_400_000 * MS).emit())
        .isEqualTo(EmitStatus.FUTURE);
    assertThat(hold(emitter, "b").after(Long.MAX_VALUE).emit()).isEqualTo(EmitStatus.FUTURE);
    hold(emitter, "c").emit();
    assertThat(times()).containsOnly(nowNs);
    assertThat(host.lane.only().texts()).containsExactly("FUTURE a", "FUTURE b", "c 1");
  }

  @Test
  void eventsFromBeforeTheFirstContactGetTheTimesAtWhichTheyHappened() {
    host.silent.addAll(VirtualHost.NODES);
    Emitter emitter = host.connect(Holds.source());
    long firstNs = host.trueTimeNs();
    hold(emitter, "a").emit();
    hold(emitter, "wild").trace(1, 2).after(firstNs + 86_400_000 * MS).emit();
    hold(emitter, "tagged").after(firstNs + 5 * MS).emit();
    host.run(120_000);
    host.silent.clear();
    host.run(6000);
    List<Long> times = times();
    assertThat(host.lane.only().texts()).containsExactly("a 1", "FUTURE wild", "tagged 1");
    assertThat(times.get(0)).isBetween(firstNs - MS / 2, firstNs + MS / 2);
    assertThat(times.get(2)).isEqualTo(firstNs + 5 * MS + 1);
  }

  @Test
  void aTagFromBeforeTheFirstContactStillOrdersItsEffect() {
    VirtualHost other = new VirtualHost(2);
    other.hopNs = MS;
    Emitter effect = other.connect(Holds.source());
    host.silent.addAll(VirtualHost.NODES);
    Emitter cause = host.connect(Holds.source());
    hold(cause, "cause").emit();
    hold(effect, "effect").after(CausalTag.parse(CausalTag.format(cause.tag()))).emit();
    host.silent.clear();
    host.run(6000);
    other.run(1000);
    assertThat(other.lane.only().records.get(0).timeNs()).isGreaterThan(times().get(0));
  }

  @Test
  void aServiceThatPassesOnATagKeepsItsOrderAndIfItCanItsProof() {
    Emitter emitter = host.connect(Holds.source());
    long incarnation = host.lane.only().info.incarnation();
    long nowNs = emitter.clusterTimeNs();
    assertThat(emitter.tagAfter(nowNs - 5)).as("it has emitted nothing").isEqualTo(nowNs - 5);
    hold(emitter, "a").after(nowNs + 5).after(nowNs - 5).emit();
    long own = Tags.sign(nowNs + 6, incarnation);
    assertThat(emitter.tagAfter(CausalTag.NONE)).isEqualTo(own);
    assertThat(emitter.tagAfter(nowNs + 5)).isEqualTo(own);
    assertThat(emitter.tagAfter(own + 5)).isEqualTo(own + 5);
    hold(emitter, "b").emit();
    assertThat(times()).containsExactly(nowNs + 6, own + 1);
  }

  @Test
  void aSourceThatTagsEveryEventStaysNearTheClockAndEachTagProvesJustThoseBefore() {
    Emitter emitter = host.connect(Holds.source().bufferBytes(1 << 20));
    long incarnation = host.lane.only().info.incarnation();
    long nowNs = emitter.clusterTimeNs();
    long[] tags = new long[5000];
    for (int i = 0; i < tags.length; i++) {
      hold(emitter, "h" + i).emit();
      tags[i] = emitter.tag();
    }
    List<Long> times = times();
    for (int i = 0; i + 1 < tags.length; i++) {
      assertThat(tags[i]).isBetween(times.get(i), times.get(i + 1) - 1);
      assertThat(tags[i] == times.get(i) || Tags.isSignedBy(tags[i], incarnation)).isTrue();
    }
    assertThat(tags[tags.length - 1] - nowNs).isLessThan(2 * MS);
  }

  @Test
  void ownTimesAreKeptExactlyAndABrokenPromiseIsRefused() {
    Emitter emitter = host.connect(Holds.source().ownTimes());
    long baseNs = emitter.clusterTimeNs() - 10_000 * MS;
    hold(emitter, "a").at(baseNs + 10).emit();
    hold(emitter, "earlier").at(baseNs + 5).emit();
    hold(emitter, "tagged").at(baseNs + 11).after(baseNs + 20).emit();
    hold(emitter, "lost").at(baseNs + 30).emitAsLost();
    emitter.promise(baseNs + 100);
    host.run(1000);
    assertThat(host.lane.only().promiseNs).isEqualTo(baseNs + 100);
    hold(emitter, "late").at(baseNs + 100).emit();
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    assertThat(times()).map(ns -> ns - baseNs).containsExactly(10L, 10L, 21L, 30L, 100L);
    assertThat(host.lane.only().texts()).endsWith("OVERFLOW lost", "LATE late 1");
    assertThat(flushed).isCompletedWithValue(Delivery.WITH_GAPS);
    EmitterStats stats = emitter.stats();
    assertThat(List.of(stats.accepted(), stats.dropped(), stats.refused()))
        .containsExactly(3L, 1L, 1L);
  }
}
