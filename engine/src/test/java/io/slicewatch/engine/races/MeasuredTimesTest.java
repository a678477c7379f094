package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules that do more with times than to hold one interval against one limit. */
final class MeasuredTimesTest extends StampedScenarios {
  private static final String OUTAGE =
      """
      event down(k: key) event up(k: key) event report(k: key)
      rule r per k {
        var since: int = 0  var took: int = 0  var slow: bool = false
        state start { on down set since = time -> out }
        state out { on up set %s -> back }
        state back { on down set since = time -> out  %s }
        state bad { after 1s fail "bad" -> done }
      }
      """;

  @ParameterizedTest
  @CsvSource({
    "abs(time - last - 1s) > 20ms, 1030, suspect",
    "abs(time - last - 1s) > 20ms, 1300, violation",
    "time - last < 980ms fail \"early\" on beat if time - last > 1020ms, 1030, suspect",
    "time - last < 980ms fail \"early\" on beat if time - last > 1020ms, 700, violation",
    "time - last != 1s, 1030, suspect",
    "3 * (time - last) > 3s, 1030, suspect"
  })
  void aBandThatLiesWithinTheBoundsMayHaveBeenMet(String guard, int apartMs, String kind) {
    emit(1000, 50, "a", "beat");
    emit(1000 + apartMs, 50, "b", "beat");

    assertThat(
            failures(
                """
                event beat(k: key)
                rule r per k {
                  var last: int = 0
                  state start { on beat set last = time -> running }
                  state running { on beat if %s fail "off" }
                }
                """
                    .formatted(guard)))
        .containsExactly(kind + " " + (1000 + apartMs));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          took = time - since      | on report if took > 1s fail "x"                     | 5000
          took = time              | on report if took - since > 1s fail "x"             | 5000
          slow = time - since > 1s | on report if slow fail "x"                          | 5000
          took = time - since      | on report if took > 1s -> bad                       | 6000
          took = time              | on report if took - since > 1s -> bad               | 6000
          took = time - since      | after 9s if took > 1s fail "x" -> done after 9s -> done | 12000
          slow = false             | after 9s if time - since > 10s fail "x" -> done after 9s -> done | 12000
          """)
  void aStoredDurationIsAsInexactAsItsEnds(String set, String lines, int failedMs) {
    String rules = OUTAGE.formatted(set, lines);
    MeasuredTimesTest longer = new MeasuredTimesTest();
    MeasuredTimesTest exact = new MeasuredTimesTest();

    assertThat(outage(1010, 50, rules)).isEqualTo("suspect " + failedMs);
    assertThat(longer.outage(1300, 50, rules)).isEqualTo("violation " + failedMs);
    assertThat(exact.outage(1010, 0, rules)).isEqualTo("violation " + failedMs);
  }

  private String outage(int lengthMs, int boundMs, String rules) {
    emit(3000 - lengthMs, boundMs, "a", "down");
    emit(3000, boundMs, "b", "up");
    emit(5000, 0, "c", "report");
    assertTwinsAgree(rules);
    return String.join(", ", failures(rules));
  }

  @ParameterizedTest
  @CsvSource({"290, suspect", "340, violation"})
  void theErrorsOfASumOfDurationsAddUp(int eachMs, String kind) {
    for (int i = 1; i <= 5; i++) {
      emit(1000L * i, 50, "a", "down");
      emit(1000L * i + eachMs, 50, "b", "up");
    }
    emit(8000, 50, "c", "report");

    assertThat(
            failures(
                OUTAGE.formatted(
                    "took = took + (time - since)", "on report if took > 1s fail \"x\"")))
        .containsExactly(kind + " 8000");
  }

  /** The wait is five times 1 s, give or take 0.1 s. */
  @ParameterizedTest
  @CsvSource({"7300, suspect", "7900, violation"})
  void soIsADeadlineThatIsComputedFromOne(int reportMs, String kind) {
    emit(1000, 50, "a", "down");
    emit(2000, 50, "b", "up");
    emit(reportMs, 0, "c", "report");

    assertThat(
            failures(
                OUTAGE.formatted(
                    "took = 5 * (time - since)",
                    "on report -> done  after took * 1ns fail \"x\" -> done")))
        .containsExactly(kind + " 7000");
  }

  @ParameterizedTest
  @CsvSource({"6030, suspect", "6300, violation"})
  void anInstanceThatIsPastItsLastTestOfTheTimeIsNoLongerReplayed(int reversedMs, String kind) {
    String rules =
        """
        event debit(k: key) event reverse(k: key)
        rule r per k {
          state start { on debit -> young }
          state young { after 1s if time < 0 -> young  after 1s -> older }
          state older { after 4s -> old }
          state old { on reverse fail "late"  after 100ms -> old }
        }
        """;
    emit(1000, 50, "a", "debit");
    emit(3000, 0, "c", "reverse", Map.of("k", "another"));
    emit(4000, 0, "c", "reverse", Map.of("k", "another"));

    assertThat(replayedSteps(Program.of(RuleSet.compile(rules)), false)).isLessThan(20);

    emit(reversedMs, 0, "b", "reverse");

    assertThat(failures(rules.replace("100ms", "9s"))).containsExactly(kind + " " + reversedMs);
  }

  @Test
  void aDurationThatADroppedEventStoredIsInexactToo() {
    emit(1000, 50, "a", "down");
    emit(3000, 50, "b", "up");
    emit(4000, 50, "a", "down");
    lost();
    emit(5010, 50, "b", "up");
    emit(8000, 50, "c", "report");

    assertThat(
            failures(
                """
                event down(k: key) event up(k: key) event report(k: key)
                rule r per k {
                  var since: int = 0  var took: int = 0
                  state start {
                    on down set since = time
                    on up set took = time - since
                    on report if took > 1s fail "x"
                  }
                }
                """))
        .containsExactly("suspect 8000");
  }

  @ParameterizedTest
  @CsvSource({"522, suspect", "800, violation"})
  void aDroppedEventMayHaveTakenAnotherLineWithinItsBound(int afterMs, String kind) {
    emit(1000, 50, "a", "ask");
    emit(1000 + afterMs, 50, "b", "answer");
    lost();

    assertThat(
            failures(
                """
                event ask(k: key) event answer(k: key)
                rule r per k {
                  var asked: int = 0
                  state start { on ask set asked = time -> open }
                  state open { on answer if time - asked < 500ms -> done  after 5s fail "x" -> done }
                }
                """))
        .containsExactly(kind + " 6000");
  }

  /** With one more toggle in the gap, the last is measured from the second, and not the first. */
  @ParameterizedTest
  @CsvSource({"3535, suspect", "3900, violation"})
  void andSoMayOneThatMeetsWhatAGapLeft(int lastMs, String kind) {
    gap("toggle", 100, 200);
    emit(2000, 50, "a", "toggle");
    emit(3000, 50, "a", "toggle");
    emit(lastMs, 50, "a", "toggle");

    assertThat(
            failures(
                """
                event toggle(k: key)
                rule r per k {
                  var t: int = 0
                  state start { on toggle set t = time -> lit }
                  state lit { on toggle if time - t > 500ms fail "x"  on toggle -> done }
                }
                """))
        .last()
        .isEqualTo(kind + " " + lastMs);
  }

  /** The first request may be of the period before, and so only its period's count is unsure. */
  @Test
  void aGuardNarrowsTheRangeThatItTests() {
    emit(4010, 50, "a", "ask");
    for (int period = 1; period <= 3; period++) {
      for (int i = 0; i < 62; i++) {
        emit(4000L * period + 1000 + 25L * i, 50, "a", "ask");
      }
    }

    assertThat(
            failures(
                """
                event ask(k: key)
                rule r per k {
                  var period: int = 0  var n: int = 0
                  state start {
                    on ask if floor(time / 4s) != period set period = floor(time / 4s), n = 1
                    on ask if n >= 60 fail "over"
                    on ask set n = n + 1
                  }
                }
                """,
                7))
        .filteredOn(failure -> failure.startsWith("violation"))
        .hasSize(6);
  }

  @Test
  void likeEventsThatStoreTheTimeStillRaceFreely() {
    for (int i = 0; i < 100; i++) {
      emit(1000 + 40L * i, 50, "source" + i % 3, "charge", 1);
    }

    assertThat(
            failures(
                """
                event charge(k: key, n: int)
                rule r per k {
                  var total: int = 0  var last: int = 0
                  state start { on charge set total = n, last = time -> open }
                  state open {
                    on charge if total + n > 50 fail "over"
                    on charge set total = total + n, last = time
                    after 1h if time - last > 30m -> done
                    after 1h -> open
                  }
                }
                """,
                7))
        .hasSize(50)
        .allMatch(failure -> failure.startsWith("violation"));
  }

  /** Each interval ends where the next begins, so together they are 4 s, give or take 0.1 s. */
  @Test
  @KnownBug("N8959")
  void theErrorsOfAdjoiningDurationsCancelOut() {
    for (int i = 0; i <= 40; i++) {
      emit(1000 + 100L * i, 50, "a", "tick");
    }
    emit(8000, 50, "a", "report");

    assertThat(
            failures(
                """
                event tick(k: key) event report(k: key)
                rule r per k {
                  var last: int = 0  var total: int = 0
                  state start { on tick set last = time -> on_ }
                  state on_ {
                    on tick set total = total + (time - last), last = time
                    on report if total > 1s fail "x"
                  }
                }
                """))
        .containsExactly("violation 8000");
  }

  @Test
  void nothingIsKeptOnceTheInstanceHasEndedOrForADurationThatIsOnlyShown() {
    String set = "took = time - since";
    emit(1000, 50, "a", "down");
    emit(3000, 50, "b", "up");
    emit(5000, 50, "c", "report");

    assertThat(keptBindings(OUTAGE.formatted(set, "on report if took > 1s -> bad"), 1)).isZero();
    assertThat(keptBindings(OUTAGE.formatted(set, "on report fail f\"{took}\""), 1)).isZero();
  }
}
