package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Command;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LaneTest {
  private final LaneRig rig = new LaneRig();
  private final LaneRig.Sender payments = rig.sender("payments", "capture");

  @Test
  void nothingIsAnsweredBeforeItIsCommitted() {
    rig.stalled = true;
    payments.send(0, "a", rig.nowNs());
    rig.run(500);
    assertThat(payments.replies).isEmpty();

    rig.stalled = false;
    rig.run(500);
    assertThat(payments.got(Reply.Ack.class).getLast().nextSequence()).isEqualTo(1);
  }

  @Test
  void eventsSentAgainAfterAFailoverAreLoggedOnce() {
    long atNs = rig.nowNs();
    payments.send(0, "a", atNs, "b", atNs + 1);
    rig.run(300);
    rig.stalled = true;
    payments.send(2, "c", atNs + 2);
    rig.run(300);
    rig.failOver(1500);
    rig.stalled = false;

    payments.reconnect(atNs);
    payments.send(0, "a", atNs, "b", atNs + 1, "c", atNs + 2);
    rig.run(300);
    assertThat(rig.transcript).containsExactly("a", "b", "c");
  }

  @Test
  void overdueSourceHoldsBackOnlyItsOwnTypes() {
    long lastNs = rig.nowNs();
    payments.send(0, "a", lastNs);
    rig.sender("accounts", "close").keepUp(0, 5000);

    assertThat(rig.frontier.lagging()).isEqualTo(Map.of("capture", lastNs));
    assertThat(rig.frontier.ofType("close")).isGreaterThan(rig.nowNs() - 600 * MS);
  }

  @Test
  void gapOfASilentSourceEndsAfterItsLateEvents() {
    long lastNs = rig.nowNs();
    payments.send(0, "a", lastNs);
    rig.run(29_000);
    assertThat(rig.notices).isEmpty();
    rig.run(11_000);
    assertThat(rig.frontier.lagging()).isEmpty();

    payments.send(1, "old", lastNs + 1000 * MS, "new", rig.nowNs());
    rig.run(300);
    assertThat(rig.transcript).containsExactly("a", "Opened", "refused old", "new", "Ended");
    assertThat(rig.notices.getFirst().atNs()).isEqualTo(lastNs + 1);
    assertThat(((GapNotice.Ended) rig.notices.getLast()).known()).isTrue();
    assertThat(payments.got(Reply.Refused.class))
        .containsExactly(new Reply.Refused(0, 1, 1, DropReason.LATE));
    assertThat(payments.got(Reply.Ack.class).getLast().refusedCount()).isEqualTo(1);
  }

  @Test
  void gapOfASourceThatNeverNamedATimeStartsAtItsFirstContact() {
    payments.keepUp(0, 1000);
    long floorNs = rig.frontier.commonNs();
    rig.sender("bridge", "release", 1);
    payments.keepUp(0, 32_000);

    assertThat(rig.notices)
        .singleElement()
        .isInstanceOfSatisfying(
            GapNotice.Opened.class,
            opened ->
                assertThat(opened.gap().fromNs()).isEqualTo(opened.atNs()).isGreaterThan(floorNs));
  }

  @Test
  void outageMakesNoGapAndWaitsForSourcesBornInIt() {
    payments.keepUp(0, 1000);
    long downNs = rig.nowNs();
    rig.failOver(120_000);
    rig.run(2000);
    rig.sender("newborn", "release", downNs).send(0, "born", downNs + MS);
    payments.reconnect(downNs);
    payments.send(0, "kept", downNs + MS);
    rig.run(2000);

    assertThat(rig.transcript).containsExactly("born", "kept");
  }

  @Test
  void slowWaveOfReconnectionsMakesNoGap() {
    List<LaneRig.Sender> crowd = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      crowd.add(rig.sender("shop-" + i, "hold"));
    }
    rig.run(200);
    rig.failOver(1000);
    crowd.add(payments);
    for (LaneRig.Sender each : crowd) {
      each.reconnect(rig.nowNs());
      rig.run(750);
    }

    assertThat(rig.notices).isEmpty();
  }

  @Test
  void sourceThatHasSkippedRecordsIsToldWhereToGoOn() {
    payments.send(0, "a", rig.nowNs());
    payments.send(2, "c", rig.nowNs());
    rig.run(300);

    assertThat(rig.transcript).containsExactly("a");
    assertThat(payments.got(Reply.Backpressure.class))
        .extracting(Reply.Backpressure::fromSequence)
        .containsExactly(1L);
  }

  @Test
  void stretchOfDropsIsKeptWholeWhenTheClustersClockIsBehind() {
    long untilNs = rig.nowNs() + 5000 * MS;
    rig.clockedSender("shop", "hold").sendStretch(0, rig.nowNs(), untilNs);
    rig.run(300);

    assertThat(((GapNotice.Stretch) rig.notices.getFirst()).untilNs()).isEqualTo(untilNs);
  }

  @Test
  void eventFromTheFutureIsRefusedAndHarmsNoLaterOne() {
    payments.send(0, "wild", rig.nowNs() + 86_400_000 * MS);
    rig.run(100);
    payments.send(1, "sane", rig.nowNs());
    rig.run(300);

    assertThat(rig.transcript).containsExactly("refused wild", "sane");
  }

  @Test
  void anEmitterWithItsOwnTimesWaitsForAClusterWhoseClockIsBehind() {
    long atNs = rig.nowNs() + 5_000 * MS;
    payments.send(0, "ahead", atNs);
    rig.run(4_500);
    assertThat(payments.got(Reply.Backpressure.class)).hasSize(1);

    payments.send(0, "ahead", atNs);
    rig.run(200);
    assertThat(rig.transcript).containsExactly("ahead");
  }

  @Test
  void fullDiskIsBackpressureAndMakesNoGap() {
    payments.keepUp(0, 1000);
    rig.freeBytes = 0;
    rig.run(200);
    long atNs = rig.nowNs();
    for (int i = 0; i < 200; i++) {
      payments.send(0, "held", atNs);
      rig.run(250);
    }
    assertThat(rig.transcript).isEmpty();
    assertThat(payments.got(Reply.Backpressure.class)).hasSize(200);

    rig.freeBytes = Long.MAX_VALUE;
    rig.run(200);
    payments.send(0, "held", atNs);
    rig.run(200);
    assertThat(rig.transcript).containsExactly("held");
  }

  @Test
  void aPostedPromiseOutlivesAFailover() {
    payments.close(0, Request.Ending.CLEAN);
    rig.run(200);
    long promiseNs = rig.nowNs() + 900 * MS;
    for (long promisedNs : List.of(rig.nowNs(), promiseNs)) {
      Post.OwnTimes times = new Post.OwnTimes(0, promisedNs, false);
      Post.Part part = new Post.Part("bridge", Post.Numbering.CLIENT, 1, 0, times, List.of());
      rig.post(new Post(List.of(EventSchema.of("hold")), List.of(part), new byte[0], null));
    }
    rig.run(20);
    assertThat(rig.answers()).filteredOn(Post.Taken.class::isInstance).hasSize(2);

    rig.failOver(100);
    rig.run(35_000);

    assertThat(rig.notices)
        .singleElement()
        .isInstanceOfSatisfying(
            GapNotice.Opened.class,
            opened -> assertThat(opened.gap().fromNs()).isEqualTo(promiseNs + 1));
  }

  @Test
  void aReleasedEmitterIsTakenToBeWrongBy50Ms() {
    rig.run(100);
    payments.reconnectAsVersion2();
    rig.run(100);
    long atNs = rig.nowNs();
    payments.send(0, "a", atNs, "b", atNs + 1);
    rig.run(2000);

    assertThat(rig.bounds).containsExactly("50/50", "50/50");
    assertThat(rig.frontier.ofType("capture")).isEqualTo(atNs + 1 - 50 * MS);
  }

  @Test
  void aReleasedEmittersLiftedEventsReachBackToWhenTheyMayHaveHappened() {
    LaneRig.Sender shop = rig.clockedSender("shop", "hold");
    rig.run(100);
    shop.reconnectAsVersion2();
    rig.run(100);
    shop.send(0);
    long aheadNs = rig.nowNs() + 900 * MS;
    rig.run(100);
    shop.send(0, "tagged", aheadNs, "next", aheadNs);
    rig.run(100);
    shop.send(2, "later", aheadNs);
    rig.run(1000);
    assertThat(rig.frontier.ofType("hold")).isLessThan(aheadNs - 700 * MS);
    long calmNs = rig.nowNs();
    shop.send(3, "calm", calmNs - 1000, "tie", calmNs, "tie-too", calmNs);
    rig.run(300);

    assertThat(rig.bounds).containsExactly("949/50", "949/50", "849/50", "50/50", "50/50", "50/50");
  }

  @Test
  void aBoundOfOverASecondIsAGapOverAllOfIt() {
    long atNs = rig.nowNs();
    payments.errorNs = 1000 * MS;
    payments.send(0, "sure", atNs);
    payments.errorNs = 1500 * MS;
    payments.send(1, "unsure", atNs + 1);
    rig.run(300);

    assertThat(rig.transcript).containsExactly("sure", "unsure", "Stretch");
    GapNotice.Stretch stretch = (GapNotice.Stretch) rig.notices.getFirst();
    assertThat(stretch.gap().fromNs()).isEqualTo(atNs + 1 - 1500 * MS);
    assertThat(stretch.untilNs()).isEqualTo(atNs + 1 + 1500 * MS);
  }

  @Test
  void acknowledgedEventsThatAnOldDiskLacksAreAGap() {
    payments.keepUp(0, 500);
    byte[] old = rig.head();
    long lostNs = rig.nowNs();
    payments.send(0, "lost", lostNs);
    payments.keepUp(1, 500);

    rig.fallBackTo(old);
    payments.resume(1);
    rig.run(300);
    payments.keepUp(1, 500);

    assertThat(rig.notices)
        .singleElement()
        .isInstanceOfSatisfying(
            GapNotice.Stretch.class,
            stretch -> {
              assertThat(lostNs).isBetween(stretch.atNs(), stretch.untilNs());
              assertThat(stretch.gap().reason()).isEqualTo(Gap.Reason.VANISHED);
            });
  }

  @Test
  void noEventIsTakenAtAnOffsetThatShardsHavePassed() {
    rig.tell(new LaneMessage.AskGaps(100_000));
    rig.run(200);
    payments.send(0, "skipped", rig.nowNs());
    rig.run(200);

    assertThat(rig.committedEnd()).isLessThan(100_000);
    assertThat(rig.transcript).doesNotContain("skipped");
  }

  @Test
  void aSourceThatHasGoneOnInAnotherLanePartsWithNoGap() {
    payments.send(0, "a", rig.nowNs());
    rig.run(300);

    payments.resume(5);
    rig.run(300);
    payments.close(0, Request.Ending.CLEAN);
    rig.run(300);

    assertThat(rig.transcript).containsExactly("a");
  }

  @Test
  void onlyAnUnknownTailIsAGap() {
    payments.close(0, Request.Ending.CLEAN);
    rig.run(40_000);
    assertThat(rig.notices).isEmpty();

    rig.sender("lost-host", "release").close(0, Request.Ending.UNKNOWN_TAIL);
    rig.run(500);
    assertThat(rig.transcript).containsExactly("Stretch");
  }

  /** A source that has moved says this to the lane that it left, which may never have heard it. */
  @Test
  void theTailOfAStrangerWithAcknowledgedRecordsStartsWhereItSays() {
    payments.keepUp(0, 5_000);
    long earliestNs = rig.nowNs() - 2_000_000_000L;

    rig.senderFrom(48, "moved", "release", earliestNs).close(48, Request.Ending.UNKNOWN_TAIL);
    rig.run(500);

    assertThat(rig.notices)
        .extracting(notice -> ((GapNotice.Stretch) notice).gap().fromNs())
        .containsExactly(earliestNs);
  }

  @Test
  void retiringEndsTheGapOfASilentSourceAndSparesOneThatIsHeard() {
    rig.sender("accounts", "close").keepUp(0, 35_000);
    rig.tell(new LaneMessage.Retire(Set.of("payments", "accounts"), null));
    rig.run(500);

    assertThat(rig.toAgent)
        .contains(new LaneMessage.Retired(List.of("payments"), List.of("accounts")));
    assertThat(((GapNotice.Ended) rig.notices.getLast()).known()).isFalse();
  }

  @Test
  void changeCountsAnEarlierEventThatArrivesAfterTheMarker() {
    LaneRig.Sender unused = rig.sender("accounts", "close");
    long beforeNs = rig.nowNs() + MS;
    rig.run(10);
    rig.decide(new Change(1, Map.of(), false, Change.UNDECIDED, Set.of(), false));
    rig.run(260);
    long markNs = rig.frontier.markNs();
    assertThat(rig.toAgent).contains(new Command.LaneMarked(0, 1, markNs));

    rig.decide(new Change(1, Map.of(), false, markNs + 1, Set.of(), false));
    payments.send(0, "a", beforeNs);
    unused.keepUp(0, 750);
    assertThat(rig.toAgent)
        .filteredOn(Command.LanePast.class::isInstance)
        .containsOnly(new Command.LanePast(0, 1, Set.of("capture")));
  }

  @Test
  void butNotOneThatAFailoverLoses() {
    long beforeNs = rig.nowNs() + MS;
    rig.run(10);
    rig.decide(new Change(1, Map.of(), false, Change.UNDECIDED, Set.of(), false));
    rig.run(260);
    rig.stalled = true;
    payments.send(0, "a", beforeNs);
    rig.run(2100);
    rig.decide(new Change(1, Map.of(), false, rig.frontier.markNs() + 1, Set.of(), false));
    rig.failOver(100);
    rig.stalled = false;
    rig.run(1000);

    assertThat(rig.transcript).doesNotContain("a");
    assertThat(rig.toAgent)
        .filteredOn(Command.LanePast.class::isInstance)
        .containsOnly(new Command.LanePast(0, 1, Set.of()));
  }
}
