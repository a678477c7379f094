package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sender announces its delay with an empty post, and something happens before its first batch.
 */
class AnnouncedDelaysTest extends ClusterScenario {
  private static final long MS = 1_000_000;
  private static final String TEXT =
      """
      event hold(id: key) event capture(id: key)
      rule held_first per id { expect capture only after hold within 1h }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);

  private final Operator operator = new Operator(cluster);

  AnnouncedDelaysTest() {
    super(Shape.PLAIN, TEXT);
    run(20_000);
  }

  @Test
  void aLaneThatMissesTheAnnouncementIsToldAgainBeforeTheAnswer() {
    loseAnnouncements();
    world.schedule(2000 * MS, () -> world.network().setFilter((_, _, _) -> false));
    assertThat(announce(60_000)).isInstanceOf(Post.Taken.class);
    world.host(0).kill();
    cluster.boot(world.host(0));
    run(40_000);

    for (int shop = 0; shop < 8; shop++) {
      long timeNs = world.trueTimeNs() - 10_000 * MS;
      Posted batch = new Posted(RULES).line("shop" + shop, "hold", "a", timeNs, Post.ABSENT, false);
      assertThat(((Post.Taken) submit(batch.unnumbered(), 60_000)).refused()).isEmpty();
    }
  }

  @Test
  void lanesTellOfTheDelaySoThatStatusCanAllowForIt() {
    announce(60_000);

    var lane = cluster.map().log(0).primary();
    var status = operator.await(lane, new LaneMessage.Query(false), Duration.ofSeconds(1));
    assertThat(((LaneStatus) status.orElseThrow()).statedDelayNsByType())
        .hasEntrySatisfying("hold", ns -> assertThat(ns).isGreaterThanOrEqualTo(60_000 * MS));
  }

  @Test
  void andTheSenderIsToldIfItNeverHears() {
    loseAnnouncements();

    assertThat(announce(60_000)).isInstanceOf(PostDesk.Unanswered.class);
  }

  /** With the longer delay the hold is accepted, and with the shorter it is late. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 500})
  void aHoldFromBeforeAnEditIsAGapForTheNewText(int delayMs) {
    announce(delayMs);
    run(20_000);
    Posted batch = new Posted(RULES).line("s", "hold", "a", world.trueTimeNs(), Post.ABSENT, false);
    run(2000);
    var _ =
        operator.await(
            new OperatorRequest.ApplyRules(Map.of("all", TEXT.replace("1h", "2h")), false, false));
    run(3000);
    batch.line("s", "capture", "a", world.trueTimeNs(), Post.ABSENT, false);
    assertThat(((Post.Taken) submit(batch.unnumbered(), delayMs)).refused())
        .hasSize(delayMs == 500 ? 1 : 0);
    run(30_000);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(Verdict::suspect);
  }

  @Test
  void aPostThatIsMendedByStatingItsDelayMakesNoGap() {
    announce(2000);
    run(5000);
    long timeNs = world.trueTimeNs() - 100 * MS;
    Post timed = new Posted(RULES).line("s", "hold", "a", timeNs, Post.ABSENT, false).unnumbered();
    long nowNs = world.host(0).monotonicNs();
    var refused = new PostDesk.Submit(timed, true, false, nowNs, nowNs);
    assertThat(operator.await(PostDesk.address(0), refused, Duration.ofSeconds(10)))
        .containsInstanceOf(Post.Noted.class);
    assertThat(submit(timed, 2000)).isInstanceOf(Post.Taken.class);
    run(8000);

    assertThat(subscriber.verdicts()).isEmpty();
  }

  private void loseAnnouncements() {
    world.network().setFilter((_, _, message) -> message instanceof Post.ExpectDelays);
  }

  private Message announce(int delayMs) {
    Post.Part none = new Post.Part("", Post.Numbering.NODE, 0, 0, null, List.of());
    var types = List.of(RULES.event("hold"), RULES.event("capture"));
    return submit(new Post(types, List.of(none), new byte[0], null), delayMs);
  }

  private Message submit(Post post, int delayMs) {
    long nowNs = world.host(0).monotonicNs();
    Post batch = post.with(new Post.Batching(delayMs * MS, 50 * MS));
    var submit = new PostDesk.Submit(batch, false, false, nowNs, nowNs);
    return operator.await(PostDesk.address(0), submit, Duration.ofSeconds(10)).orElseThrow();
  }
}
