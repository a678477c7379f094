package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where windows, look-ups and edits meet races, gaps and dismissals. */
final class IndirectDoubtTest extends StampedScenarios {
  private static final String EVENTS =
      "event a(k: key, j: key, n: int) event b(k: key, n: int) event c(k: key) event d(k: key)"
          + " event asks(j: key) with k, n as m from last a by j within 1h ";
  private static final String LIMIT =
      rule("window w = sum(a.n) in any 1h state s { on a if w > 100 fail \"x\" }");
  private static final String READS_A_SUM =
      rule("window w = sum(a.n) in any 1s state s { on b if w < 3 fail \"x\" on a fail \"y\" }");

  private static String rule(String body) {
    return EVENTS + "rule r per k { " + body + " }";
  }

  private static Program edited(String body, Object before, Object after) {
    return Program.of(
        List.of(
            AppliedRules.always(RuleSet.compile(rule(body.formatted(before)))),
            new AppliedRules(RuleSet.compile(rule(body.formatted(after))), at(1000), Set.of("a"))),
        0);
  }

  @Test
  void aRuleWithALookupHearsOfAGapOfItsDeclaration() {
    Program program = Program.of(RuleSet.compile(rule("expect b followed by asks within 2s")));
    List<String> types =
        program.rule(0).arrivals().stream().map(route -> Gap.ofDeclaration(route.type())).toList();
    emit(1000, 0, "x", "b");
    notice(
        new GapNotice.Stretch(
            at(2000), new Gap(1, "y", types, at(2000), Gap.Reason.MALFORMED), at(2001)));

    assertThat(failures(program)).containsExactly("suspect 3000");
  }

  @Test
  void aSumThatOnlyTheAdjustedLimitAdmitsIsARacer() {
    emit(1500, 0, "x", "a", 1);
    emit(3000, 50, "x", "b", 20);
    emit(3001, 50, "y", "a", 30);
    String body =
        "var t: int = 0 state s { on a if n > %s fail \"large\" on a set t = t + n"
            + " on b if n > t set t = t - n fail \"short\" on b set t = t - n }";

    assertThat(failures(edited(body, 10, 50))).containsExactly("suspect 3000");
  }

  @Test
  void eventsThatAnAdjustedLimitTellsApartDoNotRaceFreely() {
    emit(3000, 50, "x", "a", 2);
    emit(3001, 50, "y", "a", 6);
    String body =
        "window w = count(a if n > 1) in any 1h state s { on a if n > %s and w > 1 fail \"x\" }";

    assertThat(failures(edited(body, 1, 5))).containsExactly("suspect 3001");
  }

  @Test
  void aGuardOnTimeSteersOnceItsLineIsAdjustedToTakeMoreThanTheNext() {
    emit(3000, 50, "x", "c");
    emit(3990, 50, "y", "b", 200);
    emit(7000, 50, "y", "d");
    String body =
        "var since: int = 0 state s { on c set since = time -> active }"
            + " state active { on b if n > %s and time - since < 1s fail \"soon\" -> flagged"
            + " on b if n > 500 -> flagged } state flagged { on d fail \"export\" }";

    assertThat(failures(edited(body, 500, 100))).containsExactly("suspect 3990", "suspect 7000");
  }

  @Test
  void aDroppedSumThatIsStampedLaterMayHaveComeFirst() {
    emit(3000, 20, "x", "b");
    emit(3010, 20, "y", "a", 1);
    lost();

    assertThat(
            failures(
                rule("var t: int = 0 state s { on a set t = t + n on b if t < 2 fail \"x\" }")))
        .containsExactly("suspect 3000");
  }

