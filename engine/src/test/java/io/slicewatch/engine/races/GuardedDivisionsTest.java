package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step divides by a window just as the only event leaves it. */
final class GuardedDivisionsTest extends StampedScenarios {
  /** All the windows but {@code longer} may be empty, and then together. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "on b if sales > 0 and round(n / w) > 99|violation",
        "on b if sales == 0 on b if round(n / w) > 99|violation",
        "on b if has(least) and round(n / w) > 99|violation",
        "on b if has(most) and round(n / w) > 99|violation",
        "on b if w > 0 and round(n / sales) > 99|violation",
        "on b if round(sales / w) > 99|suspect",
        "on b if sales < 9 and round(n / w) > 99|suspect",
        "on b if longer > 0 and round(n / w) > 99|suspect"
      })
  void aDivisionThatAnotherWindowGuardsLeavesNoDoubt(String lines, String verdict) {
    emit(1000, 50, "x", "a", 3);
    emit(1990, 50, "y", "b", 1);
    emit(20_000, 0, "x", "c");
    String windows =
        Stream.of(
                "w = sum(a.n) in any 1s",
                "sales = count(a) in any 1s",
                "least = min(a.n) in any 1s",
                "most = max(a.n) in any 1s",
                "longer = count(a) in any 5s")
            .filter(window ->
                lines.matches(".*\\b" + window.substring(0, window.indexOf(' ')) + "\\b.*"))
            .map(window -> "window " + window)
            .collect(Collectors.joining(" "));
    String rule =
        """
        event a(k: key, n: int) event b(k: key, n: int) event c(k: key)
        rule r per k { %s state s { %s fail "y" on c fail "x" } }
        """
            .formatted(windows, lines);

    assertThat(failures(rule)).containsExactly(verdict + " 20000");
    assertTwinsAgree(rule);
  }
}
