package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client says how long it has kept a post's events. That puts only its own in doubt. */
class StatedWaitsTest extends LeaseScenario {
  @ParameterizedTest
  @ValueSource(ints = {700, 999, 1500, 3_600_000})
  void aWaitLeavesTheRulesOfOtherTypesExact(int waitedMs) {
    postHolds(0, 70);
    waited(troubled, event("charge", "a"), waitedMs);
    run(7000);

    assertThat(standing()).hasSize(70);
  }

  @Test
  void soDoesOneOfAPostThatIsRefusedAndThenMended() {
    postHolds(0, 70);
    submit(troubled, event("charge", "a"), true, waitOf(60_000));
    post(troubled, "charge", "a");
    run(7000);

    assertThat(standing()).hasSize(70);
  }

  @Test
  void evenAmongSoManyThatTheirGapsAreJoined() {
    postHolds(0, 10);
    run(12_000);
    for (int i = 1; i <= 60; i++) {
      send(event("charge", "c" + i), 60_000 + i * 1000);
      send(event("capture", "c" + i), 1000 + i * 20);
      run(5);
    }
    run(7000);

    assertThat(standing()).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 999})
  void aShortWaitLeavesOtherKeysExactAndSparesItsOwn(int waitedMs) {
    long deadlineNs = world.trueTimeNs() + Duration.ofSeconds(5).toNanos();
    post(healthy, "hold", "a");
    postHolds(0, 20);
    world.runFor(Duration.ofNanos(deadlineNs - world.trueTimeNs()).plusMillis(waitedMs - 50L));
    waited(troubled, event("capture", "a"), waitedMs);
    run(7000);

    assertThat(standing()).hasSize(20).doesNotContain("a");
  }

  @Test
  @KnownBug("N7022")
  void aClientsFirstShortWaitIsNoGap() {
    post(healthy, "hold", "a");
    run(2000);
    waited(troubled, event("capture", "a"), 950);
    run(7000);

    assertThat(subscriber.verdicts()).isEmpty();
  }

  @Test
  void andIsNoGapAtAllOnceItsClientHasStatedAnother() {
    waited(troubled, event("hold", "b"), 1);
    waited(troubled, event("capture", "b"), 1);
    run(2000);
    for (int i = 0; i < 10; i++) {
      waited(troubled, event("hold", "k" + i), 999);
      run(2030);
      waited(troubled, event("capture", "k" + i), 999);
    }
    run(7000);

    assertThat(subscriber.verdicts()).isEmpty();
  }

  /** The post lies in its node's socket for the whole pause. */
  @ParameterizedTest
  @CsvSource({"150, 1500", "450, 1500", "150, 3000", "900, 1500"})
  void norIsItLateBesideThePauseOfItsNode(int waitedMs, int pausedMs) {
    waited(troubled, event("charge", "b"), 1);
    for (int i = 0; i < 8; i++) {
      run(12_013);
      waited(troubled, event("charge", "before" + i), waitedMs);
      long arrivedNs = world.host(troubled).monotonicNs();
      world.host(troubled).pause();
      run(pausedMs);
      world.host(troubled).resume();
      long readNs = world.host(troubled).monotonicNs();
      var held = new PostDesk.Submit(event("charge", "k" + i), false, false, arrivedNs, readNs);
      operator.ask(PostDesk.address(troubled), held.from(waitOf(waitedMs)), _ -> {});
    }
    run(12_000);

    assertThat(subscriber.verdicts())
        .flatMap(Verdict::gaps)
        .isNotEmpty()
        .allMatch(gap -> gap.cause().equals("delayed"));
  }

  /** The capture happens as the pause begins, and is sent to that node 8 s later. */
  @Test
  @KnownBug("N8904")
  void aPauseThatTheStatedWaitIncludesCountsOnce() {
    post(healthy, "hold", "a");
    run(9000);
    long pausedNs = world.host(troubled).monotonicNs();
    world.host(troubled).pause();
    run(9000);
    world.host(troubled).resume();
    long readNs = world.host(troubled).monotonicNs();
    var held = new PostDesk.Submit(event("capture", "other"), false, false, pausedNs, readNs);
    operator.ask(PostDesk.address(troubled), held.from(waitOf(8000)), _ -> {});
    run(12_000);

    assertThat(standing()).containsExactly("a");
  }

  /** The gap of the pause was logged before any wait was stated, so it has no room for one. */
  @Test
  void butAFirstOneKeepsItsBoundIfItBeganBeforeThatGap() {
    long deadlineNs = world.trueTimeNs() + Duration.ofSeconds(5).toNanos();
    post(healthy, "hold", "a");
    world.runFor(Duration.ofNanos(deadlineNs - world.trueTimeNs()).plusMillis(200));
    post(troubled, "charge", "b");
    long arrivedNs = world.host(troubled).monotonicNs();
    world.host(troubled).pause();
    run(1400);
    waited(healthy, event("capture", "b"), 1);
    world.host(troubled).resume();
    long readNs = world.host(troubled).monotonicNs();
    var held = new PostDesk.Submit(event("capture", "a"), false, false, arrivedNs, readNs);
    operator.ask(PostDesk.address(troubled), held.from(waitOf(250)), _ -> {});

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void aLongWaitOutlivesItsNode() {
    post(healthy, "hold", "a");
    run(9000);
    assertThat(standing()).containsExactly("a");
    waited(troubled, event("capture", "a"), 8000);
    world.host(troubled).losePower();
    run(1000);
    cluster.boot(world.host(troubled));

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void andMayHaveBegunBeforeItsNodesProcess() {
    post(healthy, "hold", "a");
    run(9000);
    world.host(troubled).kill();
    run(1000);
    cluster.boot(world.host(troubled));
    run(5000);
    waited(troubled, event("capture", "a"), 14_000);

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void aRefusedPostIsAGapFromItsFirstTry() {
    post(healthy, "hold", "a");
    run(9000);
    submit(troubled, event("capture", "a"), true, waitOf(8000));

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void aNumberedClientsOtherTypesMayBeQueuedBehindItsPost() {
    post(healthy, "hold", "a");
    waited(troubled, new Posted(RULES).event("shop", "capture", "b").numbered(0), 0);
    run(9000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "b").numbered(1), 8000);
    waited(troubled, new Posted(RULES).event("shop", "capture", "a").numbered(2), 0);

    assertOnlyAPlantedViolationStands();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soMayItsFirstEventOfAType(boolean afterAFailover) {
    post(healthy, "hold", "a");
    run(9000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "b").numbered(0), 8000);
    if (afterAFailover) {
      cluster.map().lanes().forEach(lane -> handOver(lane.primary().node()));
    }
    waited(troubled, new Posted(RULES).event("shop", "capture", "a").numbered(1), 0);

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void butNotOneThatComesAfterItsBacklog() {
    post(healthy, "hold", "a");
    run(9000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "b").numbered(0), 8000);
    run(12_000);
    waited(troubled, new Posted(RULES).event("shop", "capture", "a").numbered(1), 0);
    run(5000);

    assertThat(standing()).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1000, false", "1000, true"})
  void norDoesANewTypeOfAClientThatIsAlwaysLateReachBackToItsFirstWait(
      int waitedMs, boolean hasAFailover) {
    for (int i = 0; i < 60; i++) {
      waited(troubled, new Posted(RULES).event("shop", "charge", "c" + i).numbered(i), 1000);
      if (i == 5) {
        post(healthy, "hold", "a");
      } else if (i == 30 && hasAFailover) {
        cluster.map().lanes().forEach(lane -> handOver(lane.primary().node()));
      }
      run(1000);
    }
    assertThat(standing()).containsExactly("a");
    waited(troubled, new Posted(RULES).event("shop", "capture", "b").numbered(60), waitedMs);
    run(7000);

    assertThat(standing()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butShorterWaitsDoNotEndTheBacklogOfALongOne(boolean afterAFailover) {
    post(healthy, "hold", "a");
    run(15_000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "c0").numbered(0), 14_000);
    if (afterAFailover) {
      cluster.map().lanes().forEach(lane -> handOver(lane.primary().node()));
    }
    for (int i = 1; i < 5; i++) {
      run(1000);
      waited(troubled, new Posted(RULES).event("shop", "charge", "c" + i).numbered(i), 1000);
    }
    waited(troubled, new Posted(RULES).event("shop", "capture", "a").numbered(5), 1000);

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void eventsMayAlsoBeQueuedBehindARefusedPostThatHasNone() {
    post(healthy, "hold", "a");
    waited(troubled, new Posted(RULES).event("shop", "capture", "b").numbered(0), 0);
    run(9000);
    Post.Part none = new Post.Part("shop", Post.Numbering.CLIENT, 1, 1, null, List.of());
    submit(troubled, new Post(List.of(), List.of(none), new byte[0], null), true, waitOf(8000));
    post(troubled, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void orBehindOneThatIsRefused() {
    post(healthy, "hold", "a");
    waited(troubled, new Posted(RULES).event("shop", "capture", "b").numbered(0), 0);
    run(9000);
    submit(troubled, new Posted(RULES).keyless("shop", "charge").numbered(1), true, waitOf(8000));
    post(troubled, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void evenIfTheLaneHadKeptOnlyTheClientsReceipt() {
    waited(troubled, new Posted(RULES).event("shop", "capture", "b").numbered(0), 0);
    // Each of these is an idle source, and together they crowd the first out of its lane.
    for (int i = 2; i < 20_000; i++) {
      send(
          new Posted(RULES).event("shop", "capture", "b").as(Post.Numbering.CLIENT, i, 0, null), 0);
      run(i % 100 == 0 ? 20 : 0);
    }
    run(20_000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "b").numbered(1), 0);
    post(healthy, "hold", "a");
    run(9000);
    waited(troubled, new Posted(RULES).event("shop", "charge", "c").numbered(2), 8000);
    waited(troubled, new Posted(RULES).event("shop", "capture", "a").numbered(3), 0);

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void aLimitedClientThatRepeatsAPostDoubtsOnlyItsOwnTypes() {
    Poster limited = new Poster(0, List.of("charge"));
    Post charge = new Posted(RULES).event("shop", "charge", "b").numbered(0);
    submit(troubled, charge, false, limited);
    postHolds(0, 70);
    submit(troubled, charge, false, limited);
    postHolds(70, 80);
    run(7000);

    assertThat(standing()).hasSize(80);
    assertThat(subscriber.verdicts()).anyMatch(each -> each.rule().name().equals("once"));
  }

  private void handOver(int node) {
    operator.await(Address.agent(node), new OperatorRequest.HandOver(), Duration.ofSeconds(15));
  }

  private static Post event(String type, String key) {
    return new Posted(RULES).event("shop", type, key).unnumbered();
  }

  private static Poster waitOf(int waitedMs) {
    return new Poster(waitedMs * 1_000_000L, List.of());
  }

  private void waited(int node, Post post, int waitedMs) {
    assertThat(submit(node, post, false, waitOf(waitedMs))).isInstanceOf(Post.Taken.class);
  }

  private void send(Post post, int waitedMs) {
    operator.ask(
        PostDesk.address(troubled),
        submission(troubled, post, false).from(waitOf(waitedMs)),
        _ -> {});
  }

  private Message submit(int node, Post post, boolean refused, Poster poster) {
    Message submit = submission(node, post, refused).from(poster);
    return operator.await(PostDesk.address(node), submit, Duration.ofSeconds(15)).orElseThrow();
  }

  /** The node takes 10 ms to read it, which the longest of the short waits leaves no room for. */
  private PostDesk.Submit submission(int node, Post post, boolean refused) {
    long nowNs = world.host(node).monotonicNs();
    return new PostDesk.Submit(post, refused, false, nowNs - 10_000_000, nowNs);
  }
}
