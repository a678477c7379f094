package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.ast.Rule;
import org.junit.jupiter.api.Test;

class EndlessTotalsTest {
  private static final String SUM =
      "var sum: int = 0 state s { on a if sum < %d set sum = sum + n on a fail \"over\" %s }";

  @Test
  void aTotalThatNothingResetsWouldKeepItsOldLimit() {
    assertThat(keepsOldLimit("expect a at most once", "expect a at most 100 times")).isTrue();
    assertThat(keepsOldLimit("expect a at most 3 times", "expect a or b at most 9 times")).isTrue();
    assertThat(keepsOldLimit("expect a at most 3 distinct v", "expect a at most 9 distinct v"))
        .isTrue();
    assertThat(keepsOldLimit(SUM.formatted(5, ""), SUM.formatted(9, ""))).isTrue();
  }

  @Test
  void notSoIfItIsResetOrTheNewTextCatchesUpOrTheLimitStays() {
    assertThat(
            keepsOldLimit(
                SUM.formatted(5, "on b set sum = 0"), SUM.formatted(9, "on b set sum = 0")))
        .isFalse();
    assertThat(keepsOldLimit("expect a at most once", "expect a at most 9 times in any 1h"))
        .isFalse();
    assertThat(keepsOldLimit("expect a at most once in any 1h", "expect a at most 9 times"))
        .isFalse();
    assertThat(keepsOldLimit("expect a at most once", "expect a or b at most once")).isFalse();
    assertThat(keepsOldLimit("state s { on a fail \"x\" }", "expect a at most once")).isFalse();
  }

  private static boolean keepsOldLimit(String old, String next) {
    return HandoverSteps.keepsOldLimitForEver(rule(old), rule(next));
  }

  private static Rule rule(String body) {
    return RuleSet.compile(
            "event a(k: key, n: int, v: key) event b(k: key) rule r per k { " + body + " }")
        .rules()
        .getFirst();
  }
}
