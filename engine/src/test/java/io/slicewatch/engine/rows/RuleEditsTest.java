package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an edit of a rule does to the instances that are live. Times are in seconds. */
class RuleEditsTest extends EditScenario {
  @Test
  void aBusyKeyDoesNotKeepAnOldLimitAlive() {
    EngineDriver driver = start("expect a at most 5 times in any 5s");
    for (int half = 1; half < 100; half++) {
      if (half == 8) {
        edit(driver, 4, "expect a at most 100 times in any 5s", Set.of());
      }
      driver.emit(half * SECOND / 2, "a", "k", "x", "n", 0L);
    }
    driver.advance(50 * SECOND);

    assertThat(driver.summaries()).hasSize(2).containsOnly("[x] 3 a more than 5 times in 5s");
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void aNewLimitAndANewMessageReachALiveTotalAtOnceWithNoGap() {
    String total =
        """
        var sum: int = 0
        state start { on a set sum = n -> open }
        state open  { on a if sum + n > %d set sum = sum + n fail %s
                      on a set sum = sum + n
                      after 20s fail "%s" -> done }
        """;
    EngineDriver driver = start(total.formatted(10, "\"over 10\"", "old words"));
    emit(driver, 1, "a", 8);
    emit(driver, 2, "a", 8);
    edit(
        driver, 3, total.formatted(30, "f\"{sum} and {n} are over 30\"", "new words"), Set.of("a"));
    emit(driver, 3, "a", 8);
    emit(driver, 4, "a", 8);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries())
        .containsExactly("[x] 2 over 10", "[x] 4 24 and 8 are over 30", "[x] 21 new words");
    assertThat(driver.verdicts).noneMatch(verdict -> verdict.rule().oldText());
  }

  @Test
  void aRaisedCountCountsTheEventsThatBrokeTheOldOne() {
    EngineDriver driver = start("expect a at most 2 times");
    for (int second = 1; second <= 6; second++) {
      if (second == 5) {
        edit(driver, 5, "expect a at most 5 times", Set.of("a"));
      }
      emit(driver, second, "a", 0);
    }
    driver.flush();

    assertThat(driver.summaries())
        .containsExactly(
            "[x] 3 a more than 2 times", "[x] 4 a more than 2 times", "[x] 6 a more than 5 times");
  }

