package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.DropReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources that post their own times, and logs that are relayed. */
class OwnTimesTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key) event login(id: key)");
  private static final int PAST_THE_SOURCE_WAIT_MS = 35_000;
  private static final long HOUR_NS = 3_600_000 * MS;

  private final LaneRig rig = new LaneRig();

  @Test
  void aPromiseThatACloseOvertookLeavesTheSourceClosed() {
    long firstNs = rig.nowNs();
    promise(firstNs, false);
    long overtakenNs = rig.nowNs();
    promise(Post.ABSENT, true);
    rig.failOver(100);

    promise(firstNs, false);
    promise(overtakenNs, false);
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    assertThat(rig.answers()).hasSize(4).allMatch(Post.Taken.class::isInstance);
    assertThat(rig.notices).isEmpty();
  }

  @Test
  void aPromiseFromWellAfterACloseOpensTheSourceAgain() {
    promise(Post.ABSENT, true);
    rig.run(1500);
    promise(rig.nowNs(), false);
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  @Test
  void aBatchThatACloseOvertookLeavesTheLogClosed() {
    Post stale = relayed(new Posted(RULES), 0, rig.nowNs(), false);
    send(stale);
    send(relayed(new Posted(RULES), 0, rig.nowNs(), true));
    send(stale);
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    assertThat(rig.notices).isEmpty();
  }

  @Test
  void aLogThatStandsStillBecomesAGapThoughItsRelayGoesOnPosting() {
    Post same = relayed(new Posted(RULES), 0, rig.nowNs(), false);
    for (int ms = 0; ms < PAST_THE_SOURCE_WAIT_MS; ms += 200) {
      send(same);
    }

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  /** It starts with no promise, or goes on from one that was made with less delay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogWhoseDelayIsLongerThanTheSourceWaitIsNotSilent(boolean hadPromised) {
    long startNs = rig.nowNs();
    send(relayed(new Posted(RULES), 0, hadPromised ? startNs : 0, false));
    for (int ms = 0; ms < PAST_THE_SOURCE_WAIT_MS; ms += 200) {
      sendWithDelay(new Posted(RULES), 40_000 * MS);
    }
    Posted record = new Posted(RULES).line("", "tick", "a", startNs + 10 * MS, Post.ABSENT, false);
    sendWithDelay(record, 40_000 * MS);

    assertThat(rig.transcript).containsExactly("a");
  }

  private void sendWithDelay(Posted records, long delayNs) {
    Post plain = relayed(records, 0, rig.nowNs() - delayNs, false);
    var relay = new Post.Relay(plain.size(), delayNs, false, List.of(), Set.of(), null, null);
    send(new Post(plain.schemas(), plain.parts(), plain.values(), null, relay));
  }

  @Test
  void aStuckPromiseThatWaversOrIsLeftOutIsStillSilence() {
    long stuckNs = rig.nowNs();
    for (int i = 0; i < PAST_THE_SOURCE_WAIT_MS / 200; i++) {
      send(relayed(new Posted(RULES), 0, i % 3 == 2 ? 0 : stuckNs - 100 * MS * (i % 3), false));
    }

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatALogSendsAgainAfterARestoreAreRefusedButNoNews(boolean failsOver) {
    send(relayed(new Posted(RULES), 0, rig.nowNs(), false));
    byte[] head = rig.head();
    Posted record = new Posted(RULES);
    record.line("", "tick", "judged", rig.nowNs(), Post.ABSENT, false);
    send(relayed(record, 0, rig.nowNs(), false));
    for (int i = 0; i < 10; i++) {
      send(relayed(new Posted(RULES), 1, rig.nowNs(), false));
    }
    rig.restoreTo(head);
    rig.run(200);
    if (failsOver) {
      rig.failOver(500);
      rig.run(200);
    }

    send(relayed(record, 0, rig.nowNs(), false));
    assertThat(rig.transcript).containsExactly("judged");
    assertThat(((Post.Taken) rig.answers().getLast()).refused()).containsValue(DropReason.LATE);

    send(relayed(record, 1, rig.nowNs(), false));
    assertThat(rig.transcript).containsExactly("judged", "refused judged");
  }

  @Test
  void numbersThatARestoreLostAreNoGapInWhatWasJudged() {
    send(new Posted(RULES).event("shop", "tick", "kept").numbered(0));
    byte[] head = rig.head();
    send(new Posted(RULES).event("shop", "tick", "lost").numbered(1));
    rig.run(3000);
    long judgedNs = rig.frontier.commonNs();
    rig.restoreTo(head);
    rig.run(200);

    send(new Posted(RULES).event("shop", "tick", "next").numbered(2));
    rig.run(5000);

    assertThat(rig.notices)
        .filteredOn(GapNotice.Stretch.class::isInstance)
        .isNotEmpty()
        .allMatch(notice -> ((GapNotice.Stretch) notice).gap().fromNs() > judgedNs);
  }

  @Test
  void aSourceWhoseHostIsNotKnownIsNotRetiredByAListOfHosts() {
    promise(rig.nowNs(), false);
    rig.clockedSender("java", "tick");
    rig.run(5000);
    rig.tell(new LaneMessage.Retire(Set.of(), Set.of("some-host")));
    rig.run(200);

    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of("java"), List.of()));
  }

  @Test
  void aTimeFromTheFutureMovesNoOtherEventAndIsAGapBetweenItsNeighbours() {
    long startNs = rig.nowNs();
    promise(startNs, false);
    rig.run(3000);
    Posted posted = new Posted(RULES);
    posted.line("shop", "tick", "a", startNs + 100 * MS, Post.ABSENT, false);
    posted.line("shop", "login", "wild", startNs + HOUR_NS, Post.ABSENT, false);
    posted.line("shop", "tick", "b", startNs + 200 * MS, Post.ABSENT, false);
    send(posted.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(0, startNs + 200 * MS, false)));

    assertThat(rig.timesNs).containsExactly(startNs + 100 * MS, startNs + 200 * MS);
    assertThat(rig.refusals.getFirst().originalNs()).isEqualTo(startNs + 100 * MS);
    assertThat(rig.refusals.getFirst().earlyNs()).isZero();
    assertThat(rig.refusals.getFirst().lateNs()).isEqualTo(100 * MS);
    assertThat(rig.notices).isEmpty();
  }

  @Test
  void aTimeFromTheFutureThatNothingNarrowsIsAGapSinceTheLastPromise() {
    long startNs = rig.nowNs();
    promise(startNs, false);
    rig.run(3000);
    Posted wild =
        new Posted(RULES).line("shop", "login", "wild", startNs + HOUR_NS, Post.ABSENT, false);
    send(wild.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(0, startNs, false)));
    Posted next = new Posted(RULES).line("shop", "tick", "a", startNs + MS, Post.ABSENT, false);
    send(next.as(Post.Numbering.CLIENT, 1, 1, new Post.OwnTimes(0, startNs + MS, false)));

    assertThat(rig.timesNs).containsExactly(startNs + MS);
    GapNotice.Stretch stretch = (GapNotice.Stretch) rig.notices.getFirst();
    assertThat(stretch.gap().types()).containsExactly("login");
    assertThat(stretch.gap().fromNs()).isBetween(startNs, startNs + 1);
    assertThat(stretch.untilNs()).isGreaterThan(startNs + 3000 * MS);
  }

  @Test
  void aTagFromTheFutureLeavesTheLinesOfAPostInOrder() {
    Posted posted = new Posted(RULES);
    posted.line("auth", "login", "wild", Post.ABSENT, rig.nowNs() + HOUR_NS, false);
    posted.event("auth", "tick", "cause").event("pay", "tick", "effect");
    long arrivedNs = rig.nowNs();
    rig.run(20);
    Post post = posted.unnumbered();
    send(post.with(post.parts(), new Post.Arrival(arrivedNs, arrivedNs, 0)));

    assertThat(rig.transcript).containsExactly("refused wild", "cause", "effect");
    assertThat(rig.timesNs).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void recordsWithoutASourceKeepTheirTimesAndProveNoOrder() {
    long startNs = rig.nowNs();
    Posted posted = new Posted(RULES);
    for (int i = 20; i > 0; i--) {
      posted.line("", "tick", "k" + i, startNs + i, Post.ABSENT, false);
    }
    send(relayed(posted, 0, startNs, false));

    assertThat(rig.timesNs).hasSize(20).isSorted().doesNotHaveDuplicates();
    assertThat(rig.incarnations).noneMatch(Sources::isOrdered);
  }

  @Test
  void aNamedSourceOfALogKeepsItsOrderThroughAFailoverAndThenLeavesNothingBehind() {
    long startNs = rig.nowNs();
    Posted first = new Posted(RULES).line("pay", "tick", "a", startNs + MS, Post.ABSENT, false);
    send(relayed(first, 0, startNs - MS, false));
    rig.failOver(100);
    Posted second = new Posted(RULES).line("pay", "tick", "b", startNs, Post.ABSENT, false);
    send(relayed(second, 1, rig.nowNs(), false));
    rig.run(2000);

    assertThat(rig.timesNs).containsExactly(startNs + MS, startNs + MS);
    assertThat(Set.copyOf(rig.incarnations)).singleElement().matches(Sources::isOrdered);
    LaneState state = LaneState.fromHead(rig.head());
    assertThat(state.sources()).hasSize(1);
    assertThat(state.lastTimes().stored().timesNs()).isEmpty();
  }

  @Test
  void aSilentSourceThatReturnsWithANewTypeAndNothingLostEndsItsGap() {
    promise(rig.nowNs(), false);
    rig.run(PAST_THE_SOURCE_WAIT_MS);
    Post.Part part = part(new Post.OwnTimes(0, rig.nowNs(), false), 0);
    send(new Post(List.copyOf(RULES.events().values()), List.of(part), new byte[0], null));

    assertThat(rig.notices.getLast())
        .isInstanceOfSatisfying(GapNotice.Ended.class, end -> assertThat(end.known()).isTrue());
  }

  @Test
  void dismissingAllDoesNotCoverTheGapOfASourceThatIsOnlyOverdue() {
    promise(rig.nowNs(), false);
    rig.run(5000);
    rig.tell(new LaneMessage.Dismiss(Gap.ALL));
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    GapNotice.Dismissed all = (GapNotice.Dismissed) rig.notices.getFirst();
    GapNotice.Opened later = (GapNotice.Opened) rig.notices.getLast();
    assertThat(later.atNs()).isLessThan(all.atNs());
    assertThat(all.covering(List.of("tick")))
        .rejects(new GapNotice.Stretch(later.atNs(), later.gap(), Long.MAX_VALUE));
  }

  @Test
  void aSourceWhoseFirstPostMeetsBackpressureIsAwaited() {
    rig.freeBytes = 0;
    rig.run(1000);
    long timeNs = rig.nowNs();
    Posted tick = new Posted(RULES).line("shop", "tick", "own", timeNs, Post.ABSENT, false);
    Post own = tick.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(0, timeNs, false));
    assertAwaitedUnderBackpressure(own);
  }

  @Test
  void aLogWhoseFirstBatchMeetsBackpressureIsAwaited() {
    rig.freeBytes = 0;
    rig.run(1000);
    long timeNs = rig.nowNs();
    Posted tick = new Posted(RULES).line("", "tick", "own", timeNs, Post.ABSENT, false);
    assertAwaitedUnderBackpressure(relayed(tick, 0, timeNs, false));
  }

  private void assertAwaitedUnderBackpressure(Post post) {
    for (int i = 0; i < 10; i++) {
      send(post);
    }
    assertThat(rig.answers()).allMatch(Post.Busy.class::isInstance);
    rig.freeBytes = Long.MAX_VALUE;
    rig.run(200);
    send(post);

    assertThat(rig.transcript).containsExactly("own");
  }

  @Test
  void aSourceWhoseWrongPostMeetsBackpressureIsNotSilent() {
    promise(rig.nowNs(), false);
    rig.freeBytes = 0;
    rig.run(1000);
    promise(rig.nowNs(), false);
    Post wrong =
        new Posted(RULES)
            .line("shop", "tick", "wrong", rig.nowNs(), Post.ABSENT, true)
            .as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(0, rig.nowNs(), false));
    for (int ms = 0; ms < PAST_THE_SOURCE_WAIT_MS; ms += 500) {
      rig.tell(new PostDesk.Forward(0, wrong, true, Integer.MAX_VALUE));
      rig.run(500);
    }

    assertThat(rig.answers().getLast()).isInstanceOf(Post.Busy.class);
    assertThat(rig.notices).isEmpty();
  }

  @Test
  void aSourceOfAllTypesIsAwaitedForATypeThatIsDeclaredWhileItStalls() {
    list(null, "tick");
    rig.run(1000);
    declareLogin();
    long declaredNs = rig.nowNs();
    rig.run(5000);

    assertThat(rig.frontier.ofType("login")).isLessThan(declaredNs);
  }

  @Test
  void theGapOfASilentSourceOfAllTypesTakesInATypeThatIsDeclared() {
    list(null, "tick");
    rig.run(PAST_THE_SOURCE_WAIT_MS);
    declareLogin();

    assertThat(rig.transcript).containsExactly("Opened", "Opened", "Ended");
    Gap narrow = ((GapNotice.Opened) rig.notices.getFirst()).gap();
    Gap wide = ((GapNotice.Opened) rig.notices.get(1)).gap();
    assertThat(wide.types()).containsExactly("login", "tick");
    assertThat(wide.fromNs()).isEqualTo(narrow.fromNs());
    assertThat(rig.notices.getLast().gapId()).isEqualTo(narrow.id());
    assertThat(rig.notices).isSortedAccordingTo(GapNotice.ORDER);
  }

  @Test
  void aSourceThatListsFewerTypesHoldsUpOnlyThose() {
    list(null, "tick", "login");
    list(List.of("tick"), "tick");
    rig.run(5000);

    assertThat(rig.frontier.lagging()).containsOnlyKeys("tick");
  }

  private void list(@Nullable List<String> listed, String... types) {
    Post.Part part = part(new Post.OwnTimes(0, rig.nowNs(), false, listed), 0);
    send(new Post(Stream.of(types).map(RULES::event).toList(), List.of(part), new byte[0], null));
  }

  private void declareLogin() {
    Map<String, String> files = Map.of("all", "event tick(id: key) event login(id: key)");
    rig.decide(new Change(1, files, false, Change.UNDECIDED, Set.of(), false));
    rig.run(300);
  }

  @Test
  void aNewcomersEventWhoseBoundReachesJudgedTimeIsAcceptedAndIsAlsoLateNews() {
    rig.run(2000);
    long timeNs = rig.nowNs();
    Posted tick = new Posted(RULES).line("shop", "tick", "a", timeNs, Post.ABSENT, false);
    send(tick.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(900 * MS, timeNs, true)));

    assertThat(rig.transcript).containsExactly("a", "refused a");
    RefusedEvent news = rig.refusals.getFirst();
    assertThat(news.originalNs() - news.earlyNs()).isLessThanOrEqualTo(timeNs - 900 * MS);
    assertThat(((Post.Taken) rig.answers().getFirst()).refused()).isEmpty();
  }

  @Test
  void aDismissalThatHasExpiredDoesNothing() {
    promise(rig.nowNs(), false);
    long expiresNs = rig.nowNs();
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    rig.tell(new LaneMessage.Dismiss(Gap.ALL, rig.frontier, expiresNs));
    rig.run(500);

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  @Test
  void aFailoverDoesNotStartTheWaitForASilentSourceAgain() {
    promise(rig.nowNs(), false);
    rig.run(26_000);
    rig.failOver(100);
    rig.run(4000);
    assertThat(rig.notices).isEmpty();

    rig.run(3000);
    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"promise", "event", "log"})
  void aNewcomerThatIsBehindKeepsTheStartOfItsGapThroughAFailoverRightAfterItsFirstAnswer(
      String kind) {
    long promiseNs = rig.nowNs();
    rig.run(5000);
    Posted first = new Posted(RULES);
    if (kind.equals("event")) {
      first.line("shop", "tick", "a", promiseNs, Post.ABSENT, false);
    }
    Post.OwnTimes times = new Post.OwnTimes(0, promiseNs, false);
    rig.post(
        switch (kind) {
          case "promise" ->
              new Post(List.of(RULES.event("tick")), List.of(part(times, 0)), new byte[0], null);
          case "event" -> first.as(Post.Numbering.CLIENT, 1, 0, times);
          default -> relayed(first, 0, promiseNs, false);
        });
    while (rig.answers().isEmpty()) {
      rig.run(1);
    }
    rig.failOver(100);
    rig.run(PAST_THE_SOURCE_WAIT_MS);

    assertThat(rig.notices)
        .singleElement()
        .isInstanceOfSatisfying(
            GapNotice.Opened.class,
            opened -> assertThat(opened.gap().fromNs()).isBetween(promiseNs - MS, promiseNs + 1));
  }

  @Test
  void aLogHasTheHostOfItsLatestAgent() {
    sendFromAgent("gone");
    sendFromAgent("alive");
    rig.failOver(100);
    rig.run(3000);
    rig.tell(new LaneMessage.Retire(Set.of(), Set.of("alive")));
    rig.run(200);

    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of(), List.of()));
  }

  private void sendFromAgent(String host) {
    Post plain = relayed(new Posted(RULES), 5, rig.nowNs(), false);
    Post.Relay relay = new Post.Relay(5, 0, true, List.of(), Set.of(), host, null);
    send(new Post(plain.schemas(), plain.parts(), plain.values(), null, relay));
  }

  @Test
  void aLogKeepsItsBookmarkAndItsHostThroughAFailover() {
    Post plain = relayed(new Posted(RULES), 5, rig.nowNs(), false);
    Post.Relay relay = new Post.Relay(5, 0, true, List.of(), Set.of(), "gone", 7L);
    send(new Post(plain.schemas(), plain.parts(), plain.values(), null, relay));
    rig.failOver(100);
    send(relayed(new Posted(RULES), -1, 0, false));
    rig.run(3000);
    rig.tell(new LaneMessage.Retire(Set.of(), Set.of("alive")));
    rig.run(200);

    assertThat(rig.answers().getLast())
        .isEqualTo(new Post.Conflict(Post.Conflict.Cause.OUT_OF_SEQUENCE, 5, 7L));
    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of(""), List.of()));
  }

  @Test
  void dismissingAllNamesAGapThatRulesHaveNotReachedEvenAfterAFailover() {
    long startNs = rig.nowNs();
    promise(startNs, false);
    LaneRig.Sender lossy = rig.sender("lossy", "tick");
    rig.run(2000);
    lossy.sendStretch(0, rig.nowNs(), rig.nowNs());
    rig.run(200);
    rig.failOver(100);
    rig.tell(new LaneMessage.Dismiss(Gap.ALL));
    rig.run(200);

    assertThat(rig.transcript).containsExactly("Stretch", "Dismissed", "Dismissed");
    assertThat(rig.notices.getLast().gapId()).isEqualTo(rig.notices.getFirst().gapId());
  }

  @Test
  void anAwaitedLogWhoseBoundGrowsHasNoLateEvents() {
    long promiseNs = rig.nowNs();
    send(relayed(new Posted(RULES), 0, promiseNs, false));
    rig.run(1000);
    Posted tick = new Posted(RULES).line("", "tick", "a", promiseNs + MS, Post.ABSENT, false);
    Post narrow = relayed(tick, 0, rig.nowNs(), false);
    Post.OwnTimes wide = new Post.OwnTimes(20 * MS, rig.nowNs(), false);
    send(narrow.with(tick.as(Post.Numbering.CLIENT, 1, 0, wide).parts(), null));

    assertThat(rig.transcript).containsExactly("a");
  }

  @Test
  void manyEventsThatArePartlyLateKeepTheirKeys() {
    rig.run(2000);
    Posted posted = new Posted(RULES);
    for (int i = 0; i < 1500; i++) {
      posted.line("shop", i % 2 == 0 ? "tick" : "login", "k" + i, rig.nowNs(), Post.ABSENT, false);
    }
    send(posted.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(900 * MS, rig.nowNs(), true)));

    assertThat(rig.notices).isEmpty();
    assertThat(rig.refusals).hasSize(1500);
    assertThat(rig.transcript).endsWith("refused k1499");
  }

  @Test
  void theGapOfAMissingPostStartsAtTheLastPromiseAndNotAtTheLastEvent() {
    Post.OwnTimes none = new Post.OwnTimes(0, rig.nowNs() - 1, false);
    send(
        new Posted(RULES)
            .line("shop", "tick", "a", rig.nowNs(), Post.ABSENT, false)
            .as(Post.Numbering.CLIENT, 1, 0, none));
    rig.run(5000);
    long promisedNs = rig.nowNs();
    promiseAt(1, promisedNs);

    promiseAt(2, rig.nowNs());
    rig.run(PAST_THE_SOURCE_WAIT_MS);
    promiseAt(2, rig.nowNs());
    rig.run(2000);

    assertThat(rig.notices)
        .filteredOn(GapNotice.Stretch.class::isInstance)
        .isNotEmpty()
        .allMatch(notice -> ((GapNotice.Stretch) notice).gap().fromNs() == promisedNs + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-10_000, 3_000_000})
  void anUnreadRecordWhoseTimestampCannotBeRightIsAGapSinceTheLastPromise(long offMs) {
    long promisedNs = rig.nowNs();
    Post promise = relayed(new Posted(RULES), 0, promisedNs, false);
    send(promise);
    long happenedNs = rig.nowNs();
    long stampNs = happenedNs + offMs * MS;
    Post.Loss unread = new Post.Loss(Gap.Reason.MALFORMED, List.of("tick"), stampNs, stampNs, true);
    var relay = new Post.Relay(1, 0, false, List.of(unread), Set.of(), null, null);

    send(new Post(promise.schemas(), promise.parts(), promise.values(), null, relay));

    assertThat(rig.notices)
        .anyMatch(notice ->
            notice instanceof GapNotice.Stretch stretch
                && stretch.gap().fromNs() <= promisedNs + 1
                && stretch.untilNs() >= happenedNs);
  }

  /** An agent holds back a parent's promise, but takes a second to tell of its child. */
  @Test
  @KnownBug("N212")
  void aChildOfAnotherTypeIsNotLateWhileItsParentWaitsForIt() {
    long forkedNs = rig.nowNs();
    promise(forkedNs, false);
    rig.run(1000);

    send(
        new Posted(RULES)
            .line("child", "login", "a", forkedNs + MS, Post.ABSENT, false)
            .as(Post.Numbering.CLIENT, 2, 0, new Post.OwnTimes(0, forkedNs, false)));

    assertThat(((Post.Taken) rig.answers().getLast()).refused()).isEmpty();
  }

  private void promiseAt(long sequence, long promiseNs) {
    Post.Part part = part(new Post.OwnTimes(0, promiseNs, false), sequence);
    send(new Post(List.of(RULES.event("tick")), List.of(part), new byte[0], null));
  }

  private void promise(long promiseNs, boolean closes) {
    Post.Part part = part(new Post.OwnTimes(0, promiseNs, closes), 0);
    send(new Post(List.of(RULES.event("tick")), List.of(part), new byte[0], null));
  }

  private static Post.Part part(Post.OwnTimes times, long sequence) {
    return new Post.Part("shop", Post.Numbering.CLIENT, 1, sequence, times, List.of());
  }

  /** A batch of a log, whose events either all have a source or all have none. */
  static Post relayed(Posted events, long position, long promiseNs, boolean closes) {
    Post.OwnTimes times = new Post.OwnTimes(MS, promiseNs, closes);
    Post post = events.as(Post.Numbering.CLIENT, 1, position, times);
    List<Post.Part> parts = new ArrayList<>(post.parts());
    if (parts.isEmpty() || !parts.getFirst().source().isEmpty()) {
      parts.addFirst(new Post.Part("", Post.Numbering.CLIENT, 1, position, times, List.of()));
    }
    Post.Relay relay =
        new Post.Relay(position + post.size(), 0, false, List.of(), Set.of(), null, null);
    return new Post(List.of(RULES.event("tick")), parts, post.values(), null, relay);
  }

  private void send(Post post) {
    rig.post(post);
    rig.run(200);
  }
}
