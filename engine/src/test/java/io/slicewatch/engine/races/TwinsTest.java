package io.slicewatch.engine.races;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twins keep the same doubt, however their input was cut and whenever they restarted. */
final class TwinsTest extends StampedScenarios {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whicheverOfAParentAndItsChildFiresFirst(int renewals) {
    endMs = 3000;
    emit(0, 40, "a", "child");
    for (int i = 1; i <= renewals; i++) {
      emit(200L * i, 40, "a", "parent");
    }
    emit(200L * renewals + 100, 1, "b", "other");
    emit(200L * renewals + 200, 1, "b", "other");
    gap("close", 200L * renewals + 370, 200L * renewals + 400);

    assertTwinsAgree(
        """
        event child(k: key, j: key) event parent(k: key) event close(k: key) event other(k: key)
        rule r per k, j {
          state start { on child -> start  on parent -> open }
          state open  { on parent -> open  on close -> done  after 350ms fail "open" -> open }
        }
        rule o per k { expect other at most 5 times }
        """);
  }

  @Test
  void whetherOrNotANewRulesFirstEventIsInTheStretchInWhichItStarts() {
    endMs = 1000;
    emit(20, 1, "a", "other");
    emit(40, 1, "a", "other");
    emit(70, 5, "a", "open");
    gap("step", 71, 73);
    String old =
        """
        event open(k: key) event step(k: key) event other(k: key)
        rule o per k { expect other at most 5 times }
        """;
    String added =
        """
        rule r per k {
          state start  { on open or step -> first }
          state first  { on step -> second  after 900ms -> done }
          state second { after 600ms fail "second" -> done }
        }
        """;

    assertTwinsAgree(
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(old)),
                new AppliedRules(RuleSet.compile(old + added), at(30), Set.of())),
            0));
  }
}
