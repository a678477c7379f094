package io.slicewatch.rules.ast;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
  private static final String ENTERS = "var v: int = 0 state start { on a set v = ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 | expect no b after a",
        "0 | " + ENTERS + "n * 1ms -> s } state s { at v fail \"x\" -> done }",
        "0 | state start { on a if floor(time / 1s) > n fail \"x\" }",
        "30 | expect a followed by b within 30s",
        "210 | "
            + ENTERS
            + "1 -> s } state s { after 30s fail \"x\" -> t } state t { after 3m -> done }",
        "5 | " + ENTERS + "time + 5s -> s } state s { at v fail \"x\" -> done }",
        "600 | " + ENTERS + "time -> s } state s { on b if v != 0 and time - v > 10m fail \"x\" }"
      })
  void theLongestIsWhatTheTextSays(long seconds, String body) {
    assertThat(longest(body)).isEqualTo(Duration.ofSeconds(seconds));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"expect a at most 5 times in any 10s", "expect b only after a within 10s"})
  void aFormMeasuresNoMoreThanAFewOfItsWindows(String body) {
    assertThat(longest(body)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ENTERS + "n -> s } state s { after v * 1s fail \"x\" -> done }",
        ENTERS + "n -> s } state s { after 1s fail \"x\" -> s }",
        ENTERS + "time -> s } state s { on b if time - v > n * 1s fail \"x\" }",
        ENTERS + "time -> s } state s { on a set v = v + 1s  on b if time > v fail \"x\" }"
      })
  void itIsEndlessIfAFieldOrACycleDecides(String body) {
    assertThat(longest(body).toNanos()).isEqualTo(Durations.ENDLESS);
  }

  private static Duration longest(String body) {
    String text = "event a(k: key, n: int) event b(k: key, n: int) rule r per k { " + body + " }";
    return Duration.ofNanos(Durations.longestNs(RuleSet.compile(text).rule("r").orElseThrow()));
  }
}
