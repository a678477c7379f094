package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bridges that post: their pauses, and their promises when those are far behind. */
class PostedBridgesTest {
  private static final RuleSet RULES = RuleSet.compile("event ship(id: key)");
  private static final long HOUR_NS = 3_600_000 * MS;

  private final LaneRig rig = new LaneRig();
  private final Bridge first = new Bridge(1);
  private final Bridge second = new Bridge(2);

  @Test
  void aPauseIsWaitedForThroughAFailoverUntilASuccessorComes() {
    long pausedNs = rig.nowNs();
    first.promise(pausedNs);
    first.pause();
    rig.failOver(100);
    rig.run(5000);
    second.ship("backlog", pausedNs + 1000 * MS);
    second.keepUp(35_000, 0);

    assertThat(rig.transcript).containsExactly("backlog");
    assertThat(lagMs()).isLessThan(1000);
  }

  @Test
  void postsThatThePauseOvertookNeitherEndItNorOpenTheSourceAgain() {
    first.promise(rig.nowNs());
    long overtakenNs = rig.nowNs();
    first.pause();
    first.promise(overtakenNs);
    second.keepUp(1000, 0);
    first.promise(overtakenNs);
    first.pause();
    second.keepUp(35_000, 0);

    assertThat(rig.notices).isEmpty();
    assertThat(lagMs()).isLessThan(1000);
  }

  @Test
  void aBridgeThatGoesOnAfterItsPauseIsNotEndedByAnother() {
    first.promise(rig.nowNs());
    first.pause();
    first.keepUp(3000, 0);
    second.keepUp(5000, 0);

    assertThat(lagMs()).isGreaterThan(5000);
  }

