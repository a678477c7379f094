package io.slicewatch.simulator;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events posted without times, which the cluster's own troubles keep from arriving promptly. */
class DelayedPostsTest {
  private static final String RULES =
      """
      event hold(id: key)
      event capture(id: key)
      event other(id: key)
      rule settled per id {
        state start { on hold -> open  on capture fail "no hold" }
        state open  { on capture -> done  after 5s fail "not captured" -> done }
      }
      """;

  /** After an outage of every node, all rules wait this long for sources that began in it. */
  private static final int NEWCOMER_WAIT_S = 30;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);
  private boolean mayBeDelayed = true;
  private int sequence;

  DelayedPostsTest() {
    run(5);
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void withoutTroubleVerdictsAreExactAndOnTime() {
    settleOne();
    post("hold", "a");
    run(6);

    assertThat(verdicts()).containsExactly("a not captured");
  }

  /** Lanes no longer wait for that node, so it must not keep the post from another. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasLongBeenCutOffTurnsPostsAwayAtOnceUntilItIsBack(boolean ledTheLane) {
    settleOne();
    int node = ledTheLane ? cluster.map().log(0).primary().node() : bystander().id();
    world.network().isolate(node);
    run(40);

    assertThat(sendTo(node, "other", "a")).contains(new PostDesk.CutOff());

    world.network().healAll();
    run(5);
    assertThat(sendTo(node, "other", "a")).containsInstanceOf(Post.Taken.class);
  }

  @Test
  void butOneThatWasPausedPassesOnWhatItHeld() {
    settleOne();
    Host paused = bystander();
    paused.pause();
    run(40);
    paused.resume();

    assertThat(sendTo(paused.id(), "other", "a")).isNotEqualTo(Optional.of(new PostDesk.CutOff()));
  }

  @Test
  void aCaptureThatAnOutageDelaysMissesNoDeadline() {
    settleOne();
    post("hold", "a");
    outage();
    run(8);
    post("capture", "a");

    assertNoViolationUntilTheDoubtHasEnded();
  }

  @Test
  void norDoesTheFirstPostOfItsType() {
    post("hold", "a");
    outage();
    post("capture", "a");

    assertNoViolationUntilTheDoubtHasEnded();
  }

  @Test
  void norOneThatGetsBackpressure() {
    settleOne();
    post("hold", "a");
    cluster.hosts().forEach(host -> host.disk().setCapacity(100 << 20));
    for (int second = 0; second < 30; second++) {
      run(1);
      assertThat(send("capture", "a")).containsInstanceOf(Post.Busy.class);
    }
    cluster.hosts().forEach(host -> host.disk().setCapacity(100L << 30));
    run(3);
    post("capture", "a");

    assertNoViolationUntilTheDoubtHasEnded();
  }

  @Test
  void backpressureThatLastsDoesNotHoldTheFrontierForEver() {
    settleOne();
    cluster.hosts().forEach(host -> host.disk().setCapacity(100 << 20));
    for (int second = 0; second < 60; second++) {
      run(1);
      assertThat(send("hold", "a")).containsInstanceOf(Post.Busy.class);
    }

    LaneStatus lane =
        (LaneStatus)
            operator
                .await(
                    cluster.map().log(0).primary(),
                    new LaneMessage.Query(false),
                    Duration.ofSeconds(1))
                .orElseThrow();
    assertThat(Duration.ofNanos(lane.nowNs() - lane.frontier().leastNs()))
        .isLessThan(Duration.ofSeconds(1));
    assertThat(verdicts()).isNotEmpty().containsOnly("* delayed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOneThatIsStuckInAPausedNode(boolean hasLease) {
    settleOne();
    if (hasLease) {
      giveBystanderALease();
    }
    post("hold", "a");
    world.runFor(Duration.ofMillis(4_900));
    bystander().pause();
    run(10);
    post("capture", "a");
    // The gap lasts for as long as the node is away.
    run(60);
    cluster.hosts().forEach(Host::resume);

    assertNoViolationUntilTheDoubtHasEnded();
  }

  @Test
  void aDelayedHoldMayHaveComeBeforeItsCapture() {
    settleOne();
    outage();
    post("capture", "a");
    post("hold", "a");

    assertNoViolationUntilTheDoubtHasEnded();
  }

  @Test
  void dismissingTheGapReportsWhatItHeldBack() {
    assertDismissalReportsWhatWasHeldBack(this::powerCut);
  }

  @Test
  void alsoIfAnEmitterRanThroughTheOutage() {
    assertDismissalReportsWhatWasHeldBack(this::outage);
  }

  private void assertDismissalReportsWhatWasHeldBack(Runnable outage) {
    settleOne();
    post("hold", "a");
    outage.run();
    post("capture", "a");
    run(30);

    cluster
        .map()
        .lanes()
        .forEach(lane -> operator.ask(lane.primary(), new LaneMessage.Dismiss(Gap.ALL), _ -> {}));
    run(2);

    assertThat(verdicts()).contains("a not captured", "a no hold");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aDismissedGapDoesNotStandForTheNextFault(boolean dismissesAll, boolean hasLease) {
    dismissTheGapOfARestart(dismissesAll);
    if (hasLease) {
      giveBystanderALease();
    }
    post("hold", "a");
    run(4);
    Host node = bystander();
    long arrivedNs = node.monotonicNs();
    node.pause();
    run(3);
    node.resume();
    Post capture =
        new Posted(RuleSet.compile(RULES)).event("client", "capture", "a").numbered(sequence);
    operator.await(
        PostDesk.address(node.id()),
        new PostDesk.Submit(capture, false, false, arrivedNs, node.monotonicNs()),
        Duration.ofSeconds(1));
    run(40);

    assertThat(verdicts()).contains("a delayed").allMatch(verdict -> verdict.endsWith("delayed"));
  }

  @Test
  void withNoNextFaultVerdictsAreExactOnceAllIsDismissed() {
    dismissTheGapOfARestart(true);
    post("capture", "a");
    run(2);

    assertThat(verdicts()).contains("a no hold");
  }

  private void dismissTheGapOfARestart(boolean dismissesAll) {
    settleOne();
    run(1);
    Host node = bystander();
    node.kill();
    cluster.boot(node);
    run(3);
    post("hold", "second");
    post("capture", "second");
    run(1);
    Set<Long> ids =
        dismissesAll
            ? Set.of(Gap.ALL)
            : subscriber.verdicts().stream()
                .flatMap(verdict -> verdict.gaps().stream())
                .map(gap -> Gap.parseId(gap.id()))
                .collect(toSet());
    assertThat(verdicts()).contains("* delayed");
    ids.forEach(
        id -> operator.ask(cluster.map().log(0).primary(), new LaneMessage.Dismiss(id), _ -> {}));
    run(1);
  }

  @Test
  void theGapConcernsEveryKeyAndOutlivesAFailover() {
    settleOne();
    post("hold", "untouched");
    post("hold", "a");
    outage();
    post("capture", "a");
    run(5);
    cluster.hosts().get(cluster.map().log(0).primary().node()).kill();
    run(NEWCOMER_WAIT_S + 30);

    assertThat(verdicts()).contains("untouched delayed").allMatch(v -> v.endsWith("delayed"));
  }

  @Test
  void aNodeThatLeavesWithoutHavingHadPostsMakesNoGap() {
    settleOne();
    operator.await(new OperatorRequest.Drain(bystander().id(), false));
    for (int i = 0; i < 20; i++) {
      post("hold", "k" + i);
      run(1);
    }
    run(8);

    assertThat(cluster.map().members()).hasSize(cluster.hosts().size() - 1);
    assertThat(verdicts()).hasSize(20).allMatch(verdict -> verdict.endsWith("not captured"));
  }

  @Test
  void anOutageOfALeasesHolderIsAGapThoughNoPostFollows() {
    settleOne();
    post("hold", "a");
    outage();
    run(NEWCOMER_WAIT_S + 8);

    assertThat(verdicts()).containsOnly("* delayed", "a delayed");
  }

  @Test
  void eventsThatHappenOnArrivalAreNeverInDoubt() {
    mayBeDelayed = false;
    settleOne();
    post("hold", "a");
    outage();
    post("capture", "a");
    run(NEWCOMER_WAIT_S + 5);

    assertThat(verdicts()).containsExactly("a not captured", "a no hold");
  }

  private void assertNoViolationUntilTheDoubtHasEnded() {
    run(40);
    assertThat(verdicts()).contains("a delayed").allMatch(verdict -> verdict.endsWith("delayed"));

    post("hold", "b");
    run(7);
    assertThat(verdicts()).contains("b not captured");
  }

  private void giveBystanderALease() {
    assertThat(sendTo(bystander().id(), "other", "a")).containsInstanceOf(Post.Taken.class);
    sequence++;
  }

  private void settleOne() {
    post("hold", "first");
    post("capture", "first");
  }

  /** An emitter of another type runs on, or the outage's length would be a gap of its own. */
  private void outage() {
    Application witness =
        new Application(
            cluster, "witness", List.of(RuleSet.compile(RULES).event("other")), 1 << 20, 100);
    assertThat(world.runUntil(witness::isWatched, Duration.ofSeconds(1))).isTrue();
    powerCut();
  }

  private void powerCut() {
    cluster.hosts().forEach(Host::losePower);
    run(20);
    cluster.hosts().forEach(cluster::boot);
  }

  private Host bystander() {
    List<Integer> holders = cluster.map().log(0).open().holders();
    return cluster.hosts().stream()
        .filter(h -> !holders.contains(h.id()))
        .findFirst()
        .orElseThrow();
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  private List<String> verdicts() {
    return subscriber.verdicts().stream()
        .map(verdict -> verdict.binding().getOrDefault("id", "*") + " " + outcome(verdict))
        .toList();
  }

  private static String outcome(Verdict verdict) {
    return verdict.isViolation() ? verdict.message() : verdict.gaps().getFirst().cause();
  }

  private void post(String type, String id) {
    assertThat(
            IntStream.range(0, 100)
                .anyMatch(_ -> send(type, id).orElse(null) instanceof Post.Taken))
        .isTrue();
    sequence++;
  }

  private Optional<Message> send(String type, String id) {
    return sendTo(cluster.map().log(0).primary().node(), type, id);
  }

  private Optional<Message> sendTo(int node, String type, String id) {
    Post post = new Posted(RuleSet.compile(RULES)).event("client", type, id).numbered(sequence);
    long nowNs = world.host(node).monotonicNs();
    PostDesk.Submit submit = new PostDesk.Submit(post, false, !mayBeDelayed, nowNs, nowNs);
    return operator.await(PostDesk.address(node), submit, Duration.ofMillis(400));
  }
}
