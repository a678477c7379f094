package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Races that are put off, or not tried at all. Times are in ms. */
final class UntriedRacesTest extends StampedScenarios {
  private static final String EVENTS =
      "event a(k: key, j: key, n: int) event b(k: key, j: key, n: int) ";
  private static final String PAID =
      EVENTS
          + """
          rule r per k {
            state start { on a -> open }
            state open  { on b if n > 1 -> paid  on b -> done  after 3s fail "late" -> done }
            state paid  { after 15s -> done }
          }
          """;
  private static final String WALLET =
      EVENTS
          + """
          rule r per k {
            var balance: int = 0
            state start { on a set balance = balance + n
                          on b if n > balance fail "overdrawn"
                          on b set balance = balance - n }
          }
          """;

  /** Had {@code b} come first, the instance of the first {@code a} would ignore the second. */
  @ParameterizedTest
  @CsvSource({"2000, suspect 5000", "6000, violation 9000"})
  void aRaceThatWasPutOffBearsOnAFailureUntilItsTimersHaveRunOut(int againMs, String failure) {
    race();
    emit(againMs, 2, "x", "a");

    assertThat(failures(PAID)).containsExactly(failure);
  }

  /** The gap may have paid the instance that only the other order had, which then lives on. */
  @Test
  void aGapThatStartsLaterStillMeetsWhatTheOtherOrderLeft() {
    race();
    gap("b", 3000, 3100);
    emit(9000, 2, "x", "a");

    assertThat(failures(PAID)).containsExactly("suspect 12000");
  }

  private void race() {
    emit(1000, 2, "x", "a");
    emit(1001, 2, "y", "b");
    for (int ms = 1500; ms < 9000; ms += 1000) {
      emit(ms, 2, "z", "b", Map.of("k", "other", "j", "other", "n", 0L));
    }
  }

  @Test
  void aRaceThatNothingFollowsIsNeverReplayed() {
    for (int i = 0; i < Postponement.MOST_EVENTS; i++) {
      emit(1000 + i, 10, "source" + i, i % 3 == 0 ? "a" : "b", 1);
    }
    Program program = Program.of(RuleSet.compile(PAID));

    assertThat(replayedSteps(program, true)).isLessThan(replayedSteps(program, false) / 2);
    assertThat(keptBindings(PAID, 1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, false, false", "100, true, false", "1, false, true"})
  void sumsAreReplayedOnlyNearALimit(long balance, boolean hasPast, boolean isReplayed) {
    if (hasPast) {
      pastGap("a", "b");
    }
    emit(3000, 2, "x", "a", balance);
    emit(4000, 2, "y", "a", 5);
    emit(4001, 2, "z", "b", 5);

    assertThat(replayedSteps(Program.of(RuleSet.compile(WALLET)), true) > 0).isEqualTo(isReplayed);
  }

  /** A case would say no more than the past does: that the total may be anything. */
  @Test
  void racingSumsBesideAPastOpenNoCaseThoughAnotherEventReadsTheTotal() {
    pastGap("a", "b");
    emit(3000, 20, "x", "a", 5);
    emit(3010, 20, "y", "b", 5);
    String reader = "on c if balance > 9 fail \"rich\" on a set";

    assertThat(opensCases("event c(k: key) " + WALLET.replace("on a set", reader))).isFalse();
  }

  /** The first amount may have come last, after a dropped one that raised the balance. */
  @Test
  void aSumThatWouldFailInAnothersPlaceMayHaveFollowedADrop() {
    emit(980, 21, "x", "b", 1);
    emit(990, 21, "y", "b", 2);
    emit(1020, 21, "y", "b", 0);
    lost();
    String rule =
        """
        rule r per k {
          var t: int = 2
          state start { on b if n > t set t = t - n fail "short"  on b set t = t - n }
        }
        """;

    assertThat(failures(EVENTS + rule)).containsExactly("suspect 990");
  }

  /** More race here than could be tried, and that would leave the instance in any state. */
  @Test
  void aCrowdOfStepsThatDoNothingLeavesNoDoubt() {
    for (int i = 0; i < 2 * Orders.MOST_EVENTS; i++) {
      emit(1000 + i / 10, 50, "source" + i, "a", i);
    }
    emit(2000, 50, "x", "a", 500);
    String rule =
        """
        rule r per k {
          state start   { on a if n > 200 fail "high" -> alerted }
          state alerted { after 5s -> done }
        }
        """;

    assertThat(failures(EVENTS + rule)).containsExactly("violation 2000");
  }

  @ParameterizedTest
  @CsvSource({"j1, false", "j2, true"})
  void eventsAreReplayedOnlyIfTheyDifferInAFieldThatIsRead(String second, boolean isReplayed) {
    emit(1000, 2, "x", "a", Map.of("k", "k1", "j", "j1", "n", 1L));
    emit(1001, 2, "y", "a", Map.of("k", "k1", "j", second, "n", 2L));
    String rule = EVENTS + "rule r per k { expect a at most 3 distinct j in any 5s }";

    assertThat(replayedSteps(Program.of(RuleSet.compile(rule)), true) > 0).isEqualTo(isReplayed);
  }
}
