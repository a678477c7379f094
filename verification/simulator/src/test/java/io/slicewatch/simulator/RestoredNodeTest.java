package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One holder of a lane is lost, and the other goes on from an old snapshot of its disk. */
class RestoredNodeTest extends ClusterScenario {
  private static final String RULES =
      """
      event open(case: key)
      event shut(case: key)
      event hold(case: key)
      event capture(case: key)
      event bad(case: key)
      event pay(case: key)
      rule single per case { expect pay at most once in any 1h }
      rule opened per case { expect shut only after open within 1h }
      rule settled per case {
        state start { on hold -> held }
        state held { on capture -> done
                     after 10s fail "not captured" -> done }
      }
      rule good per case { state start { on bad fail "bad" } }
      """;
  private static final int CASES = 60;
  private static final int SOURCES = 10;

  private final Operator operator = new Operator(cluster);
  private final Application source;
  private Host restored;
  private Host lost;

  RestoredNodeTest() {
    super(new Shape(3, 3, 2, 6, 1L << 30, Duration.ofSeconds(30)), RULES);
    run(10_000);
    source = connect("source", "open", "shut", "hold", "capture", "bad", "pay");
    List<Integer> holders = cluster.map().log(0).open().holders();
    restored = world.host(holders.getFirst());
    lost = world.host(holders.getLast());
  }

  @BeforeEach
  void emitTheFirstEvents() {
    emit("open", "early");
  }

  @Test
  void aShardThatLostBothCopiesGoesOnWithAGap() {
    loseAndRestore(() -> {});
    vouch();

    emit("shut", "early");
    emit("shut", "between");
    emit("bad", "new");
    emit("hold", "new");
    run(20_000);

    assertThat(violations()).containsExactlyInAnyOrderElementsOf(each("good new", "settled new"));
    assertThat(subscriber.verdicts()).anyMatch(v -> v.binding().isEmpty() && isForgotten(v));
    assertThat(subscriber.verdicts()).anyMatch(v -> v.suspect() && isForgotten(v));
    assertTwinsRunAndAgree();
  }

  @Test
  void deadlinesThatPassedInTheOutageAreNoViolations() {
    loseAndRestore(() -> emit("hold", "last"));
    emit("capture", "last");
    run(15_000);
    vouch();

    assertThat(violations()).isEmpty();
  }

  @Test
  void aGapThatWasOpenStillCounts() {
    connect("silent", "capture").losePower(true);
    run(40_000);
    loseAndRestore(() -> {});
    vouch();

    emit("hold", "new");
    run(20_000);

    assertThat(violations()).isEmpty();
    assertThat(subscriber.verdicts())
        .filteredOn(v -> v.suspect() && v.rule().name().equals("settled"))
        .hasSize(CASES);
  }

  @Test
  void soDoesTheGapOfASampledFeed() {
    long untilNs = source.clusterTimeNs() + Duration.ofMinutes(10).toNanos();
    relayEverySecond(untilNs);
    loseAndRestore(() -> {});
    vouch();

    emit("hold", "new");
    emit("bad", "new");
    run(20_000);

    assertThat(violations()).containsExactlyInAnyOrderElementsOf(each("good new"));
    assertThat(subscriber.verdicts())
        .filteredOn(v -> v.suspect() && v.rule().name().equals("settled"))
        .hasSize(CASES);
  }

  private void relayEverySecond(long untilNs) {
    operator.ask(
        PostDesk.address(restored.id()),
        SampledFeedTest.batch(source.clusterTimeNs(), untilNs),
        _ -> {});
    world.schedule(Duration.ofSeconds(1).toNanos(), () -> relayEverySecond(untilNs));
  }

