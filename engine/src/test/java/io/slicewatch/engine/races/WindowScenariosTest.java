package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows under error bounds, drops and gaps. Times are in ms. */
class WindowScenariosTest extends StampedScenarios {
  private static final String EVENTS =
      "event a(k: key, j: key, n: int) event b(k: key, j: key, n: int) ";
  private static final String SUM = stateless("sum(a.n)", "on a if w > 200");
  private static final String COUNT = stateless("count(a)", "on a if w > 2");
  private static final String ONCE =
      EVENTS
          + """
          rule r per k {
            window w = sum(a.n) in any 4s
            state start   { on a if w > 200 fail "too much" -> alerted }
            state alerted { after 1s -> done }
          }
          """;

  private static String stateless(String window, String line) {
    return EVENTS
        + "rule r per k { window w = %s in any 4s state s { %s fail \"x\" } }"
            .formatted(window, line);
  }

  private void silent(long fromMs, long untilMs, boolean wasEmpty) {
    notice(
        new GapNotice.Opened(
            at(fromMs), new Gap(9, "quiet", List.of("a"), at(fromMs), Gap.Reason.SILENT)));
    notice(new GapNotice.Ended(at(untilMs), 9, at(untilMs), wasEmpty));
  }

  /**
   * A binding's windows are stored after each entry of the log, so at times that twins do not
   * share.
   */
  @Test
  void aSuspectNamesTheSameDropsHoweverTheLogIsCut() {
    for (long ms : new long[] {1000, 2000, 3000, 4000, 4100, 4200}) {
      emit(ms, 0, "x", "a", 1);
      lost();
    }
    emit(4500, 0, "x", "a", 300);

    List<Verdict.Gap> named = verdicts(SUM, 1).getLast().gaps();
    assertThat(named).hasSize(3).isEqualTo(verdicts(SUM, 100).getLast().gaps());

    notice(new GapNotice.Dismissed(at(4600), Gap.parseId(named.get(2).id())));
    emit(4700, 0, "x", "a", 1);
    assertThat(verdicts(SUM, 1).getLast().gaps()).isEqualTo(named.subList(0, 2));
  }

  /** The late amount is not known, and may have been below 0. */
  @ParameterizedTest
  @CsvSource({"4000, false", "7000, true"})
  void aLateEventCancelsOnlyTheHeldFailuresWhoseWindowsItIsIn(long failsMs, boolean isReleased) {
    silent(1000, 9000, true);
    emit(failsMs, 2, "x", "a", 300);
    emit(8500, 2, "quiet", "a", -200);
    lateFrom(1500);

    assertThat(failures(SUM).contains("violation " + failsMs)).isEqualTo(isReleased);
  }

  @ParameterizedTest
  @CsvSource({"x, violation", "y, suspect"})
  void aReaderDoesNotOvertakeAParentsEventOfItsOwnSource(String source, String kind) {
    emit(500, 5, "x", "child", 1);
    emit(1000, 5, "x", "parent");
    emit(1001, 5, source, "child", 1);

    String rules =
        """
        event parent(k: key) event child(k: key, j: key, n: int)
        rule r per k, j {
          window w = sum(child.n) in any 4s
          state start { on child -> open }
          state open  { on parent fail "closed"  on child if w > 200 fail "too much" }
        }
        """;
    assertThat(failures(rules)).containsExactly(kind + " 1000");
  }

  /** The rule's past leaves the count unknown, but over both limits. */
  @ParameterizedTest
  @CsvSource({"1", "100"})
  void aViolationJustAfterAnAdjustmentHasTheNewMessage(int oldLimit) {
    String text =
        EVENTS
            + "rule r per k { window w = count(a) in any 1m state s { on b if w > %d fail f\"%s {w}\" } }";
    Program program =
        Program.of(
            List.of(
                new AppliedRules(
                    RuleSet.compile(text.formatted(oldLimit, "old")), at(0), Set.of("a", "b")),
                new AppliedRules(RuleSet.compile(text.formatted(2, "new")), at(9000), Set.of())),
            0);
    IntStream.of(1000, 1100, 1200).forEach(ms -> emit(ms, 0, "x", "a"));
    emit(8900, 0, "x", "a");
    emit(9001, 0, "x", "b");

    for (int entryEvents : List.of(1, 100)) {
      assertThat(verdicts(program, entryEvents))
          .filteredOn(Verdict::isViolation)
          .extracting(Verdict::message)
          .containsExactly("new ?");
    }
  }

