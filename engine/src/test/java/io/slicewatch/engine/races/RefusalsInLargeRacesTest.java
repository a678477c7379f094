package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Too many sums race to try their orders, and one that crosses the limit would not be added. */
final class RefusalsInLargeRacesTest extends StampedScenarios {
  private static final String RULES =
      """
      event add(k: key, n: int) event reset(k: key)
      rule r per k {
        var v: int = 0
        state start { on add if v + n > 1000 fail "over" EFFECT
                      on add set v = v + n
                      on reset -> done }
      }
      """;

  /** Each of 12 sources takes 10 off or puts it back, in turn. */
  private void race(long total) {
    emit(0, 1, "a", "add", total);
    for (int i = 0; i < 12; i++) {
      emit(1000 + i, 50, "s" + i, "add", i % 2 == 0 ? -10 : 10);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', 995, suspect",
    "-> done, 995, suspect",
    "'', 941, suspect",
    "'', 940, violation",
    "-> done, 940, violation",
    "'', 10, violation"
  })
  void aLaterFailureIsASuspectIfAnotherOrderRefusesOne(String effect, long total, String kind) {
    race(total);
    emit(2000, 1, "a", "add", 1001 - total);
    String rules = RULES.replace("EFFECT", effect);

    assertThat(failures(rules)).containsExactly(kind + " 2000");
    assertTwinsAgree(rules);
  }

  @Test
  void theDoubtEndsWithTheInstance() {
    race(995);
    emit(2000, 1, "a", "reset");
    emit(3000, 1, "a", "add", 1001);

    assertThat(failures(RULES.replace("EFFECT", ""))).containsExactly("violation 3000");
  }

  @Test
  void amountsOfOneSignMayFillTheTotalToItsLimit() {
    for (int i = 0; i < 100; i++) {
      emit(1000 + i, 20, "s" + i, "add", i % 2 == 0 ? 5 : 15);
    }
    emit(2000, 1, "a", "add", 1);

    assertThat(failures(RULES.replace("EFFECT", ""))).containsExactly("violation 2000");
  }
}
