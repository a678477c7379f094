package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static io.slicewatch.emitter.VirtualHost.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.host.UnslewedClock;
import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeTest {
  private final VirtualHost host = new VirtualHost(1);

  private static Tag tagOf(Emitter emitter) {
    return whole(emitter.tag());
  }

  private static Tag whole(long tag) {
    return Tags.parse(CausalTag.format(tag));
  }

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
    assertThat(tagOf(emitter)).isEqualTo(new Tag(tag + 1, host.lane.only().info.incarnation()));
    assertThat(times()).containsExactly(tag + 1, tag + 1);
  }

  @Test
  void aGuessedTagNamesItsEventAlone() {
    Emitter emitter = host.start(Holds.source());
    long received = host.trueTimeNs() + 200 * MS;
    hold(emitter, "a").after(received).emit();
    Tag first = tagOf(emitter);
    hold(emitter, "b").emit();
    Tag second = tagOf(emitter);

    assertThat(times()).containsExactly(received + 1, received + 2);
    long giver = Tags.oneEventOf(host.lane.only().info.incarnation());
    assertThat(List.of(first, second))
        .containsExactly(new Tag(received + 1, giver), new Tag(received + 2, giver));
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
    assertThat(times.get(2) - firstNs - 5 * MS).isEqualTo(1);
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
    long own = emitter.tagAfter(CausalTag.NONE);
    assertThat(emitter.tagAfter(CausalTag.NONE)).isEqualTo(own);
    assertThat(emitter.tagAfter(nowNs + 5)).isEqualTo(own);
    assertThat(emitter.tagAfter(own + 5)).isEqualTo(own + 5);
    hold(emitter, "b").emit();
    List<Long> times = times();
    assertThat(times).hasSize(2);
    assertThat(times.get(0)).isEqualTo(nowNs + 6);
    assertThat(whole(own)).isEqualTo(new Tag(times.get(0), incarnation));
    assertThat(times.get(1)).isEqualTo(nowNs + 7);
  }

  @Test
  void aSourceThatTagsEveryEventStaysNearTheClockAndEachTagProvesJustThoseBefore() {
    Emitter emitter = host.connect(Holds.source().bufferBytes(1 << 20));
    long incarnation = host.lane.only().info.incarnation();
    long nowNs = emitter.clusterTimeNs();
    Tag[] tags = new Tag[5000];
    for (int i = 0; i < tags.length; i++) {
      hold(emitter, "h" + i).emit();
      tags[i] = tagOf(emitter);
    }
    List<Long> times = times();
    for (int i = 0; i + 1 < tags.length; i++) {
      assertThat(tags[i].timeNs()).isBetween(times.get(i), times.get(i + 1) - 1);
      assertThat(tags[i].giver()).isEqualTo(incarnation);
    }
    assertThat(tags[tags.length - 1].timeNs() - nowNs).isLessThan(2 * MS);
  }

  @Test
  void aRingOfFastHandOffsStaysNearTheClockAndKeepsItsProofs() {
    List<Emitter> ring =
        Stream.generate(() -> host.connect(Holds.source().bufferBytes(1 << 20))).limit(4).toList();
    long nowNs = ring.get(0).clusterTimeNs();
    Tag[] tags = new Tag[2000];
    long last = CausalTag.NONE;
    for (int i = 0; i < tags.length; i++) {
      hold(ring.get(i % 4), "a").after(last).emit();
      last = ring.get(i % 4).tag();
      tags[i] = whole(last);
    }
    host.run(1500);
    for (int i = 0; i < tags.length; i++) {
      FakeLane.Source source = host.lane.sources().get(i % 4);
      long timeNs = source.records.get(i / 4).timeNs();
      assertThat(tags[i]).isEqualTo(new Tag(timeNs, source.info.incarnation()));
    }
    assertThat(tags[tags.length - 1].timeNs() - nowNs).isLessThan(3 * MS);
  }

  @Test
  void aTagOfCoarseOwnTimesProvesOnlyTheEventsBeforeIt() {
    Emitter emitter = host.connect(Holds.source().ownTimes(Duration.ofMillis(200)));
    long coarseNs = host.trueTimeNs();
    hold(emitter, "before").at(coarseNs).emit();
    Tag tag = tagOf(emitter);
    hold(emitter, "after").at(coarseNs).emit();

    assertThat(times()).containsExactly(coarseNs, coarseNs + 1);
    assertThat(tag).isEqualTo(new Tag(coarseNs, host.lane.only().info.incarnation()));
    assertThat(host.lane.only().records.get(1).earliestNs())
        .isLessThanOrEqualTo(coarseNs - 200 * MS);
  }

  @Test
  void aBridgesOverflowBeforeItsFirstContactCoversItsTimesAndMovesNoLaterOne() {
    Emitter emitter = host.start(Holds.source().ownTimes(Duration.ZERO).knownDrops(0));
    long ownNs = host.trueTimeNs() - 60_000 * MS;
    for (int i = 0; i < 5000; i++) {
      hold(emitter, "filler").at(ownNs + i).emit();
    }
    host.run(2000);
    hold(emitter, "next").at(ownNs + MS).emit();

    List<Long> times = times();
    assertThat(host.lane.only().texts()).anyMatch(text -> text.startsWith("OVERFLOW x"));
    assertThat(times).last().isEqualTo(ownNs + MS);
    assertThat(host.lane.only().records).anyMatch(taken -> taken.untilNs() == ownNs + 4999);
  }

  @Test
  void aBridgeThatTagsEveryEventStaysNearItsOwnTimes() {
    Emitter emitter = host.connect(Holds.source().ownTimes(Duration.ofMillis(5)));
    long ownNs = host.trueTimeNs();
    for (int i = 0; i < 300; i++) {
      hold(emitter, "a").at(ownNs + i * 1000L).emit();
      long unused = emitter.tag();
    }

    assertThat(times()).hasSize(300).allMatch(timeNs -> timeNs < ownNs + MS);
  }

  @Test
  void ownTimesAreKeptExactlyAndABrokenPromiseIsRefused() {
    Emitter emitter = host.connect(Holds.source().ownTimes(Duration.ZERO));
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

  @ParameterizedTest
  @ValueSource(longs = {5, 500})
  void noTagPassesForProofAboutAnotherSourceThatTheSameTagsLifted(long aheadMs) {
    Emitter one = host.connect(Holds.source());
    Emitter other = host.connect(Holds.source());
    long received = one.clusterTimeNs() + aheadMs * MS;
    List<Tag> tags = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      hold(one, "a").after(received + i * MS / 5).emit();
      hold(other, "b").after(received + i * MS / 5).emit();
      tags.add(tagOf(one));
    }
    host.run(1500);
    assertThat(host.lane.sources().get(1).records).hasSize(20);
    assertThat(tags)
        .extracting(Tag::giver)
        .containsOnly(host.lane.sources().get(0).info.incarnation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOwnTimeThatASuspendedHostTookForTheFutureIsCoveredByAGap(boolean promises) {
    Emitter emitter = host.connect(Holds.source().ownTimes(Duration.ZERO));
    emitter.promise(promises ? host.trueTimeNs() : 0);
    host.suspend(5000);
    long ownNs = host.trueTimeNs();
    assertThat(hold(emitter, "a").at(ownNs).emit()).isEqualTo(EmitStatus.FUTURE);
    host.run(2000);
    assertThat(host.lane.only().records)
        .anyMatch(taken -> taken.earliestNs() <= ownNs && taken.latestNs() >= ownNs);
  }

  @Test
  void firstEventsAreNotBoundedByANodeThatIsBrieflyUnsureOfTheTime() {
    host.lane.errorNs = 5000 * MS;
    hold(host.start(Holds.source()), "a").emit();
    host.run(500);
    host.lane.errorNs = 0;
    host.run(1500);
    assertThat(host.lane.only().records.get(0).earlyNs()).isLessThan(5 * MS);
  }

  @Test
  void nodesThatStayUnsureOfTheTimeAreBelieved() {
    host.lane.errorNs = 400 * MS;
    hold(host.start(Holds.source()), "a").emit();
    host.run(5000);
    assertThat(host.lane.only().texts()).containsExactly("a 1");
  }

  @Test
  void aReadingThatWasSlowBothWaysIsRetriedBeforeItBoundsAnEvent() {
    ClockReadings readings = new ClockReadings(UnslewedClock::nowNs, () -> 0);
    readings.add(0, MS, MS / 2, 0);
    readings.add(100 * MS, 9000 * MS, 3000 * MS, 0);
    assertThat(readings.confirms(50 * MS)).isFalse();
    readings.add(9001 * MS, 9002 * MS, 9001 * MS, 0);
    assertThat(readings.confirms(50 * MS)).isTrue();
    assertThat(readings.find(50 * MS).latestNs()).isLessThan(70 * MS);
  }

  @Test
  void everyTagOfASourceThatIsFarAheadProvesItsEvent() {
    Emitter emitter = host.connect(Holds.source());
    long received = emitter.clusterTimeNs() + 500 * MS;
    List<Tag> tags = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      hold(emitter, "a").after(received + i * MS).emit();
      tags.add(tagOf(emitter));
    }
    List<Long> times = times();
    for (int i = 0; i < tags.size(); i++) {
      assertThat(tags.get(i)).isEqualTo(new Tag(times.get(i), host.lane.only().info.incarnation()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEventThatIsDroppedForItsTagKeepsItsOwnTime(boolean isConnected) {
    EmitterBuilder source = Holds.source().ownTimes(Duration.ZERO);
    Emitter emitter = isConnected ? host.connect(source) : host.start(source);
    long ownNs = host.trueTimeNs();
    emitter.promise(ownNs - 200 * MS);
    hold(emitter, "a").at(ownNs).after(ownNs + 5000 * MS).emit();
    assertThat(times()).hasSize(isConnected ? 2 : 1).endsWith(ownNs);
    assertThat(host.lane.only().texts()).last().asString().endsWith("FUTURE a");
  }

  @Test
  void onePromptAnswerFromANodeThatIsFarOffDoesNotTimeTheFirstEvents() {
    host.lane.errorNs = 10_000 * MS;
    host.lane.aheadNs = 2000 * MS;
    long emittedNs = host.trueTimeNs();
    hold(host.start(Holds.source()), "a").emit();
    host.run(1);
    host.lane.errorNs = 0;
    host.lane.aheadNs = 0;
    assertThat(times().get(0)).isBetween(emittedNs - 5 * MS, emittedNs + 5 * MS);
  }
}