  @Test
  void mergedShardsKeepTheGapAndALaterDismissalEndsIt() {
    loseAndRestore(() -> {});
    vouch();
    for (int i = 0; i < 8; i++) {
      operator.await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.MERGE_SHARDS, i));
      run(10_000);
    }
    emit("shut", "early");
    run(5_000);
    assertThat(violations()).isEmpty();

    dismissAll();
    emit("shut", "never");
    run(20_000);

    assertThat(violations()).containsAll(each("opened never")).noneMatch(v -> v.contains("early"));
    assertTwinsRunAndAgree();
  }

  @Test
  void twinsThatHadDifferentEventsComeToAgree() {
    loseAndRestore(() -> {
      // Copies hold these events unapplied while it is overdue, so no snapshot of theirs has them.
      connect("overdue", "shut").losePower(true);
      emit("open", "last");
    });
    vouch();

    assertTwinsRunAndAgree();
  }

  @Test
  void violationsThatWereJudgedWithEveryEventAreNotWithdrawn() {
    chooseALaneAwayFromTheVerdictLog();
    FakeDisk.Image old = restored.disk().image();
    emit("hold", "true");
    run(15_000);
    assertThat(violations()).hasSize(CASES);
    restore(old);
    vouch();

    assertThat(subscriber.verdicts()).noneMatch(v -> v.withdraws() != null);
  }

  @Test
  void theMissingNodesReturnPutsNoLaterStepInDoubt() {
    holdSoonAfterAVouch();
    cluster.boot(lost);
    run(40_000);

    assertHoldsAreViolations();
  }

  @Test
  void laterStepsAreConclusiveWhileTheMissingNodeStaysAway() {
    holdSoonAfterAVouch();
    run(40_000);

    assertHoldsAreViolations();
  }

  @Test
  void aSilenceWhoseEndWasLostIsAGapAgain() {
    Application bank = connect("bank", "capture");
    chooseTheLaneOf("bank");
    bank.host().pause();
    run(40_000);
    FakeDisk.Image old = restored.disk().image();
    bank.host().resume();
    run(10_000);
    bank.losePower(true);
    restore(old);
    vouch();

    emit("hold", "new");
    run(20_000);

    assertThat(violations()).isEmpty();
  }

  @Test
  void aNewSourceIsNotTakenForOneThatTheLaneHasForgotten() {
    chooseALaneAwayFromTheVerdictLog();
    FakeDisk.Image old = restored.disk().image();
    List<Application> forgotten = connectMany("forgotten", "bad");
    forgotten.forEach(each ->
        IntStream.range(0, CASES).forEach(i -> each.emit("bad", Map.of("case", "old" + i))));
    run(2_000);
    forgotten.forEach(each -> each.losePower(true));
    restore(old);
    vouch();

    connectMany("new", "bad").forEach(each -> each.emit("bad", Map.of("case", "new")));
    run(40_000);

    assertThat(subscriber.violations())
        .filteredOn(v -> v.binding().containsValue("new"))
        .extracting(v -> ((Evidence.Event) v.evidence().getLast()).source())
        .hasSize(SOURCES)
        .allMatch(name -> name.startsWith("new"));
  }

  @Test
  void whatASourceKeptDuringTheWaitIsAcceptedAndJudged() {
    chooseTheLaneOf("source");
    FakeDisk.Image old = restored.disk().image();
    run(8_000);
    restore(old);
    emit("bad", "kept");
    run(15_000);
    vouch();

    assertThat(violations()).containsExactlyInAnyOrderElementsOf(each("good kept"));
  }

  @Test
  void anEventThatCopiesHeldAndItsSourceSendsAgainIsAppliedOnce() {
    chooseTheLaneOf("source");
    FakeDisk.Image old = restored.disk().image();
    Application overdue = connect("overdue", "pay");
    overdue.host().pause();
    run(2_000);
    Runnable undo = world.network().delayOneWay(source.host().id(), false, Duration.ofSeconds(4));
    emit("pay", "once");
    world.network().resetConnectionsOf(source.host());
    restore(old);
    undo.run();
    overdue.host().resume();
    vouch();

    assertThat(violations()).isEmpty();
    emit("pay", "once");
    run(5_000);
    assertThat(violations()).containsExactlyInAnyOrderElementsOf(each("single once"));
  }

  /** Enough that each lane has some. */
  private List<Application> connectMany(String prefix, String type) {
    return IntStream.range(0, SOURCES).mapToObj(i -> connect(prefix + i, type)).toList();
  }

  private void holdSoonAfterAVouch() {
    chooseALaneAwayFromTheVerdictLog();
    FakeDisk.Image old = restored.disk().image();
    run(5_000);
    restore(old);
    operator.await(new OperatorRequest.Vouch(restored.id(), true));
    run(8_000);
    emit("hold", "new");
  }

  private void assertHoldsAreViolations() {
    assertThat(subscriber.verdicts())
        .noneMatch(v -> v.suspect() && v.rule().name().equals("settled"));
    assertThat(violations()).containsExactlyInAnyOrderElementsOf(each("settled new"));
  }

  private void chooseALaneAwayFromTheVerdictLog() {
    List<Integer> avoided = cluster.map().log(LogChain.VERDICTS).open().holders();
    List<Integer> holders =
        cluster.map().logs().stream()
            .map(log -> log.open().holders())
            .filter(pair -> !pair.containsAll(avoided))
            .findFirst()
            .orElseThrow();
    restored = world.host(holders.getFirst());
    lost = world.host(holders.getLast());
  }

  private void chooseTheLaneOf(String source) {
    for (LogChain lane : cluster.map().lanes()) {
      LaneStatus status =
          (LaneStatus)
              operator
                  .await(lane.primary(), new LaneMessage.Query(true), Duration.ofSeconds(1))
                  .orElseThrow();
      if (status.sources().stream().anyMatch(each -> each.name().equals(source))) {
        restored = world.host(lane.open().holders().getFirst());
        lost = world.host(lane.open().holders().getLast());
      }
    }
  }

  private void loseAndRestore(Runnable last) {
    FakeDisk.Image old = restored.disk().image();
    emit("open", "between");
    run(300_000);
    last.run();
    restore(old);
  }

  private void restore(FakeDisk.Image old) {
    lost.losePower();
    restored.losePower();
    restored.disk().restore(old);
    cluster.boot(restored);
    run(5_000);
  }

  private void vouch() {
    for (int i = 0; i < 2; i++) {
      operator.await(new OperatorRequest.Vouch(restored.id(), true));
      run(25_000);
    }
    run(30_000);
  }

  private void dismissAll() {
    Address primary = cluster.map().log(0).primary();
    assertThat(operator.await(primary, new LaneMessage.Dismiss(Gap.ALL), Duration.ofSeconds(5)))
        .isPresent();
    run(1_000);
  }

  private void emit(String type, String prefix) {
    IntStream.range(0, CASES).forEach(i -> source.emit(type, Map.of("case", prefix + i)));
    run(1_000);
  }

  private static List<String> each(String... prefixes) {
    return IntStream.range(0, CASES * prefixes.length)
        .mapToObj(i -> prefixes[i / CASES] + i % CASES)
        .toList();
  }

  private List<String> violations() {
    return subscriber.violations().stream()
        .map(v -> v.rule().name() + " " + v.binding().get("case"))
        .toList();
  }

  private static boolean isForgotten(Verdict verdict) {
    return verdict.gaps().stream().anyMatch(gap -> gap.cause().equals("forgotten"));
  }

  private void assertTwinsRunAndAgree() {
    dismissAll();
    run(30_000);
    for (ShardCopy copy : cluster.map().shards()) {
      Address address = Address.shard(copy.node(), copy.id());
      ShardStatus status =
          (ShardStatus)
              operator.await(address, new ShardStatus.Query(), Duration.ofSeconds(1)).orElseThrow();
      assertThat(status.phase()).isEqualTo("running");
      assertThat(status.digestsCompared()).isPositive();
      assertThat(status.digestMismatches()).isZero();
    }
  }
}
