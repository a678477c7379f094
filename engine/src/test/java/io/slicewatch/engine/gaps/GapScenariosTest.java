package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How much stays exact after a gap with unknown keys, and when doubt ends. */
class GapScenariosTest extends Scenarios {
  private static final Map<String, Object> KEY = Map.of("k", "k");

  @Test
  void delayedEventsMayHaveHappenedAnywhereInTheirGap() {
    trace.hold(0, "x", "slow").close(1, "cased").lost();
    Gap delay = new Gap(GAP, "http", List.of("hold", "capture"), at(20), Gap.Reason.DELAYED);
    trace.notice(new Stretch(at(20), delay, at(40)));
    trace.close(21, "a").close(21, "cased").hold(35, "a", "h").hold(35, "cased", "i");
    trace.capture(36, "slow", 1).close(50, "b").hold(51, "b", "j");

    assertThat(verdicts(SETTLED)).contains("slow 30 inconclusive");
    assertThat(verdicts(CLOSED))
        .contains("* 20 inconclusive", "a 35 inconclusive", "cased 35 inconclusive")
        .filteredOn(verdict -> !verdict.endsWith("inconclusive"))
        .containsExactly("b 51 new hold on a closed account");
  }

  @ParameterizedTest
  @CsvSource({
    "CLOCK, hold, new hold on a closed account",
    "DELAYED, hold, new hold on a closed account",
    "CLOCK, reopen, inconclusive"
  })
  void movingEventsThatOnlyReadLeavesLaterStepsExact(Gap.Reason reason, String type, String later) {
    Gap gap = new Gap(GAP, "app", List.of(type), at(20), reason);
    trace.notice(new Stretch(at(20), gap, at(40))).close(25, "a");
    trace.hold(35, "a", "h").hold(500, "a", "i");

    assertThat(verdicts(CLOSED))
        .containsExactlyInAnyOrder("* 20 inconclusive", "a 35 inconclusive", "a 500 " + later);
  }

  @ParameterizedTest
  @CsvSource({
    "hold, 1, new hold on a closed account",
    "hold, 25, inconclusive",
    "reopen, 1, inconclusive"
  })
  void aDelayedPostFailsIfItMetOneStateAllThroughTheDelay(String type, int closed, String verdict) {
    Gap gap = new Gap(GAP, "http", List.of(type), at(20), Gap.Reason.DELAYED);
    trace.notice(new Stretch(at(20), gap, at(40))).close(closed, "a").hold(35, "a", "h");

    assertThat(verdicts(CLOSED)).containsExactlyInAnyOrder("* 20 inconclusive", "a 35 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "pay-3, hold, new hold on a closed account",
    "pay-3, close, new hold on a closed account",
    "pay-3, reopen, inconclusive",
    "cluster time, hold, inconclusive",
    "*, hold, inconclusive"
  })
  void aWrongClockMovesOnlyItsOwnSourcesEvents(String source, String type, String verdict) {
    Gap gap = new Gap(GAP, source, List.of(type), at(20), Gap.Reason.CLOCK);
    trace.close(1, "a").notice(new Stretch(at(20), gap, at(40))).hold(35, "a", "h");

    assertThat(verdicts(CLOSED)).containsExactlyInAnyOrder("* 20 inconclusive", "a 35 " + verdict);
  }

  @Test
  void aSourceThatReturnsReleasesWhatItHadNoPartIn() {
    trace.hold(0, "a", "saved").hold(0, "a", "unsettled").hold(0, "a", "slow");
    trace.notice(new Opened(at(5), silent(5, "capture")));
    trace.capture(6, "saved", 1).arrivingAt(90).capture(31, "slow", 1).arrivingAt(90);
    trace.notice(new Ended(at(90), GAP, at(90), true));

    assertThat(verdicts(SETTLED))
        .contains("saved 30 inconclusive", "unsettled 30 inconclusive")
        .filteredOn(summary -> !summary.endsWith("inconclusive"))
        .containsExactlyInAnyOrder(
            "unsettled 30 neither captured nor released", "slow 30 neither captured nor released");
    assertThat(run()).filteredOn(Verdict::isViolation).allMatch(v -> v.decidedNs() == at(90));
  }

  @Test
  void anEventThatLacksAKeyMayHaveMovedAnInstanceThatWasNeverSeen() {
    program = Program.of(RuleSet.compile(EXEMPT));
    retire(0, 2, "hold");
    trace.release(5, "h").hold(30, "a", "h").close(31, "a");

    assertThat(verdicts("r")).containsExactly("* 0 inconclusive", "a,h 31 inconclusive");
  }

