package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that only tests an instance still freezes it, if its arithmetic overflows. */
final class OverflowsInRacesTest extends StampedScenarios {
  private static final String EVENTS =
      """
      event open(k: key, n: int) event test(k: key, n: int) event use(k: key) event shut(k: key)
      """;
  private static final String RULES =
      EVENTS
          + """
          rule r per k {
            var v: int = 0
            state start { on open set v = n -> open }
            state open  { on test if v + n + n == 7 fail "seven"
                          on use fail "used"
                          on shut -> shut
                          after 10s fail "open" -> done }
            state shut  { on use fail "shut" }
          }
          """;
  private static final String REENTERING =
      EVENTS
          + """
          rule r per k {
            state start { on test if n + 2 > 0 -> start
                          on use fail "used" }
          }
          """;

  @Test
  void aFailureThatItMayHaveComeBeforeIsASuspect() {
    emit(0, 1, "a", "open");
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", Long.MAX_VALUE);

    assertThat(failures(RULES)).containsExactly("suspect 1000");
  }

  @Test
  void alsoIfAVariableMakesItOverflow() {
    emit(0, 1, "a", "open", Long.MAX_VALUE);
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", 1);

    assertThat(failures(RULES)).containsExactly("suspect 1000");
  }

  @Test
  void alsoIfItsOrderWouldNotMatterButForTheOverflow() {
    emit(0, 1, "a", "open");
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", Long.MAX_VALUE);

    assertThat(failures(REENTERING)).containsExactly("suspect 1000");
  }

  @Test
  void butNotIfSuchAnEventFits() {
    emit(0, 1, "a", "open");
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", 1);

    assertThat(failures(REENTERING)).containsExactly("violation 1000");
  }

  @Test
  void soIsADeadline() {
    emit(0, 1, "a", "open");
    emit(10_001, 5, "b", "test", Long.MAX_VALUE);

    assertThat(failures(RULES)).containsExactly("suspect 10000");
  }

  @Test
  void alsoIfAVariableMakesItOverflowThere() {
    emit(0, 1, "a", "open", Long.MAX_VALUE);
    emit(10_001, 5, "b", "test", 1);

    assertThat(failures(RULES)).containsExactly("suspect 10000");
  }

  @Test
  void soAreLaterFailuresIfItOverflowsOnlyInAnotherOrder() {
    emit(0, 1, "a", "open");
    emit(1000, 5, "a", "shut");
    emit(1001, 5, "b", "test", Long.MAX_VALUE);
    emit(2000, 5, "a", "use");

    assertThat(failures(RULES)).containsExactly("suspect 2000");
  }

  @Test
  void alsoIfItTakesAVariableAndAnotherOrder() {
    emit(0, 1, "a", "open", Long.MAX_VALUE);
    emit(1000, 5, "a", "shut");
    emit(1001, 5, "b", "test", 1);
    emit(2000, 5, "a", "use");

    assertThat(failures(RULES)).containsExactly("suspect 2000");
  }

  @Test
  void alsoIfARacerSetsThatVariable() {
    emit(1000, 5, "b", "test", 1);
    emit(1001, 5, "a", "open", Long.MAX_VALUE);
    emit(2000, 5, "a", "use");

    assertThat(failures(RULES)).containsExactly("suspect 2000", "suspect 11001");
  }

  @Test
  void butNotIfItsSourceRulesThatOrderOut() {
    emit(0, 1, "a", "open", Long.MAX_VALUE);
    emit(1000, 5, "a", "shut");
    emit(1001, 5, "a", "test", 1);
    emit(2000, 5, "a", "use");

    assertThat(failures(RULES)).containsExactly("violation 2000");
  }

  @Test
  void soAreLaterFailuresIfATotalOverflowsOnlyInAnotherOrder() {
    emit(0, 1, "a", "test", Long.MAX_VALUE - 5);
    emit(1000, 5, "a", "test", -10);
    emit(1001, 5, "b", "test", 10);
    emit(2000, 5, "a", "use");

    assertThat(failures(withSum("set v = v + n"))).containsExactly("suspect 2000");
  }

  @ParameterizedTest
  @CsvSource({
    "int, 9000000000000000000, b, suspect",
    "int, 9000000000000000000, a, violation",
    "int, 1000000000000000, b, violation",
    "decimal, 900000000000, b, suspect",
    "decimal, 900000000000, a, violation",
    "decimal, 5000000, b, violation"
  })
  void alsoOnceTheTotalIsSmallAgainAndItsInstanceHasEnded(
      String type, long all, String source, String kind) {
    for (int i = 0; i < 20; i++) {
      emit(1000 + i, 50, "a", "test", all / 15);
      emit(1000 + i, 50, source, "test", -all / 15);
    }
    emit(2000, 5, "a", "shut");
    emit(3000, 5, "a", "use");

    assertThat(failures(withSum("set v = v + n on shut -> done").replace("v: int", "v: " + type)))
        .containsExactly(kind + " 3000");
  }

  @Test
  void alsoIfOnlyALimitsArithmeticOverflows() {
    emit(0, 1, "a", "test", Long.MAX_VALUE / 1000 - 5);
    emit(1000, 5, "a", "test", -10);
    emit(1001, 5, "b", "test", 10);
    emit(1002, 5, "b", "test", -10);
    emit(2000, 5, "a", "use");

    assertThat(
            failures(withSum("if v * 1000 < 0 set v = v + n fail \"low\" on test set v = v + n")))
        .containsExactly("suspect 2000");
  }

