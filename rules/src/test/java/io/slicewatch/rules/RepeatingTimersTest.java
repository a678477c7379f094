package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatingTimersTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          after 1ms fail "x" -> open, after 1m fail "x" -> open, true
          after 1s fail "x" -> open,  after 9s fail "x" -> done, true
          after 1m fail "x" -> open,  after 1s fail "x" -> open, false
          after 1s fail "x" -> done,  after 9s fail "x" -> done, false
          after 1s fail "x" -> open,  on a -> open after 1s fail "x" -> open, false
          after 1ms fail "x" -> rest } state rest { after 1ms -> open, after 1ms fail "x" -> rest } state rest { after 1m -> open, true
          """)
  void onlyAnEditThatSlowsOrEndsOneIsOutlastedByIt(String old, String next, boolean outlasts) {
    assertThat(RepeatingTimers.outlastEdit(rule(old), rule(next))).isEqualTo(outlasts);
  }

  @Test
  void withNoPastACycleOfTimersEndsAtItsNextFailure() {
    Rule old = rule("after 1ms fail \"x\" -> rest } state rest { after 1ms -> open");
    HandoverSteps fresh = new HandoverSteps(old, rule("after 1m fail \"x\" -> open"), false, false);

    Transition taken = fresh.asTaken(1, old.states().get(1).after().getFirst(), null);

    assertThat(taken.target()).isEqualTo(Transition.DONE);
    assertThat(taken.failure()).isNotNull();
  }

  private static Rule rule(String lines) {
    String text =
        "event a(k: key) event b(k: key)"
            + " rule r per k { state start { on a -> open } state open { on b -> done "
            + lines
            + " } }";
    return RuleSet.compile(text).rules().getFirst();
  }
}
