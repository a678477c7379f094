package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each story the application keeps its rule in true time, so no verdict may be a violation. */
class ClockHolesTest {
  private static final long MS = 1_000_000;
  private static final String RULES =
      """
      event order(id: key) event settle(id: key)
      rule settled per id { expect order followed by settle within 60s }

      event lock(id: key) event open(id: key) event ping(id: key)
      rule locked per id { expect no open after lock }

      event lease(id: key, ends_ms: int) event give_back(id: key)
      rule back_in_time per id {
        var due: int = 0
        state start { on lease set due = ends_ms * 1ms -> held }
        state held  { on give_back -> done  at due fail "lapsed" -> done }
      }

      event use(id: key, ends_s: int)
      rule unexpired per id { state start { on use if floor(time / 1s) > ends_s fail "expired" } }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  /** A time daemon that corrects an offset by slewing also speeds up CLOCK_MONOTONIC. */
  @ParameterizedTest
  @CsvSource({"400, 59000, 12", "5000, 59000, 200", "83333, 12000, 700"})
  void theLeadersMonotonicClockRunsFast(int ppm, int forMs, int earlyMs) {
    Application shop = connect("order", "settle");
    long dueNs = order(shop);
    Host leader = leader();
    leader.setDrift(ppm);
    run(forMs);
    leader.setDrift(0);
    settle(shop, dueNs - earlyMs * MS);
    assertNoFalseViolation();
  }

  /** The timer begins before cluster time leans towards them, just before, or while it does. */
  @ParameterizedTest
  @ValueSource(ints = {5, 58, 75, 140})
  void wallClocksThatAreALittleAheadShortenNoTimer(int afterS) {
    Application shop = connect("order", "settle");
    setWallClocks(500);
    run(1000 * afterS);
    settle(shop, order(shop) - MS);
    assertNoFalseViolation();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 140})
  void wallClocksThatAreALittleBehindLengthenNoTimer(int afterS) {
    applyRule("rule waits per id { expect no ping after order for 60s }");
    Application shop = connect("order", "settle", "ping");
    setWallClocks(-500);
    run(1000 * afterS);
    long dueNs = order(shop);
    shop.emit("settle", Map.of("id", "k"));
    runUntil(dueNs + MS);
    shop.emit("ping", Map.of("id", "k"));
    assertNoFalseViolation();
  }

  @Test
  void norDoTheyShortenATimerOfTenMinutes() {
    applyRule("rule patient per id { expect ping followed by settle within 10m }");
    Application shop = connect("ping", "settle");
    setWallClocks(500);
    shop.emit("ping", Map.of("id", "k"));
    settle(shop, world.trueTimeNs() + 599_990 * MS);
    assertNoFalseViolation();
  }

  @Test
  void timeLeansOnlyOnceATimerOfADayIsRemoved() {
    applyRule("rule patient per id { expect ping followed by settle within 1d }");
    setWallClocks(110);
    run(300_000);
    assertThat(connect("lock").clusterTimeNs()).isCloseTo(world.trueTimeNs(), within(MS));
    var removal = new OperatorRequest.ApplyRules(Map.of(), List.of("more"), false, false, false);
    var _ = new Operator(cluster).await(removal);
    applyRule("rule brief per id { expect ping followed by settle within 1s }");
    run(300_000);
    assertThat(connect("lock").clusterTimeNs() - world.trueTimeNs()).isBetween(10 * MS, 30 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {-110, 110})
  void afterAStepOfTheWallClocksDatesAndTimersAreConclusiveAgain(int stepMs) {
    Application shop = connect("order", "lease");
    setWallClocks(stepMs);
    run(300_000);
    shop.emit("lease", Map.of("id", "k", "ends_ms", 1L));
    var _ = order(shop);
    run(62_000);
    assertThat(subscriber.verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  @Test
  void anOperatorPutsClusterTimeRightWhileATimerRuns() {
    applyRule("rule waits per id { expect no ping after order for 60s }");
    Application before = connect("order");
    setWallClocks(5000);
    long dueNs = order(before);
    before.close();
    run(2000);
    before.kill();
    for (Host host : cluster.hosts()) {
      host.kill();
      Map<String, byte[]> files = new TreeMap<>(host.disk().image().files());
      assertThat(files.remove("clock")).isNotNull();
      host.disk().restore(new FakeDisk.Image(files));
    }
    cluster.hosts().forEach(cluster::boot);
    run(5000);
    settle(connect("settle"), dueNs - 500 * MS);
    assertNoFalseViolation();
    assertThat(rulesWithAClockGap()).contains("settled", "waits").doesNotContain("locked");
    assertThat(subscriber.verdicts())
        .filteredOn(Verdict::suspect)
        .extracting(one -> one.rule().name() + " " + one.binding().get("id"))
        .containsExactly("settled k");
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 60_000})
  void wallClocksAreSetWhileEveryMachineRestartsAndNoEmitterRuns(int aheadMs) {
    setWallClocksInAPowerCut(aheadMs, _ -> {});
  }

  @Test
  void andTheNodesAreUpgradedMeanwhile() {
    record Released(long clusterNs, long aheadOfWallNs, Uptime uptime) {}
    setWallClocksInAPowerCut(900, host -> storeClockAs(Released.class, host));
  }

  @Test
  void evenFromTheFirstRelease() {
    record Released(long clusterNs, long aheadOfWallNs) {}
    setWallClocksInAPowerCut(900, host -> storeClockAs(Released.class, host));
  }

  @Test
  void orOnlyTheNodesRestartForThatUpgrade() {
    record Released(long clusterNs, long aheadOfWallNs) {}
    setWallClocksInAnOutage(900, Host::kill, host -> storeClockAs(Released.class, host));
  }

  /**
   * The new containers have run for longer than the old ones had, and every wall clock is right.
   */
  @Test
  void everyNodeComesBackInAContainerWithAnUptimeOfItsOwn() {
    applyRule("rule waits per id { expect no ping after order for 60s }");
    Application before = connect("order", "settle");
    long dueNs = order(before);
    before.emit("settle", Map.of("id", "k"));
    before.close();
    run(2000);
    before.kill();
    cluster.hosts().forEach(Host::kill);
    run(50_000);
    cluster.hosts().forEach(host -> host.loseUptime(Duration.ofSeconds(45)));
    cluster.hosts().forEach(cluster::boot);
    run(5000);
    Application after = connect("ping");
    runUntil(dueNs + 500 * MS);
    after.emit("ping", Map.of("id", "k"));
    assertNoFalseViolation();
  }

  /** An uptime that seems 10 ms short stands for a pause between the readings of the two clocks. */
  @Test
  void aBusyNodeStillTakesTheTimeFromItsMonotonicClock() {
    run(5000);
    cluster.hosts().forEach(Host::kill);
    setWallClocks(900);
    run(5000);
    cluster.hosts().forEach(host -> host.loseUptime(Duration.ofMillis(10)));
    cluster.hosts().forEach(cluster::boot);
    run(10_000);
    assertThat(connect("lock").clusterTimeNs()).isCloseTo(world.trueTimeNs(), within(2 * MS));
  }

  /** The monotonic clocks disagree with the uptimes, so only those have measured the outage. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8})
  void anOutageThatOnlyACoarseUptimeMeasuredWidensBoundsAndIsNoGap(int phaseMs) {
    Application before = connect("order");
    long dueNs = order(before);
    before.emit("order", Map.of("id", "never settled"));
    before.close();
    run(2000);
    before.kill();
    cluster.hosts().forEach(Host::kill);
    cluster.hosts().forEach(host -> host.jumpMonotonicClock(Duration.ofMillis(100)));
    setWallClocks(900);
    run(5000 + phaseMs);
    cluster.hosts().forEach(cluster::boot);
    run(5000);
    settle(connect("settle"), dueNs - MS / 2);
    run(5000);

    assertThat(subscriber.violations())
        .extracting(one -> one.binding().get("id"))
        .containsExactly("never settled");
    assertThat(rulesWithAClockGap()).isEmpty();
  }

  private static void storeClockAs(Class<? extends Record> format, Host host) {
    Map<String, byte[]> files = new TreeMap<>(host.disk().image().files());
    files.put(
        "clock", StoredRecords.frame(StoredRecords.read(files.get("clock"), format).getFirst()));
    host.disk().restore(new FakeDisk.Image(files));
  }

  private void setWallClocksInAPowerCut(int aheadMs, Consumer<Host> whileDown) {
    setWallClocksInAnOutage(aheadMs, Host::losePower, whileDown);
  }

  private void setWallClocksInAnOutage(int aheadMs, Consumer<Host> stop, Consumer<Host> whileDown) {
    Application before = connect("order");
    long dueNs = order(before);
    before.close();
    run(2000);
    before.kill();
    cluster.hosts().forEach(stop);
    cluster.hosts().forEach(whileDown);
    setWallClocks(aheadMs);
    run(5000);
    cluster.hosts().forEach(cluster::boot);
    run(5000);
    settle(connect("settle"), dueNs - 500 * MS);
    assertNoFalseViolation();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 35})
  void timeComesBackALittleAheadAfterAnOutageOfEveryNode(int aheadMs) {
    Application shop = connect("order", "settle");
    long dueNs = order(shop);
    run(2000);
    cluster.hosts().forEach(Host::losePower);
    setWallClocks(aheadMs);
    run(20_000);
    cluster.hosts().forEach(cluster::boot);
    settle(shop, dueNs - aheadMs * MS / 2);
    assertNoFalseViolation();
  }

  /** If cluster time loses 5 s, a wait that is truly over still runs. */
  @Test
  void aNodeIsSuspendedWhileEveryOtherRestarts() {
    suspendWhileEveryOtherRestarts(_ -> {}, cluster::boot);
  }

  @ParameterizedTest
  @ValueSource(ints = {-5000, 60_000})
  void itsUptimeShowsThatThoughItsWallClockWasSet(int wallErrorMs) {
    suspendWhileEveryOtherRestarts(
        sleeper -> {
          sleeper.setWallError(Duration.ofMillis(wallErrorMs));
          cluster.hosts().stream().filter(host -> !host.equals(sleeper)).forEach(Host::losePower);
        },
        cluster::boot);
  }

  /** The others come back one by one, or together, so either may lead. */
  @ParameterizedTest
  @CsvSource({"0, 0", "-5000, 0", "0, 1500", "-5000, 1500"})
  void aVirtualMachineIsPausedWhileEveryOtherNodeRestarts(int wallErrorMs, int betweenMs) {
    suspendWhileEveryOtherRestarts(
        sleeper -> {
          sleeper.loseUptime(Duration.ofSeconds(5));
          sleeper.setWallError(Duration.ofMillis(wallErrorMs));
        },
        host -> {
          run(betweenMs);
          cluster.boot(host);
        });
    assertThat(connect("lock").clusterTimeNs()).isCloseTo(world.trueTimeNs(), within(30 * MS));
  }

  @Test
  void aVirtualMachineIsPausedWhileEveryOtherMachineRestarts() {
    suspendWhileEveryOtherRestarts(
        sleeper -> {
          sleeper.loseUptime(Duration.ofSeconds(5));
          sleeper.setWallError(Duration.ofSeconds(-5));
          cluster.hosts().stream().filter(host -> !host.equals(sleeper)).forEach(Host::losePower);
        },
        cluster::boot);
  }

  /** The node that leads afterwards may be either. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1500})
  void thatIsAGap(int betweenMs) {
    suspendWhileEveryOtherRestarts(
        sleeper -> {
          sleeper.loseUptime(Duration.ofSeconds(5));
          sleeper.setWallError(Duration.ofSeconds(-5));
          cluster.hosts().stream().filter(host -> !host.equals(sleeper)).forEach(Host::losePower);
        },
        host -> {
          run(betweenMs);
          cluster.boot(host);
        });
    assertThat(rulesWithAClockGap()).contains("waits");
  }

  /** A battery's clock is a little off, or an emitter or a second machine has kept the time. */
  @ParameterizedTest
  @CsvSource({"2, 1500, false", "2, 60000, true", "1, 60000, false"})
  void otherRestartsOfMachinesAreNone(int machines, int aheadMs, boolean emitterRuns) {
    Application shop = connect("order");
    var _ = order(shop);
    if (!emitterRuns) {
      shop.close();
      run(2000);
      shop.kill();
    }
    List<Host> down = cluster.hosts().stream().limit(machines).toList();
    down.forEach(Host::losePower);
    down.forEach(host -> host.setWallError(Duration.ofMillis(aheadMs)));
    run(5000);
    down.forEach(cluster::boot);
    run(90_000);
    assertThat(subscriber.verdicts()).singleElement().matches(Verdict::isViolation);
  }

  private Stream<String> rulesWithAClockGap() {
    return subscriber.verdicts().stream()
        .filter(one -> one.binding().isEmpty())
        .filter(one -> one.gaps().stream().anyMatch(gap -> gap.cause().equals("clock")))
        .map(one -> one.rule().name());
  }

  private void suspendWhileEveryOtherRestarts(Consumer<Host> beforeWaking, Consumer<Host> boot) {
    applyRule("rule waits per id { expect no ping after order for 60s }");
    Application before = connect("order");
    long dueNs = order(before);
    before.close();
    run(2000);
    before.kill();
    Host sleeper = leader();
    sleeper.suspend();
    cluster.hosts().stream().filter(host -> !host.equals(sleeper)).forEach(Host::kill);
    run(5000);
    beforeWaking.accept(sleeper);
    sleeper.resume();
    cluster.hosts().forEach(boot);
    run(15_000);
    Application after = connect("ping", "settle");
    after.emit("settle", Map.of("id", "k"));
    runUntil(dueNs + 2000 * MS);
    after.emit("ping", Map.of("id", "k"));
    assertNoFalseViolation();
  }

  @Test
  void theMonotonicClockOfAnEmitter4MsAwayStopsFor8Ms() {
    Application guard = connect("lock");
    Application visitor = connect("open");
    var _ = world.network().delayOneWay(guard.host().id(), true, Duration.ofMillis(4));
    var _ = world.network().delayOneWay(guard.host().id(), false, Duration.ofMillis(4));
    run(10_000);
    for (int i = 0; i < 20; i++) {
      run(5013);
      guard.host().suspend();
      run(7);
      visitor.emit("open", Map.of("id", "k" + i));
      run(1);
      guard.host().resume();
      guard.emit("lock", Map.of("id", "k" + i));
    }
    assertNoFalseViolation();
  }

  @Test
  void oneTagThatIsAheadLiftsTwoSourcesToTheSameNanosecond() {
    Application web = connect("ping");
    Application guard = connect("lock");
    Application visitor = connect("open");
    long ahead = world.trueTimeNs() + 500 * MS;
    web.emit("ping", Map.of("id", "w"), ahead - MS);
    var _ = web.tag();
    web.emit("ping", Map.of("id", "x"), ahead);
    visitor.emit("open", Map.of("id", "k"), web.tag());
    run(100);
    guard.emit("lock", Map.of("id", "k"), ahead);
    assertNoFalseViolation();
  }

  @Test
  void clusterTimeIsUnderASecondAheadOfTheCalendar() {
    setWallClocks(900);
    Application shop = connect("lease", "give_back");
    setWallClocks(0);
    run(15_000);
    long endsMs = world.trueTimeNs() / MS + 10_000;
    shop.emit("lease", Map.of("id", "k", "ends_ms", endsMs));
    runUntil((endsMs - 700) * MS);
    shop.emit("give_back", Map.of("id", "k"));
    assertNoFalseViolation();
  }

  @Test
  void aRuleReadsTheDateThroughARoundingFunction() {
    setWallClocks(600_000);
    Application shop = connect("use");
    setWallClocks(0);
    run(15_000);
    shop.emit("use", Map.of("id", "k", "ends_s", world.trueTimeNs() / MS / 1000 + 300));
    assertNoFalseViolation();
  }

  /** A straggler delays the verdict until the wall clocks have been set, or put right again. */
  @ParameterizedTest
  @CsvSource({"0, 600000", "600000, 0"})
  void aDateIsJudgedByTheSkewAtItsStep(int thenMs, int laterMs) {
    Application shop = connect("lease");
    Application straggler = connect("give_back");
    setWallClocks(thenMs);
    run(3000);
    straggler.host().pause();
    shop.emit("lease", Map.of("id", "k", "ends_ms", world.trueTimeNs() / MS + 500));
    run(2000);
    setWallClocks(laterMs);
    run(8000);
    straggler.host().resume();
    run(5000);
    assertThat(subscriber.verdicts())
        .singleElement()
        .matches(verdict -> verdict.isViolation() == (thenMs == 0));
  }

  @ParameterizedTest
  @CsvSource({"5000, 60, true", "-5000, 60, true", "-5000, 3, false", "-600000, 60, false"})
  void aDateThatIsFarBeyondTheSkewIsStillAViolation(int wallMs, int expiredS, boolean isViolation) {
    Application shop = connect("use");
    setWallClocks(-200);
    run(3000);
    setWallClocks(wallMs);
    run(1500);
    shop.emit("use", Map.of("id", "k", "ends_s", world.trueTimeNs() / MS / 1000 - expiredS));
    run(3000);
    assertThat(subscriber.verdicts())
        .singleElement()
        .matches(verdict -> verdict.isViolation() == isViolation);
  }

  @Test
  @KnownBug("V14")
  void andSoIsADeadlineThatIs() {
    Application shop = connect("lease");
    setWallClocks(5000);
    run(3000);
    shop.emit("lease", Map.of("id", "k", "ends_ms", 1L));
    run(20_000);
    assertThat(subscriber.violations()).hasSize(1);
  }

  /** Orders, and returns the true time of the deadline. */
  private long order(Application shop) {
    shop.emit("order", Map.of("id", "k"));
    return world.trueTimeNs() + 60_000 * MS;
  }

  private void settle(Application shop, long trueNs) {
    runUntil(trueNs);
    shop.emit("settle", Map.of("id", "k"));
  }

  /** Then breaks a rule in earnest, to show that the cluster still judges. */
  private void assertNoFalseViolation() {
    run(45_000);
    Application control = connect("lock", "open");
    control.emit("lock", Map.of("id", "control"));
    control.emit("open", Map.of("id", "control"));
    run(5000);
    List<Verdict> all = subscriber.verdicts();
    assertThat(subscriber.violations())
        .filteredOn(one -> all.stream().noneMatch(other -> one.id().equals(other.withdraws())))
        .extracting(one -> one.rule().name() + " " + one.binding().get("id"))
        .containsExactly("locked control");
  }

  private void applyRule(String text) {
    run(3000);
    var _ =
        new Operator(cluster)
            .await(new OperatorRequest.ApplyRules(Map.of("more", text), true, false));
  }

  private Host leader() {
    var status = new Operator(cluster).await(new OperatorRequest.GetStatus()).orElseThrow();
    return world.host(((ControllerStatus) status).leader());
  }

  private Application connect(String... types) {
    RuleSet rules = RuleSet.compile(RULES);
    String name = types[0] + world.elapsedNs();
    Application application =
        new Application(cluster, name, Stream.of(types).map(rules::event).toList(), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(20))).isTrue();
    run(1000);
    return application;
  }

  private void setWallClocks(int aheadMs) {
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMillis(aheadMs)));
  }

  private void runUntil(long trueNs) {
    world.runFor(Duration.ofNanos(trueNs - world.trueTimeNs()));
  }

  private void run(int ms) {
    world.runFor(Duration.ofMillis(ms));
  }
}
