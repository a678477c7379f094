package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a relay can say of its log, beyond its position and its promise. */
class RelayedLogsTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key) event login(id: key)");
  private static final int PAST_THE_SOURCE_WAIT_MS = 35_000;

  private final LaneRig rig = new LaneRig();

  private int idVersion = 1;
  private LongPredicate hasIdentity = _ -> true;

  @Test
  void aBatchWithoutRecordsThatIsSentAgainMakesItsGapOnce() {
    Post empty = OwnTimesTest.relayed(new Posted(RULES), 5, 0, false);
    long startNs = rig.nowNs();
    for (long untilNs : new long[] {startNs, startNs, startNs + MS}) {
      Post.Loss loss = new Post.Loss(Gap.Reason.LATE, List.of("tick"), startNs - MS, untilNs);
      Post.Relay relay = new Post.Relay(5, 0, false, List.of(loss), Set.of(), null, null);
      send(new Post(empty.schemas(), empty.parts(), empty.values(), null, relay));
    }

    assertThat(rig.transcript).containsExactly("Stretch", "Stretch");
  }

  @Test
  void aLogIsNotSilentWhileItsBacklogIsBeingWorkedOff() {
    long stoppedNs = rig.nowNs();
    sendBacklogSigns(stoppedNs, stoppedNs);
    Posted last = new Posted(RULES).line("", "tick", "a", stoppedNs + 10 * MS, Post.ABSENT, false);
    send(OwnTimesTest.relayed(last, 0, rig.nowNs(), false));

    assertThat(rig.notices).isEmpty();
    assertThat(rig.transcript).containsExactly("a");
  }

  @Test
  void aRecordCountsOnceAtWhicheverReceiverAndAfterItsRestart() {
    long timeNs = rig.nowNs() + 500 * MS;
    export("a", 0, "first", 7, timeNs, 0);
    export("b", 0, "repeat at another", 7, timeNs, 0);
    export("b", 1, "second", 8, timeNs, 0);
    export("a", 1, "repeat after a restart", 7, timeNs, timeNs);
    export("a", 2, "new after a restart", 9, timeNs, timeNs);

    assertThat(rig.transcript).containsExactlyInAnyOrder("first", "second", "new after a restart");
  }

  @Test
  void afterAFailoverOnlyWhatAnotherReceiverMayHaveHadIsAGap() {
    long timeNs = rig.nowNs() + 500 * MS;
    export("a", 0, "first", 7, timeNs, 0);
    rig.failOver(100);
    export("a", 1, "second", 8, timeNs, 0);
    assertThat(rig.notices).isEmpty();
    export("b", 0, "repeat", 7, timeNs, 0);
    export("b", 1, "later", 9, timeNs + MS, 0);
    assertThat(rig.notices).hasSize(1);

    assertThat(rig.transcript).containsExactly("first", "second", "Stretch", "later");
  }

  @Test
  void soIsWhatAReceiverWithIdsOfAnotherVersionMayHaveHad() {
    long timeNs = rig.nowNs() + 500 * MS;
    export("a", 0, "first", 7, timeNs, 0);
    idVersion++;
    export("a", 1, "repeat after an upgrade", 8, timeNs, timeNs);
    export("b", 0, "repeat at another", 8, timeNs, 0);
    export("b", 1, "later", 9, timeNs + MS, 0);
    export("a", 2, "its repeat", 9, timeNs + MS, timeNs);

    assertThat(rig.transcript).containsOnly("first", "Stretch", "later");
  }

  @Test
  void aRecordWithNoIdentityIsAGapIfItReadsLikeAnEarlierOneOfItsTime() {
    idVersion = 2;
    hasIdentity = id -> id % 2 == 0;
    long timeNs = rig.nowNs() + 500 * MS;
    export("a", 0, "first", 7, timeNs, 0);
    export("b", 0, "first", 7, timeNs, 0);
    export("b", 1, "another key", 9, timeNs, 0);
    export("b", 2, "first", 11, timeNs + 1, 0);
    export("b", 3, "first", 12, timeNs, 0);
    assertThat(rig.notices).isEmpty();
    export("b", 4, "first", 13, timeNs, 0);

    assertThat(rig.notices).hasSize(1);
    assertThat(rig.transcript).filteredOn("first"::equals).hasSize(3);
  }

  @Test
  void aRecordIsInDoubtAsAWholeIfOneOfItsEventsReadsLikeAnothers() {
    long timeNs = rig.nowNs() + 500 * MS;
    exportTwoEvents("a", 0, "first", 7, timeNs);
    exportTwoEvents("a", 1, "second", 9, timeNs);
    exportTwoEvents("b", 0, "second", 9, timeNs);

    assertThat(rig.transcript).containsOnlyOnce("first", "shared").doesNotContain("second");
    assertThat(rig.notices).isNotEmpty();
  }

  @Test
  void theEventsOfOneRecordShareAnOrderWithNoRecordThatTheyMayRace() {
    RecordOrders orders = new RecordOrders(1);
    Post.Part first = recordsOfTwoEvents(100, 105, 120, 121);
    Post.Part second = recordsOfTwoEvents(119, 200);
    Map<Long, List<Long>> timesBySource = new HashMap<>();
    Set<List<Long>> sequences = new HashSet<>();
    for (Post.Part batch : List.of(first, second)) {
      for (Post.Part part : orders.split(batch, 1000).ordered()) {
        for (int i = 0; i < part.lines().size(); i++) {
          timesBySource
              .computeIfAbsent(part.incarnation(), _ -> new ArrayList<>())
              .add(part.lines().get(i).timeNs());
          assertThat(sequences.add(List.of(part.incarnation(), part.firstSequence() + i))).isTrue();
        }
      }
    }

    assertThat(timesBySource.keySet()).allMatch(Sources::isOrdered);
    assertThat(timesBySource.values())
        .containsExactlyInAnyOrder(
            List.of(100L, 100L, 121L, 121L, 200L, 200L),
            List.of(105L, 105L, 120L, 120L),
            List.of(119L, 119L));
  }

  @Test
  void theObjectsThatOneRecordWrapsAreNotPutInItsOrder() {
    List<Post.Line> lines = new ArrayList<>();
    for (long timeNs : new long[] {400, 100, 100}) {
      lines.add(new Post.Line(0, 0, timeNs, Post.ABSENT, false, -1, lines.size(), 1));
    }
    Post.Part wrapped = recordsOfTwoEvents().with(lines);

    assertThat(new RecordOrders(1).split(wrapped, 1000).ordered()).isEmpty();
  }

  /** Their times may be wrong by 5 ns. */
  private static Post.Part recordsOfTwoEvents(long... timesNs) {
    List<Post.Line> lines = new ArrayList<>();
    for (int i = 0; i < 2 * timesNs.length; i++) {
      lines.add(
          new Post.Line(
              i / 2, 0, timesNs[i / 2], Post.ABSENT, false, Post.Line.untraced(i / 2), i, 1));
    }
    return new Post.Part("log", Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(5, 0, false), lines);
  }

  /** Exports one record that has no identity, and is two events. */
  private void exportTwoEvents(String receiver, long position, String key, long id, long timeNs) {
    Posted two =
        new Posted(RULES)
            .line("", "tick", key, timeNs, Post.ABSENT, false)
            .line("", "tick", "shared", timeNs, Post.ABSENT, false);
    Post post = OwnTimesTest.relayed(two, position, timeNs - 100 * MS, false);
    Post.Part part = post.parts().getFirst();
    List<Post.Line> lines =
        part.lines().stream()
            .map(each ->
                new Post.Line(
                    0, each.schema(), timeNs, Post.ABSENT, false, -1, each.offset(), each.length()))
            .map(each -> each.withId(id, false, false, 1))
            .toList();
    part = new Post.Part(receiver, part.numbering(), 1, position, part.ownTimes(), lines);
    Post.Relay relay = new Post.Relay(position + 1, 0, false, List.of(), Set.of(), null, timeNs);
    send(new Post(post.schemas(), List.of(part), post.values(), null, relay));
  }

  @Test
  void idsThatMadeRoomLeaveTheirTimeInDoubt() {
    RelayedIds ids = new RelayedIds(16);
    LongStream.rangeClosed(1, 100).forEach(id -> ids.add(1, id, id));

    long doubtfulUntilNs = ids.doubtfulUntilNs(2, false);
    assertThat(doubtfulUntilNs).isBetween(70L, 90L);
    assertThat(LongStream.rangeClosed(doubtfulUntilNs + 1, 100)).allMatch(ids::has);
    assertThat(ids.doubtfulUntilNs(1, false)).isZero();
  }

  private void export(
      String receiver, long position, String key, long id, long timeNs, long forgottenUntilNs) {
    Posted one = new Posted(RULES).line("", "tick", key, timeNs, Post.ABSENT, false);
    Post post = OwnTimesTest.relayed(one, position, timeNs - 100 * MS, false);
    Post.Part part = post.parts().getFirst();
    part =
        new Post.Part(
            receiver,
            part.numbering(),
            1,
            position,
            part.ownTimes(),
            List.of(
                part.lines()
                    .getFirst()
                    .withId(id, hasIdentity.test(id), timeNs <= forgottenUntilNs, idVersion)));
    Post.Relay relay = new Post.Relay(position + 1, 0, false, List.of(), Set.of(), null, timeNs);
    send(new Post(post.schemas(), List.of(part), post.values(), null, relay));
  }

  @Test
  void butItIsIfThatBacklogWasJudgedLongAgo() {
    sendBacklogSigns(rig.nowNs(), rig.nowNs() - 3_600_000 * MS);

    assertThat(rig.transcript).containsExactly("Opened");
  }

  private void sendBacklogSigns(long promiseNs, long backlogNs) {
    Post same = OwnTimesTest.relayed(new Posted(RULES), 0, promiseNs, false);
    Post.Part log = same.parts().getFirst();
    Post.Part sign =
        new Post.Part(
            log.source(),
            log.numbering(),
            log.incarnation(),
            0,
            new Post.OwnTimes(0, backlogNs, false),
            List.of());
    for (int ms = 0; ms < PAST_THE_SOURCE_WAIT_MS; ms += 200) {
      send(new Post(same.schemas(), List.of(log, sign), same.values(), null, same.relay()));
    }
  }

  private void send(Post post) {
    rig.post(post);
    rig.run(200);
  }
}