  @Test
  void noFailureStandsForOneThatNeedsAnotherOrdersWindow() {
    emit(3000, 50, "x", "b", 100);
    emit(3001, 50, "y", "a", 100);

    assertThat(
            failures(
                rule(
                    "window w = sum(a.n) in any 1d state s { on a -> paid on b -> sent }"
                        + " state paid { on b if w < n fail \"x\" after 1d -> done } state sent { on a fail \"y\" after 1d -> done }")))
        .containsExactly("suspect 3001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"state s { on asks", "window w = count(a) in any 1s state s { on b if w > 0"})
  void hiddenEventsRenewADoubt(String start) {
    emit(1000, 0, "x", "a");
    lost();
    emit(1500, 0, "x", "asks");
    emit(1500, 0, "x", "b");
    gap("c", 2000, 20_000);
    emit(20_500, 0, "x", "d");

    assertThat(
            failures(
                rule(
                    start
                        + " -> live on d fail \"x\" } state live { on c -> live after 1s -> done }")))
        .containsExactly("suspect 20500");
  }

  @Test
  void aLaterEventDoesNotEndTheDoubtAboutAnEarlierDeadline() {
    emit(1000, 0, "x", "c");
    lost();
    emit(1100, 0, "x", "a");
    lost();
    emit(1200, 0, "x", "b");
    emit(20_000, 0, "x", "c");

    assertThat(
            failures(
                rule(
                    "window w = count(a) in any 1s state s { on c -> t }"
                        + " state t { on b if w == 0 -> u after 1s -> done } state u { after 1s fail \"x\" -> done }")))
        .containsExactly("suspect 2200");
  }

  @Test
  void aBurstAcrossAnEditIsASuspect() {
    emit(500, 0, "x", "a");
    emit(1500, 0, "x", "a");

    assertThat(
            failures(
                edited(
                    "window w = count(a) in any %s state s { on a if w > 1 fail \"x\" }",
                    "2s", "3s")))
        .containsExactly("suspect 1500");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"state s { on asks", "window w = count(a) in any 1h state s { on b if w > 0"})
  void aLateEventWithNoLineIsASuspect(String start) {
    emit(5000, 0, "x", "a");
    lateFrom(1000);

    assertThat(failures(rule(start + " fail \"x\" }"))).containsExactly("suspect 1000");
  }

  @Test
  void aWindowsDoubtShowsItsDropAndEndsWithItsDismissal() {
    emit(1000, 0, "x", "a");
    lost();
    emit(2000, 0, "x", "a", 500);
    List<Verdict.Gap> gaps = gapsDoubting(LIMIT, Map.of("k", "k1"));
    assertThat(gaps).hasSize(1);
    notice(new GapNotice.Dismissed(at(3000), Gap.parseId(gaps.getFirst().id())));
    emit(4000, 0, "x", "a", 500);

    assertThat(failures(LIMIT)).containsExactly("suspect 2000", "violation 4000");
  }

  @Test
  void aDropOutlastsTheDismissalOfUnsure() {
    emit(1000, 0, "x", "a");
    lost();
    notice(new GapNotice.Dismissed(at(3000), RuleGaps.unsureId(upgradedAt(500, LIMIT).rule(0))));
    emit(4000, 0, "x", "a", 500);
    notice(new GapNotice.Dismissed(at(5000), Gap.ALL));
    emit(6000, 0, "x", "a", 500);

    assertThat(failures(upgradedAt(500, LIMIT))).containsExactly("suspect 4000", "violation 6000");
  }

  @ParameterizedTest
  @CsvSource({"100000, false", "0, true"})
  void aSilenceThatEndsInMassLossReleasesNothingWhenDismissed(long lostEvents, boolean isReleased) {
    emit(1000, 0, "x", "a");
    notice(
        new GapNotice.Opened(at(1500), new Gap(1, "y", List.of("b"), at(1500), Gap.Reason.SILENT)));
    Gap late = new Gap(3, "y", List.of("b"), at(1500), Gap.Reason.LATE);
    notice(new GapNotice.Stretch(at(3000), late, at(2500), lostEvents));
    notice(new GapNotice.Ended(at(3500), 1, at(3500), true));
    notice(new GapNotice.Dismissed(at(4000), 3));
    emit(5000, 0, "x", "a", Map.of("k", "two", "j", "two", "n", 0L));

    List<String> failures =
        failures(
            rule("state s { on a -> t } state t { on b -> done after 1s fail \"x\" -> done }"));
    assertThat(failures).contains("suspect 2000", "violation 6000");
    assertThat(failures.contains("violation 2000")).as("%s", failures).isEqualTo(isReleased);
  }

  @Test
  void theIdThatEndsTheDoubtAboutAMatchIsAmongItsVerdictsGaps() {
    emit(1000, 50, "x", "a");
    emit(1001, 50, "y", "asks");

    assertThat(verdicts(rule("expect asks at most once")))
        .isNotEmpty()
        .allSatisfy(
            told -> assertThat(told.gaps()).anyMatch(gap -> told.reason().contains(gap.id())));
  }

  @Test
  void aGapBeforeAKeyWasMintedIsInNoneOfItsWindows() {
    gap("a", 1000, 2000);
    emit(5000, 0, "x", "made");
    emit(6000, 0, "x", "a", 500);

    assertThat(
            failures(
                "event made(k: new key) "
                    + rule(
                        "window w = sum(a.n) in any 1h state s { on made -> t }"
                            + " state t { on a if w > 100 fail \"x\" after 1d -> done }")))
        .containsExactly("violation 6000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViolationStatesNoValueThatAMissingEventChanges(boolean isDrop) {
    emit(1000, 0, "x", "a", 7);
    if (isDrop) {
      lost();
    } else {
      gap("a", 1500, 1600);
    }
    emit(2000, 0, "x", "a", 9);

    assertThat(
            verdicts(
                rule(
                    "window w = sum(a.n) in any 1h state s { on a if n > 8 fail f\"{n} of {w}\" }")))
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::message)
        .containsExactly("9 of ?");
  }

  @Test
  void theLastOriginIsTheMatchIfItFollowsOneByItsTimeAndTheOthersByItsSource() {
    assertThat(failuresAfterOrigins(2)).containsExactly("violation 2000");
  }

  @Test
  @KnownBug("N8509")
  void alsoIfThereAreOverThree() {
    assertThat(failuresAfterOrigins(4)).containsExactly("violation 2000");
  }

  private List<String> failuresAfterOrigins(int fromOneSource) {
    emit(1000, 0, "y", "a", 1);
    for (int left = fromOneSource - 1; left >= 0; left--) {
      emit(1400 - 100L * left, 300, "x", "a", left == 0 ? 9 : 2);
    }
    emit(2000, 0, "z", "asks");
    return failures(rule("state s { on asks if m == 9 fail \"x\" }"));
  }

  @Test
  @KnownBug("N3940")
  void oneOfTwoEventsThatCouldEachOverflowTheSumHasFailed() {
    emit(1000, 0, "x", "a", 5);
    emit(1200, 50, "x", "b");
    emit(1202, 50, "y", "a", Long.MAX_VALUE);
    emit(1203, 50, "z", "a", Long.MAX_VALUE);

    assertThat(failures(READS_A_SUM)).containsAnyOf("violation 1202", "violation 1203");
  }

  @ParameterizedTest
  @CsvSource({"0, violation 1202", "9223372036854775807, suspect 1202"})
  void anOverflowDoesNotStopTheEventThatItNeeds(long otherRacer, String verdict) {
    emit(1000, 0, "x", "a", 5);
    emit(1200, 50, "x", "b");
    emit(1202, 50, "y", "a", Long.MAX_VALUE - 1);
    emit(1203, 50, "z", "a", otherRacer);
    emit(20_000, 0, "x", "a", 1);

    assertThat(failures(READS_A_SUM))
        .containsExactly("violation 1000", verdict, "suspect 1203", "suspect 20000");
    assertTwinsAgree(READS_A_SUM);
  }

  @ParameterizedTest
  @CsvSource({"9000, violation", "1201, suspect"})
  void aLineThatWouldOverflowCountsOnlyIfARaceCouldLeadToIt(long otherMs, String verdict) {
    emit(1000, 0, "x", "a", Long.MAX_VALUE);
    emit(1001, 0, "x", "a", 5);
    emit(1200, 50, "x", "b");
    emit(otherMs, 50, "y", "c");
    emit(otherMs + 2000, 0, "y", "d");
    emit(20_000, 0, "x", "b");
    String body =
        "var t: int = 0 window w = sum(a.n) in any 1s state s { on c set t = t - 1 on d set t = t + 1"
            + " on b if t >= 0 fail \"x\" -> s on b if w > 2 fail \"y\" }";

    assertThat(failures(rule(body))).containsExactly(verdict + " 1200", verdict + " 20000");
    assertTwinsAgree(rule(body));
  }

  @Test
  void anInstanceThatAnotherOrderOfAWindowsSumFreezesStaysInDoubt() {
    emit(1000, 0, "x", "a", Long.MAX_VALUE);
    emit(1200, 50, "x", "a", -5);
    emit(1201, 50, "y", "a", 5);
    emit(20_000, 0, "x", "a", 1);

    assertThat(
            failures(rule("window w = sum(a.n) in any 1s state s { on a if w == 1 fail \"x\" }")))
        .containsExactly("suspect 20000");
  }

  /** The window has one event by the stamps. From 1990 ms on it may truly be empty. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sum(a.n)|1990|on b if round(n / w) > 99 fail \"y\"|suspect",
        "count(a)|1990|on b if round(n / w) > 99 fail \"y\"|suspect",
        "count(a)|1990|on b set t = round(n / w)|suspect",
        "count(a)|1500|on b if round(n / w) > 99 fail \"y\"|violation",
        "sum(a.n)|1990|on b if w != 0 and round(n / w) > 99 fail \"y\"|violation",
        "count(a)|1990|on b if w > 0 and round(n / w) > 99 fail \"y\"|violation",
        "count(a)|1990|on b if w == 0 on b if round(n / w) > 99 fail \"y\"|violation",
        "max(a.n)|1990|on b if has(w) and round(n / w) > 99 fail \"y\"|violation",
      })
  void soDoesOneThatMayHaveDividedByAnEmptyWindow(
      String window, long readMs, String lines, String verdict) {
    emit(1000, 50, "x", "a", 3);
    emit(readMs, 50, "y", "b", 1);
    emit(20_000, 0, "x", "c");
    String rule =
        rule(
            "var t: int = 0 window w = %s in any 1s state s { %s on c fail \"x\" }"
                .formatted(window, lines));

    assertThat(failures(rule)).containsExactly(verdict + " 20000");
    assertTwinsAgree(rule);
  }

  @Test
  @KnownBug("N8808")
  void andOneWhoseDivisorIsWorkedOutFromAWindow() {
    emit(1000, 50, "x", "a", 3);
    emit(1500, 50, "x", "a", 3);
    emit(1990, 50, "y", "b", 1);
    emit(20_000, 0, "x", "c");
    String body =
        "window w = count(a) in any 1s"
            + " state s { on b if round(n / (w - 1)) > 99 fail \"y\" on c fail \"x\" }";

    assertThat(failures(rule(body))).containsExactly("suspect 20000");
  }

  @Test
  void soDoesOneThatAnotherMatchFreezes() {
    emit(1000, 50, "x", "a", Long.MAX_VALUE);
    emit(1001, 50, "y", "a", 1);
    emit(2000, 0, "x", "asks");
    emit(20_000, 0, "x", "b");

    assertThat(failures(rule("state s { on asks if m + 1 < 0 fail \"x\" on b fail \"y\" }")))
        .containsExactly("suspect 20000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state s { on a if c > 9 fail \"y\" on b fail \"x\" on asks if w == 1 fail \"z\" }",
        "state s { on a if c > 0 on a if w == 1 fail \"y\" on b fail \"x\" }",
        "state s { on b fail \"x\" } state never { on a if w + c == 1 fail \"y\" }"
      })
  void aSumThatNoLineCanComeToReadFreezesNothing(String states) {
    emit(1000, 0, "x", "a", Long.MAX_VALUE);
    emit(1200, 50, "x", "a", -5);
    emit(1201, 50, "y", "a", 5);
    emit(20_000, 0, "x", "b");

    String windows = "window w = sum(a.n) in any 1s window c = count(a) in any 1s ";
    assertThat(failures(rule(windows + states))).containsExactly("violation 20000");
  }

  @ParameterizedTest
  @CsvSource({
    "round(w / q) > 100, violation",
    "round(w / q) > 300, suspect",
    "round(1000 / (w - 500)) < 2000, suspect",
    "round(abs(w - 500) / 2) > 10, suspect"
  })
  void aRoundedQuotientOfWindowsIsKnownOverTheirRanges(String test, String kind) {
    emit(100, 0, "x", "a", 400);
    emit(1001, 50, "y", "b");
    emit(1002, 50, "z", "a", 200);

    String windows = "window w = sum(a.n) in any 1h window q = count(a) in any 1h ";
    assertThat(failures(rule(windows + "state s { on b if " + test + " fail \"x\" }")))
        .containsExactly(kind + " 1001");
  }

  @ParameterizedTest
  @CsvSource({"1000000, violation", "9000000000000000000, suspect"})
  void doubtAboutAMatchOutlastsTheTimersOnlyIfATotalMayOverflow(long amount, String kind) {
    emit(1000, 50, "x", "a", amount);
    emit(1001, 50, "y", "a", 1);
    emit(2000, 0, "x", "asks");
    emit(2001, 0, "x", "asks");
    emit(20_000, 0, "x", "b");

    assertThat(
            failures(
                rule(
                    "var t: int = 0 state s { on asks set t = m -> u on b fail \"y\" } state u { on asks set t = t + m after 1s -> done }")))
        .containsExactly(kind + " 20000");
  }

  @Test
  void aFormTakesAnEventsBindingsInTheOrderOfItsSentence() {
    emit(1000, 0, "x", "a", Map.of("k", "same", "j", "same", "n", 0L));

    assertThat(failures(rule("expect no a after a(k = j) for 1h"))).isEmpty();
  }

  @Test
  void aFieldThatOnlyAnOriginsConditionReadsIsUsed() {
    RuleSet rules =
        RuleSet.compile(
            "event a(k: key, j: key, n: int) if n > 0"
                + " event asks(j: key) with k from last a by j within 1h rule r per k { expect asks at most once }");

    assertThat(rules.rules().getFirst().fieldsUsed("a")).contains("n");
  }

  @Test
  void aSumThatDoesNotFitIsNotShownAsTheLargestThatDoes() {
    emit(1000, 0, "x", "a", Long.MAX_VALUE);
    emit(2000, 0, "x", "a", 1);

    assertThat(
            verdicts(
                rule("window w = sum(a.n) in any 1h state s { on a if n == 1 fail f\"{w}\" }")))
        .extracting(Verdict::message)
        .doesNotContain(Long.toString(Long.MAX_VALUE));
  }

  @Test
  void aFieldThatNoArrowHasCopiedIsNotShown() {
    emit(1000, 0, "x", "b", 7);
    emit(2000, 0, "x", "c");
    String body =
        "show n, seen var seen: int = 0 state s { on b set seen = 1 on a -> t on c fail \"x\" } state t { after 1s -> done }";

    assertThat(verdicts(rule(body)).getFirst().evidence().getLast().variables())
        .isEqualTo(Map.of("seen", "1"));
  }

  @Test
  void aRunningFormKeepsTheOrderOfItsMachineUntilLevelTwo() {
    emit(1000, 0, "x", "a", Map.of("k", "one", "j", "one", "n", 0L));
    emit(3000, 0, "x", "a", Map.of("k", "two", "j", "two", "n", 0L));

    assertThat(failures(upgradedAt(2000, rule("expect no a after a(k = j) for 1h"))))
        .containsExactly("violation 1000");
  }

  @Test
  void aDropFromBeforeLevelTwoOutlastsTheDismissalOfALaterOne() {
    emit(1000, 0, "x", "a");
    lost();
    emit(3000, 0, "x", "a");
    lost();
    emit(3500, 0, "x", "a", 500);
    String laterId = gapsDoubting(LIMIT, Map.of("k", "k1")).getLast().id();
    notice(new GapNotice.Dismissed(at(4000), Gap.parseId(laterId)));
    emit(5000, 0, "x", "a", 500);
    notice(
        new GapNotice.Dismissed(
            at(6000), RuleGaps.unnamedDropsId(upgradedAt(2000, LIMIT).rule(0))));
    emit(7000, 0, "x", "a", 500);

    assertThat(failures(upgradedAt(2000, LIMIT)))
        .containsExactly("suspect 3500", "suspect 5000", "violation 7000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state s { on asks",
        "window w = count(a) in any 1s state s { on b if w > 0",
        "window w = count(a) in any 1h state s { on b if w > 0"
      })
  void aDropFromBeforeLevelTwoOutlastsTheDismissalOfUnsure(String start) {
    String rules = rule(start + " -> t on d fail \"x\" } state t { after 1h -> done }");
    emit(1000, 0, "x", "a");
    lost();
    emit(1500, 0, "x", "asks");
    emit(1500, 0, "x", "b");
    notice(
        new GapNotice.Dismissed(at(11_000), RuleGaps.unsureId(upgradedAt(10_000, rules).rule(0))));
    emit(12_000, 0, "x", "d");
    notice(new GapNotice.Dismissed(at(13_000), Gap.ALL));
    emit(14_000, 0, "x", "d");

    assertThat(failures(upgradedAt(10_000, rules)))
        .containsExactly("suspect 12000", "violation 14000");
    assertTwinsAgree(upgradedAt(10_000, rules));
  }

  private static Program upgradedAt(long ms, String text) {
    RuleSet rules = RuleSet.compile(text);
    AppliedRules first =
        new AppliedRules(
            rules,
            Long.MIN_VALUE,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            null,
            true,
            false,
            false,
            /* isAtSecondLevel= */ false);
    return Program.of(List.of(first, new AppliedRules(rules, at(ms), Set.of())), 0);
  }

  @Test
  void anEntryThatWasJudgedStillRacesWithAStepWhoseBoundReachesIt() {
    emit(1000, 0, "x", "a");
    emit(1300, 0, "x", "c");
    emit(1500, 600, "new", "b");
    unforeseenUntil(1400);

    assertThat(
            failures(rule("window w = count(a) in any 1h state s { on b if w > 0 fail \"x\" }"), 1))
        .containsExactly("suspect 1500");
  }

  @Test
  void aLateOriginWithdrawsNoViolationFromBeforeItOrBeyondItsReach() {
    for (long ms : List.of(1200, 2500, 9000)) {
      emit(ms - 100, 0, "x", "a", 5);
      emit(ms, 0, "x", "asks");
    }
    emit(15_000, 0, "new", "a");
    lateFrom(1800);

    assertThat(withdrawnMs(rule("state s { on asks if m > 0 fail \"x\" }").replace("1h", "2s"), 1))
        .containsExactly(2500L);
  }

  @Test
  void aDropThatMayBeAnotherBindingsDoesNotChangeASuspectsMessage() {
    emit(1000, 50, "x", "a", Map.of("k", "k2", "j", "j1", "n", 0L));
    emit(1001, 50, "y", "a");
    emit(2000, 0, "x", "asks");
    lost();
    emit(2200, 0, "x", "b");

    assertThat(
            verdicts(
                rule(
                    "state s { on asks -> t on b fail \"first\" } state t { on b fail \"second\" after 1s -> done }")))
        .filteredOn(Verdict::suspect)
        .extracting(Verdict::message)
        .containsExactly("first");
  }

  @ParameterizedTest
  @CsvSource({"2000, violation", "5100, suspect"})
  void aGapBeforeAParentWasMintedIsInNoneOfItsChildrensWindows(long untilMs, String kind) {
    gap("a", 1000, untilMs);
    emit(5000, 0, "x", "made");
    emit(6000, 0, "x", "a", 500);

    assertThat(
            failures(
                "event made(k: new key) "
                    + EVENTS
                    + "rule r per k, j { window w = sum(a.n) in any 1h state s { on made -> t } state t { on a if w > 100 fail \"x\" after 1d -> done } }"))
        .containsExactly(kind + " 6000");
  }

  @Test
  void doubtAboutAMatchLastsIfManySmallNumbersHaveNearlyFilledATotal() {
    long small = 1L << 51;
    for (int i = 0; i < 4095; i++) {
      emit(1000, 0, "z", "b", small);
    }
    emit(1200, 50, "x", "a", small);
    emit(1201, 50, "y", "a", 1);
    emit(1500, 0, "x", "asks");
    emit(20_000, 0, "x", "c");
    String body =
        "var t: int = 0 state s { on b set t = n -> u on c fail \"x\" } state u { on b set t = t + n on asks set t = t + m after 1s -> done }";

    assertThat(failures(rule(body), 5000)).containsExactly("suspect 20000");
  }

  @ParameterizedTest
  @CsvSource({"1, violation", "2251799813685248, suspect"})
  void orAWindow(long amount, String kind) {
    for (int i = 0; i < 4095; i++) {
      emit(1000, 0, "z", "b", amount);
    }
    emit(1200, 50, "x", "a", amount + 1);
    emit(1201, 50, "y", "a", 1);
    emit(1500, 0, "x", "asks");
    emit(20_000, 0, "x", "c");
    String body =
        "window w = sum(b.n) in any 1s state s { on asks if w + m < 0 fail \"y\" on c fail \"x\" }";
    assertThat(failures(rule(body), 5000)).containsExactly(kind + " 20000");
  }

  @ParameterizedTest
  @CsvSource({"1000000, violation", "2251799813685248, suspect"})
  void orIfTheyFillATotalThatOnlyAnotherMatchHasStarted(long amount, String kind) {
    emit(1000, 50, "x", "a", 1);
    emit(1001, 50, "y", "a", 0);
    emit(1200, 0, "x", "asks");
    for (int i = 0; i < 4096; i++) {
      emit(1500, 0, "z", "b", amount);
    }
    emit(20_000, 0, "x", "c");
    String body =
        "var t: int = 0 state s { on asks if m > 0 -> u on c fail \"x\" } state u { on b set t = t + n after 1s -> done }";
    assertThat(failures(rule(body), 5000)).containsExactly(kind + " 20000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"state s { on asks if m", "window w = sum(a.n) in any 1h state s { on b if w"})
  void twinsWhoseWindowsOrMatchesDifferHaveDifferentDigests(String start) {
    String rules = rule(start + " > 100 fail \"x\" }");
    emit(1000, 0, "x", "a", 1);
    emit(2000, 0, "y", "b");
    emit(2000, 0, "y", "asks");
    long ofOne = stepDigest(rules, 2000);
    emit(1100, 0, "x", "a", 2);

    assertThat(stepDigest(rules, 2000)).isNotEqualTo(ofOne);
  }

  @Test
  void soHaveThoseOfWhichOneRemembersARace() {
    String rules = rule("expect no b after a until c");
    emit(1000, 0, "x", "c");
    emit(9000, 0, "z", "b");
    emit(1010, 0, "y", "a");
    long ifOrdered = stepDigest(rules, 9000);
    lifted(50);

    assertThat(stepDigest(rules, 9000)).isNotEqualTo(ifOrdered);
  }

  /** If the 8 came last, `c` met a sum of 3 and ended the instance. */
  @ParameterizedTest
  @CsvSource({"1010, suspect", "1100, violation"})
  void aReaderThatFollowsAFailureMayPrecedeTheRivalThatWouldFailInstead(int readMs, String kind) {
    emit(1000, 50, "x", "a", 8);
    emit(1005, 0, "y", "a", 3);
    emit(readMs, 0, "y", "c");
    String body =
        "window w = sum(a.n) in any 2s state s { on a -> t } state t { on a fail \"x\" on c if w < 7 -> done }";

    assertThat(failures(rule(body))).containsExactly(kind + " 1005");
  }
}
