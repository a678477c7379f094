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
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How much stays exact after a gap, and when doubt ends, in cases that a reader can follow. */
class GapScenariosTest {
  private static final String SETTLED = "hold_settled_once";
  private static final String CLOSED = "no_hold_on_closed_account";
  private static final String ENDS = "holds_end_with_account";
  private static final String WITHIN = "capture_within_hold";
  private static final long GAP = 7;

  private static final String NEEDS_HOLD =
      """
      rule needs_hold per hold {
        state start { on hold -> held  on capture fail "no hold" }
        state held  { on capture -> done  after 30s -> done }
      }
      """;

  private static final String TOKENS =
      """
      event write(file: key, token: int)
      rule tokens per file {
        var last: int = 0
        state start { on write if token < last fail "went down"  on write set last = token }
      }
      """;

  private static final String EXEMPT =
      """
      event hold(account: key, hold: key, amount: int)
      event release(hold: key)
      event close(account: key)
      rule r per account, hold {
        state start { on hold -> open }
        state open  { on release -> exempt  on close fail "closed"  after 10s -> done }
        state exempt { }
      }
      """;

  private final Tallyfin trace = new Tallyfin(0);
  private Program program = Tallyfin.PROGRAM;

  @Test
  void aLostCaptureIsReportedOnceAndNeverTimesOut() {
    trace.hold(0, "a", "h1").hold(0, "a", "h2").capture(5, "h1", 100).lost();

    assertThat(verdicts(SETTLED))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive", "h1 5 inconclusive", "h2 30 neither captured nor released");
    assertThat(verdicts(CLOSED)).isEmpty();
  }

  @Test
  void aLostEventWhoseEffectIsCertainStillLeadsToViolations() {
    trace.close(1, "a").lost().hold(2, "a", "h").reopen(3, "a").hold(4, "a", "i");

    assertThat(verdicts(CLOSED))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive", "a 1 inconclusive", "a 2 new hold on a closed account");
  }