  @Test
  void aSuccessorsUnreadableFirstPostMayHoldAnythingSinceThePause() {
    long pausedNs = rig.nowNs();
    first.promise(pausedNs);
    first.pause();
    rig.run(40_000);
    Posted unreadable = new Posted(RULES).keyless("bridge", "ship");
    Post post = unreadable.as(Post.Numbering.CLIENT, 2, 0, Bridge.times(rig.nowNs(), false));
    rig.tell(new PostDesk.Forward(0, post, true, Integer.MAX_VALUE));
    second.keepUp(3000, 0);

    assertThat(rig.transcript).containsExactly("Opened", "Stretch", "Ended");
    assertThat(((GapNotice.Stretch) rig.notices.get(1)).gap().fromNs()).isLessThan(pausedNs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBridgeThatKeepsRestartingWithoutGettingOnCountsAsSilent(boolean isClockBehind) {
    long stuckNs = rig.nowNs();
    for (int start = 0; start < 30; start++) {
      Bridge restarted = new Bridge(10 + start);
      restarted.promise(isClockBehind ? rig.nowNs() - HOUR_NS : stuckNs);
      restarted.pause();
      rig.run(2600);
      assertThat(lagMs()).isLessThan(start < 12 ? 35_000 : 1000);
    }
    assertThat(rig.transcript).containsExactly("Opened");

    second.keepUp(5000, 1000 * MS);
    assertThat(rig.transcript).containsExactly("Opened", "Ended");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void relayingTheSameEventAtEachStartIsNotGettingOn(boolean pauses) {
    long stuckNs = rig.nowNs();
    for (int start = 0; start < 50; start++) {
      Bridge restarted = new Bridge(10 + start);
      restarted.ship("again", stuckNs + 200 * MS, Bridge.times(stuckNs, pauses));
      rig.run(2800);
      assertThat(lagMs()).isLessThan(40_000);
    }
    assertThat(rig.transcript).contains("Opened");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBridgeThatGetsOnAfterManyRestartsIsWaitedForAfresh(boolean pauses) {
    long stuckNs = rig.nowNs();
    for (int start = 0; start < 9; start++) {
      new Bridge(10 + start).ship("again", stuckNs + 200 * MS, Bridge.times(stuckNs, pauses));
      rig.run(2800);
    }
    second.ship("next", stuckNs + 201 * MS, Bridge.times(stuckNs, false));
    rig.run(25_000);
    second.ship("backlog", stuckNs + 1000 * MS);
    second.keepUp(3000, 0);

    assertThat(rig.transcript).containsSubsequence("next", "backlog");
    assertThat(rig.notices).hasSize(pauses ? 0 : 9);
  }

  @Test
  void relayingTheSameEventUnderANewNameAtEachStartIsNotGettingOn() {
    long stuckNs = rig.nowNs();
    for (int start = 0; start < 50; start++) {
      Posted event =
          new Posted(RULES)
              .line("bridge-" + start, "ship", "again", stuckNs + 200 * MS, Post.ABSENT, false);
      rig.post(event.as(Post.Numbering.CLIENT, 10 + start, 0, Bridge.times(stuckNs, false)));
      rig.run(3000);
    }

    assertThat(lagMs()).isLessThan(40_000);
  }

  @Test
  void backpressureIsNoSilenceForTheNextStartToInherit() {
    long stuckNs = rig.nowNs();
    first.promise(stuckNs);
    first.pause();
    second.promise(stuckNs);
    rig.freeBytes = 0;
    rig.run(2000);
    for (int ms = 0; ms < 40_000; ms += 200) {
      second.sequence = 0;
      second.ship("kept out", stuckNs + 1 + 50 * MS, Bridge.times(stuckNs, false));
    }
    assertThat(rig.answers()).last().isInstanceOf(Post.Busy.class);
    rig.freeBytes = Long.MAX_VALUE;
    second.sequence = 0;
    second.pause();
    Bridge third = new Bridge(3);
    third.promise(stuckNs);
    rig.run(3000);
    third.ship("backlog", stuckNs + 1000 * MS);
    third.keepUp(3000, 0);

    assertThat(rig.transcript).containsExactly("backlog");
  }

  @Test
  void aPausedBridgeCanBeRetired() {
    first.promise(rig.nowNs());
    first.pause();
    rig.run(3000);
    assertRetires();
    second.keepUp(2000, 0);

    assertThat(rig.transcript).containsExactly("Stretch");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatIsAnHourBehindCountsAsSilenceUntilItIsPutRight(boolean sendsEvents) {
    for (int ms = 0; ms < 100_000; ms += 200) {
      if (sendsEvents) {
        first.ship("late", rig.nowNs() - HOUR_NS);
      } else {
        first.promise(rig.nowNs() - HOUR_NS);
      }
      assertThat(lagMs()).isLessThan(ms < 31_000 ? 32_000 : 1000);
    }
    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);

    first.keepUp(5000, 2000 * MS);
    assertThat(rig.notices).hasSize(2).last().isInstanceOf(GapNotice.Ended.class);
  }

  @Test
  void aClockThatStepsAnHourBackCountsAsSilence() {
    first.keepUp(2000, 0);
    first.keepUp(35_000, HOUR_NS);

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
    assertThat(lagMs()).isLessThan(1000);
  }

  @Test
  void sendingOneTimeOverAndOverCountsAsSilenceUntilTheTimesMoveOn() {
    long stuckNs = rig.nowNs();
    for (int ms = 0; ms < 40_000; ms += 200) {
      first.ship("again", stuckNs + 200 * MS, Bridge.times(stuckNs, false));
    }
    assertThat(rig.transcript).contains("Opened");
    assertThat(lagMs()).isLessThan(1000);

    first.ship("next", rig.nowNs());
    first.keepUp(3000, 0);
    assertThat(rig.transcript).contains("next", "Ended");
  }

  @Test
  void aBacklogWhoseTimesRiseIsWaitedForThoughItPromisesNothingNew() {
    long stuckNs = rig.nowNs();
    for (int ms = 0; ms < 40_000; ms += 200) {
      first.ship("backlog", stuckNs + 200 * MS + ms * 1000L, Bridge.times(stuckNs, false));
    }

    assertThat(rig.transcript).hasSize(200).containsOnly("backlog");
  }

  @Test
  void aSourceThatStaysBehindCanBeRetired() {
    first.keepUp(3000, HOUR_NS);

    assertRetires();
  }

  @Test
  void aSourceThatCatchesUpWithinTheWaitIsNeverSilent() {
    first.keepUp(70_000, 25_000 * MS);

    assertThat(rig.notices).isEmpty();
  }

  @Test
  void aSourceThatHasNoTypesYetIsNotBehind() {
    for (int ms = 0; ms < 40_000; ms += 200) {
      var times = new Post.OwnTimes(0, rig.nowNs() - 2000 * MS, false, null);
      var part = new Post.Part("bridge", Post.Numbering.CLIENT, 1, 0, times, List.of());
      rig.post(new Post(List.of(), List.of(part), new byte[0], null));
      rig.run(200);
    }

    assertThat(rig.notices).isEmpty();
  }

  @Test
  void rulesDoNotPassAPromiseWhateverEventsFollowIt() {
    long promisedNs = rig.nowNs();
    first.promise(promisedNs);
    rig.run(5000);
    first.ship("ahead", rig.nowNs(), Bridge.times(promisedNs, false));
    rig.run(1000);
    rig.failOver(100);
    rig.run(2000);

    assertThat(rig.frontier.ofType("ship")).isLessThanOrEqualTo(promisedNs);
  }

  @Test
  void newEventsDoNotMakeUpForAPromiseThatStandsStill() {
    long stuckNs = rig.nowNs();
    for (int ms = 0; ms < 40_000; ms += 200) {
      first.ship("new", rig.nowNs(), Bridge.times(stuckNs, false));
    }

    assertThat(rig.transcript).contains("Opened");
    assertThat(lagMs()).isLessThan(1000);
  }

  private void assertRetires() {
    rig.tell(new LaneMessage.Retire(Set.of("bridge"), null));
    rig.run(200);
    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of("bridge"), List.of()));
  }

  private long lagMs() {
    return (rig.nowNs() - rig.frontier.ofType("ship")) / MS;
  }

  /** One incarnation. Each of its posts is followed by 200 ms. */
  private final class Bridge {
    private final long incarnation;
    private long sequence;

    Bridge(long incarnation) {
      this.incarnation = incarnation;
    }

    void keepUp(int millis, long behindNs) {
      for (int ms = 0; ms < millis; ms += 200) {
        promise(rig.nowNs() - behindNs);
      }
    }

    void promise(long promiseNs) {
      postNoEvent(times(promiseNs, false));
    }

    void pause() {
      postNoEvent(times(0, true));
    }

    void ship(String key, long timeNs) {
      ship(key, timeNs, times(timeNs, false));
    }

    void ship(String key, long timeNs, Post.OwnTimes times) {
      Posted event = new Posted(RULES).line("bridge", "ship", key, timeNs, Post.ABSENT, false);
      rig.post(event.as(Post.Numbering.CLIENT, incarnation, sequence++, times));
      rig.run(200);
    }

    private void postNoEvent(Post.OwnTimes times) {
      Post.Part part =
          new Post.Part("bridge", Post.Numbering.CLIENT, incarnation, sequence, times, List.of());
      rig.post(new Post(List.of(RULES.event("ship")), List.of(part), new byte[0], null));
      rig.run(200);
    }

    private static Post.OwnTimes times(long promiseNs, boolean pauses) {
      return new Post.OwnTimes(50 * MS, promiseNs, false, List.of("ship"), pauses);
    }
  }
}