  @ParameterizedTest
  @CsvSource({
    "int, v * 1000000000000, 10000000, b, suspect",
    "int, v * 1000000000000, 10000000, a, violation",
    "int, v * 1000000000000, 9000000, b, violation",
    "int, v * v, 4000000000, b, suspect",
    "int, v * n, 10, b, suspect",
    "int, v * n, 9, b, violation",
    "decimal, v * 20000000.5, 50000, b, suspect",
    "decimal, v * 0.0001 * 0.001, 1, b, suspect",
    "decimal, v * 0.0001 * 0.001, 10, b, violation",
    "int, round(100 / (v - 10)), 10, b, suspect",
    "int, round(100 / (v - 10)), 9, b, violation"
  })
  void alsoIfAGuardMultipliesATotalThatItNeverMeets(
      String type, String product, long amount, String source, String kind) {
    emit(1000, 5, "a", "test", amount);
    emit(1001, 5, "a", "test", -amount);
    emit(1002, 5, source, "open", Long.MAX_VALUE / 9);
    emit(2000, 5, "a", "use");

    String rules = withSum("set v = v + n on open if " + product + " > 7 fail \"high\"");
    assertThat(failures(rules.replace("v: int", "v: " + type))).endsWith(kind + " 2000");
  }

  @ParameterizedTest
  @CsvSource({"200000000, suspect", "100000000, violation"})
  void alsoIfAGuardSquaresATotalOfManySums(long amount, String kind) {
    for (int i = 0; i < 20; i++) {
      emit(1000 + i, 50, "a", "test", amount);
      emit(1000 + i, 50, "b", "test", -amount);
    }
    emit(1020, 50, "c", "open");
    emit(2000, 5, "a", "use");

    assertThat(failures(withSum("set v = v + n on open if v * v < 0 fail \"low\"")))
        .endsWith(kind + " 2000");
  }

  @ParameterizedTest
  @CsvSource({"5, true, suspect", "5, v + 1 > 0, violation", "25, true, violation"})
  void alsoIfAGuardDividesByATotalThatMayPassZero(long start, String guard, String kind) {
    emit(0, 1, "a", "test", start);
    for (int i = 0; i < 20; i++) {
      emit(1000 + i, 50, "a", "test", 1);
      emit(1000 + i, 50, "b", "test", -1);
    }
    emit(1020, 50, "c", "open");
    emit(2000, 5, "a", "use");

    String lines = "set v = v + n on open if %s and round(100 / (v + 1)) > 700 fail \"high\"";
    assertThat(failures(withSum(lines.replace("%s", guard)))).endsWith(kind + " 2000");
  }

  @ParameterizedTest
  @CsvSource({"10000, suspect", "9000, violation"})
  void alsoIfItTakesAllOfManySmallSums(long amount, String kind) {
    for (int i = 0; i < 1000; i++) {
      emit(1000 + i, 1000, "a", "test", amount);
      emit(1000 + i, 1000, "b", "test", -amount);
    }
    emit(5000, 5, "a", "use");

    String limit = "if v * 1000000000000 > 9223372036854775806 set v = v + n fail \"high\"";
    assertThat(failures(withSum(limit + " on test set v = v + n"), 100))
        .containsExactly(kind + " 5000");
  }

  @Test
  void soIsAFailureThatTwoSumsMayHaveOverflowedBefore() {
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", Long.MAX_VALUE - 1);
    emit(1002, 5, "c", "test", 2);

    assertThat(failures(withSum("set v = v + n"))).containsExactly("suspect 1000");
  }

  @Test
  void aLargeTotalThatNoOrderOverflowsIsConclusive() {
    emit(0, 1, "a", "test", Long.MAX_VALUE - 1000);
    emit(1000, 5, "a", "test", -10);
    emit(1001, 5, "b", "test", 10);
    emit(2000, 5, "a", "use");

    assertThat(failures(withSum("set v = v + n"))).containsExactly("violation 2000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"if n + n > 7 -> start", "set v = v + n * 2", "set v = v + n"})
  void soIsAFailureThatRacesWithASumThatOverflows(String effect) {
    emit(0, 1, "a", "test", 1);
    emit(1000, 5, "a", "use");
    emit(1001, 5, "b", "test", Long.MAX_VALUE);

    assertThat(failures(withSum(effect))).containsExactly("suspect 1000");
  }

  @Test
  void anyNumberOfSumsThatFitMayRace() {
    for (int i = 0; i < 100; i++) {
      emit(1000, 5, "b" + i, "test", i);
    }
    emit(1001, 5, "c", "use");

    assertThat(failures(withSum("set v = v + n * 2"))).containsExactly("violation 1001");
  }

  private static String withSum(String effect) {
    return EVENTS
        + "rule r per k { var v: int = 0 state start { on use fail \"used\" on test "
        + effect
        + " } }";
  }

  @Test
  void aFailureThatIsKnownToHaveComeFirstStands() {
    emit(0, 1, "a", "open");
    emit(1000, 5, "a", "use");
    emit(1001, 5, "a", "test", Long.MAX_VALUE);

    assertThat(failures(RULES)).containsExactly("violation 1000");
  }

  @Test
  void anyNumberThatDoNotOverflowMayRace() {
    emit(0, 1, "a", "open");
    for (int i = 0; i < 100; i++) {
      emit(1000, 5, "b" + i, "test", i);
    }
    emit(1001, 5, "c", "use");
    emit(2000, 5, "c", "shut");

    assertThat(failures(RULES)).containsExactly("violation 1001");
  }

  @Test
  void theLeastAmountFreezesNothingIfItFitsInEveryOrder() {
    emit(1000, 50, "x", "add", Long.MIN_VALUE);
    emit(1001, 50, "y", "add", 1);
    emit(5000, 1, "x", "look");

    assertThat(
            failures(
                "event add(k: key, n: int) event look(k: key) rule r per k { var t: int = 0"
                    + " state s { on add set t = t + n on look if t < 0 fail \"x\" } }"))
        .containsExactly("violation 5000");
  }
}
