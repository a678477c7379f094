package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static io.slicewatch.emitter.VirtualHost.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.FakeLane.Taken;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the intervals that events are sent with against the times at which they truly happened.
 */
class ErrorBoundTest {
  private static final EmitterBuilder SOURCE = Holds.source().bufferBytes(1 << 20);

  private final VirtualHost host = new VirtualHost(1);
  private final Map<String, Long> trueNs = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {-1000, 0, 1000})
  void onAQuietNetworkBoundsAreTrueAndWellUnderAMillisecond(long driftPerMillion) {
    host.driftPerMillion = driftPerMillion;
    host.hopNs = 50_000;
    host.lane.errorNs = 100_000;
    emitEvery(host.connect(SOURCE), 7, 2000);
    List<Taken> events = checked(host);
    assertThat(events).allMatch(event -> Math.max(event.earlyNs(), event.lateNs()) < MS);
    assertThat(events.stream().mapToLong(e -> e.earlyNs() + e.lateNs()).average().orElseThrow())
        .isLessThan(0.8 * MS);
  }

  /** This host has no unslewed clock, and over the whole cut the slew passes for drift. */
  @ParameterizedTest
  @CsvSource({"2, 70", "1, -70", "59, 70", "59, -70", "2, 3", "2, -3"})
  void aQuickSlewDuringACutIsWithinTheBounds(int afterS, int byMs) {
    Emitter emitter = host.connect(SOURCE);
    host.silent.addAll(VirtualHost.NODES);
    emitEvery(emitter, 100, 10 * afterS);
    for (int ms = 0; ms < Math.abs(byMs); ms++) {
      host.slewedNs += Integer.signum(byMs) * MS;
      emitEvery(emitter, 12, 1);
    }
    emitEvery(emitter, 100, Math.abs(byMs) > 10 ? 10 * (60 - afterS) : 40);
    host.silent.clear();
    host.resetConnections();
    host.run(6000);
    assertThat(checked(host)).isNotEmpty();
  }

  /** The slew is seen until the kill. Then it goes on or is undone, and nothing watches. */
  @ParameterizedTest
  @CsvSource({"500, -500", "-500, 500", "0, 500", "0, -500", "0, 0"})
  void soIsOneThatEndsAfterTheEmittersDeath(int beforeMs, int afterMs) {
    host.hasUnslewedClock = true;
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 100, 10);
    host.silent.addAll(VirtualHost.NODES);
    for (int step = 0; step < 500; step++) {
      host.slewedNs += beforeMs * MS / 500;
      emitEvery(emitter, 12, 1);
    }
    host.kill();
    host.run(30_000);
    host.slewedNs += afterMs * MS;
    host.silent.clear();
    host.killAndAdopt();
    host.run(6000);
    long mostNs = (Math.abs(beforeMs) + Math.abs(beforeMs + afterMs) + 100) * MS;
    assertThat(checked(host))
        .hasSize(510)
        .allMatch(event -> Math.max(event.earlyNs(), event.lateNs()) < 2 * mostNs);
  }

  /**
   * Neither process reaches the cluster for 40 s, but one or the other watches nearly throughout.
   */
  @ParameterizedTest
  @CsvSource({"0, 0, 0", "200, 0, -200", "0, 150, 0", "0, -150, 0", "-200, 0, 100"})
  void aProcessThatIsBornAndDiesInAnOutageLeavesNoGap(int inLifeMs, int betweenMs, int afterMs) {
    host.hasUnslewedClock = true;
    host.silent.addAll(VirtualHost.NODES);
    Emitter emitter = host.start(SOURCE);
    for (int step = 0; step < 200; step++) {
      host.slewedNs += inLifeMs * MS / 200;
      emitEvery(emitter, 100, 1);
    }
    host.kill();
    host.run(2000);
    host.slewedNs += betweenMs * MS;
    host.killAndAdopt();
    for (int step = 0; step < 200; step++) {
      host.run(100);
      host.slewedNs += afterMs * MS / 200;
    }
    host.silent.clear();
    host.resetConnections();
    host.run(10_000);
    assertThat(checked(host))
        .hasSize(200)
        .allMatch(event -> Math.max(event.earlyNs(), event.lateNs()) < 1000 * MS);
  }

  /** The adopter has no CPU for 2 s, in the outage or once it has read the cluster's clock. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 150", "true, -150", "false, 0", "false, 150"})
  void norIfItsAdopterStandsStillForAMoment(boolean inTheOutage, int slewMs) {
    host.silent.addAll(VirtualHost.NODES);
    emitEvery(host.start(SOURCE), 100, 20);
    host.kill();
    Sender adopter = host.startProcess();
    for (int step = 0; step < 160; step++) {
      adopter.watchForSlews();
      host.run(250);
    }
    if (!inTheOutage) {
      host.silent.clear();
      adopter.stayInformed();
      host.run(250);
    }
    host.run(2000);
    host.slewedNs += slewMs * MS;
    host.silent.clear();
    host.adoptAll();
    host.run(10_000);

    assertThat(checked(host)).hasSize(20).noneMatch(ErrorBoundTest::isGap);
  }

  /** An event gets in after the reading that shows the jump, and before the record of it. */
  @ParameterizedTest
  @ValueSource(ints = {150, 500, 900})
  void theGapOfASuspensionStartsAfterEveryPromise(int forMs) {
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 5, 300);
    host.whileWarning = () -> emit(host, emitter, host.trueTimeNs());
    host.suspend(forMs);
    long promiseNs = promiseBeforeTheGap();
    FakeLane.Source source = host.lane.only();
    assertThat(source.texts()).last().asString().startsWith("CLOCK");
    assertThat(source.records.get(source.records.size() - 1).earliestNs()).isGreaterThan(promiseNs);
  }

  /** The process dies once it has written the record of the jump, and before it has sealed it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 5000, 50000})
  void anAdopterStartsThatGapAfterEveryPromiseToo(int afterUs) {
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 5, 300);
    host.whileWarning =
        () -> {
          host.whileWarning = () -> {};
          emit(host, emitter, host.trueTimeNs());
          host.schedule(afterUs * 1000L, host::killAndAdopt);
        };
    host.suspend(500);
    long promiseBeforeGapNs = promiseBeforeTheGap();
    host.run(8000);

    List<Taken> records = host.lane.only().records;
    Taken gap = records.get(records.size() - 1);
    assertThat(host.lane.only().ending).isEqualTo(Request.Ending.ADOPTED);
    assertThat(gap.text()).startsWith("CLOCK");
    assertThat(gap.earliestNs()).isGreaterThan(promiseBeforeGapNs);
  }

  @Test
  void theNodesOwnErrorIsPartOfTheBound() {
    host.lane.aheadNs = 30 * MS;
    host.lane.errorNs = 30 * MS;
    emitEvery(host.connect(SOURCE), 100, 20);
    assertThat(checked(host)).allMatch(event -> event.earlyNs() > 30 * MS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1000, -100, 1000})
  void aCutOfFiveMinutesWidensBoundsButMakesNoGap(long driftPerMillion) {
    host.driftPerMillion = driftPerMillion;
    Emitter emitter = host.connect(SOURCE);
    host.silent.addAll(VirtualHost.NODES);
    emitEvery(emitter, 500, 600);
    host.silent.clear();
    host.resetConnections();
    emitEvery(emitter, 500, 20);
    assertThat(checked(host)).noneMatch(ErrorBoundTest::isGap);
  }

  @Test
  void eventsJustAfterASuspensionAreAGapAndLaterOnesAreExactAgain() {
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 10, 100);
    host.suspend(20_000);
    emitEvery(emitter, 10, 100);
    List<Taken> events = checked(host);
    assertThat(events.subList(0, 70)).noneMatch(ErrorBoundTest::isGap);
    assertThat(events.get(100)).matches(ErrorBoundTest::isGap);
    assertThat(events.subList(130, 200)).allMatch(event -> event.lateNs() < MS);
    assertThat(host.lane.only().texts()).containsOnlyOnce("CLOCK x0");
  }

  @Test
  void aSuspensionBeforeTheFirstContactShowsOnTheWallClock() {
    host.silent.addAll(VirtualHost.NODES);
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 100, 10);
    host.suspend(20_000);
    emitEvery(emitter, 100, 10);
    host.silent.clear();
    host.run(6000);
    assertThat(checked(host).subList(15, 20)).noneMatch(ErrorBoundTest::isGap);
  }

  @Test
  void aNodeWhoseClockStoppedIsNotBelievedWhileItCatchesUp() {
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 10, 100);
    host.lane.aheadNs = -500 * MS;
    emitEvery(emitter, 10, 150);
    host.lane.aheadNs = 0;
    emitEvery(emitter, 10, 100);
    assertThat(checked(host)).allMatch(event -> event.earlyNs() + event.lateNs() < 5 * MS);
    assertThat(host.lane.only().records).hasSize(350);
  }

  @ParameterizedTest
  @ValueSource(longs = {-5_000, 60_000})
  void aJumpOfTheClustersClockIsAGapThatCoversItEvenForAnIdleSource(long jumpMs) {
    host.connect(SOURCE);
    long beforeNs = host.trueTimeNs();
    host.lane.aheadNs = jumpMs * MS;
    host.run(10_000);
    Taken gap = host.lane.only().records.get(0);
    assertThat(gap.text()).isEqualTo("CLOCK x0");
    assertThat(gap.latestNs() - gap.earliestNs()).isGreaterThanOrEqualTo(Math.abs(jumpMs) * MS);
    assertThat(gap.earliestNs()).isLessThan(beforeNs + 2000 * MS);
  }

  @Test
  void aTagAheadWidensTheBoundsOfTheEventsThatItLifts() {
    Emitter emitter = host.connect(SOURCE);
    long tag = emitter.clusterTimeNs() + 900 * MS;
    emit(host, emitter, CausalTag.parse(tag + "@gateway"));
    emitEvery(emitter, 300, 5);
    List<Taken> events = checked(host);
    assertThat(events).map(Taken::tagNs).containsExactly(tag, 0L, 0L, 0L, 0L, 0L);
    assertThat(events)
        .map(event -> event.earlyNs() / (10 * MS))
        .containsExactly(90L, 90L, 60L, 30L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {-40, 0, 40})
  void processesBornInAnOutageProveTheOrderOfTheirHandOffs(long wallErrorMs) {
    VirtualHost far = new VirtualHost(2, wallErrorMs * MS);
    far.hopNs = 5 * MS;
    far.driftPerMillion = -500;
    List<VirtualHost> hosts = List.of(host, far);
    hosts.forEach(each -> each.silent.addAll(VirtualHost.NODES));
    List<Emitter> emitters = hosts.stream().map(each -> each.connect(SOURCE)).toList();
    long tag = CausalTag.NONE;
    for (int i = 0; i < 10; i++) {
      emit(hosts.get(i % 2), emitters.get(i % 2), CausalTag.parse(CausalTag.format(tag)));
      tag = emitters.get(i % 2).tag();
      hosts.forEach(each -> each.run(1));
    }
    hosts.forEach(each -> each.run(20_000));
    hosts.forEach(each -> each.silent.clear());
    hosts.forEach(each -> each.run(6000));
    List<List<Taken>> events = List.of(checked(host), checked(far));
    for (int i = 1; i < 10; i++) {
      Taken cause = events.get((i - 1) % 2).get((i - 1) / 2);
      Taken effect = events.get(i % 2).get(i / 2);
      assertThat(effect.tagNs()).isEqualTo(cause.timeNs()).isLessThan(effect.timeNs());
    }
  }

  @Test
  void aTagThatIsTheTimeOfItsOwnSourcesLastEventProvesNothingAboutOthers() {
    Emitter emitter = host.connect(SOURCE);
    host.run(1000);
    long aheadNs = emitter.clusterTimeNs() + 500 * MS;
    emit(host, emitter, aheadNs);
    emit(host, emitter, aheadNs + 1);
    host.run(2000);

    assertThat(checked(host)).extracting(Taken::timeNs).containsExactly(aheadNs + 1, aheadNs + 2);
    assertThat(checked(host)).extracting(Taken::tagNs).containsOnly(CausalTag.NONE);
  }

  @Test
  void ownTimesHaveTheBoundThatWasStatedAndPromisesAllowForIt() {
    Emitter emitter = host.connect(Holds.source().ownTimes(Duration.ofNanos(1 << 20)));
    long baseNs = emitter.clusterTimeNs() - 100 * MS;
    hold(emitter, "a").at(baseNs).emit();
    hold(emitter, "b").at(baseNs + 10).after(baseNs + 39).emit();
    emitter.promise(baseNs + 50);
    host.run(1000);
    assertThat(host.lane.only().records)
        .map(event -> List.of(event.earlyNs() - (1 << 20), event.lateNs() - (1 << 20)))
        .containsExactly(List.of(0L, 0L), List.of(30L, 0L));
    assertThat(host.lane.only().promiseNs).isEqualTo(baseNs + 50 - (1 << 20));
  }

  /** The spool is one that release 0.1.0 left, with one record sealed and two only stamped. */
  @Test
  void aSpoolOfVersion1IsAdoptedWithFiftyMillisecondsEachWay() throws IOException {
    try (InputStream in =
        new GZIPInputStream(getClass().getResourceAsStream("/released.spool.gz"))) {
      byte[] bytes = in.readAllBytes();
      host.allocate(bytes.length, 0).buffer().put(0, bytes);
    }
    host.killAndAdopt();
    host.run(2000);
    assertThat(host.lane.only().texts())
        .containsExactly("sealed 1", "stamped 1 00000000000000010000000000000002", "OVERFLOW lost");
    assertThat(host.lane.only().records)
        .allMatch(record -> record.earlyNs() == 50 * MS && record.lateNs() == 50 * MS)
        .map(record -> (record.timeNs() - VirtualHost.EPOCH_NS + MS) / (10 * MS))
        .containsExactly(30L, 60L, 60L);
    assertThat(host.spools).isEmpty();
  }

  @Test
  void aCrowdedLaneIsNotAskedForTheTime() {
    host.lane.crowded = true;
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 20, 100);
    host.lane.timesTold = 0;
    emitEvery(emitter, 20, 1000);
    assertThat(host.lane.timesTold).isZero();
    assertThat(checked(host))
        .hasSize(1100)
        .allMatch(event -> Math.max(event.earlyNs(), event.lateNs()) < 3 * MS);
  }

  @Test
  void aLinkThatHasBecomeSlowIsNotSentEveryRecordTwice() {
    host.lane.crowded = true;
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 100, 30);
    host.hopNs = 100 * MS;
    emitEvery(emitter, 100, 200);
    host.run(3000);
    assertThat(checked(host)).hasSize(230);
    assertThat(host.lane.recordsAskedAgain).isBetween(1, 10);
  }

  @Test
  void theStatedErrorCoversTheBoundsThatASlowLinkGives() {
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 100, 30);
    host.hopNs = 200 * MS;
    emitEvery(emitter, 100, 50);
    long widestNs = checked(host).stream().mapToLong(Taken::lateNs).max().orElseThrow();
    assertThat(widestNs).isGreaterThan(200 * MS).isLessThan(emitter.stats().clockErrorNs() * 9 / 8);
  }

  /** This host has no unslewed clock, so only the arrival of a frame can show the step. */
  @ParameterizedTest
  @ValueSource(ints = {-19, -4, 4, 19})
  void aTentativeFrameFromAClockThatMovedIsSentAgain(int byMs) {
    host.lane.crowded = true;
    Emitter emitter = host.connect(SOURCE);
    // A reading that contradicts the one before may take bounds back past a promise.
    host.lane.only().jumped = byMs > 0;
    for (int round = 0; round < 10; round++) {
      emitEvery(emitter, 100, 31);
      for (int ms = 0; ms < Math.abs(byMs); ms++) {
        host.slewedNs += Integer.signum(byMs) * MS;
        host.run(12);
      }
    }
    assertThat(checked(host)).hasSize(310);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTentativeFrameThatWasLostGetsItsBoundsFromALaterReading(boolean dies) {
    host.lane.crowded = true;
    Emitter emitter = host.connect(SOURCE);
    emitEvery(emitter, 100, 30);
    for (int acks = host.lane.acks; acks == host.lane.acks; ) {
      host.run(10);
    }
    host.run(10);
    host.silent.addAll(VirtualHost.NODES);
    host.suspend(300);
    emitEvery(emitter, 100, 12);
    if (dies) {
      host.killAndAdopt();
    }
    host.resetConnections();
    host.silent.clear();
    host.run(8000);
    assertThat(checked(host)).hasSize(42);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyIntervalHoldsItsEventWhateverHappens(boolean crowded) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
      try {
        VirtualHost faulty = new VirtualHost(seed);
        faulty.lane.crowded = crowded;
        runWithFaults(faulty, new Random(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private void runWithFaults(VirtualHost faulty, Random random) {
    trueNs.clear();
    faulty.driftPerMillion = random.nextInt(-1000, 1001);
    faulty.lane.errorNs = random.nextLong(5 * MS);
    Emitter emitter = faulty.connect(SOURCE);
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(40)) {
        case 0 -> faulty.suspend(20 + random.nextInt(1 << random.nextInt(15)));
        case 1 -> faulty.silent.addAll(VirtualHost.NODES);
        case 2, 3, 4 -> faulty.silent.clear();
        case 5 -> faulty.resetConnections();
        case 6, 7 -> {
          faulty.resetConnections();
          faulty.hopNs = 1000 + random.nextLong(1L << random.nextInt(14, 28));
        }
        case 8, 9 ->
            faulty.lane.aheadNs = random.nextLong(-faulty.lane.errorNs, faulty.lane.errorNs);
        case 10 -> faulty.lane.overloaded = random.nextBoolean();
        case 11 -> emit(faulty, emitter, emitter.tag() + random.nextLong(100 * MS));
        default -> emit(faulty, emitter, CausalTag.NONE);
      }
      faulty.run(random.nextInt(1 << random.nextInt(10)));
    }
    if (random.nextBoolean()) {
      faulty.killAndAdopt();
    }
    faulty.silent.clear();
    faulty.lane.overloaded = false;
    faulty.resetConnections();
    faulty.run(30_000);
    assertThat(checked(faulty)).hasSameSizeAs(trueNs.values());
  }

  private void emitEvery(Emitter emitter, long ms, int count) {
    for (int i = 0; i < count; i++) {
      emit(host, emitter, CausalTag.NONE);
      host.run(ms);
    }
  }

  private void emit(VirtualHost where, Emitter emitter, long tag) {
    String id = "h" + trueNs.size();
    trueNs.put(id + " 1", where.trueTimeNs());
    assertThat(hold(emitter, id).after(tag).emit()).isEqualTo(EmitStatus.BUFFERED);
  }

  /** Returns a host's events, once sure that each truly happened within its interval. */
  private List<Taken> checked(VirtualHost where) {
    where.run(1500);
    List<Taken> events =
        where.lane.only().records.stream().filter(e -> trueNs.containsKey(e.text())).toList();
    assertThat(events).isNotEmpty();
    for (Taken event : events) {
      assertThat(requireNonNull(trueNs.get(event.text())))
          .as("%s", event)
          .isBetween(event.earliestNs(), event.latestNs());
    }
    return events;
  }

  /** Runs until a jump is reported, and returns what had been promised just before. */
  private long promiseBeforeTheGap() {
    long promiseNs = 0;
    FakeLane.Source source = host.lane.only();
    for (int ms = 0;
        ms < 3000 && source.texts().stream().noneMatch(text -> text.startsWith("CLOCK"));
        ms++) {
      promiseNs = source.promiseNs;
      host.run(1);
    }
    return promiseNs;
  }

  private static boolean isGap(Taken event) {
    return Math.max(event.earlyNs(), event.lateNs()) > Protocol.MAX_ERROR_NS;
  }
}