  /** The doubt from the second amount has ended when a gap is told that reaches back into it. */
  @Test
  void aLateGapGivesTheSameVerdictHoweverTheLogIsCut() {
    emit(1000, 2, "x", "a", 150);
    emit(2000, 2, "y", "a", 51);
    for (int ms : new int[] {9500, 9900}) {
      emit(ms, 2, "x", "a", Map.of("k", "other", "j", "other", "n", 1L));
    }
    Gap gap = new Gap(1, "gone", List.of("b"), at(7000), Gap.Reason.DIED);
    notice(new GapNotice.Stretch(at(10_000), gap, at(7100)));
    emit(11_000, 2, "x", "b");
    String rule =
        """
        rule r per k {
          window w = sum(a.n) in any 1s
          state start  { on a if w > 200 -> warned  on b -> alive }
          state warned { on b -> alive  after 1s -> done }
          state alive  { on b -> alive  after 2s fail "silent" -> done }
        }
        """;

    assertThat(failures(EVENTS + rule)).containsExactly("violation 13000");
    assertTwinsAgree(EVENTS + rule);
  }

  @Test
  void anEventThatEntersNoWindowAndTakesNoLineReadsNone() {
    String rule = stateless("count(a if n > 0)", "on a if n > 0 and w > 1");
    emit(1000, 2, "x", "a", 1);
    long digest = stepDigest(rule, 1100);
    emit(1050, 2, "y", "a", 0);
    emit(2000, 2, "x", "a", 0);
    emit(2001, 2, "y", "a", 1);
    emit(2002, 2, "z", "a", 0);

    assertThat(stepDigest(rule, 1100)).isEqualTo(digest);
    assertThat(failures(rule)).containsExactly("violation 2001");
  }

  @Test
  void butOneThatOnlyEntersNoneStillTakesItsLine() {
    emit(1000, 2, "x", "a", 1);
    emit(1500, 2, "x", "a", 1);
    emit(2000, 2, "x", "a", 0);

    assertThat(failures(stateless("count(a if n > 0)", "on a if n == 0 and w > 1")))
        .containsExactly("violation 2000");
  }

  @Test
  void aWindowIncludesBothItsEnds() {
    emit(1000, 0, "x", "a", 150);
    emit(5000, 0, "y", "a", 51);
    emit(9001, 0, "y", "a", 150);

    assertThat(failures(SUM)).containsExactly("violation 5000");
  }

  @Test
  void anEventWithinItsBoundOfTheFarEndMakesASuspect() {
    emit(1000, 2, "x", "a", 150);
    emit(4990, 2, "y", "a", 51);
    emit(4999, 2, "y", "a", 1);

    assertThat(failures(SUM)).containsExactly("violation 4990", "suspect 4999");
  }

  @Test
  void aLiftedEventMayBeEarlierButNoLater() {
    emit(1000, 2, "x", "a", 150);
    lifted(600);
    emit(4300, 2, "y", "a", 51);
    emit(4500, 2, "y", "a", 1);
    emit(5300, 2, "y", "b");
    assertThat(failures(SUM)).containsExactly("violation 4300", "suspect 4500");
    assertThat(failures(stateless("sum(a.n)", "on b if w < 100")))
        .containsExactly("violation 5300");
  }

  @Test
  void oneSourcesBurstIsInOrder() {
    IntStream.range(0, 4).forEach(_ -> emit(1000, 2, "x", "a", 60));

    assertThat(failures(SUM)).containsExactly("violation 1000");
    assertThat(failures(ONCE)).containsExactly("violation 1000");
  }

