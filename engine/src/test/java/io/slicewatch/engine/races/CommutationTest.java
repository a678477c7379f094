package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every event of a rule that time steers is replayed, at ten times the cost of its step. */
final class CommutationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect buy at most 3 times in any 10s",
        "expect buy if not ok at most 3 times in any 10s",
        "expect buy if not ok and amount > 5 at most 3 times in any 10s",
        "expect buy at most 3 distinct country in any 10s",
        "expect buy if not ok at most 3 distinct country in any 10s"
      })
  void timeDoesNotSteerALimitThatCountsEventsWhetherOrNotTheyFail(String body) {
    assertThat(commutation(body).isSteeredByTime()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "on buy if time - last < 1s fail \"soon\"  on buy set last = time",
        "on buy if time - last < 1s set last = time fail \"soon\"  on buy if ok set last = time",
        "on buy if ok or time - last < 1s set last = time fail \"soon\"  on buy if ok set last = time",
        "on buy if time - last < 1s set last = time fail \"soon\" -> done  on buy set last = time"
      })
  void timeSteersARuleWhoseFailingLineHasAnotherEffectOrTakesOtherEvents(String lines) {
    assertThat(commutation("var last: int = 0 state s { " + lines + " }").isSteeredByTime())
        .isTrue();
  }

  private static Commutation commutation(String body) {
    RuleSet rules =
        RuleSet.compile(
            "event buy(card: key, country: text, amount: int, ok: bool) rule r per card { %s }"
                .formatted(body));
    return new Commutation(Program.of(List.of(AppliedRules.always(rules)), 0).rule(0));
  }
}
