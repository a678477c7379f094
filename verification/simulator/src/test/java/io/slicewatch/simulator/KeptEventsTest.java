package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.Backtest;
import io.slicewatch.cluster.kept.Declared;
import io.slicewatch.cluster.kept.EventKeeper;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.kept.KeptCatalog;
import io.slicewatch.cluster.kept.KeptFile;
import io.slicewatch.cluster.kept.Playback;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept events under faults of disks and sources, and what a backtest makes of them. */
class KeptEventsTest extends ClusterScenario {
  private static final String RULES =
      """
      event bill(bill: key, note: text)
      event pay(bill: key)
      rule paid per bill { expect bill followed by pay within 2s }
      event hold(case: key) event capture(case: key)
      rule settled per case { expect hold followed by capture within 1s }
      """;

  private final Operator operator = new Operator(cluster);
  private final List<Verdict> found = new ArrayList<>();
  private final Application shop;
  private int bills;
  private int away = -1;
  private long eventsPlayed;
  private final List<Long> emittedNs = new ArrayList<>();
  private String tried = RULES;
  private long untilNs = Long.MAX_VALUE;
  private Map<String, Long> addedNs = Map.of();

  KeptEventsTest() {
    super(Shape.PLAIN, RULES);
    setCapacity(100L << 30);
    shop = connect("shop", "bill", "pay");
    keepFor(Duration.ofMinutes(3));
    run(4000);
  }

  @Test
  void nothingIsMissingAfterEachNodeHasLostPowerInTurn() {
    for (Host host : cluster.hosts()) {
      trade(30);
      host.losePower();
      trade(30);
      cluster.boot(host);
      trade(100);
    }
    run(5000);

    assertThat(backtest(0)).hasSize(1);
    assertThat(violated(found)).hasSize(bills / 10).isEqualTo(violated(subscriber.verdicts()));
  }

  /** The node stays away until the log has been trimmed, so only its own disk has the entries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasLostPowerStillKeepsAllThatItAccepted(boolean isPrimary) {
    trade(33);
    LogChain lane = cluster.map().lanes().getFirst();
    Host host = world.host(lane.open().holders().get(isPrimary ? 0 : 1));
    host.losePower();
    keepFor(Duration.ofHours(1));
    trade(30);
    assertThat(
            world.runUntil(
                () -> cluster.map().log(lane.id()).indexOf(lane.open().firstOffset()) < 0,
                Duration.ofMinutes(30)))
        .isTrue();
    cluster.boot(host);
    trade(97);
    run(5000);
    assertWholeWithoutAnyOneNode();
  }

  /** A restart applies the entries from the log's saved head on, and no earlier ones. */
  @Test
  void nothingIsMissingAfterAllNodesHaveLostPowerJustAfterAHeadWasSaved() {
    trade(10);
    LogChain lane = cluster.map().lanes().getFirst();
    String head = "log/%d/%016x/head".formatted(lane.id(), lane.open().epoch());
    List<FakeDisk> disks = lane.open().holders().stream().map(id -> world.host(id).disk()).toList();
    byte[] first = disks.getFirst().durableBytes(head);
    assertThat(
            world.runUntil(
                () ->
                    disks.stream().noneMatch(disk -> Arrays.equals(disk.durableBytes(head), first)),
                Duration.ofMinutes(1)))
        .isTrue();
    cluster.hosts().forEach(Host::losePower);
    run(3000);
    cluster.hosts().forEach(cluster::boot);
    run(40_000);
    trade(30);
    run(5000);
    assertWholeWithoutAnyOneNode();
  }

  @Test
  void aRollingRestartLeavesEveryEventOnTwoNodes() {
    for (Host host : cluster.hosts()) {
      trade(30);
      operator.ask(Address.agent(host.id()), new OperatorRequest.HandOver(), _ -> host.losePower());
      trade(50);
      cluster.boot(host);
      trade(100);
    }
    run(5000);
    assertWholeWithoutAnyOneNode();
  }

