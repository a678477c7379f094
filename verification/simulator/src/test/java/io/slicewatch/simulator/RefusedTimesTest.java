package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Where in time the events of posts that a node or a lane does not take end up. */
class RefusedTimesTest {
  private static final long SECOND = 1_000_000_000;
  private static final String TEXT =
      """
      event hold(id: key)
      event capture(id: key)
      event beat(id: key)
      rule settled per id {
        state start { on hold -> open }
        state open  { on capture -> paid  after 1s fail "not captured" -> done }
        state paid  { on capture fail "captured twice"  after 1s -> done }
      }
      rule alive per id { expect beat every 1500ms }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", TEXT));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);
  private final long startNs;

  RefusedTimesTest() {
    run(5);
    startNs = world.trueTimeNs() + SECOND / 2;
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void eachEventOfARefusedBatchIsAGapAtItsOwnTime() {
    take(at(at(posted(), "hold", "x", 0), "capture", "x", 0), 0, 0);
    Posted holds = posted();
    Posted captures = posted();
    for (int second = 1; second <= 8; second++) {
      at(holds, "hold", "h" + second, second * SECOND);
      at(captures, "capture", "h" + second, second * SECOND + SECOND / 2);
    }
    run(10);

    submit(own(captures, 2, 0), true);
    take(holds, 2, 10 * SECOND);
    run(5);

    assertThat(violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(verdict -> verdict.binding().containsValue("h8"));
  }

  @Test
  void anUnreadableEventOfASourceWithItsOwnTimesMayBeAsOldAsItsPromise() {
    take(at(at(at(posted(), "hold", "x", 0), "capture", "x", 0), "hold", "a", 0), 0, 0);
    run(6);
    Post.Line keyless = new Post.Line(0, 0, Post.ABSENT, Post.ABSENT, true, -1, -1, 0);
    Post.OwnTimes times = new Post.OwnTimes(0, startNs + 2 * SECOND, false);
    Post.Part part = new Post.Part("pay", Post.Numbering.CLIENT, 1, 3, times, List.of(keyless));

    submit(new Post(List.of(RULES.event("capture")), List.of(part), new byte[0], null), true);
    take(at(posted(), "capture", "other", 5 * SECOND), 3, 5 * SECOND);
    run(5);

    assertThat(violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(verdict -> verdict.binding().containsValue("a"));
  }

  @Test
  void aLaterEventWithTheSameValuesIsNotTheRefusedOne() {
    take(at(posted(), "beat", "a", 0), 0, 0);
    run(3);

    submit(own(at(posted(), "beat", "a", SECOND), 1, SECOND), true);
    take(at(posted(), "beat", "a", 2 * SECOND), 1, 2 * SECOND);
    run(5);

    assertThat(violations()).isEmpty();
    assertThat(subscriber.verdicts()).isNotEmpty();
  }

  @Test
  void aPostThatIsMendedInTwoStepsLeavesNoDoubtAboutWhatWasAccepted() {
    submit(wrong(wrong(held("a"), "x"), "y").numbered(0), true);
    submit(wrong(held("a"), "y").numbered(0), true);
    submit(held("a").numbered(0), false);
    run(5);

    assertThat(violations()).containsExactly("a");
  }

  @Test
  void aMissingFirstPostIsAGapUnlessItComes() {
    submit(posted().event("other", "hold", "a").unnumbered(), false);
    Post second = posted().event("pay", "capture", "b").numbered(1);

    assertThat(submit(second, false))
        .isEqualTo(new Post.Conflict(Post.Conflict.Cause.OUT_OF_SEQUENCE, 0));
    run(5);

    assertThat(violations()).isEmpty();
    assertThat(submit(posted().event("pay", "capture", "c").numbered(0), false))
        .isInstanceOf(Post.Taken.class);
  }

  @Test
  void aMissingPostMayHaveOtherTypesThanTheOneThatCame() {
    submit(posted().event("other", "hold", "a").unnumbered(), false);

    submit(posted().event("pay", "beat", "b").numbered(1), false);
    run(5);

    assertThat(violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(verdict -> verdict.binding().containsValue("a"));
  }

  @Test
  void aTagOfCoarseTimesProvesNothingAboutItsSourcesLaterEvents() {
    Post.OwnTimes coarse = new Post.OwnTimes(SECOND / 2, startNs - 1, false);
    Post first = at(posted(), "hold", "other", 0).as(Post.Numbering.CLIENT, 1, 0, coarse);
    Post later = at(posted(), "hold", "a", 0).as(Post.Numbering.CLIENT, 1, 1, coarse);

    long tagNs = ((Post.Taken) submit(first, false)).tag().timeNs();

    assertThat(((Post.Taken) submit(later, false)).tag().timeNs()).isGreaterThan(tagNs);
  }

  @Test
  void aClientThatIsRefusedAgainAndAgainHoldsUpNoAlert() {
    submit(held("a").unnumbered(), false);
    for (int i = 0; i < 20; i++) {
      submit(at(posted(), "hold", "old" + i, -4 * SECOND).unnumbered(), true);
      world.runFor(Duration.ofMillis(250));
    }

    assertThat(violations()).containsExactly("a");
  }

  @Test
  void aPostThatWasReadBeforeAChangeOfRulesIsReadAgainAndCountsOnce() {
    int before = cluster.map().inForce().number();
    String text = TEXT + " event other(id: key)";
    assertThat(operator.await(new OperatorRequest.ApplyRules(Map.of("all", text), false, false)))
        .isPresent();
    Post post = held("a").event("pay", "capture", "a").unnumbered();
    long nowNs = world.host(0).monotonicNs();

    Message first = ask(new PostDesk.Submit(post, false, false, nowNs, nowNs, before, null));
    PostDesk.Reread again = (PostDesk.Reread) first;
    Message second =
        ask(new PostDesk.Submit(post, false, false, nowNs, nowNs, again.change(), again));
    run(5);

    assertThat(again.change()).isEqualTo(before + 1);
    assertThat(second).isInstanceOf(Post.Taken.class);
    assertThat(subscriber.verdicts()).isEmpty();
  }

  private static Posted posted() {
    return new Posted(RULES);
  }

  private static Posted held(String key) {
    return posted().event("pay", "hold", key);
  }

  private static Posted wrong(Posted post, String key) {
    return post.line("pay", "hold", key, Post.ABSENT, Post.ABSENT, true);
  }

  private Posted at(Posted post, String type, String key, long afterNs) {
    return post.line("pay", type, key, startNs + afterNs, Post.ABSENT, false);
  }

  private Post own(Posted post, long sequence, long promiseNs) {
    Post.OwnTimes times = new Post.OwnTimes(0, startNs + promiseNs, false);
    return post.as(Post.Numbering.CLIENT, 1, sequence, times);
  }

  private void take(Posted post, long sequence, long promiseNs) {
    assertThat(submit(own(post, sequence, promiseNs), false))
        .isInstanceOfSatisfying(Post.Taken.class, taken -> assertThat(taken.refused()).isEmpty());
  }

  private Message submit(Post post, boolean refused) {
    long nowNs = world.host(0).monotonicNs();
    return ask(new PostDesk.Submit(post, refused, false, nowNs, nowNs));
  }

  private Message ask(PostDesk.Submit submit) {
    return operator.await(PostDesk.address(0), submit, Duration.ofSeconds(10)).orElseThrow();
  }

  private void run(long seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  private List<String> violations() {
    return subscriber.violations().stream()
        .map(Verdict::binding)
        .flatMap(binding -> binding.values().stream())
        .toList();
  }
}
