package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules with {@code load} lines. Times are in seconds. */
class LoadedInstancesTest extends Scenarios {
  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int) event capture(hold: key, amount: int)
      event release(hold: key) event close(account: key)
      event open(hold: key, since: int, amount: int)
      event lease(hold: key, since: int, left: int) event balance(hold: key, since: int, left: int)
      """;

  private void compile(String body) {
    program = Program.of(RuleSet.compile(EVENTS + "rule r per hold { " + body + " }"));
  }

  private void load(int second, String hold, int since) {
    trace.event(second, "open", Map.of("hold", hold, "since", at(since), "amount", 5L));
  }

  @Test
  void aDeadlineCountsFromTheEntryAndOneThatHasPassedFiresAtOnce() {
    compile("load open -> waiting  expect hold followed by capture within 30s");
    trace.hold(95, "a", "known");
    load(100, "overdue", 10);
    load(100, "known", 80);
    load(100, "due", 90);
    load(100, "met", 90);
    trace.capture(120, "met", 1).hold(130, "a", "due");

    assertThat(verdicts("r"))
        .containsExactly(
            "overdue 100 no capture within 30s of hold",
            "known 110 no capture within 30s of hold",
            "due 120 no capture within 30s of hold",
            "due 160 no capture within 30s of hold");
  }

  @Test
  void theValuesThatAFormKeepsAreLoaded() {
    compile("load open -> after_hold  expect hold matched by capture on amount within 30s");
    load(100, "same", 90);
    load(100, "other", 90);
    trace.capture(101, "same", 5).capture(102, "other", 6);

    assertThat(verdicts("r")).containsExactly("other 102 hold and capture differ in amount");
  }

  @Test
  void soAreTheFirstStatesVariablesAndAComputedDuration() {
    compile(
        """
        load lease -> held  load balance -> start  var left: int = 0
        state start { on release if left > 0 fail f"{left} left" }
        state held { after left * 10s fail "ran out" -> done }
        """);
    trace.event(100, "balance", Map.of("hold", "b", "since", at(1), "left", 7L));
    trace.event(100, "lease", Map.of("hold", "l", "since", at(90), "left", 3L));
    trace.event(101, "release", Map.of("hold", "b"));

    assertThat(verdicts("r")).containsExactly("b 101 7 left", "l 120 ran out");
  }

  @Test
  void aLoadedInstanceIsCertainThoughThePastIsAGap() {
    change(
        EVENTS
            + "rule r per hold { load open -> waiting  expect hold followed by capture within 30s }",
        Set.of("hold", "capture", "open"));
    load(105, "listed", 90);
    trace.hold(106, "a", "unlisted").hold(140, "a", "later");

    assertThat(verdicts("r"))
        .contains(
            "listed 120 no capture within 30s of hold", "later 170 no capture within 30s of hold");
  }

  /** The time of entry is a variable, and any variable puts a new instance in doubt for longer. */
  @ParameterizedTest
  @CsvSource({
    "waiting, expect hold followed by capture within 30s",
    "allowed, expect capture only after hold within 30s",
    "seen, expect capture at most once in any 30s"
  })
  void theLineAddsNoMoreDoubtToAGapThanAVariableDoes(String state, String sentence) {
    retire(80, 90, "hold", "capture");
    for (int second = 70; second < 200; second += 7) {
      trace.hold(second, "a", "h" + second).capture(second + 1, "c" + second, 1);
      trace.capture(second + 2, "c" + second, 1);
    }
    compile("show amount " + sentence);
    List<String> plain = verdicts("r");
    compile("load open -> " + state + " " + sentence);

    assertThat(verdicts("r")).isEqualTo(plain).anyMatch(each -> each.endsWith("inconclusive"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          load open -> wating expect hold followed by capture within 1s   ; the rule has start, waiting
          load gone -> waiting expect hold followed by capture within 1s  ; declare event gone(hold: key, since: int)
          load open -> counting expect hold at most 3 times               ; since: int, count: int)
          load open -> waiting expect open followed by capture within 1s  ; already uses
          load open -> start expect hold at most 300 times in any 1s      ; windows, look-ups or parents
          load open expect hold at most once                              ; load EVENT -> STATE
          """)
  void aWrongLineIsRefusedWithAdvice(String body, String message) {
    assertThatThrownBy(() -> compile(body)).hasMessageContaining(message);
  }
}
