package io.slicewatch.rules.ast;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatesTest {
  private static final String ENTERS = "var v: int = 0 state start { on a set v = ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        ENTERS + "n * 1ms -> s } state s { at v fail \"x\" -> done }",
        ENTERS + "n -> s } state s { on b if time > v fail \"x\" }",
        "state start { on a if floor(time / 1s) > n fail \"x\" }",
        "state start { on a if time - n > 5s fail \"x\" }",
        ENTERS + "n -> s on b set v = time + 1h -> s } state s { at v fail \"x\" -> done }",
        ENTERS + "n -> s on b set v = time + 1h -> s } state s { on b if time > v fail \"x\" }",
        ENTERS + "n * 1ms - time -> s } state s { on b if v < 0 fail \"x\" }"
      })
  void aRuleThatComparesTheTimeWithAFieldReadsDates(String body) {
    assertThat(readsDates(body)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect a followed by b within 30s",
        "expect a at most 5 times in any 10s",
        "expect b only after a within 5m",
        ENTERS + "n -> s } state s { after v * 1s fail \"x\" -> done }",
        ENTERS + "time -> s } state s { on b if floor((time - v) / 1s) > n fail \"x\" }",
        ENTERS + "time + 5s -> s } state s { at v fail \"x\" -> done }",
        ENTERS + "time -> s } state s { on b if v != 0 and time - v > n * 1s fail \"x\" }"
      })
  void aRuleThatOnlyMeasuresDurationsDoesNot(String body) {
    assertThat(readsDates(body)).isFalse();
  }

  private static boolean readsDates(String body) {
    String text = "event a(k: key, n: int) event b(k: key, n: int) rule r per k { " + body + " }";
    return Dates.areReadBy(RuleSet.compile(text).rule("r").orElseThrow());
  }
}