  @Test
  void aRuleThatIsTooBusyToFollowStillReportsWhatItHeldBack() {
    trace.notice(new Opened(at(0), silent(0, "capture")));
    for (int i = 0; i < 30_000; i++) {
      trace.hold(1, "a", "h" + i).release(1, "h" + i);
    }
    trace.hold(2, "a", "unsettled").notice(new Ended(at(50), GAP, at(50), true));

    assertThat(verdicts(SETTLED))
        .containsExactlyInAnyOrder(
            "* 0 inconclusive",
            "unsettled 32 inconclusive",
            "unsettled 32 neither captured nor released");
  }

  @Test
  void aQuietRuleIsNotGivenUpWithItsBusyNeighbours() {
    retire(0, 0, "hold", "reopen");
    for (int i = 0; i < 60_000; i++) {
      trace.hold(1, "a", "h" + i);
    }
    trace.close(1, "shut").hold(2, "shut", "h");

    assertThat(verdicts(CLOSED)).contains("shut 2 new hold on a closed account");
  }

  @Test
  void anInconclusiveVerdictSaysWhoWhenWhyAndWhatWouldSettleIt() {
    trace.hold(0, "a", "h").notice(new Opened(at(5), silent(5, "capture")));

    Verdict verdict = run().getLast();

    assertThat(verdict.message()).isEqualTo("neither captured nor released");
    assertThat(verdict.gaps())
        .containsExactly(
            new Verdict.Gap("0000000000000007", "pay-3", at(5), Verdict.Gap.OPEN, "silent"));
    assertThat(verdict.reason())
        .contains(
            "\"pay-3\" has been silent",
            "capture since 2027-01-15T08:00:05Z",
            "sources retire",
            "gaps dismiss 0000000000000007");
  }

  @Test
  void aDismissalReportsWhatWasHeldBack() {
    trace
        .hold(0, "a", "h")
        .notice(new Stretch(at(5), silent(5, "capture"), at(6)))
        .notice(new Dismissed(at(99), GAP));

    assertThat(verdicts(SETTLED))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive", "h 30 inconclusive", "h 30 neither captured nor released");
  }

  @Test
  void gapsThatWereJoinedAreDismissedOneByOne() {
    trace.hold(0, "a", "h");
    for (int id = 1; id <= 40; id++) {
      Gap gap = new Gap(id, "pay", List.of("capture"), at(10 + id), Gap.Reason.DIED);
      trace.notice(new Stretch(at(10 + id), gap, at(10 + id)));
    }
    for (int id = 2; id <= 40; id++) {
      trace.notice(new Dismissed(at(99), id));
    }
    assertThat(verdicts(SETTLED)).doesNotContain("h 30 neither captured nor released");

    trace.notice(new Dismissed(at(100), 1));

    assertThat(verdicts(SETTLED)).contains("h 30 neither captured nor released");
  }

  @ParameterizedTest
  @CsvSource({"47", "50", "9000"})
  void aViolationWaitsForADismissalHoweverLongAgoItsGapEnded(int dismissedHour) {
    trace.hold(0, "a", "h");
    retire(5, 25 * 3600, "capture");
    trace.notice(new Dismissed(at(dismissedHour * 3600), GAP));

    List<Verdict> verdicts = Fleet.plain(program).run(trace.inputs(), at(9001 * 3600));

    assertThat(verdicts).filteredOn(Verdict::isViolation).hasSize(1);
  }

  @Test
  void dismissingAllLeavesAGapThatWasLoggedLaterAtAnEarlierPlace() {
    trace
        .hold(0, "a", "h")
        .notice(new Opened(at(5), silent(5, "capture")))
        .notice(new Dismissed(at(10), Gap.ALL, at(9), Map.of("capture", at(5) - 1)));

    assertThat(verdicts(SETTLED)).containsExactly("* 5 inconclusive", "h 30 inconclusive");
  }

  @Test
  void dismissingAllCoversAnOldGapThatHasJustEnded() {
    trace
        .hold(0, "a", "h")
        .notice(new Opened(at(5), silent(5, "capture")))
        .notice(new Ended(at(98), GAP, at(97), false))
        .notice(new Dismissed(at(99), Gap.ALL, at(97), Map.of("login", at(1))));

    assertThat(verdicts(SETTLED)).contains("h 30 neither captured nor released");
  }

  @Test
  void dismissingAnOverflowRaisesNoAlertForTheEventsThatItLost() {
    Gap overflow = new Gap(GAP, "pay-3", List.of("capture"), at(5), Gap.Reason.OVERFLOW);
    trace.hold(0, "a", "h").notice(new Stretch(at(5), overflow, at(6)));
    trace.notice(new Dismissed(at(99), Gap.ALL));

    assertThat(verdicts(SETTLED)).containsExactly("* 5 inconclusive", "h 30 inconclusive");
  }