  @Test
  void otherInstancesFinishUnderTheOldTextAndSaySo() {
    EngineDriver driver = start("expect a followed by b within 10s");
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect a followed by b within 20s", Set.of());
    driver.emit(3 * SECOND, "a", "k", "y", "n", 0L);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries())
        .containsExactly("[x] 11 no b within 10s of a", "[y] 23 no b within 20s of a");
    assertThat(driver.verdicts)
        .extracting(verdict -> verdict.rule().oldText())
        .containsExactly(true, false);
  }

  @Test
  void withNoPastATimerThatStartsItselfAgainReportsOnceMore() {
    EngineDriver driver =
        start("state start { on a -> nag } state nag { after 2s fail \"still\" -> nag }");
    emit(driver, 1, "a", 0);
    edit(driver, 4, "expect a at most once", Set.of());
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).containsExactly("[x] 3 still", "[x] 5 still");
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void roundsOfAOneLineFormDoNotKeepItAlive() {
    EngineDriver driver = start("expect a followed by b or c within 5s, never both for 1h");
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect a followed by b or c within 50s, never both for 1h", Set.of());
    emit(driver, 3, "b", 0);
    emit(driver, 4, "a", 0);
    emit(driver, 20, "b", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).isEmpty();
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void aRunningHostIsStillWatchedIfTheNewTextWaitsForItsNextStart() {
    EngineDriver driver = start("expect b every 4s from a until c");
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect b every 5s from a until c", Set.of("a", "b"));
    emit(driver, 3, "b", 0);
    emit(driver, 4, "b", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::timeNs)
        .containsExactly(8 * SECOND);
  }

  @Test
  void aKeyGoesToALaterTextThatWatchesIt() {
    EngineDriver driver = start("expect b every 4s from a until c");
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect b every 5s from a until c", Set.of());
    emit(driver, 3, "b", 0);
    edit(driver, 4, "expect b every 6s until c", Set.of());
    emit(driver, 5, "b", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts).extracting(Verdict::timeNs).containsExactly(11 * SECOND);
  }

  @Test
  void aChildThatKeepsBothTextsIsNotCopiedFromItsParentAgain() {
    String rule =
        """
        event freeze(k: key) event exempt(k: key, j: key) event spend(k: key, j: key)
        rule r per k, j {
          state start    { on freeze -> frozen }
          state frozen   { on exempt -> exempted  on spend fail "frozen"  after %s -> done }
          state exempted { on spend -> exempted  after 1d -> done }
        }
        """;
    history.add(AppliedRules.always(RuleSet.compile(rule.formatted("7d"))));
    history.add(new AppliedRules(RuleSet.compile(rule.formatted("14d")), 3 * SECOND, Set.of()));
    EngineDriver driver = driverOfHistory();
    driver.emit(SECOND, "freeze", "k", "x");
    driver.emit(2 * SECOND, "exempt", "k", "x", "j", "y");
    driver.emit(4 * SECOND, "spend", "k", "x", "j", "y");
    driver.emit(5 * SECOND, "spend", "k", "x", "j", "y");
    driver.flush();

    assertThat(driver.verdicts).isEmpty();
  }

  @Test
  void aCycleOfStatesGoesToTheNewTextAtItsNextRound() {
    String cycle =
        """
        state start { on a -> held }
        state held  { on b -> free  after %s fail "too long" -> late }
        state late  { on b -> free }
        state free  { on a -> held  after 1h -> done }
        """;
    EngineDriver driver = start(cycle.formatted("1s"));
    emit(driver, 1, "a", 0);
    emit(driver, 1, "b", 0);
    edit(driver, 2, cycle.formatted("5s"), Set.of());
    emit(driver, 3, "a", 0);
    emit(driver, 6, "b", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).isEmpty();
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void aTotalWithNoTimerGoesToTheNewTextWhenItIsReset() {
    String total =
        """
        var sum: int = 0
        state start { on a set sum = n -> open }
        state open  { on a if sum + n > %d fail "over"  on a set sum = sum + n  on b %s }
        """;
    EngineDriver driver = start(total.formatted(10, "set sum = 0"));
    emit(driver, 1, "a", 1);
    edit(driver, 2, total.formatted(100, "-> done"), Set.of());
    emit(driver, 3, "b", 0);
    emit(driver, 4, "a", 50);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        var sum: int = 0
        state start { on a if n == 1 set sum = n -> open }
        state open  { on a if sum + n > 10 fail "over"  on a set sum = sum + n  on b set sum = 0 %s }
        """,
        """
        state start { on a if n == 1 -> shut }
        state shut  { on b -> open  on c fail "over" }
        state open  { on a -> shut %s }
        """
      })
  void aKeyIsNotHandedToATextWhoseGuardMayNotTakeItUp(String body) {
    EngineDriver driver = start(body.formatted(""));
    emit(driver, 1, "a", 1);
    edit(driver, 2, body.formatted("after 1h -> done"), Set.of());
    emit(driver, 3, "b", 0);
    emit(driver, 4, "a", 50);
    emit(driver, 5, "c", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).singleElement().asString().endsWith("over");
  }

  @Test
  void aTotalThatIsNeverResetGetsItsNewLimit() {
    String total =
        """
        var sum: int = 0
        state start { on a if sum + n > %d fail "over"  on a set sum = sum + n %s }
        """;
    EngineDriver driver = start(total.formatted(10, ""));
    emit(driver, 1, "a", 1);
    edit(driver, 2, total.formatted(100, "on b -> done"), Set.of());
    emit(driver, 4, "a", 50);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "a at most 3 times in any 10s, a at most 4 times in any 10s, 4 5",
    "a at most 4 times in any 10s, a at most 2 times in any 20s, 5",
    "a at most once in any 10s, a at most 4 times in any 10s, 4 5",
    "a at most once, a at most 4 times, 4 5"
  })
  void aBurstThatStraddlesAnEditIsASuspectWhereItBreaksTheOldText(
      String before, String after, String seconds) {
    EngineDriver driver = start("expect " + before);
    for (int second = 1; second <= 5; second++) {
      if (second == 4) {
        edit(driver, 4, "expect " + after, Set.of("a"));
      }
      emit(driver, second, "a", 0);
    }
    driver.advance(6 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(verdict -> verdict.timeNs() >= 4 * SECOND && !verdict.binding().isEmpty())
        .allMatch(verdict -> verdict.suspect() && verdict.reason().startsWith("edit:"))
        .extracting(verdict -> Long.toString(verdict.timeNs() / SECOND))
        .containsExactly(seconds.split(" "));
    driver.advance(60 * SECOND);
    if (after.contains("in any")) {
      assertThat(driver.engine.holdsNothing(0)).isTrue();
    }
  }

  @Test
  void aTimerMayTakeABusyKeyToALingeringStateBetweenTwoOfItsEvents() {
    String rule =
        """
        state start { on a -> brief  on c -> held }
        state brief { on b -> done  on c fail "c"  after 50ms -> done }
        state held  { on b -> done  after %s fail "too long" -> done }
        """;
    EngineDriver driver = start(rule.formatted("12s"));
    driver.emit(SECOND, "c", "k", "y");
    edit(driver, 2, rule.formatted("13s"), Set.of("a", "b", "c"));
    driver.emit(2 * SECOND - 1, "a", "k", "x", "n", 0L);
    emit(driver, 3, "b", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.summaries()).contains("[y] 13 too long");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a at most once in any %s",
        "a if n > 0 at most once in any %s",
        "never both a and b within %s"
      })
  void aKeyThatKeepsOnlyAShortenedWindowLeavesTheOldOne(String form) {
    EngineDriver driver = start("expect " + form.formatted("8s"));
    for (int second = 1; second < 40; second += 3) {
      if (second == 4) {
        edit(driver, 2, "expect " + form.formatted("1s"), Set.of("a", "b"));
      }
      emit(driver, second, second % 2 == 0 ? "b" : "a", 1);
    }
    driver.advance(40 * SECOND);

    assertThat(driver.verdicts).noneMatch(Verdict::suspect);
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void aHostThatFellSilentJustBeforeAnEditToAHeartbeatIsToldOf() {
    EngineDriver driver =
        start(
            """
            var missed: int = 0
            state start { on a -> alive }
            state alive { on a set missed = 0 -> alive
                          after 3s if missed < 2 set missed = missed + 1 -> alive
                          after 3s fail "silent" -> done }
            """);
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect a every 5s", Set.of("a"));
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(Verdict::suspect)
        .extracting(Verdict::timeNs)
        .containsExactly(10 * SECOND);
  }

  @Test
  void aKeyThatKeepsTheOldLimitLeavesItAfterOneWindow() {
    EngineDriver driver = start("expect a at most 5 times in any 5s");
    for (int second = 2; second < 20; second += 2) {
      if (second == 4) {
        edit(driver, 4, "expect a at most 100 times in any 5s", Set.of("a"));
      }
      emit(driver, second, "a", 0);
    }
    IntStream.range(0, 10).forEach(_ -> emit(driver, 20, "a", 0));
    driver.advance(21 * SECOND);

    assertThat(driver.verdicts).allMatch(verdict -> verdict.binding().isEmpty());
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-> open  after 1h -> done"})
  void aTotalThatHasAPastIsASuspectUntilTheNewTextStartsItAgain(String renewal) {
    String total =
        """
        var sum: int = 0
        state start { on a set sum = n -> open }
        state open  { on a if sum + n > %d fail "over"  on b %s  on a set sum = sum + n %s }
        """;
    EngineDriver driver = start(total.formatted(10, "set sum = 0", renewal));
    emit(driver, 1, "a", 8);
    edit(driver, 2, total.formatted(12, "-> done", renewal), Set.of("a"));
    emit(driver, 3, "a", 1);
    emit(driver, 4, "a", 4);
    emit(driver, 5, "a", 4);
    emit(driver, 6, "b", 0);
    emit(driver, 7, "a", 11);
    emit(driver, 8, "a", 1);
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(verdict -> !verdict.binding().isEmpty())
        .allMatch(Verdict::suspect)
        .extracting(Verdict::timeNs)
        .containsExactly(4 * SECOND, 5 * SECOND);
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void aTotalWhoseLinesTheEditLeavesAloneGoesOnGivingViolations() {
    String total =
        """
        var sum: int = 0
        state start { on a if sum + n > 10 fail "over"  on a set sum = sum + n %s }
        """;
    EngineDriver driver = start(total.formatted(""));
    emit(driver, 1, "a", 8);
    edit(driver, 2, total.formatted("on c fail \"c\""), Set.of("a"));
    emit(driver, 3, "a", 4);
    emit(driver, 4, "a", 4);
    driver.flush();

    assertThat(driver.verdicts).filteredOn(Verdict::isViolation).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect a every %s until c",
        "expect a followed by b or c within %s, never both for 1h",
        "expect c only after a within %s",
        "state start { on a -> held } state free { on a -> held }"
            + " state held { on b -> free  after %s fail \"too long\" -> done }"
      })
  void aRoundThatOwesNothingToThePastGoesToTheNewTextWithNoSuspect(String body) {
    EngineDriver driver = start(body.formatted("4s"));
    emit(driver, 1, "a", 0);
    emit(driver, 1, "b", 0);
    edit(driver, 2, body.formatted("9s"), Set.of("a", "b", "c"));
    emit(driver, 3, "a", 0);
    emit(driver, 10, "c", 0);
    driver.advance(11 * SECOND);

    assertThat(driver.verdicts).allMatch(verdict -> verdict.binding().isEmpty());
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  /** Each has a, b, the edit, a and c. The first two would not be started so by a fresh key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          VIOLATION    | var again: bool = false state start { on a set again = false -> in } \
          state in { on c if again fail "x"  on b -> out } \
          state out { on a set again = true -> in  after %s -> done }
          VIOLATION    | state start { on a if n == 0 -> free  on a -> plain } \
          state free { on b -> gone } state plain { on c fail "x"  on b -> gone } \
          state gone { on a -> plain  after %s -> done }
          INCONCLUSIVE | state start { on a or b -> known } state known { on b -> locked } \
          state locked { on a -> locked  on c fail "x"  after %s -> done }
          INCONCLUSIVE | state start { on a -> paid } \
          state paid { on a fail "x" -> paid  after %s -> done }
          """)
  void aKeyDoesNotLoseItsStateWithOrWithoutAPast(Verdict.Kind kind, String body) {
    for (Set<String> past : List.of(Set.of("a", "b"), Set.<String>of())) {
      history.clear();
      EngineDriver driver = start(body.formatted("1h"));
      emit(driver, 1, "a", 0);
      emit(driver, 2, "b", 0);
      edit(driver, 3, body.formatted("2h"), past);
      emit(driver, 4, "a", 0);
      emit(driver, 5, "c", 0);
      driver.advance(30 * SECOND);

      assertThat(driver.verdicts)
          .filteredOn(verdict -> verdict.message().equals("x"))
          .extracting(Verdict::kind)
          .containsExactly(kind);
    }
  }

  /** The true windows start at 1 s and 16 s. The new text starts one at 9 s. */
  @Test
  void aTotalsWindowsStayInStepAcrossAnEdit() {
    assertThat(alertsOfABudget(true)).containsExactly("24 over");
  }

  @Test
  void aBusyKeysWindowsAreFollowedUntilItPauses() {
    String budget =
        """
        var sum: int = 0
        state start  { on a set sum = n -> window }
        state window { on a if sum + n > 100 fail "over"  on a set sum = sum + n  after %s -> done }
        """;
    EngineDriver driver = start(budget.formatted("4500ms"));
    for (int second = 1; second <= 100; second++) {
      if (second == 3) {
        edit(driver, 3, budget.formatted("4600ms"), Set.of("a"));
      }
      emit(driver, second, "a", second == 97 || second == 98 ? 60 : 1);
    }
    driver.advance(104 * SECOND);
    assertThat(driver.engine.holdsNothing(0)).isFalse();
    driver.advance(106 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(verdict -> !verdict.binding().isEmpty())
        .singleElement()
        .matches(verdict -> verdict.suspect() && verdict.timeNs() == 98 * SECOND);
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void asTheyDoWithNoEdit() {
    assertThat(alertsOfABudget(false)).containsExactly("24 over");
  }

  /** Each text alone fails once, and is then quiet for a minute or more. */
  @Test
  void aFailureBeforeAnEditIsNoViolationAgainAfterIt() {
    String once = "state start { on a fail \"x\" -> quiet } state quiet { after %s -> done }";
    EngineDriver driver = start(once.formatted("1m"));
    emit(driver, 1, "a", 0);
    edit(driver, 2, once.formatted("2m"), Set.of("a"));
    emit(driver, 3, "a", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::timeNs)
        .containsExactly(SECOND);
  }

  /** The past then hides only triggers, which can only have brought the timeout forward. */
  @Test
  void aTimeoutOfTheOldTextIsNoViolationAgainThoughNoOutcomeWasEverAccepted() {
    EngineDriver driver = start("expect a followed by b within 10s");
    emit(driver, 1, "a", 0);
    edit(driver, 2, "expect a followed by b within 11s", Set.of("a"));
    emit(driver, 5, "a", 0);
    driver.advance(30 * SECOND);

    assertThat(driver.verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::timeNs)
        .containsExactly(11 * SECOND);
  }

  private List<String> alertsOfABudget(boolean isEdited) {
    String budget =
        """
        var sum: int = 0
        state start  { on a set sum = n -> window }
        state window { on a if sum + n > 100 fail "over" -> done
                       on a set sum = sum + n
                       on b -> exempt
                       after 12s -> done }
        state exempt { after %s -> done }
        """;
    EngineDriver driver = start(budget.formatted("1h"));
    emit(driver, 1, "a", 10);
    if (isEdited) {
      edit(driver, 2, budget.formatted("2h"), Set.of("a", "b"));
    }
    emit(driver, 9, "a", 10);
    emit(driver, 16, "a", 60);
    emit(driver, 24, "a", 60);
    driver.advance(30 * SECOND);
    return driver.verdicts.stream()
        .filter(verdict -> verdict.isViolation() || verdict.suspect())
        .map(verdict -> verdict.timeNs() / SECOND + " " + verdict.message())
        .toList();
  }

  @Test
  void aTextWithACycleIsFinishedThoughItsPastWasAGap() {
    EngineDriver driver = start("expect a at most once");
    edit(driver, 1, "expect a at most 5 times in any 5s", Set.of("a"));
    emit(driver, 2, "a", 0);
    edit(driver, 3, "expect a at most 6 times in any 5s", Set.of("a"));
    driver.advance(4 * SECOND);
    assertThat(driver.engine.holdsNothing(1)).isFalse();

    driver.advance(30 * SECOND);

    assertThat(driver.engine.holdsNothing(1)).isTrue();
  }

  @Test
  void aThousandEditsEachHoldForTheirOwnTime() {
    String limit = "state start { on a if n > %d fail \"over %1$d\" }";
    history.add(AppliedRules.always(compile(limit.formatted(0))));
    for (int second = 1; second <= 1_000; second++) {
      history.add(new AppliedRules(compile(limit.formatted(second)), second * SECOND, Set.of("a")));
    }
    EngineDriver driver = driverOfHistory();
    List<String> expected = new ArrayList<>();
    for (int second = 1; second <= 1_000; second++) {
      emit(driver, second, "a", second);
      emit(driver, second, "a", second + 1);
      expected.add("[x] %d over %1$d".formatted(second));
    }
    driver.flush();

    assertThat(driver.summaries()).isEqualTo(expected);
  }
}
