package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A total that one race has left in doubt meets a race of sums. */
final class TwoRacesTest extends StampedScenarios {
  private static final String BUDGET =
      """
      event spend(k: key, n: int) event refund(k: key, n: int) event reset(k: key) event audit(k: key)
      rule r per k {
        var total: int = 0
        state start {
          %s
          on spend set total = total + n
          on refund set total = total - n
          on reset set total = 0
        }
      }
      """;

  /** The total is 60 by the stamps, and 0 in the other order. */
  private void raceWithAReset() {
    emit(1000, 50, "a", "reset");
    emit(1010, 50, "b", "spend", 60);
  }

  @ParameterizedTest
  @CsvSource({"120, 3010, suspect", "120, 3500, violation", "140, 3010, violation"})
  void aSumMustFailWithEachTotalInEachOrder(int amount, int refundMs, String kind) {
    String rules = BUDGET.formatted("on spend if total + n > 100 set total = total + n fail \"x\"");
    raceWithAReset();
    emit(3000, 50, "b", "spend", amount);
    emit(refundMs, 50, "c", "refund", 30);

    assertThat(failures(rules)).containsExactly(kind + " 3000");
    assertTwinsAgree(rules);
  }

  @ParameterizedTest
  @CsvSource({"120, 3010, suspect", "120, 3500, violation", "140, 3010, violation"})
  void soMustAnObserver(int amount, int refundMs, String kind) {
    String rules = BUDGET.formatted("on audit if total > 100 fail \"x\"");
    raceWithAReset();
    emit(2000, 50, "b", "spend", amount);
    emit(3000, 50, "d", "audit");
    emit(refundMs, 50, "c", "refund", 30);

    assertThat(failures(rules)).containsExactly(kind + " 3000");
    assertTwinsAgree(rules);
  }

  @Test
  void aBusyTotalFarOverItsLimitKeepsItsViolations() {
    String rules = BUDGET.formatted("on spend if total + n > 100 set total = total + n fail \"x\"");
    raceWithAReset();
    emit(2000, 50, "b", "spend", 5000);
    for (int i = 0; i < 100; i++) {
      emit(3000 + 5L * i, 50, "s" + i % 7, i % 4 == 0 ? "refund" : "spend", 10);
    }

    assertThat(failures(rules)).hasSize(76).allMatch(each -> each.startsWith("violation"));
  }
}
