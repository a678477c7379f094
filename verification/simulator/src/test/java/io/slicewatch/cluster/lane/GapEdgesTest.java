package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.wire.Request;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap that starts behind what has been judged withdraws violations, so none does needlessly. */
class GapEdgesTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key) event login(id: key)");

  private final LaneRig rig = new LaneRig();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpoolThatIsFoundAfterItsRetirementAddsNoGap(boolean failsOver) {
    LaneRig.Sender shop = rig.sender("shop", "tick");
    shop.keepUp(0, 1000);
    retire();
    int notices = rig.notices.size();

    shop.reconnect(1);
    rig.run(200);
    if (failsOver) {
      rig.failOver(100);
      shop.reconnect(1);
    }
    shop.close(0, Request.Ending.UNKNOWN_TAIL);
    rig.run(200);

    assertThat(rig.notices).hasSize(notices);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetiredSourceThatRanAgainIsAGapWhenItsHostDies(boolean failsOver) {
    LaneRig.Sender shop = rig.sender("shop", "tick");
    shop.keepUp(0, 1000);
    retire();
    shop.reconnect(rig.nowNs());
    shop.keepUp(0, 1000);
    if (failsOver) {
      rig.failOver(100);
      shop.reconnect(1);
    }
    int notices = rig.notices.size();

    shop.close(0, Request.Ending.UNKNOWN_TAIL);
    rig.run(200);

    assertThat(rig.notices).hasSize(notices + 1);
  }

  @Test
  void aLogThatIsFoundAfterItsRetirementAddsNoGap() {
    relay(new Posted(RULES), new Post.OwnTimes(0, rig.nowNs(), false), List.of());
    retire();
    int notices = rig.notices.size();

    Post.Loss death = new Post.Loss(Gap.Reason.DIED, List.of(), 0, rig.nowNs());
    relay(new Posted(RULES), new Post.OwnTimes(0, 0, true), List.of(death));

    assertThat(rig.notices).hasSize(notices);
  }

  @Test
  void theGapOfASuspensionStartsAfterItsLogsPromise() {
    long promiseNs = rig.nowNs();
    relay(new Posted(RULES), new Post.OwnTimes(0, promiseNs, false), List.of());
    rig.run(5000);

    Posted event = new Posted(RULES).line("", "tick", "a", promiseNs + MS, Post.ABSENT, false);
    relay(event, new Post.OwnTimes(5000 * MS, promiseNs, false), List.of());

    assertThat(rig.notices)
        .singleElement()
        .isInstanceOfSatisfying(
            GapNotice.Stretch.class,
            stretch -> assertThat(stretch.gap().fromNs()).isEqualTo(promiseNs + 1));
  }

  @Test
  void anOverflowIsNotCutByAPromiseThatItsLogNeverMade() {
    long droppedNs = rig.nowNs();
    rig.run(5000);
    relay(new Posted(RULES), new Post.OwnTimes(0, 0, false), List.of());

    Post.Loss loss = new Post.Loss(Gap.Reason.OVERFLOW, List.of(), droppedNs, rig.nowNs());
    relay(new Posted(RULES), new Post.OwnTimes(0, 0, false), List.of(loss));

    assertThat(((GapNotice.Stretch) rig.notices.getLast()).gap().fromNs()).isEqualTo(droppedNs);
  }

  @Test
  void aLossSinceThePromiseIsOneGapThatStartsThere() {
    long promiseNs = rig.nowNs();
    relay(new Posted(RULES), new Post.OwnTimes(0, promiseNs, false), List.of());

    Post.Loss loss = Post.Loss.sinceThePromise(Gap.Reason.LATE, List.of(), rig.nowNs());
    relay(new Posted(RULES), new Post.OwnTimes(0, promiseNs, false), List.of(loss));

    assertThat(stretches()).extracting(Gap::fromNs).containsExactly(promiseNs + 1);
  }

  @Test
  void thatOfALogWithNoPromiseReachesNothingThatWasJudged() {
    rig.run(5000);
    long judgedNs = rig.frontier.commonNs();

    Post.Loss loss = Post.Loss.sinceThePromise(Gap.Reason.MALFORMED, List.of(), rig.nowNs());
    relay(new Posted(RULES), new Post.OwnTimes(0, 0, false), List.of(loss));

    assertThat(judgedNs).isPositive();
    assertThat(stretches()).singleElement().matches(gap -> gap.fromNs() > judgedNs);
  }

  /** The stretches of records that could not be read are joined, and end with the newest. */
  @ParameterizedTest
  @CsvSource({"150, true", "50, false"})
  void unreadRecordsReachBeforeThePromiseIfTheirFirstIsOld(long beforeMs, boolean isOld) {
    long promiseNs = rig.nowNs();
    relay(new Posted(RULES), new Post.OwnTimes(50 * MS, promiseNs, false), List.of());

    long fromNs = promiseNs - beforeMs * MS;
    Post.Loss joined = new Post.Loss(Gap.Reason.MALFORMED, List.of(), fromNs, rig.nowNs());
    relay(new Posted(RULES), new Post.OwnTimes(50 * MS, promiseNs, false), List.of(joined));

    assertThat(stretches()).singleElement().matches(gap -> (gap.fromNs() == fromNs) == isOld);
  }

  private List<Gap> stretches() {
    return rig.notices.stream().map(notice -> ((GapNotice.Stretch) notice).gap()).toList();
  }

  @Test
  void aSlowUploadIsAGapFromItsFirstByte() {
    rig.run(3000);
    Post slow = new Posted(RULES).event("", "login", "slow").unnumbered();
    long nowNs = rig.nowNs();
    send(slow.with(slow.parts(), new Post.Arrival(nowNs - 1500 * MS, nowNs, 0)));
    rig.run(1000);

    assertThat(rig.transcript).containsExactly("Stretch", "slow");
    Gap gap = ((GapNotice.Stretch) rig.notices.getFirst()).gap();
    assertThat(gap.types()).containsExactly("login");
    assertThat(gap.fromNs()).isEqualTo(nowNs - 1500 * MS);
  }

  private void send(Post post) {
    rig.post(post);
    rig.run(200);
  }

  private void retire() {
    rig.run(3000);
    rig.tell(new LaneMessage.Retire(Set.of("shop"), null));
    rig.run(10_000);
  }

  private void relay(Posted events, Post.OwnTimes times, List<Post.Loss> losses) {
    Post post = events.as(Post.Numbering.CLIENT, 1, 0, times);
    List<Post.Line> lines = post.parts().stream().flatMap(part -> part.lines().stream()).toList();
    Post.Part log = new Post.Part("shop", Post.Numbering.CLIENT, 1, 0, times, lines);
    Post.Relay relay = new Post.Relay(lines.size(), 0, true, losses, Set.of(), "a host", null);
    send(new Post(List.of(RULES.event("tick")), List.of(log), post.values(), null, relay));
  }
}