  @Test
  void aLostParentEventReachesEveryLiveChildAndNoOther() {
    trace
        .hold(0, "a", "h1")
        .hold(0, "a", "h2")
        .hold(0, "b", "h3")
        .close(1, "a")
        .lost()
        .release(2, "h2");

    assertThat(verdicts(ENDS))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive",
            "a,h1 1 inconclusive",
            "a,h2 1 inconclusive",
            "a,h1 11 still open after the account closed");
  }

  @Test
  void aLostAmountIsInDoubtUntilItsInstanceEnds() {
    trace.hold(0, "a", "h").lost().capture(1, "h", 500).hold(2, "a", "h").capture(3, "h", 500);

    assertThat(verdicts(WITHIN))
        .containsExactlyInAnyOrder(
            "* 0 inconclusive", "h 0 inconclusive", "h 3 captured more than was held");
  }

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
  void aLateEventThatLacksAKeyReachesInstancesThatTheRowsHaveForgotten() {
    program = Program.of(RuleSet.compile(EXEMPT));
    trace.hold(0, "a", "h").release(5, "h").arrivingAt(20);
    trace.hold(30, "a", "h").hold(30, "a", "other").close(31, "a");

    assertThat(verdicts("r"))
        .containsExactlyInAnyOrder("* 5 inconclusive", "a,h 31 inconclusive", "a,other 31 closed");
  }

  @Test
  void anEventThatLacksAKeyMayHaveMovedAnInstanceThatWasNeverSeen() {
    program = Program.of(RuleSet.compile(EXEMPT));
    retire(0, 2, "hold");
    trace.release(5, "h").hold(30, "a", "h").close(31, "a");

    assertThat(verdicts("r")).containsExactly("* 0 inconclusive", "a,h 31 inconclusive");
  }

  @Test
  void aRunningTotalIsInDoubtFromALostAmountUntilThatIsDismissed() {
    String rule =
        """
        event hold(account: key, hold: key, amount: int)
        rule total per account {
          var sum: int = 0
          state start { on hold if sum >= 200 fail "over"  on hold set sum = sum + amount }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    trace.hold(0, "a", "h").hold(1, "a", "h").lost().hold(2, "a", "h").hold(3, "a", "h");
    trace.notice(new Dismissed(at(4), Gap.ALL)).hold(5, "a", "h");

    assertThat(verdicts("total"))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive", "a 1 inconclusive", "a 3 inconclusive", "a 5 over");
    assertThat(run()).anyMatch(verdict -> verdict.reason().contains("could have overflowed"));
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

    assertThat(verdicts(SETTLED))
        .contains("soon 109 inconclusive", "later 111 neither captured nor released");
    assertThat(verdicts(ENDS)).contains("b,h 71 still open after the account closed");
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
    change(
        Tallyfin.TEXT.replace("new hold on a closed account", "edited"), Set.of("hold", "close"));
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
  void aHundredThousandDropsInARowAreAllKnownByKey() {
    int drops = 100_000;
    for (int i = 0; i < drops; i++) {
      trace.close(i / 10_000, "a" + i).lost();
    }
    trace.close(20, "other").hold(21, "other", "h").hold(21, "a7", "i");

    List<String> verdicts = verdicts(CLOSED);

    assertThat(verdicts.stream().filter(summary -> summary.startsWith("*"))).hasSize(10);
    assertThat(verdicts.size()).isEqualTo(10 + drops + 2);
    assertThat(verdicts.subList(10 + drops, verdicts.size()))
        .containsExactlyInAnyOrder(
            "other 21 new hold on a closed account", "a7 21 new hold on a closed account");
  }

  @Test
  void massLossInAGapTakesNoMemoryAndEveryDropIsReported() {
    int drops = 20_000;
    trace.notice(new Stretch(at(0), silent(0, "capture"), at(10)));
    for (int i = 0; i < drops; i++) {
      trace.hold(1, "a", "h" + i).capture(2, "h" + i, 1).lost();
    }
    Fleet fleet = Fleet.plain(program);
    fleet.run(trace.inputs(), at(3));
    trace.hold(11, "a", "afterwards");

    assertThat(fleet.doubtBytesAtEnd()).isZero();
    List<String> verdicts = Tallyfin.summaries(run());
    assertThat(verdicts.stream().filter(summary -> summary.matches(".*h\\d+ 2 inconclusive")))
        .hasSize(3 * drops);
    assertThat(verdicts.stream().filter(summary -> !summary.endsWith("inconclusive")))
        .containsExactly(SETTLED + " afterwards 41 neither captured nor released");
  }

  @Test
  void aSequenceNumberThatConditionsAdvanceIsWidenedAtOnce() {
    String rule =
        """
        event write(file: key, token: int)
        rule counts per file {
          var seen: int = 0
          state start { on write if token == seen + 1 set seen = token  on write fail "skipped" }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    write(0, 1).write(1, 2).trace.arrivingAt(5);
    write(6, 3);

    assertThat(verdicts("counts")).contains("f 6 inconclusive").noneMatch(v -> v.contains("skip"));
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

  @Test
  void nothingIsLeftOnceEverythingHasTimedOut() {
    retire(5, 50, "capture");
    trace.hold(1, "a", "h").capture(6, "h", 1).hold(7, "a", "i").lost().release(8, "i");
    Fleet fleet = Fleet.plain(program);

    fleet.run(trace.inputs(), at(8 * 86_400));

    assertThat(fleet.doubtBytesAtEnd()).isZero();
  }

  private GapScenariosTest write(int second, long token) {
    trace.event(second, "write", Map.of("file", "f", "token", token));
    return this;
  }

  private static Gap silent(int second, String... types) {
    return new Gap(GAP, "pay-3", List.of(types), at(second), Gap.Reason.SILENT);
  }

  private void retire(int silentFrom, int retiredAt, String... types) {
    trace.notice(new Opened(at(silentFrom), silent(silentFrom, types)));
    trace.notice(new Ended(at(retiredAt), GAP, at(retiredAt), false));
  }

  /** Replaces the rules at 100 s. */
  private void change(String text, Set<String> acceptedTypes) {
    AppliedRules next = new AppliedRules(RuleSet.compile(text), at(100), acceptedTypes);
    program = Program.of(List.of(Tallyfin.PROGRAM.history().getFirst(), next), 0);
  }

  private List<Verdict> run() {
    return Fleet.plain(program).run(trace.inputs(), at(1_000));
  }

  private List<String> verdicts(String rule) {
    return Tallyfin.summaries(run()).stream()
        .filter(summary -> summary.startsWith(rule + " "))
        .map(summary -> summary.substring(rule.length() + 1))
        .toList();
  }
}