  @Test
  void aNodeWhoseDiskHasStalledCanBeDrained() {
    operator.join();
    trade(50);
    Host slow = world.host(cluster.map().lanes().getFirst().primary().node());
    slow.disk().setSyncTime(Duration.ofSeconds(30));
    trade(200);
    slow.disk().setSyncTime(Duration.ofMillis(1));
    trade(400);
    operator.await(new OperatorRequest.Drain(slow.id(), false));

    assertThat(
            world.runUntil(() -> cluster.map().member(slow.id()) == null, Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void aNodeThatIsBrieflyCutOffInItsDrainStillHandsItsEventsOn() {
    operator.join();
    trade(100);
    var status = (ControllerStatus) operator.await(new OperatorRequest.GetStatus()).orElseThrow();
    int leaving =
        cluster.map().lanes().getFirst().open().holders().stream()
            .filter(node -> node != status.leader())
            .findFirst()
            .orElseThrow();
    world.network().setFilter((_, _, message) -> message instanceof EventKeeper.Inherit);
    operator.await(new OperatorRequest.Drain(leaving, false));
    trade(200);
    world.network().isolate(leaving);
    run(8000);
    world.network().healAll();
    world.network().setFilter((_, _, _) -> false);

    assertThat(world.runUntil(() -> cluster.map().member(leaving) == null, Duration.ofSeconds(60)))
        .isTrue();
    run(5000);
    assertWholeWithoutAnyOneNode();
  }

  @Test
  void replacingEveryNodeLeavesEveryEventOnTwoNodes() {
    trade(100);
    List<Host> old = List.copyOf(cluster.hosts());
    old.forEach(_ -> operator.join());
    trade(100);
    for (Host host : old) {
      operator.await(new OperatorRequest.Drain(host.id(), false));
      assertThat(
              world.runUntil(() -> cluster.map().member(host.id()) == null, Duration.ofSeconds(30)))
          .isTrue();
      host.kill();
      trade(10);
    }
    run(5000);
    assertWholeWithoutAnyOneNode();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsLostWithItsDiskIsMadeAgain(boolean comesBack) {
    keepFor(Duration.ofHours(1));
    trade(100);
    Host lost = world.host(cluster.map().lanes().getFirst().primary().node());
    lost.losePower();
    trade(100);
    if (comesBack) {
      Map<String, byte[]> files = new HashMap<>(lost.disk().image().files());
      files.keySet().removeIf(KeptEventsTest::isKept);
      lost.disk().restore(new FakeDisk.Image(files));
      cluster.boot(lost);
    } else {
      away = lost.id();
    }
    run(7 * 60_000);

    assertWholeWithoutAnyOneNode();
  }

  @Test
  void statusWaitsForThatOnceTheDiskIsKnownToBeGone() {
    keepFor(Duration.ofHours(1));
    operator.join();
    trade(100);
    Host lost = world.host(cluster.map().lanes().getFirst().primary().node());
    lost.losePower();
    trade(100);
    run(20_000);
    operator.await(new OperatorRequest.Drain(lost.id(), false));
    assertThat(world.runUntil(() -> cluster.map().member(lost.id()) == null, Duration.ofMinutes(1)))
        .isTrue();
    run(2000);

    for (int second = 0; !waits().isEmpty(); second++) {
      assertThat(second).as("seconds of %s", waits()).isLessThan(120);
      run(1000);
    }

    assertWholeWithoutAnyOneNode();
  }

  private List<ControllerStatus.Wait> waits() {
    return ((ControllerStatus) operator.await(new OperatorRequest.GetStatus()).orElseThrow())
        .waits();
  }

  @Test
  void noneIsMadeWhileBothAreThere() {
    // One node may have heard an entry later than the other that events are to be kept.
    List<String> first = keptPaths();
    keepFor(Duration.ofHours(1));
    trade(100);
    run(15 * 60_000);

    assertThat(keptPaths()).filteredOn(path -> !first.contains(path)).doesNotHaveDuplicates();
  }

  @Test
  void aNodeThatIsSlowToStartDeletesNothing() {
    trade(30);
    List<String> before = keptPaths();
    Host host = world.host(cluster.map().log(0).primary().node());
    host.kill();
    host.disk().setSyncTime(Duration.ofSeconds(6));
    cluster.boot(host);
    run(30_000);
    assertThat(keptPaths()).containsAll(before);
  }

  @Test
  void aLowerAgeKeepsWhatIsYoungerThanThat() {
    keepFor(Duration.ofDays(2));
    trade(400);
    long wantedNs = world.trueTimeNs();
    keepFor(Duration.ofSeconds(10));
    run(5000);
    assertThat(backtest(0).getFirst().fromNs())
        .isLessThan(wantedNs - Duration.ofSeconds(5).toNanos());
    run(30_000);
    assertThat(backtest(0).getFirst().fromNs()).isGreaterThan(wantedNs);
  }

  private void assertWholeWithoutAnyOneNode() {
    for (Member other : cluster.map().members()) {
      found.clear();
      assertThat(backtest(0, other.id())).as("without node %d", other.id()).hasSize(1);
      assertThat(violated(found)).hasSize(bills / 10).isEqualTo(violated(subscriber.verdicts()));
    }
  }

  @Test
  void theOtherCopyStandsInForADamagedOne() {
    trade(200);
    run(5000);
    for (int i = 0; i < 20; i++) {
      assertThat(cluster.hosts().getFirst().disk().flipBit(KeptEventsTest::isKept)).isPresent();
    }

    assertThat(backtest(0)).hasSize(1);
    assertThat(violated(found)).hasSize(bills / 10).isEqualTo(violated(subscriber.verdicts()));
  }

  @Test
  void eventsGiveWayToAFullDiskWhileAlertsGoOn() {
    trade(100);
    setCapacity(900L << 20);
    trade(100);
    run(3000);

    assertThat(keptPaths()).isEmpty();
    assertThat(violated(subscriber.verdicts())).hasSize(bills / 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept/", "kept/0-", "kept/1-"})
  void aHoleInBothCopiesIsSkippedAndMakesNoFalseViolation(String lanes) {
    tradeWithAHole(lanes);

    List<Playback.Stretch> played = backtest(0);
    assertThat(played).hasSizeGreaterThan(1);
    assertThat(emittedNs)
        .filteredOn(timeNs ->
            played.stream().anyMatch(each -> each.fromNs() <= timeNs && timeNs <= each.untilNs()))
        .hasSize((int) eventsPlayed);
    List<String> stored = violated(subscriber.verdicts());
    assertThat(violated(found))
        .isSubsetOf(stored)
        .contains("b0", "b350")
        .hasSizeLessThan(stored.size());
  }

  @Test
  void norIsAFailureFromBeforeItTakenForOneThatNobodyHasReported() {
    tried +=
        """
        rule once per bill { state fresh { on bill if note == "odd" fail "odd" -> spent } state spent {} }
        rule always per bill { state any { on bill if note == "odd" fail "odd" } }
        """;
    shop.emit("bill", Map.of("bill", "twice", "note", "odd"));
    tradeWithAHole("kept/");
    shop.emit("bill", Map.of("bill", "twice", "note", "odd"));
    run(5000);

    assertThat(backtest(0)).hasSizeGreaterThan(1);
    assertThat(found)
        .filteredOn(each -> each.message().equals("odd"))
        .extracting(each -> each.rule().name() + (each.suspect() ? " suspect" : " violation"))
        .containsExactlyInAnyOrder(
            "once violation", "once suspect", "always violation", "always violation");
  }

  private void tradeWithAHole(String lanes) {
    trade(100);
    List<String> before = keptPaths();
    trade(60);
    List<String> middle =
        keptPaths().stream()
            .filter(path -> path.startsWith(lanes) && !before.contains(path))
            .toList();
    trade(200);
    run(5000);
    for (Host host : cluster.hosts()) {
      middle.forEach(path -> host.disk().flipBit(path::equals));
    }
  }

  @Test
  void oldEventsAreDeletedAndAllOnceNoneAreWanted() {
    keepFor(Duration.ofSeconds(10));
    trade(400);
    long wantedNs = world.trueTimeNs() - Duration.ofSeconds(10).toNanos();
    assertThat(backtest(0).getFirst().fromNs())
        .isBetween(wantedNs - Duration.ofSeconds(10).toNanos(), wantedNs);

    assertThat(operator.await(OperatorRequest.SetValue.of(EventRetention.AGE_KEY, null)))
        .isPresent();
    run(5000);
    assertThat(keptPaths()).isEmpty();
  }

  @Test
  void aSilenceThatBeganBeforeTheStartStillMakesSuspects() {
    connect("bank", "pay").host().pause();
    run(50_000);
    long sinceNs = world.trueTimeNs();
    run(5000);
    trade(1);
    run(5000);

    backtest(sinceNs);
    assertThat(violated(found)).isEmpty();
    assertThat(found).anyMatch(Verdict::suspect);
  }

  @Test
  void soDoesASampledFeedWhoseGapWasLoggedBeforeTheStart() {
    Application desk = connect("desk", "hold");
    long endNs = shop.clusterTimeNs() + Duration.ofMinutes(10).toNanos();
    long sinceNs = world.trueTimeNs() + Duration.ofSeconds(40).toNanos();
    for (int second = 0; second < 55; second++) {
      operator.ask(
          PostDesk.address(0), SampledFeedTest.batch(shop.clusterTimeNs(), endNs), _ -> {});
      run(1000);
      if (second == 48) {
        desk.emit("hold", Map.of("case", "sampled"));
      }
    }

    backtest(sinceNs);
    assertThat(violated(found)).isEmpty();
    assertThat(found).anyMatch(Verdict::suspect);
  }

  @Test
  void aNewcomersLateEventWithdrawsAViolationThoughItComesAfterTheEnd() {
    Application bank =
        new Application(
            cluster, "bank", List.of(RuleSet.compile(RULES).event("pay")), 1 << 20, 100);
    world.network().isolate(bank.host().id());
    trade(1);
    run(1000);
    bank.emit("pay", Map.of("bill", "b0"));
    run(3000);
    untilNs = world.trueTimeNs();
    // Reading stops a megabyte late in any case.
    for (int i = 0; i < 3000; i++) {
      shop.emit("bill", Map.of("bill", "later" + i, "note", "x".repeat(1000)));
      run(2);
    }
    world.network().healAll();
    run(10_000);

    backtest(0);
    Verdict violation = found.stream().filter(Verdict::isViolation).findFirst().orElseThrow();
    assertThat(found)
        .anyMatch(each -> violation.id().equals(each.withdraws()))
        .allMatch(each -> each.timeNs() <= untilNs);
  }

  @Test
  void aFieldThatWasAddedLaterAndThatNoRuleReadsSpoilsNoEvent() {
    trade(20);
    run(4000);
    tried = RULES.replace("note: text", "note: text, channel: text");
    addedNs = Map.of("channel", world.trueTimeNs());

    backtest(0);
    assertThat(violated(found)).containsExactly("b0", "b10");
  }

  @Test
  void aDismissalOfAllGapsLeavesTheOpeningOne() {
    tried += "rule billed per bill { expect pay only after bill within 1h }";
    shop.emit("bill", Map.of("bill", "early", "note", ""));
    run(10_000);
    long sinceNs = world.trueTimeNs();
    run(2000);
    for (LogChain lane : cluster.map().lanes()) {
      assertThat(
              operator.await(
                  lane.primary(), new LaneMessage.Dismiss(Gap.ALL), Duration.ofSeconds(3)))
          .isPresent();
    }
    run(2000);
    shop.emit("pay", Map.of("bill", "early"));
    run(3000);

    backtest(sinceNs);
    assertThat(violated(found)).isEmpty();
    assertThat(found).anyMatch(Verdict::suspect);
  }

  /** Every tenth bill is not paid. */
  private void trade(int count) {
    for (int i = 0; i < count; i++, bills++) {
      shop.emit("bill", Map.of("bill", "b" + bills, "note", "due"));
      emittedNs.add(shop.clusterTimeNs());
      run(100);
      if (bills % 10 != 0) {
        shop.emit("pay", Map.of("bill", "b" + bills));
        emittedNs.add(shop.clusterTimeNs());
      }
    }
  }

  private List<Playback.Stretch> backtest(long sinceNs) {
    return backtest(sinceNs, -1);
  }

  private List<Playback.Stretch> backtest(long sinceNs, int withoutNode) {
    List<KeptFile> files = new ArrayList<>();
    long nowNs = world.trueTimeNs();
    cluster.map().members().stream()
        .filter(node -> node.id() != withoutNode && node.id() != away)
        .forEach(node ->
            files.addAll(((EventKeeper.Holdings) ask(node.id(), new EventKeeper.Query())).files()));
    List<Integer> lanes = cluster.map().lanes().stream().map(LogChain::id).toList();
    Map<String, Declared> declared = Map.of("bill", new Declared(0, addedNs));
    KeptCatalog catalog = new KeptCatalog(nowNs, lanes, files, 0, List.of(), Map.of(), declared, 0);
    Playback.Pages pages =
        (file, at) -> ((EventKeeper.Page) ask(file.node(), new EventKeeper.Read(file, at))).bytes();
    Playback playback = new Playback(catalog, pages, null);
    List<Playback.Stretch> played =
        playback.play(
            sinceNs,
            Math.min(untilNs, nowNs),
            _ -> false,
            List.of(new Backtest(RuleSet.compile(tried), found::add)));
    eventsPlayed = playback.events();
    return played;
  }

  private Message ask(int node, Message question) {
    return operator.await(EventKeeper.address(node), question, Duration.ofSeconds(3)).orElseThrow();
  }

  private static List<String> violated(List<Verdict> verdicts) {
    return verdicts.stream()
        .filter(Verdict::isViolation)
        .flatMap(each -> each.binding().values().stream())
        .sorted()
        .toList();
  }

  private void keepFor(Duration age) {
    EventRetention.of(cluster.map().settings())
        .beforeChangeAt(world.trueTimeNs())
        .forEach(
            (key, value) -> operator.await(OperatorRequest.SetValue.of(key, value.toString())));
    assertThat(
            operator.await(
                OperatorRequest.SetValue.of(EventRetention.AGE_KEY, Long.toString(age.toNanos()))))
        .isPresent();
  }

  private void setCapacity(long bytes) {
    cluster.hosts().forEach(host -> host.disk().setCapacity(bytes));
  }

  private List<String> keptPaths() {
    return cluster.hosts().stream()
        .flatMap(host -> host.disk().paths().stream())
        .filter(KeptEventsTest::isKept)
        .toList();
  }

  private static boolean isKept(String path) {
    return path.startsWith("kept/");
  }
}
