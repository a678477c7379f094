package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.simulator.cluster.FakePort;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trouble at one node, which has lately had posts without times or has not. */
class PostLeasesTest extends LeaseScenario {
  @ParameterizedTest
  @CsvSource({"true, 200", "true, 1000", "true, 8000", "false, 500", "false, 1000", "false, 8000"})
  void aRetryAfterALossOfPowerIsNotBlamed(boolean hasLease, int patienceMs) {
    post(hasLease ? troubled : healthy, "hold", "a");
    run(4900);
    world.host(troubled).losePower();
    run(patienceMs);
    post(healthy, "capture", "a");
    run(3000);
    cluster.boot(world.host(troubled));

    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.verdicts()).noneMatch(each -> each.withdraws() != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsAPostThatIsCutOffWithItsNode(boolean hasLease) {
    turnAwayACaptureBehindACut(hasLease);
    run(120_000);
    world.network().healAll();
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.verdicts()).noneMatch(each -> each.withdraws() != null);
  }

  @Test
  void aHolderThatReturnsAfterADismissalStillWithdrawsWhatItKeptOut() {
    turnAwayACaptureBehindACut(true);
    run(10_000);
    dismissAll();
    run(15_000);
    assertThat(standing()).containsExactly("a");
    world.network().healAll();

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void soDoesANodeWithoutALeaseThatRestartedWhileItWasCutOff() {
    turnAwayACaptureBehindACut(false);
    run(10_000);
    restartTroubled();
    run(30_000);
    world.network().healAll();
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  /** The gap ends within the time for retries after the node's return. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orOneThatLostPowerJustAfterItsAnswerOrBeforeIt(boolean hasAnswered) {
    cluster.openPorts();
    if (hasAnswered) {
      turnAwayACaptureBehindACut(false);
    } else {
      post(healthy, "hold", "a");
      run(1500);
      world.network().isolate(troubled);
      offerCapture();
      run(1000);
    }
    world.host(troubled).losePower();
    run(60_000);
    assertThat(subscriber.violations()).isEmpty();
    long endNs = world.trueTimeNs() + Duration.ofSeconds(20).toNanos();
    cluster.boot(world.host(troubled));
    world.network().healAll();

    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.verdicts())
        .flatMap(Verdict::gaps)
        .isNotEmpty()
        .allMatch(gap -> gap.untilNs() < endNs);
  }

  @Test
  void orOneThatHadLongBeenDownWhenThePostCame() {
    loseANodeThatWasLongCutOffAndKeptACaptureOut();
    cluster.boot(world.host(troubled));
    world.network().healAll();

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void alsoIfItNeverReturns() {
    loseANodeThatWasLongCutOffAndKeptACaptureOut();

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.suspect() && each.binding().containsValue("a"));
  }

  private void loseANodeThatWasLongCutOffAndKeptACaptureOut() {
    cluster.openPorts();
    world.network().isolate(troubled);
    run(60_000);
    post(healthy, "hold", "a");
    run(1500);
    offerCapture();
    run(1000);
    world.host(troubled).losePower();
    run(60_000);
  }

  @Test
  void orOneThatTurnedThePostAwayInAProcessThatWasNeverReady() {
    cluster.openPorts();
    world.network().isolate(troubled);
    restartTroubled();
    run(30_000);
    post(healthy, "hold", "a");
    run(1500);
    List<Message> answers = offerCapture();
    run(10_000);
    assertThat(answers).containsExactly(new FakePort.Unavailable());
    restartTroubled();
    world.network().healAll();

    assertOnlyAPlantedViolationStands();
  }

  /**
   * The wall clock is set before that process, after it, or both. The gap must still hold the post,
   * and spare a violation from before the node stopped.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 0, 60",
    "false, 0, -60",
    "false, 8, 0",
    "false, -60, 0",
    "true, 0, 60",
    "true, 0, -8",
    "true, 8, 8",
    "true, -60, 60",
    "true, 600, 0"
  })
  void whateverIsDoneToItsWallClock(boolean losesPower, int wrongThenS, int wrongLaterS) {
    cluster.openPorts();
    post(healthy, "hold", "earlier");
    run(10_000);
    world.network().isolate(troubled);
    restartTroubled(losesPower, wrongThenS);
    run(30_000);
    post(healthy, "hold", "a");
    run(1500);
    offerCapture();
    run(10_000);
    restartTroubled(losesPower, wrongLaterS);
    world.network().healAll();
    plant();

    assertThat(standing()).containsExactly("earlier", "planted");
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, -8, -3, 3, 8, 20})
  void aWallClockThatIsWrongForOnlyThatBootDoesNotMoveTheGap(int wrongS) {
    whateverIsDoneToItsWallClock(true, wrongS, 0);
  }

  @Test
  void norDoesItOnANodeThatNeverHadTheTime() {
    turnAPostAwayOnAnEmptyDiskAndReboot();
    plant();

    assertThat(standing()).containsExactly("planted");
  }

  @Test
  void butItLeavesAViolationFromBeforeItsDiskWasEmptied() {
    plant();
    turnAPostAwayOnAnEmptyDiskAndReboot();
    run(45_000);

    assertThat(standing()).containsExactly("planted");
  }

  /** Its end made no gap, and the primary that saw it has gone too. */
  @Test
  void orFromBeforeItWasSeenToEnd() {
    plant();
    world.host(troubled).kill();
    run(10_000);
    restartFirstLanesPrimary();
    run(30_000);
    turnAPostAwayOnAnEmptyDiskAndReboot();
    run(45_000);

    assertThat(standing()).containsExactly("planted");
  }

  private void restartFirstLanesPrimary() {
    var primary = world.host(cluster.map().log(0).primary().node());
    primary.kill();
    cluster.boot(primary);
  }

  private void turnAPostAwayOnAnEmptyDiskAndReboot() {
    cluster.openPorts();
    world.network().isolate(troubled);
    world.host(troubled).losePower();
    world.host(troubled).disk().restore(FakeDisk.Image.EMPTY);
    world.host(troubled).setWallError(Duration.ofMinutes(10));
    cluster.boot(world.host(troubled));
    run(60_000);
    post(healthy, "hold", "a");
    run(1500);
    offerCapture();
    run(10_000);
    restartTroubled(true, 0);
    world.network().healAll();
  }

  /** One node turns a post away 30 s into an outage, of which the cluster's guess loses most. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGuessOfTheTimeDoesNotMoveThatGapToBeforeTheOutage(boolean restartsAgain) {
    cluster.openPorts();
    post(healthy, "hold", "earlier");
    run(10_000);
    cluster.hosts().forEach(host -> host.losePower());
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMinutes(-10)));
    run(30_000);
    cluster.boot(world.host(troubled));
    offerCapture();
    run(20_000);
    if (restartsAgain) {
      restartTroubled();
    }
    cluster.hosts().stream().filter(host -> !host.running()).forEach(cluster::boot);
    plant();

    assertThat(standing()).containsExactly("earlier", "planted");
  }

  @Test
  void aStretchThatTheLanesHaveLoggedIsNotToldAgainAfterARestart() {
    turnAwayACaptureBehindACut(false);
    world.network().healAll();
    run(40_000);
    List<Message> sent = new ArrayList<>();
    world.network().addObserver((_, _, message) -> sent.add(message));
    restartTroubled();
    run(10_000);

    assertThat(sent).noneMatch(PostDesk.Logged.class::isInstance);
  }

  private void restartTroubled() {
    world.host(troubled).kill();
    cluster.boot(world.host(troubled));
  }

  private void restartTroubled(boolean losesPower, int wallErrorS) {
    if (losesPower) {
      world.host(troubled).losePower();
    } else {
      world.host(troubled).kill();
    }
    world.host(troubled).setWallError(Duration.ofSeconds(wallErrorS));
    cluster.boot(world.host(troubled));
  }

  private List<Message> offerCapture() {
    List<Message> answers = new ArrayList<>();
    Post capture = new Posted(RULES).event("shop", "capture", "a").unnumbered();
    cluster.port(world.host(troubled)).accept(capture, Poster.PLAIN, answers::add);
    return answers;
  }

  private void turnAwayACaptureBehindACut(boolean hasLease) {
    post(hasLease ? troubled : healthy, "hold", "a");
    run(1500);
    world.network().isolate(troubled);
    run(300);
    assertThat(submit(troubled, "capture", "a", 0)).isInstanceOf(PostDesk.Unanswered.class);
  }

  private void dismissAll() {
    cluster
        .map()
        .lanes()
        .forEach(lane -> operator.ask(lane.primary(), new LaneMessage.Dismiss(Gap.ALL), _ -> {}));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aLostNodesGapOutlivesFailoversUntilItIsDrainedOrDismissed(
      boolean hasLease, boolean isDrained) {
    post(hasLease ? troubled : healthy, "charge", "second");
    run(1000);
    world.host(troubled).losePower();
    run(30_000);
    restartFirstLanesPrimary();
    run(90_000);
    post(healthy, "hold", "a");
    run(7000);
    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(each -> each.binding().containsValue("a"));

    if (isDrained) {
      operator.await(new OperatorRequest.Drain(troubled, false));
    } else {
      dismissAll();
    }
    run(5000);
    restartFirstLanesPrimary();
    plant();
    assertThat(standing()).isEqualTo(isDrained ? List.of("planted") : List.of("a", "planted"));
  }

  @Test
  void aDrainOfARunningHolderIsNoGap() {
    post(troubled, "charge", "second");
    run(8000);
    operator.await(new OperatorRequest.Drain(troubled, false));
    assertThat(world.runUntil(() -> cluster.map().member(troubled) == null, Duration.ofMinutes(2)))
        .isTrue();
    postHolds(0, 20);
    run(7000);

    assertThat(standing()).hasSize(20);
  }

  /** The capture may be waiting in that node, so the failure is a suspect. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLossOfANodeWithoutALeaseIsAGapUntilItReturns(boolean onceHadOne) {
    post(onceHadOne ? troubled : healthy, "charge", "second");
    run(onceHadOne ? 602_000 : 2000);
    post(healthy, "hold", "a");
    run(4000);
    world.host(troubled).losePower();
    run(7000);

    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.suspect() && each.binding().containsValue("a"));
    cluster.boot(world.host(troubled));
    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.violations()).hasSize(1);
  }

  @Test
  void theFirstPostInTenMinutesIsNotBlamedForAPausedNode() {
    var shop = connect("till", "hold");
    run(602_000);
    shop.emit("hold", Map.of("id", "a"));
    run(4000);
    world.host(troubled).pause();
    run(4000);
    world.host(troubled).resume();
    var _ = submit(troubled, "capture", "a", 4000);
    run(30_000);

    assertThat(subscriber.violations()).isEmpty();
  }

  /** The capture waits at a node that never answers, and is sent again long after its deadline. */
  @ParameterizedTest
  @ValueSource(strings = {"bystander", "primaries", "all"})
  void norForNodesThatAreLost(String victims) {
    var shop = connect("till", "hold");
    run(602_000);
    shop.emit("hold", Map.of("id", "a"));
    run(4000);
    var lost =
        switch (victims) {
          case "bystander" -> List.of(world.host(troubled));
          case "primaries" ->
              cluster.map().lanes().stream()
                  .map(lane -> world.host(lane.primary().node()))
                  .distinct()
                  .toList();
          default -> cluster.hosts();
        };
    lost.forEach(host -> host.losePower());
    run(10_000);
    lost.forEach(cluster::boot);
    run(10_000);
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.violations()).hasSize(1);
  }

  @Test
  void aPostThatReachesItsLaneAMinuteLateIsAGapOnlyAroundItsArrival() {
    post(healthy, "hold", "a");
    run(1000);
    long arrivedNs = world.trueTimeNs();
    run(60_000);
    Post capture =
        new Posted(RULES).event("shop", "capture", "a").as(Post.Numbering.NODE, 9, 0, null);
    Post late =
        new Post(
            capture.schemas(),
            capture.parts(),
            capture.values(),
            new Post.Arrival(arrivedNs, arrivedNs, 0),
            null,
            null,
            null);
    var forward = new PostDesk.Forward(1, late, false, Integer.MAX_VALUE);
    operator.ask(cluster.map().log(0).primary(), forward, _ -> {});
    run(1000);
    post(healthy, "hold", "planted");
    run(7000);

    assertThat(standing()).containsExactly("planted");
  }

  /** The post that it held is never sent again, and rules stand still past the time for retries. */
  @ParameterizedTest
  @CsvSource({"0, false", "25000, false", "0, true"})
  void aHoldersRestartIsAGapHoweverLongRulesWait(int stragglesMs, boolean allRestart) {
    var straggler = connect("straggler", "hold", "capture", "charge");
    post(troubled, "hold", "a");
    run(1000);
    world.network().isolate(straggler.host().id());
    run(1000);
    var restarting = allRestart ? cluster.hosts() : List.of(world.host(troubled));
    restarting.forEach(host -> host.kill());
    restarting.forEach(cluster::boot);
    run(stragglesMs);
    world.network().healAll();

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void noAcceptedPostIsCalledLateAroundTheEndOfAGap() {
    post(troubled, "charge", "second");
    world.host(troubled).pause();
    run(2000);
    world.host(troubled).resume();
    for (int i = 0; i < 80; i++) {
      assertThat(submit(healthy, "hold", "k" + i, 700)).isInstanceOf(Post.Taken.class);
      run(100);
    }
    plant();

    assertThat(subscriber.verdicts())
        .flatMap(Verdict::gaps)
        .allMatch(gap -> gap.cause().equals("delayed"));
    assertThat(standing()).contains("planted");
  }

  @Test
  void aRetryWithoutAKeyAfterA503IsNoViolation() {
    world
        .network()
        .setFilter((_, to, message) ->
            to.equals(PostDesk.address(troubled)) && !(message instanceof PostDesk.Ask));
    assertThat(submit(troubled, "charge", "a", 0)).isInstanceOf(PostDesk.Unanswered.class);
    world.network().setFilter((_, _, _) -> false);
    post(healthy, "charge", "a");

    assertOnlyAPlantedViolationStands();
  }

  /** The first try is older than the node's last word, and so than the gap. */
  @Test
  void norIsOneWhoseAnswerWasLostWithItsNode() {
    post(troubled, "charge", "a");
    run(1000);
    world.host(troubled).losePower();
    run(2000);
    post(healthy, "charge", "a");
    cluster.boot(world.host(troubled));
    run(50_000);
    post(healthy, "charge", "planted");
    post(healthy, "charge", "planted");
    run(2000);

    assertThat(standing()).containsExactly("planted");
  }

  /**
   * It may be a suspect instead, but whoever is paged for it should not then be told to forget it.
   */
  @Test
  void aTrueViolationIsNotWithdrawnWhenANodeWithoutALeaseFails() {
    post(healthy, "hold", "a");
    run(4900);
    world.host(troubled).kill();
    run(2500);
    post(healthy, "charge", "other");
    cluster.boot(world.host(troubled));
    run(45_000);

    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.binding().containsValue("a"))
        .noneMatch(each -> each.withdraws() != null);
  }

  /** The charge may be a retry, but is no evidence that any capture was held up. */
  @Test
  void norForAPostOfAnotherTypeJustAfterItsSilence() {
    missADeadlineInAShortSilence();
    post(healthy, "charge", "other");
    run(5000);

    assertThat(standing()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butARetryThatComesThenWithdrawsWhatItAverts(boolean followsAnotherType) {
    missADeadlineInAShortSilence();
    if (followsAnotherType) {
      post(healthy, "charge", "other");
      run(400);
    }
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  /** The client retries promptly, and then works off a backlog of charges before its capture. */
  @ParameterizedTest
  @ValueSource(ints = {20, 60, 140, 600})
  void soDoesAPostOfAnotherTypeThatWasQueuedBehindIt(int charges) {
    missADeadlineInAShortSilence();
    postCharges(charges);
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void butNotOneThatComesWellAfterThatBacklog(int charges) {
    missADeadlineInAShortSilence();
    postCharges(charges);
    run(10_000);
    post(healthy, "capture", "a");
    run(5000);

    assertThat(standing()).containsExactly("a");
  }

  private void postCharges(int count) {
    for (int i = 0; i < count; i++) {
      post(healthy, "charge", "c" + i);
      run(100);
    }
  }

  /** Until the second capture comes, the cluster sees just what it does in the next test. */
  @Test
  void aRetryStandsForLaterPostsOfItsTypeHoweverLongTheirClientKeepsThem() {
    missADeadlineInAShortSilence();
    post(healthy, "capture", "other");
    run(60_000);
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @Test
  @KnownBug("N951")
  void norForAPostOfAnotherKey() {
    missADeadlineInAShortSilence();
    post(healthy, "capture", "other");
    run(5000);

    assertThat(standing()).containsExactly("a");
  }

  private void missADeadlineInAShortSilence() {
    post(healthy, "hold", "a");
    run(4000);
    world.network().isolate(troubled);
    run(2000);
    world.network().healAll();
    assertThat(world.runUntil(() -> !standing().isEmpty(), Duration.ofSeconds(5))).isTrue();
  }

  /** A client may be waiting for it, so the failures since its last word are suspects at once. */
  @ParameterizedTest
  @ValueSource(ints = {0, 130, 270})
  void norWhenItFallsSilentWhilePostsAreComing(int phaseMs) {
    run(phaseMs);
    postHolds(0, 70);
    world.network().isolate(troubled);
    postHolds(70, 120);
    world.network().healAll();
    plant();

    assertThat(subscriber.verdicts()).noneMatch(each -> each.withdraws() != null);
    assertThat(standing()).contains("k0", "k10", "planted").doesNotContain("k30");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aPlannedRestartIsNoGap(boolean leadsALane, boolean hasLease) {
    int leader =
        cluster.map().lanes().stream()
            .map(lane -> lane.primary().node())
            .filter(node -> node != healthy)
            .findFirst()
            .orElseThrow();
    int node = leadsALane ? leader : troubled;
    if (hasLease) {
      post(node, "charge", "second");
    }
    postHolds(0, 70);
    List<Message> answers = new ArrayList<>();
    operator.ask(Address.agent(node), new OperatorRequest.HandOver(), answers::add);
    postHolds(70, 120);
    assertThat(answers).hasOnlyElementsOfType(OperatorReply.Done.class).isNotEmpty();
    // Its address goes with it, as a pod's does.
    world.host(node).losePower();
    postHolds(120, 200);
    cluster.boot(world.host(node));
    postHolds(200, 400);
    run(7000);

    assertThat(subscriber.verdicts()).hasSize(400).allMatch(Verdict::isViolation);
  }

  @Test
  void aNodeWithoutALeaseThatIsSeenToEndMakesNoGapThoughItsHostGoesLater() {
    world.host(troubled).kill();
    postHolds(0, 20);
    world.network().isolate(troubled);
    postHolds(20, 200);
    run(7000);

    assertThat(subscriber.verdicts()).hasSize(200).allMatch(Verdict::isViolation);
  }
}