  @Test
  void aDeadSourceOfHoldsNeverSilencesTheClosedAccountRule() {
    trace.close(0, "a").notice(new Opened(at(5), silent(5, "hold"))).hold(500, "a", "h");

    assertThat(verdicts(CLOSED))
        .containsExactly("* 5 inconclusive", "a 500 new hold on a closed account");
  }

  @Test
  void aRetiredSourceOfReopensLeavesAccountsClosedSinceExact() {
    retire(5, 50, "reopen");
    trace.close(0, "old").close(60, "new").hold(500, "old", "h").hold(500, "new", "i");
    trace.close(600, "old").hold(601, "old", "j");

    assertThat(verdicts(CLOSED))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive",
            "old 500 inconclusive",
            "new 500 new hold on a closed account",
            "old 601 new hold on a closed account");
  }

  @Test
  void holdsThatStartAfterASettlingSourceIsRetiredAreExactAtOnce() {
    retire(5, 50, "capture", "release");
    trace.hold(49, "a", "before").hold(51, "a", "after").hold(51, "a", "greedy");
    trace.capture(52, "greedy", 101).close(53, "a");

    assertThat(verdicts(SETTLED))
        .contains("before 79 inconclusive", "after 81 neither captured nor released");
    assertThat(verdicts(WITHIN)).contains("greedy 52 captured more than was held");
    assertThat(verdicts(ENDS))
        .contains("a,before 63 inconclusive", "a,after 63 still open after the account closed");
  }

  @Test
  void holdsAreExactOnceAnUnseenOneWithTheSameKeyWouldHaveTimedOut() {
    retire(5, 50, "hold");
    trace.hold(79, "a", "soon").hold(81, "a", "later").hold(60, "b", "h").close(61, "b");
    trace.hold(79, "c", "greedy").hold(81, "c", "greedier");
    trace.capture(85, "greedy", 101).capture(85, "greedier", 101);

    assertThat(verdicts(WITHIN))
        .contains("greedy 85 inconclusive", "greedier 85 captured more than was held");
    // An unseen hold would have timed out instead of the first.
    assertThat(verdicts(SETTLED))
        .contains(
            "soon 109 neither captured nor released", "later 111 neither captured nor released");
    assertThat(verdicts(ENDS)).contains("b,h 71 still open after the account closed");
  }

  @Test
  void aHoldThatWasSettledUnseenMayHaveIgnoredTheNext() {
    retire(5, 50, "hold", "capture");
    trace.hold(79, "a", "h");

    assertThat(verdicts(SETTLED)).containsExactly("* 5 inconclusive", "h 109 inconclusive");
  }

  @Test
  void tokensAreExactAfterOneMoreWrite() {
    program = Program.of(RuleSet.compile(TOKENS));
    retire(5, 50, "write");
    write(0, 10).write(60, 9).write(61, 20).write(62, 19);

    // Nothing that the gap held could have lowered the token, so even the first of these is sure.
    assertThat(verdicts("tokens"))
        .containsExactly("* 5 inconclusive", "f 60 went down", "f 62 went down");
  }

  @Test
  void aCountInDoubtEndsWithItsInstance() {
    String rule =
        "event fail_(user: key) rule few per user { expect fail_ at most 2 times in any 10s }";
    program = Program.of(RuleSet.compile(rule));
    retire(5, 50, "fail_");
    List.of(70, 71, 72).forEach(second -> trace.event(second, "fail_", Map.of("user", "u")));

    assertThat(verdicts("few"))
        .containsExactly("* 5 inconclusive", "u 72 fail_ more than 2 times in 10s");
  }

  @Test
  void anInstanceThatOutlivesItsRowInAnEmptyGapStillRestsOnTheEarlierOne() {
    String rule =
        """
        event open(k: key) event drop(k: key) event beat(k: key)
        event toggle(k: key) event x(k: key)
        rule r per k {
          state start { on open or toggle -> live }
          state live  { on beat or open -> live  on drop or toggle -> done  on x fail "x"
                        after 10s -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    Gap empty = new Gap(GAP + 2, "pay-4", List.of("open"), at(40), Gap.Reason.SILENT);
    trace.event(0, "open", KEY).notice(new Stretch(at(1), silent(1, "drop"), at(2)));
    List.of(9, 18, 27, 36).forEach(second -> trace.event(second, "beat", KEY));
    trace.notice(new Opened(at(40), empty)).event(41, "toggle", KEY);
    trace.notice(new Ended(at(42), GAP + 2, at(42), true));
    trace.event(43, "toggle", KEY).event(44, "x", KEY);

    assertThat(verdicts("r")).contains("k 44 inconclusive").doesNotContain("k 44 x");
  }

  @Test
  void aNewRuleDoesNotBlameThePastUntilItsMemoryIsCovered() {
    change(Tallyfin.TEXT + NEEDS_HOLD, Set.of("hold", "capture"));
    trace.hold(90, "a", "old").capture(110, "old", 1).capture(131, "none", 1);
    trace.hold(101, "a", "seen").capture(102, "seen", 1).capture(103, "seen", 1);

    assertThat(verdicts("needs_hold"))
        .containsExactly(
            "* 100 inconclusive", "seen 103 no hold", "old 110 inconclusive", "none 131 no hold");
    assertThat(run())
        .filteredOn(v -> !v.isViolation())
        .allMatch(v -> v.reason().contains("took effect at 2027-01-15T08:01:40Z"));
  }

  @Test
  void aFreshRuleHasNoPast() {
    change(Tallyfin.TEXT + NEEDS_HOLD, Set.of());
    trace.capture(110, "old", 1);

    assertThat(verdicts("needs_hold")).containsExactly("old 110 no hold");
  }

  @Test
  void anEditDoesNotForgetAClosedAccount() {
    String renamed = Tallyfin.TEXT.replaceAll("(->|state) closed", "$1 shut");
    change(renamed.replace("new hold on a closed account", "edited"), Set.of("hold", "close"));
    trace.close(50, "old").close(110, "new").hold(120, "old", "h").hold(121, "new", "i");

    assertThat(verdicts(CLOSED))
        .containsExactly(
            "* 100 inconclusive", "old 120 new hold on a closed account", "new 121 edited");
  }

  @Test
  void aNewRuleInheritsAnOpenGap() {
    change(Tallyfin.TEXT + NEEDS_HOLD, Set.of());
    trace
        .notice(new Opened(at(5), silent(5, "hold")))
        .capture(110, "h", 1)
        .notice(new Ended(at(120), GAP, at(120), true));

    assertThat(verdicts("needs_hold"))
        .containsExactlyInAnyOrder("* 100 inconclusive", "h 110 inconclusive", "h 110 no hold");
  }

  @Test
  void aKeyThatNeverPausesIsExactAgainOnceItsWindowHasFilled() {
    String rule =
        "event fail_(user: key) rule few per user { expect fail_ at most 2 times in any 10s }";
    program = Program.of(RuleSet.compile(rule));
    retire(5, 50, "fail_");
    for (int second = 0; second <= 99; second += 3) {
      trace.event(second, "fail_", Map.of("user", "u"));
    }

    assertThat(verdicts("few")).contains("u 60 fail_ more than 2 times in 10s");
    assertThat(verdicts("few").getLast()).isEqualTo("u 99 fail_ more than 2 times in 10s");
  }

  /** The scout reports this while the source of holds is overdue. */
  @Test
  void aWrongClockOfHoldsSavesNoHoldThatIsSettledTwiceMeanwhile() {
    Gap gap = new Gap(GAP, "auth-2", List.of("hold"), at(5), Gap.Reason.CLOCK);
    trace.notice(new Stretch(at(5), gap, at(20)));
    trace.hold(10, "a", "h").capture(12, "h", 1).release(14, "h");

    assertThat(verdicts(SETTLED)).contains("h 14 released after capture");
  }

  @Test
  void healthyRoundsKeepNothing() {
    for (int i = 0; i < 100; i++) {
      trace.close(1, "a" + i).reopen(2, "a" + i);
    }
    Fleet fleet = Fleet.plain(program);

    fleet.run(trace.inputs(), at(3));

    assertThat(fleet.doubtBytesAtEnd()).isZero();
  }

  @Test
  void nothingIsLeftOnceEverythingHasTimedOut() {
    retire(5, 50, "capture");
    trace.hold(1, "a", "h").capture(6, "h", 1).hold(7, "a", "i").lost().release(8, "i");
    Fleet fleet = Fleet.plain(program);

    fleet.run(trace.inputs(), at(8 * 86_400));

    assertThat(fleet.doubtBytesAtEnd()).isZero();
  }

  @Test
  void marksAndCasesCountInTheBudgetAndGoWhenTheirInstancesHaveTimedOut() {
    retire(0, 10, "hold");
    for (int i = 0; i < 5_000; i++) {
      trace.capture(1, "unseen" + i, 1).hold(2, "a", "lost" + i).lost();
    }
    Fleet during = Fleet.plain(program);
    Fleet after = Fleet.plain(program);

    during.run(trace.inputs(), at(11));
    after.run(trace.inputs(), at(8 * 86_400));

    assertThat(during.doubtBytesAtEnd()).isBetween(5_000 * 200L, 5_000 * 1_000L);
    assertThat(during.budgetedBytesAtEnd()).isGreaterThan(during.doubtBytesAtEnd());
    assertThat(after.doubtBytesAtEnd()).isZero();
  }
}
