package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Evidence;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.rules.ast.Rule;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A use at 1,000 s fails, with dates of 900 s and 995 s, while the date may be 10 s off. */
class DateMarginTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | on use if time > far * 1s fail "x"
          true  | on use if floor(time / 1s) > far and near > 0 fail "x"
          true  | on use if time - far * 1s > 0 fail "x"
          false | on use if time - near * 1s > 0 fail "x"
          false | on use if time > far * 1s and time > near * 1s fail "x"
          false | on use if time < near * 1s - 1s or time > near * 1s fail "x"
          false | on use if time < near * 1s fail "y"  on use if time > far * 1s fail "x"
          false | on use if floor(time / 1s) != near fail "x"
          false | on use if time > due fail "x"  on grant set due = far * 1s
          false | on use if time > far * 1s fail "x"  on use set due = 1
          false | on use if due > 0 fail "x"  on grant if time > far * 1s set due = 1
          """)
  void theViolationStandsOnlyIfNoDateInTheMarginChangesAnything(boolean stands, String lines) {
    String text =
        "event use(id: key, far: int, near: int) event grant(id: key, far: int)"
            + " rule r per id { var due: int = 0 state start { "
            + lines
            + " } }";
    Rule rule = RuleSet.compile(text).rules().getFirst();
    Map<String, String> fields = Map.of("id", "k", "far", "900", "near", "995");
    Evidence.Event use = new Evidence.Event("use", "", 0, "start", "start", fields, "");

    assertThat(Dates.areReadBy(rule)).isTrue();
    assertThat(DateMargin.failsThroughout(rule, use, 1000 * SECOND, 10 * SECOND)).isEqualTo(stands);
  }
}
