package io.slicewatch.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Posts without times, on their way from a node's port to their verdicts. */
class PostedTimesTest {
  private static final long MS = 1_000_000;
  private static final String TEXT =
      """
      event hold(id: key)
      event capture(id: key)
      event close(id: key)
      event use(id: key)
      event lock(id: key)
      event unlock(id: key)
      event enter(id: key)
      rule stays_closed per id {
        state start  { on close -> closed }
        state closed { on use fail "used after close" -> done }
      }
      rule stays_locked per id {
        state start  { on lock -> locked }
        state locked { on enter fail "entered" -> done  on unlock -> done }
      }
      rule settled per id {
        state start { on hold -> open  on capture fail "no hold" }
        state open  { on capture -> done  after 5s fail "not captured" -> done }
      }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", TEXT));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);

  private int laneOfLastPost;

  PostedTimesTest() {
    world
        .network()
        .addObserver((_, to, message) ->
            laneOfLastPost = message instanceof PostDesk.Forward ? (int) to.id() : laneOfLastPost);
    run(5000);
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCaptureThatWaitsInAPausedNodeMissesNoDeadline(boolean hasLease) {
    post(firstNode(hasLease), event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    run(4900);
    Host node = bystander();
    long arrivedNs = node.monotonicNs();
    node.pause();
    run(600);
    node.resume();
    Post capture = event("pay", "capture", "a").unnumbered();
    submit(node, new PostDesk.Submit(capture, false, false, arrivedNs, node.monotonicNs()));
    run(3000);

    assertThat(violations()).containsExactly("b not captured");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCaptureWhoseWayToItsLaneIsSlowIsInTime(boolean hasLease) {
    post(firstNode(hasLease), event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    run(4900);
    Host node = bystander();
    world.network().setFilter((from, _, _) -> from.equals(PostDesk.address(node.id())));
    world.schedule(700 * MS, () -> world.network().setFilter((_, _, _) -> false));
    post(node.id(), event("pay", "capture", "a").unnumbered());
    run(3000);

    assertThat(verdicts()).containsExactly("b not captured");
  }

  @Test
  void aPromptPostThatIsRefusedIsNotCalledLate() {
    holdThreeAndRefuseTwoCaptures();
    run(8000);

    assertThat(gaps()).isNotEmpty().allMatch(gap -> gap.cause().equals("dropped"));
  }

  @Test
  void aSteadyStreamFromManyClientsIsConclusive() {
    int posts = 2100;
    for (int i = 0; i < posts; i++) {
      Host node = world.host(i % 4);
      Post hold = event("client-" + i % 8, "hold", "k" + i).unnumbered();
      long nowNs = node.monotonicNs();
      operator.ask(
          PostDesk.address(node.id()),
          new PostDesk.Submit(hold, false, false, nowNs, nowNs),
          _ -> {});
      world.runFor(Duration.ofNanos(1_430_000));
    }
    run(6000);

    assertThat(subscriber.verdicts()).hasSize(posts).allMatch(Verdict::isViolation);
  }

  @Test
  void postsThatFollowEachOthersAnswersStayInOrderAndConclusive() {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      post(i % 4, event("closer-" + i, "close", "k" + i).unnumbered());
      post((i + 1) % 4, event("user-" + i, "use", "k" + i).unnumbered());
      expected.add("k" + i + " used after close");
    }
    run(7000);

    assertThat(verdicts()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aTagAheadKeepsLaterLinesAndLaterPostsBehindIt() {
    long tagNs = post(0, event("shop", "hold", "first").unnumbered()).tag().timeNs() + 500 * MS;
    Posted lifted = new Posted(RULES).line("shop", "hold", "a", Post.ABSENT, tagNs, false);
    post(
        1,
        lifted
            .event("shop", "hold", "first-too")
            .event("other", "capture", "first-too")
            .unnumbered());
    post(2, event("shop", "capture", "a").event("shop", "capture", "first").unnumbered());
    run(7000);

    assertThat(verdicts()).isEmpty();
  }

  @Test
  void clientsShareAnIncarnationOnlyWhenOneProvablyCameAfterTheOther() {
    List<Long> incarnations = new ArrayList<>();
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof PostDesk.Forward forward) {
            incarnations.add(forward.post().parts().getFirst().incarnation());
          }
        });
    Host node = world.host(0);
    long beforeNs = node.monotonicNs();
    post(0, event("", "hold", "a").unnumbered());
    Post stuck = event("", "hold", "b").unnumbered();
    submit(node, new PostDesk.Submit(stuck, false, false, beforeNs, node.monotonicNs()));

    assertThat(incarnations).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aPostWithAKeyCountsOnceOnAnyNodeAndThroughAFailover() {
    Post keyed = event("pay", "capture", "a").as(Post.Numbering.KEY, 7, 1234, null);
    assertThat(post(0, keyed).repeated()).isZero();
    Host victim = world.host(cluster.map().log(laneOfLastPost).primary().node());
    victim.kill();
    int survivor = (victim.id() + 1) % 4;

    assertThat(post(survivor, keyed).repeated()).isEqualTo(1);
    run(30_000);
    assertThat(verdicts()).containsExactly("a no hold");
  }

  @Test
  void aRefusedPostIsAGapForItsKeysAlone() {
    holdThreeAndRefuseTwoCaptures();
    run(8000);

    assertThat(violations()).containsExactly("c not captured");
    assertThat(verdicts()).contains("a inconclusive", "b inconclusive");
  }

  @Test
  void aRefusedPostThatIsMendedAtOnceLeavesNoDoubt() {
    holdThreeAndRefuseTwoCaptures();
    run(300);
    post(2, twoCaptures(false));
    run(8000);

    assertThat(verdicts()).containsExactly("c not captured");
  }

  @Test
  void aRefusedPostThatIsMendedLaterDoesNotCountTwice() {
    post(0, event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    refuse(twoCaptures(true));
    run(3000);
    post(2, twoCaptures(false));
    run(8000);

    assertThat(violations()).isEmpty();
  }

  @Test
  void anotherEventWithTheSameKeyIsNoMendedPost() {
    refuse(
        new Posted(RULES).line("auth", "hold", "a", Post.ABSENT, Post.ABSENT, true).unnumbered());
    post(0, event("auth", "hold", "a").unnumbered());
    run(2000);

    assertThat(verdicts()).contains("a inconclusive");
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, true", "true, true, true", "false, true, true",
    "true, false, false", "true, true, false", "false, true, false"
  })
  void aRetryThatIsRefusedIsNotBlamedForTheFault(
      boolean hasKeys, boolean othersPost, boolean hasLease) {
    post(firstNode(hasLease), event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    run(1000);
    bystander().pause();
    run(6000);
    Posted retry = event("pay", "capture", "a");
    refuse(0, (hasKeys ? retry : new Posted(RULES).keyless("pay", "capture")).unnumbered());
    if (othersPost) {
      post(0, event("auth", "hold", "c").event("auth", "capture", "c").unnumbered());
    }
    cluster.hosts().forEach(Host::resume);
    run(40_000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive", "b inconclusive");

    post(0, event("auth", "hold", "planted").unnumbered());
    run(8000);
    assertThat(violations()).containsExactly("planted not captured");
  }

  @Test
  void aSecondRefusalUnderTheSameNumberIsAGapToo() {
    for (String key : List.of("a", "b")) {
      post(0, event("auth", "hold", key).unnumbered());
      run(100);
      refuse(new Posted(RULES).keyless("pay", "capture").numbered(0));
      run(100);
    }
    run(8000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive", "b inconclusive");
  }

  /** The source's order is lock, unlock, enter, and only the unlock is refused. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 10, false",
    "10, 5, 20, false",
    "0, 10, 10, false",
    "0, 10, 10, true",
    "0, 10, 5, false",
    "0, 10, 5, true",
    "0, 0, 0, false",
    "0, 0, 0, true"
  })
  void aRefusedEventKeepsItsPlaceInItsSourcesOrder(
      long firstMs, long refusedMs, long nextMs, boolean isInOnePost) {
    int sources = 12;
    for (int i = 0; i < sources; i++) {
      String key = "k" + i;
      long startNs = nowNs() + 500 * MS;
      Post.OwnTimes times = new Post.OwnTimes(0, startNs - 1, false);
      Posted first = timed(new Posted(RULES), key, "lock", startNs + firstMs * MS, false);
      post(0, first.as(Post.Numbering.CLIENT, 1, 0, times));
      Posted wrong = timed(new Posted(RULES), key, "unlock", startNs + refusedMs * MS, true);
      if (isInOnePost) {
        timed(wrong, key, "enter", startNs + nextMs * MS, false);
      }
      refuse(0, wrong.as(Post.Numbering.CLIENT, 1, 1, times));
      Posted next = timed(new Posted(RULES), key, "enter", startNs + nextMs * MS, false);
      post(0, next.as(Post.Numbering.CLIENT, 1, 1, new Post.OwnTimes(0, Post.ABSENT, true)));
    }
    run(8000);

    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.message().equals("entered"))
        .hasSize(sources)
        .noneMatch(Verdict::isViolation);
  }

  /** Both sources' times are right to 50 ms. */
  @ParameterizedTest
  @CsvSource({"20, false", "110, false", "130, true", "160, true"})
  void aRefusedEventRacesWithADeadlineAndWithdrawsNothing(long lateMs, boolean isViolation) {
    long heldNs = nowNs() + 500 * MS;
    long capturedNs = heldNs + (5000 + lateMs) * MS;
    List<String> types = List.of("capture");
    Posted holds = new Posted(RULES).line("auth", "hold", "a", heldNs, Post.ABSENT, false);
    holds.line("auth", "hold", "planted", heldNs, Post.ABSENT, false);
    post(0, holds.as(Post.Numbering.CLIENT, 2, 0, new Post.OwnTimes(50 * MS, Post.ABSENT, true)));
    Post.OwnTimes times = new Post.OwnTimes(50 * MS, capturedNs - MS, false, types);
    run(5500);
    Posted capture = new Posted(RULES).line("pay", "capture", "a", capturedNs, Post.ABSENT, true);
    refuse(0, capture.as(Post.Numbering.CLIENT, 1, 0, times));
    run(8000);

    assertThat(violations()).contains("planted not captured").hasSize(isViolation ? 2 : 1);
    assertThat(subscriber.verdicts()).allMatch(verdict -> verdict.withdraws() == null);
  }

  @Test
  void aRefusedBacklogOfASilentSourceKeepsItsSilenceInDoubt() {
    post(0, promise(nowNs(), false));
    post(0, event("auth", "hold", "a").unnumbered());
    run(45_000);
    refuse(0, keylessCapture(Post.ABSENT).as(Post.Numbering.CLIENT, 1, 0, times(nowNs(), false)));
    post(0, promise(nowNs(), true));
    run(5000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedEventMayBeAheadByItsOwnTimeOrItsTag(boolean hasOwnTime) {
    long heldNs = nowNs() + 600 * MS;
    Posted hold = timed(new Posted(RULES), "a", "hold", heldNs, false);
    post(0, hold.as(Post.Numbering.CLIENT, 1, 0, times(Post.ABSENT, true)));
    refuse(
        0,
        hasOwnTime
            ? keylessCapture(Post.ABSENT).as(Post.Numbering.CLIENT, 1, 0, times(Post.ABSENT, true))
            : keylessCapture(heldNs).unnumbered());
    run(8000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterRefusalOfTheSameSourceWithdrawsNothing(boolean isFromTheFuture) {
    long startNs = nowNs() + 100 * MS;
    List<String> types = List.of("lock", "unlock", "enter");
    Post.OwnTimes times = new Post.OwnTimes(0, startNs + 10 * MS, false, types);
    Posted first = timed(new Posted(RULES), "a", "lock", startNs - MS, false);
    post(0, timed(first, "a", "enter", startNs, false).as(Post.Numbering.CLIENT, 1, 0, times));
    run(750);
    long unlockedNs = startNs + (isFromTheFuture ? 3_600_000 : 20) * MS;
    Post unlock =
        timed(new Posted(RULES), "a", "unlock", unlockedNs, !isFromTheFuture)
            .as(Post.Numbering.CLIENT, 1, 2, times);
    if (isFromTheFuture) {
      assertThat(post(0, unlock).refused()).hasSize(1);
    } else {
      refuse(0, unlock);
    }
    Post.Part close =
        new Post.Part(
            "source-a",
            Post.Numbering.CLIENT,
            1,
            isFromTheFuture ? 3 : 2,
            new Post.OwnTimes(0, Post.ABSENT, true, types),
            List.of());
    post(0, new Post(unlock.schemas(), List.of(close), new byte[0], null));
    run(8000);

    assertThat(violations()).containsExactly("a entered");
    assertThat(subscriber.verdicts()).allMatch(verdict -> verdict.withdraws() == null);
  }

  @Test
  void aLineThatLacksItsOwnTimeIsAGapForItsKeysAlone() {
    post(0, event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    post(0, promise(nowNs(), false));
    refuse(0, event("pay", "capture", "a").as(Post.Numbering.CLIENT, 1, 0, times(nowNs(), false)));
    post(0, promise(nowNs(), true));
    run(8000);

    assertThat(violations()).containsExactly("b not captured");
    assertThat(verdicts()).contains("a inconclusive");
  }

  @Test
  void aKeyedPostThatIsRefusedTwiceAndMendedAtOnceLeavesNoDoubt() {
    post(0, event("auth", "hold", "a").event("auth", "hold", "b").unnumbered());
    refuse(captures(true).as(Post.Numbering.KEY, 1, 7, null));
    refuse(captures(true).as(Post.Numbering.KEY, 1, 7, null));
    post(2, captures(false).as(Post.Numbering.KEY, 2, 8, null));
    run(8000);

    assertThat(verdicts()).isEmpty();
  }

  private long nowNs() {
    return post(0, event("clock", "use", "now").unnumbered()).tag().timeNs();
  }

  private static Posted keylessCapture(long tagNs) {
    return new Posted(RULES).keyless("pay", "capture", tagNs);
  }

  private static Post.OwnTimes times(long promiseNs, boolean closes) {
    return new Post.OwnTimes(0, promiseNs, closes, List.of("capture"));
  }

  private static Post promise(long promiseNs, boolean closes) {
    Post.Part part =
        new Post.Part("pay", Post.Numbering.CLIENT, 1, 0, times(promiseNs, closes), List.of());
    return new Post(List.of(RULES.event("capture")), List.of(part), new byte[0], null);
  }

  private static Posted timed(Posted post, String key, String type, long timeNs, boolean isWrong) {
    return post.line("source-" + key, type, key, timeNs, Post.ABSENT, isWrong);
  }

  @Test
  void aRefusalOutlivesAFailover() {
    post(0, event("pay", "hold", "a").unnumbered());
    refuse(twoCaptures(true));
    world.host(cluster.map().log(laneOfLastPost).primary().node()).kill();
    run(40_000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive");
  }

  @Test
  void aShortPauseOfANodeCostsOnlyAShortDoubt() {
    post(0, event("auth", "hold", "first").event("auth", "capture", "first").unnumbered());
    run(1000);
    bystander().pause();
    run(1200);
    cluster.hosts().forEach(Host::resume);
    run(4000);
    post(0, event("auth", "hold", "a").unnumbered());
    run(6000);

    assertThat(verdicts()).containsExactly("a not captured");
  }

  @Test
  void aSlowPostAtTheEndOfADelayedGapIsNotLate() {
    post(0, event("auth", "hold", "first").event("auth", "capture", "first").unnumbered());
    bystander().pause();
    run(6000);
    cluster.hosts().forEach(Host::resume);
    post(0, event("auth", "hold", "second").event("auth", "capture", "second").unnumbered());
    run(2000);
    long endNs = gaps().mapToLong(Verdict.Gap::untilNs).max().orElseThrow();
    while (nowNs() < endNs - 650 * MS) {
      run(20);
    }
    Host node = bystander();
    long arrivedNs = node.monotonicNs();
    node.pause();
    run(750);
    node.resume();
    Post hold = event("auth", "hold", "a").unnumbered();
    submit(node, new PostDesk.Submit(hold, false, false, arrivedNs, node.monotonicNs()));
    run(8000);

    assertThat(gaps()).noneMatch(gap -> gap.cause().equals("late"));
    assertThat(verdicts()).anyMatch(verdict -> verdict.startsWith("a "));
  }

  private Stream<Verdict.Gap> gaps() {
    return subscriber.verdicts().stream().flatMap(verdict -> verdict.gaps().stream());
  }

  @Test
  void aPostThatDiesWithANewNodeBeforeItsFirstReportMissesNoDeadline() {
    post(0, event("auth", "hold", "a").unnumbered());
    run(3000);
    world
        .network()
        .setFilter((from, _, message) -> from.node() == 4 && message instanceof PostDesk.Report);
    operator.join();
    world.runUntil(
        () ->
            cluster.map().isUp(4)
                && requireNonNull(cluster.map().member(4)).bootId() != Member.NO_BOOT,
        Duration.ofSeconds(2));
    run(500);
    world.host(4).losePower();
    world.network().setFilter((_, _, _) -> false);
    cluster.boot(world.host(4));
    run(3000);
    post(0, event("pay", "capture", "a").unnumbered());
    run(20_000);

    assertThat(violations()).isEmpty();
    assertThat(verdicts()).contains("a inconclusive");
  }

  private static Post twoCaptures(boolean secondIsWrong) {
    return captures(secondIsWrong).unnumbered();
  }

  private static Posted captures(boolean secondIsWrong) {
    return event("pay", "capture", "a")
        .line("pay", "capture", "b", Post.ABSENT, Post.ABSENT, secondIsWrong);
  }

  private static Posted event(String source, String type, String key) {
    return new Posted(RULES).event(source, type, key);
  }

  private Post.Taken post(int node, Post post) {
    long nowNs = world.host(node).monotonicNs();
    return (Post.Taken)
        submit(world.host(node), new PostDesk.Submit(post, false, false, nowNs, nowNs));
  }

  private void refuse(Post post) {
    refuse(1, post);
  }

  private void refuse(int node, Post post) {
    long nowNs = world.host(node).monotonicNs();
    assertThat(submit(world.host(node), new PostDesk.Submit(post, true, false, nowNs, nowNs)))
        .isInstanceOf(Post.Noted.class);
  }

  private Message submit(Host node, PostDesk.Submit submit) {
    return operator
        .await(PostDesk.address(node.id()), submit, Duration.ofSeconds(10))
        .orElseThrow();
  }

  private int firstNode(boolean isBystander) {
    return isBystander ? bystander().id() : cluster.map().log(0).primary().node();
  }

  /** A node that is no lane's primary. */
  private Host bystander() {
    return cluster.hosts().stream()
        .filter(host ->
            cluster.map().lanes().stream().noneMatch(lane -> lane.primary().node() == host.id()))
        .findFirst()
        .orElseThrow();
  }

  private void run(long ms) {
    world.runFor(Duration.ofMillis(ms));
  }

  private List<String> violations() {
    return subscriber.violations().stream().map(PostedTimesTest::describe).toList();
  }

  private List<String> verdicts() {
    return subscriber.verdicts().stream().map(PostedTimesTest::describe).toList();
  }

  private static String describe(Verdict verdict) {
    return verdict.binding().getOrDefault("id", "*")
        + " "
        + (verdict.isViolation() ? verdict.message() : "inconclusive");
  }

  private void holdThreeAndRefuseTwoCaptures() {
    post(
        0,
        event("auth", "hold", "a")
            .event("auth", "hold", "b")
            .event("auth", "hold", "c")
            .unnumbered());
    refuse(twoCaptures(true));
  }
}