  @Test
  void racingAmountsMakeASuspectOnlyNearTheLimit() {
    emit(1000, 2, "x", "a", 150);
    emit(1001, 2, "y", "a", 100);
    emit(2000, 2, "x", "a", 1);
    emit(2001, 2, "y", "a", -10);
    emit(3000, 2, "x", "a", 1);
    emit(3001, 2, "y", "a", -100);

    assertThat(failures(SUM))
        .containsExactly("suspect 1001", "violation 2000", "violation 2001", "suspect 3000");
  }

  @Test
  void eventsThatAreOnlyCountedMayRace() {
    List.of("w", "x", "y", "z").forEach(source -> emit(1000, 2, source, "a"));

    assertThat(failures(COUNT)).containsExactly("violation 1000", "violation 1000");
  }

  @Test
  void aRacingEventOfAnotherTypeMayNotHaveCounted() {
    emit(1000, 2, "x", "a");
    emit(1001, 2, "y", "b");
    emit(1010, 2, "y", "b");

    assertThat(failures(stateless("count(a)", "on b if w > 0")))
        .containsExactly("suspect 1001", "violation 1010");
  }

  @Test
  void aLostEventStillCountsButItsAmountIsUnknown() {
    emit(1000, 0, "x", "a", 150);
    emit(2000, 0, "x", "a", 1);
    lost();
    emit(3000, 0, "x", "a", 100);
    emit(6001, 0, "x", "a", 101);

    assertThat(failures(COUNT)).containsExactly("violation 3000");
    assertThat(failures(SUM)).containsExactly("suspect 3000", "violation 6001");
  }

  @Test
  void aGapCanOnlyRaiseACountOrAMaximum() {
    gap("a", 500, 600);
    IntStream.of(1000, 1100, 1200, 4700).forEach(ms -> emit(ms, 0, "x", "a", 100));

    assertThat(failures(COUNT)).containsExactly("violation 1200", "violation 4700");
    assertThat(failures(SUM)).containsExactly("suspect 1200", "violation 4700");
    assertThat(failures(stateless("max(a.n)", "on a if w > 99")))
        .hasSize(4)
        .allMatch(each -> each.startsWith("violation"));
    assertThat(failures(stateless("min(a.n)", "on a if w > 99")))
        .containsExactly("suspect 1000", "suspect 1100", "suspect 1200", "violation 4700");
  }

  @Test
  void aSilenceThatHeldNothingGivesUpItsViolation() {
    silent(500, 9000, true);
    emit(1000, 0, "x", "a", 201);

    assertThat(failures(SUM)).containsExactly("suspect 1000", "violation 1000");
    assertThat(failures(ONCE)).containsExactly("suspect 1000", "violation 1000");
  }

  @Test
  void aStepThatAWindowLeftOpenIsDoubtedUntilItsEffectHasTimedOut() {
    emit(1000, 2, "x", "a", 150);
    emit(5001, 2, "y", "a", 51);
    emit(5500, 2, "y", "a", 150);
    emit(20_000, 2, "y", "a", 201);

    assertThat(failures(ONCE)).containsExactly("suspect 5500", "violation 20000");
  }

  @Test
  void aStepThatOnlyFailsLeavesNoDoubtInARuleThatWindowsSteer() {
    emit(1000, 2, "x", "a", 150);
    emit(4999, 2, "y", "a", 51);
    emit(5500, 2, "y", "a", 150);
    String rule =
        """
        rule r per k {
          var seen: int = 0
          window w = sum(a.n) in any 4s
          state start { on a if w > 200 fail "too much" on b set seen = w }
        }
        """;
    assertThat(failures(EVENTS + rule)).containsExactly("suspect 4999", "violation 5500");
  }

  @Test
  void aLateAmountWithdrawsAViolationAndALateCountDoesNot() {
    IntStream.of(1000, 1100, 1200).forEach(ms -> emit(ms, 0, "x", "a", 100));
    emit(9000, 0, "new", "a");
    lateFrom(900);

    assertThat(withdrawnMs(SUM, 1)).containsExactly(1200L);
    assertThat(withdrawnMs(COUNT, 1)).isEmpty();
  }
}
