package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static io.slicewatch.emitter.VirtualHost.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.Request.Ending;
import io.slicewatch.wire.SourceKind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeliveryTest {
  private record Emitted(String id, EmitStatus status, long fromNs, long untilNs) {}

  private record Comparison(int blindStretches, boolean hasUncoveredTail, boolean isTied) {}

  private final VirtualHost host = new VirtualHost(1);

  @Test
  void anIdleSourceSendsFourPromisesAndGetsOneAckASecond() {
    host.connect(Holds.source());
    host.run(100_000);
    assertThat(host.lane.dataFrames).isBetween(400, 403);
    assertThat(host.lane.acks).isBetween(99, 102);
    assertThat(host.lane.only().promiseNs).isGreaterThan(host.trueTimeNs() - 251 * MS);
  }

  @Test
  void oneThatActsOnceAcceptedSaysSoAndClosesForGood() {
    Emitter emitter = host.connect(Holds.source().actsOnceAccepted());
    CompletableFuture<Delivery> ended = emitter.pauseAsync();
    host.run(2);
    assertThat(ended).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(host.lane.only().kind).isEqualTo(SourceKind.ACTS_ONCE_ACCEPTED);
    assertThat(host.lane.only().ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  void flushAndCloseDoNotWaitForATick() {
    Emitter emitter = host.connect(Holds.source());
    hold(emitter, "a").emit();
    CompletableFuture<Delivery> flushed = emitter.flushAsync();
    host.run(1);
    assertThat(flushed).isCompletedWithValue(Delivery.ACCEPTED);
    hold(emitter, "b").emit();
    CompletableFuture<Delivery> closed = emitter.closeAsync();
    host.run(2);
    assertThat(closed).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(host.lane.only().texts()).containsExactly("a 1", "b 1");
    assertThat(host.lane.only().ending).isEqualTo(Ending.CLEAN);
    assertThat(host.spools).isEmpty();
  }

  @Test
  void anEventAfterCloseIsADropOfASecondSourceThatClosesByItself() {
    Emitter emitter = host.connect(Holds.source());
    CompletableFuture<Delivery> closed = emitter.closeAsync();
    host.run(2);
    assertThat(closed).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(hold(emitter, "c").emit()).isEqualTo(EmitStatus.CLOSED);
    assertThat(hold(emitter, "d").emit()).isEqualTo(EmitStatus.CLOSED);
    host.run(1100);
    assertThat(hold(emitter, "e").emit()).isEqualTo(EmitStatus.CLOSED);
    host.run(1100);
    assertThat(host.lane.sources())
        .allMatch(source -> source.info.name().equals("auth") && source.ending == Ending.CLEAN)
        .map(FakeLane.Source::texts)
        .containsExactly(List.of(), List.of("MALFORMED c", "MALFORMED d"), List.of("MALFORMED e"));
    assertThat(host.spools).isEmpty();
  }

  @Test
  void anEmitterSaysWhetherItIsWatched() {
    host.silent.addAll(VirtualHost.NODES);
    Emitter emitter = host.connect(Holds.source());
    assertThat(emitter.isWatched()).isFalse();
    host.silent.clear();
    host.run(6000);
    assertThat(emitter.isWatched()).isTrue();
  }

  @Test
  void memoryThatOthersUseUpBetweenTicksMakesAGapAndIsNeverTouched() {
    host.spareBytes = 64 << 20;
    host.silent.addAll(VirtualHost.NODES);
    Emitter emitter = host.connect(Holds.source().bufferBytes(1 << 20));
    host.reservableBytes = 32 << 10;
    for (int i = 0; i < 5000; i++) {
      hold(emitter, "h" + i).emit();
    }
    host.run(1000);
    ByteBuffer spool = host.spools.get(0).buffer();
    int touched = 4096 + (64 << 10);
    int untouched = spool.capacity() - touched;
    assertThat(spool.slice(touched, untouched)).isEqualTo(ByteBuffer.allocate(untouched));
    host.silent.clear();
    host.run(9000);
    long accepted = emitter.stats().accepted();
    assertThat(accepted).isBetween(1000L, 2000L);
    assertThat(host.lane.only().texts()).last().isEqualTo("OVERFLOW x" + (5000 - accepted));
  }

  @Test
  void withNoClusterOnlyASourceThatHasEventsKeepsItsSpool() {
    host.silent.addAll(VirtualHost.NODES);
    Emitter unused = host.connect(Holds.source());
    Emitter used = host.connect(Holds.source());
    hold(used, "a").emit();
    CompletableFuture<Delivery> unusedClosed = unused.closeAsync();
    CompletableFuture<Delivery> usedClosed = used.closeAsync();
    host.run(10_000);
    assertThat(unusedClosed).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(usedClosed).isNotDone();
    assertThat(host.spools).hasSize(1);
    host.silent.clear();
    host.run(10_000);
    assertThat(usedClosed).isCompletedWithValue(Delivery.ACCEPTED);
    assertThat(host.lane.only().texts()).containsExactly("a 1");
  }

  @Test
  void aBusyPrimaryIsRarelyReconnectedToButALostConnectionIsReplaced() {
    host.hostsAccept = true;
    Emitter emitter = host.connect(Holds.source());
    host.silent.add(host.lane.primary);
    hold(emitter, "a").emit();
    host.run(12_000);
    assertThat(host.laneConnections).isEqualTo(1);
    host.run(68_000);
    assertThat(host.laneConnections).isEqualTo(3);
    host.silent.clear();
    host.run(100_000);
    assertThat(emitter.stats().accepted()).isEqualTo(1);
  }

  @Test
  void aSilentPrimaryIsLeftWithinTwoSeconds() {
    for (int seed = 0; seed < 200; seed++) {
      VirtualHost rig = new VirtualHost(seed);
      Emitter emitter = rig.connect(Holds.source());
      rig.run(2000 + 7L * seed);
      rig.silent.add(rig.lane.primary);
      hold(emitter, "a").emit();
      rig.run(1200);
      rig.lane.primary = "b:1";
      rig.lane.version++;
      rig.run(700);
      assertThat(emitter.stats().accepted()).as("seed " + seed).isEqualTo(1);
    }
  }

  @Test
  void theFirstHundredThousandDropsKeepEvenTheLongestKeys() {
    Emitter emitter = host.connect(Holds.source().maxEventBytes(1000).knownDrops(100_000));
    host.silent.addAll(VirtualHost.NODES);
    String prefix = "é".repeat(253);
    int buffered = 0;
    for (int i = 100_000; i < 210_000; i++) {
      buffered += hold(emitter, prefix + i).emit() == EmitStatus.BUFFERED ? 1 : 0;
    }
    host.silent.clear();
    host.run(15_000);
    List<String> texts = host.lane.only().texts();
    assertThat(texts.get(buffered + 99_999)).isEqualTo("OVERFLOW " + prefix + (199_999 + buffered));
    assertThat(texts.get(texts.size() - 1)).isEqualTo("OVERFLOW x" + (110_001 - texts.size()));
    assertThat(emitter.stats().dropped()).isEqualTo(110_000 - buffered);
  }

  @Test
  void aFullFileSystemMakesDropsAndNoNewPageIsTouched() {
    Emitter emitter = host.connect(Holds.source().bufferBytes(1 << 20));
    host.spareBytes = 0;
    host.run(300);
    for (int i = 0; i < 5000; i++) {
      hold(emitter, "h" + i).emit();
    }
    ByteBuffer spool = host.spools.get(0).buffer();
    int touched = 4096 + (32 << 10);
    int untouched = spool.capacity() - touched;
    assertThat(spool.slice(touched, untouched)).isEqualTo(ByteBuffer.allocate(untouched));
    host.run(3000);
    assertThat(emitter.stats().dropped()).isEqualTo(5000 - emitter.stats().accepted()).isPositive();
    assertThat(hold(emitter, "later").emit()).isEqualTo(EmitStatus.BUFFERED);
  }

  @Test
  void everyEventIsTakenOnceOrCoveredByAGapWhateverHappens() {
    int blindStretches = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      try {
        blindStretches += runWithFaults(seed, false);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(blindStretches).isPositive();
  }

  private static int runWithFaults(int seed, boolean breaksTie) {
    Random random = new Random(seed);
    VirtualHost rig = new VirtualHost(seed);
    rig.driftPerMillion = random.nextInt(-100, 100);
    Emitter emitter = rig.connect(Holds.source().bufferBytes(random.nextInt(1, 200_000)));
    List<Emitted> emitted = new ArrayList<>();
    for (int step = random.nextInt(60); step > 0; step--) {
      for (int n = random.nextInt(random.nextInt(5) == 0 ? 3000 : 30); n > 0; n--) {
        String id = "h" + emitted.size();
        long fromNs = emitter.clusterTimeNs();
        long tag = random.nextInt(500) == 0 ? fromNs + random.nextLong(900 * MS) : CausalTag.NONE;
        EmitStatus status = hold(emitter, id).after(tag).emit();
        emitted.add(new Emitted(id, status, Math.max(fromNs, tag + 1), emitter.tag()));
      }
      disturb(rig, random);
      rig.run(random.nextInt(random.nextBoolean() ? 3 : 1500));
    }
    if (breaksTie) {
      emitted.add(breakTie(emitter, "h" + emitted.size()));
    }
    boolean killed = random.nextBoolean();
    if (!killed) {
      assertThat(emitter.closeAsync()).isNotCompletedExceptionally();
    }
    for (int kills = killed ? 1 + random.nextInt(3) : 0; kills > 0; kills--) {
      rig.killAndAdopt();
      rig.run(random.nextInt(4));
    }
    rig.silent.clear();
    rig.lane.overloaded = false;
    rig.run(20_000);
    assertThat(rig.spools).isEmpty();
    FakeLane.Source source = rig.lane.only();
    Comparison found = compare(emitted, source);
    Ending whole = killed ? Ending.ADOPTED : Ending.CLEAN;
    if (found.hasUncoveredTail()) {
      assertThat(source.ending).isEqualTo(Ending.UNKNOWN_TAIL);
    } else if (found.isTied() && !breaksTie) {
      assertThat(source.ending).isIn(whole, Ending.UNKNOWN_TAIL);
      return runWithFaults(seed, true);
    } else {
      assertThat(source.ending).isEqualTo(whole);
    }
    return found.blindStretches();
  }

  /**
   * Whether the last stretch ends just at the last event, as when no time has passed or a tag is
   * ahead. The lane's records then do not show which of the two came first.
   */
  private static boolean isTied(List<Emitted> emitted, List<FakeLane.Taken> lastStretches) {
    if (lastStretches.isEmpty()) {
      return false;
    }
    Emitted last = emitted.get(emitted.size() - 1);
    long untilNs = lastStretches.get(lastStretches.size() - 1).untilNs();
    return untilNs >= last.fromNs() && untilNs <= last.untilNs();
  }

  /** Emits an event that no stretch so far can seem to cover. */
  private static Emitted breakTie(Emitter emitter, String id) {
    long tag = emitter.tag() + MS;
    EmitStatus status = hold(emitter, id).after(tag).emit();
    return new Emitted(id, status, tag + 1, emitter.tag());
  }

  private static void disturb(VirtualHost rig, Random random) {
    String node = VirtualHost.NODES.get(random.nextInt(3));
    switch (random.nextInt(10)) {
      case 0 -> rig.silent.add(node);
      case 1, 2 -> rig.silent.clear();
      case 3 -> rig.resetConnections();
      case 4 -> rig.lane.overloaded = random.nextBoolean();
      case 5 -> {
        rig.lane.primary = node;
        rig.lane.version++;
      }
      default -> {}
    }
  }

  /** A resting source sends several blind stretches in a row, and may die blind after them. */
  private static List<FakeLane.Taken> takeStretches(Deque<FakeLane.Taken> records) {
    List<FakeLane.Taken> stretches = new ArrayList<>();
    while (!records.isEmpty() && records.element().text().contains(" x")) {
      stretches.add(records.remove());
    }
    return stretches;
  }

  /** Checks that each event is taken, covered by a stretch, or in an uncovered tail of drops. */
  private static Comparison compare(List<Emitted> emitted, FakeLane.Source source) {
    Deque<FakeLane.Taken> records = new ArrayDeque<>(source.records);
    List<FakeLane.Taken> blind = takeStretches(records);
    int stretches = 0;
    boolean unknownTail = false;
    for (Emitted event : emitted) {
      String text =
          event.status() == EmitStatus.BUFFERED ? event.id() + " 1" : "OVERFLOW " + event.id();
      FakeLane.Taken record = records.peek();
      boolean isCovered =
          blind.stream()
              .anyMatch(one -> one.timeNs() <= event.untilNs() && one.untilNs() >= event.fromNs());
      if (isCovered && !unknownTail && (record == null || !record.text().equals(text))) {
        assertThat(event.status()).isEqualTo(EmitStatus.DROPPED);
        continue;
      }
      if (record == null) {
        assertThat(event.status()).isEqualTo(EmitStatus.DROPPED);
        assertThat(source.promiseNs).isLessThan(event.untilNs());
        unknownTail = true;
        continue;
      }
      assertThat(record.text()).isEqualTo(text);
      assertThat(record.timeNs()).isBetween(event.fromNs(), event.untilNs());
      records.remove();
      stretches += blind.size();
      blind = takeStretches(records);
    }
    assertThat(records).isEmpty();
    return new Comparison(stretches, unknownTail, isTied(emitted, blind));
  }

  @Test
  void aSpoolFromAnotherBootPromisesNothingAboutEventsThatNeverArrived() {
    Emitter emitter = host.connect(Holds.source());
    host.silent.addAll(VirtualHost.NODES);
    long lostAtNs = emitter.clusterTimeNs();
    hold(emitter, "sent, but not received").emit();
    host.run(2000);
    Spool.open(host.spools.get(0)).discardRecords();
    host.silent.clear();
    host.killAndAdopt();
    host.run(2000);
    assertThat(host.lane.only().ending).isEqualTo(Ending.UNKNOWN_TAIL);
    assertThat(host.lane.only().promiseNs).isLessThan(lostAtNs);
  }

  @Test
  void aSpoolFromAnotherBootThatWasNeverHeardHasItsGapFromItsStart() {
    host.silent.addAll(VirtualHost.NODES);
    long lostAtNs = host.trueTimeNs();
    hold(host.start(Holds.source()), "never sent").emit();
    host.run(2000);
    Spool.open(host.spools.get(0)).discardRecords();
    host.silent.clear();
    host.killAndAdopt();
    host.run(2000);
    assertThat(host.lane.only().promiseNs).isBetween(lostAtNs - 3_000_000_000L, lostAtNs);
  }

  @Test
  void orFromItsHostsLastKnownTimeSinceItsWallClockMayHaveBeenFast() {
    VirtualHost fast = new VirtualHost(1, 3_600_000 * VirtualHost.MS);
    fast.silent.addAll(VirtualHost.NODES);
    fast.lastKnownTimeNs = fast.trueTimeNs();
    hold(fast.start(Holds.source()), "never sent").emit();
    Spool spool = Spool.open(fast.spools.get(0));
    spool.discardRecords();
    assertThat(spool.earliestNs())
        .isBetween(fast.lastKnownTimeNs - 3_000_000_000L, fast.lastKnownTimeNs);
  }

  @Test
  void onATightVolumeAnEventThatFindsRoomIsKept() {
    host.spareBytes = 1 << 20;
    Emitter emitter = host.connect(Holds.source().bufferBytes(1 << 20));
    assertThat(emitter.hasRoom()).isTrue();
    while (emitter.hasRoom()) {
      assertThat(hold(emitter, "h").emit()).isEqualTo(EmitStatus.BUFFERED);
    }
  }

  @Test
  void aDamagedSpoolClosesWithAGapAndNeverHangs() {
    int gaps = 0;
    for (int seed = 0; seed < 200; seed++) {
      VirtualHost rig = new VirtualHost(seed);
      Emitter emitter = rig.connect(Holds.source());
      for (int i = 0; i < 100; i++) {
        hold(emitter, "h" + i).emit();
      }
      Random random = new Random(seed);
      int firstRecord = 4096 + 8;
      int shapeOrLength = firstRecord + 32 * random.nextInt(100) + 4 * random.nextInt(2);
      rig.spools.get(0).buffer().putInt(shapeOrLength, random.nextInt());
      rig.killAndAdopt();
      rig.run(3000);
      assertThat(rig.spools).isEmpty();
      FakeLane.Source source = rig.lane.only();
      assertThat(source.ending)
          .isEqualTo(source.records.size() == 100 ? Ending.ADOPTED : Ending.UNKNOWN_TAIL);
      gaps += source.ending == Ending.UNKNOWN_TAIL ? 1 : 0;
    }
    assertThat(gaps).isPositive();
  }
}
