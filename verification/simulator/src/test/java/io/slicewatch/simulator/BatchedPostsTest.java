package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Tag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Posts that give their events' times, and say that their senders may hold an event for 5 s. */
class BatchedPostsTest extends ClusterScenario {
  private static final long MS = 1_000_000;
  private static final String TEXT =
      """
      event hold(id: new key) event capture(id: key) event lock(id: key) event open(id: key)
      event alarm(id: key)
      rule settled per id { expect hold followed by capture within 1s }
      rule locked per id { expect no open after lock }
      rule calm per id { state start { on alarm -> on_alert }
                         state on_alert { after 1s fail "alarm" -> done } }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);
  private static final Post.Batching BATCHING = new Post.Batching(5000 * MS, 50 * MS);

  private final Operator operator = new Operator(cluster);
  private long startNs;

  BatchedPostsTest() {
    super(Shape.PLAIN, TEXT);
    run(5000);
    Post.Part none = new Post.Part("", Post.Numbering.NODE, 0, 0, null, List.of());
    var types = Stream.of("hold", "capture", "lock", "open").map(RULES::event).toList();
    for (Host node : cluster.hosts()) {
      post(node.id(), new Post(types, List.of(none), new byte[0], null));
    }
    run(8000);
    startNs = world.trueTimeNs();
  }

  /** The sources' names spread them over the lanes. */
  @Test
  void eventsAreJudgedByTheirTimesWhicheverBatchComesFirst() {
    List<String> payers = List.of("a", "b", "c", "d", "e", "f");
    run(100);
    Posted holds = at(0, "auth", "hold", "planted", new Posted(RULES));
    payers.forEach(payer -> at(0, "auth", "hold", payer, holds));
    at(0, "auth", "hold", "overtaken", holds);
    post(1, at(5, "pay", "capture", "overtaken", new Posted(RULES)).unnumbered());
    post(0, holds.unnumbered());
    run(4000);
    for (String payer : payers) {
      Post capture = at(5, payer, "capture", payer, new Posted(RULES)).unnumbered();
      assertThat(post(2, capture).refused()).isEmpty();
    }
    run(5000);

    assertThat(keysOf(Verdict::isViolation)).containsExactly("planted");
    assertThat(subscriber.verdicts()).hasSize(1);
  }

  @Test
  void onlyTheLinesOfOneNamedSourceAreInOrder() {
    Posted lines = new Posted(RULES);
    at(0, "door", "lock", "one source", lines);
    at(0, "door", "lock", "two sources", lines);
    at(0, "door", "open", "one source", lines);
    at(3, "visitor", "open", "two sources", lines);
    at(500, "", "open", "far apart", lines);
    at(3, "", "open", "no source", lines);
    at(0, "", "lock", "no source", lines);
    at(0, "", "lock", "far apart", lines);
    run(1000);
    post(0, lines.unnumbered());
    run(8000);

    assertThat(keysOf(Verdict::isViolation)).containsExactlyInAnyOrder("one source", "far apart");
    assertThat(keysOf(Verdict::suspect)).containsExactlyInAnyOrder("two sources", "no source");
  }

  @Test
  void postsThatFollowEachOtherAtOneNodeProveNoOrder() {
    run(1000);
    post(0, at(0, "door", "lock", "skewed", new Posted(RULES)).unnumbered());
    run(1000);
    post(0, at(60, "visitor", "open", "skewed", new Posted(RULES)).unnumbered());
    run(8000);

    assertThat(subscriber.verdicts()).singleElement().matches(Verdict::suspect);
  }

  @Test
  void aLineWithoutATimeHappenedWhenItsPostArrived() {
    run(3000);
    Posted lines = at(0, "auth", "hold", "a", new Posted(RULES)).event("auth", "capture", "a");
    post(0, lines.unnumbered());
    run(8000);

    assertThat(keysOf(Verdict::isViolation)).containsExactly("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"KEY", "CLIENT"})
  void aRetryCountsOnce(Post.Numbering numbering) {
    run(1000);
    Posted lines = at(5, "door", "open", "a", at(0, "door", "lock", "a", new Posted(RULES)));
    post(0, lines.as(numbering, 7, 0, null));

    assertThat(post(1, lines.as(numbering, 7, 0, null)).repeated()).isEqualTo(2);
    run(8000);
    assertThat(subscriber.verdicts()).singleElement().matches(Verdict::isViolation);
  }

  @Test
  void anEventThatWasHeldForLongerIsLateAndWithdrawsItsViolation() {
    post(0, at(0, "auth", "hold", "a", new Posted(RULES)).unnumbered());
    run(9000);
    Post capture = at(500, "pay", "capture", "a", new Posted(RULES)).unnumbered();

    assertThat(post(0, capture).refused()).containsValue(DropReason.LATE);
    run(8000);
    assertThat(keysOf(verdict -> verdict.withdraws() != null)).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLineWithoutAUsableTimeMayHaveHappenedAWholeDelayAgo(boolean isFromTheFuture) {
    post(0, at(0, "auth", "hold", "a", new Posted(RULES)).unnumbered());
    run(4000);
    if (isFromTheFuture) {
      post(0, at(3_600_000, "pay", "capture", "a", new Posted(RULES)).unnumbered());
    } else {
      submit(0, new Posted(RULES).keyless("pay", "capture").unnumbered(), true);
    }
    run(10_000);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(keysOf(Verdict::suspect)).containsExactly("a");
  }

  /** The capture's first try goes to the node that has failed, 4 s after it happened. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theGapOfAFailedNodeReachesBackOverWhatSendersHeld(int failed) {
    int other = (failed + 1) % 4;
    post(other, at(0, "auth", "hold", "a", new Posted(RULES)).unnumbered());
    run(4000);
    world.host(failed).losePower();
    run(9000);
    post(other, at(200, "pay", "capture", "a", new Posted(RULES)).unnumbered());
    cluster.boot(world.host(failed));
    run(40_000);
    assertThat(subscriber.violations()).isEmpty();

    startNs = world.trueTimeNs();
    run(4000);
    post(failed, at(0, "auth", "hold", "planted", new Posted(RULES)).unnumbered());
    run(8000);
    assertThat(keysOf(Verdict::isViolation)).containsExactly("planted");
  }

  @Test
  void aFailoverWithdrawsNothingFromBeforeWhatSendersHeld() {
    int primary = cluster.map().lanes().getFirst().primary().node();
    post(primary, at(0, "auth", "hold", "planted", new Posted(RULES)).unnumbered());
    run(9000);
    world.host(primary).kill();
    run(30_000);

    assertThat(keysOf(Verdict::isViolation)).containsExactly("planted");
    assertThat(keysOf(verdict -> verdict.withdraws() != null)).isEmpty();
  }

  /** The capture's post is refused for having a time but no delay, and its clock may be fast. */
  @ParameterizedTest
  @CsvSource({"1095, false", "1130, true"})
  void aTimeInAPostThatMayHaveNoneHasTheUsualError(long capturedMs, boolean isViolation) {
    post(0, at(0, "auth", "hold", "a", new Posted(RULES)).unnumbered());
    run(1100);
    long nowNs = world.host(0).monotonicNs();
    Post capture = at(capturedMs, "pay", "capture", "a", new Posted(RULES)).unnumbered();
    operator.ask(
        PostDesk.address(0), new PostDesk.Submit(capture, true, false, nowNs, nowNs), _ -> {});
    run(10_000);

    assertThat(keysOf(isViolation ? Verdict::isViolation : Verdict::suspect)).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"door", ""})
  void theAnswersTagProvesAnOrder(String source) {
    run(1000);
    openAfter(post(0, at(0, source, "lock", "a", new Posted(RULES)).unnumbered()).tag());

    assertThat(keysOf(Verdict::isViolation)).containsExactly("a");
  }

  @Test
  void soDoesThatOfARetry() {
    run(1000);
    Post lock = at(0, "door", "lock", "a", new Posted(RULES)).as(Post.Numbering.KEY, 1, 7, null);
    post(0, lock);
    openAfter(post(2, lock).tag());

    assertThat(keysOf(Verdict::isViolation)).containsExactly("a");
  }

  private void openAfter(Tag locked) {
    Post open = at(0, "visitor", "open", "a", new Posted(RULES)).unnumbered();
    Post.Line line = open.parts().getFirst().lines().getFirst();
    Post.Line tagged =
        new Post.Line(
            0,
            line.schema(),
            line.timeNs(),
            locked.timeNs(),
            false,
            -1,
            line.offset(),
            line.length(),
            locked.giver());
    Post.Part part = new Post.Part("visitor", Post.Numbering.NODE, 0, 0, null, List.of(tagged));
    post(1, new Post(open.schemas(), List.of(part), open.values(), null));
    run(8000);
  }

  /** The capture comes in time, in one post with an event that is later than all in the logs. */
  @Test
  void fullDisksTakeAPostForItsOldEventAndThenJudgeAllThatTheyHold() {
    Application sensor = connect("sensor", "lock", "hold");
    startNs = world.trueTimeNs();
    sensor.emit("hold", Map.of("id", "paid"));
    sensor.emit("hold", Map.of("id", "planted"));
    for (int step = 0; step < 200; step++) {
      if (step == 20) {
        cluster.hosts().forEach(host -> host.disk().setCapacity(200 << 20));
      } else if (step == 45) {
        Posted lines = at(500, "pay", "capture", "paid", new Posted(RULES));
        assertThat(post(0, at(4400, "pay", "lock", "a", lines).unnumbered()).refused()).isEmpty();
      }
      sensor.emit("lock", Map.of("id", "a"));
      run(100);
    }

    assertThat(keysOf(Verdict::isViolation)).containsExactly("planted");
    assertThat(subscriber.verdicts()).hasSize(1);
  }

  @Test
  void rulesOfOtherTypesDoNotWait() {
    connect("sensor", "alarm").emit("alarm", Map.of("id", "a"));
    run(3000);

    assertThat(keysOf(Verdict::isViolation)).containsExactly("a");
  }

  private Posted at(long ms, String source, String type, String key, Posted post) {
    return post.line(source, type, key, startNs + ms * MS, Post.ABSENT, false);
  }

  private Post.Taken post(int node, Post post) {
    return (Post.Taken) submit(node, post, false);
  }

  private Message submit(int node, Post post, boolean refused) {
    long nowNs = world.host(node).monotonicNs();
    var submit = new PostDesk.Submit(post.with(BATCHING), refused, false, nowNs, nowNs);
    return operator.await(PostDesk.address(node), submit, Duration.ofSeconds(10)).orElseThrow();
  }

  private List<String> keysOf(Predicate<Verdict> kind) {
    return subscriber.verdicts().stream()
        .filter(kind)
        .map(verdict -> verdict.binding().getOrDefault("id", ""))
        .toList();
  }
}
