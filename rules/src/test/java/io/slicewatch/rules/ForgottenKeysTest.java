package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which edits could miss a failure of a key that the old text has forgotten. */
class ForgottenKeysTest {
  private static final String EVENTS =
      "event a(k: key, other: key, n: int) event b(k: key) event c(k: key)\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | expect a followed by b within 9s      | expect a followed by b within 5s
          false | expect a followed by b within 9s      | expect a followed by b or c within 9s
          false | expect a if n > 2 followed by b within 9s | expect a if n > 4 followed by b within 9s
          false | expect a if n > 2 followed by b within 9s | expect a if n > 1 followed by b within 9s
          false | expect a every 9s until c             | expect a every 5s until c
          false | expect no b after a for 5s            | expect no b after a for 9s
          false | expect no b after a for 9s            | expect no b after a for 5s
          false | expect b only after a within 5s       | expect b only after a within 9s
          false | expect never both a and b within 5s   | expect never both a and b within 9s
          true  | expect b at most once in any 5s       | expect no b after a for 9s
          true  | expect a at most 2 times in any 5s    | expect a at most 5 times
          true  | state s { on a fail "x" }             | expect no a(k = other) after b
          false | window w = count(a) in any 5s state s { on a if w > 2 fail "x" } | window w = count(a) in any 9s state s { on a if w > 2 fail "x" }
          true  | window w = count(a) in any 5s state s { on a if w > 2 fail "x" } | window w = count(a) in any 9s state s { on a if w > 4 fail "x" }
          true  | window w = count(a) in any 5s state s { on a if w > 2 fail "x" } | window w = count(b) in any 5s state s { on a if w > 2 fail "x" }
          """)
  void ofEdits(boolean mayMiss, String old, String next) {
    assertThat(mayHideFailures(EVENTS, old, next)).isEqualTo(mayMiss);
  }

  /** The new text may still be in an earlier round, and ignore the event that starts the next. */
  @Test
  void aLongerRestAfterARoundIsSafeOnlyIfNoKeyHasTwoRounds() {
    String body =
        """
        state start { on a -> open }
        state open { on b -> resting
          after 5s fail "late" -> done }
        state resting { on c fail "again"
          after %s -> done }\
        """;
    String minting = EVENTS.replace("a(k: key", "a(k: new key");

    assertThat(mayHideFailures(EVENTS, body.formatted("3m"), body.formatted("5m"))).isTrue();
    assertThat(mayHideFailures(minting, body.formatted("3m"), body.formatted("5m"))).isFalse();
  }

  @Test
  void aTextWithMoreParametersMayShareBindingsWithTheOld() {
    RuleSet before = RuleSet.compile(EVENTS + "rule r per k { state s { on c fail \"x\" } }");
    RuleSet after =
        RuleSet.compile(
            EVENTS
                + "rule r per k, other { state s { on b -> t } state t { on a or c fail \"x\" } }");

    assertThat(
            ForgottenKeys.mayHideFailures(
                before.rules().getFirst(), after.rules().getFirst(), after))
        .isTrue();
  }

  private static boolean mayHideFailures(String events, String old, String next) {
    RuleSet before = RuleSet.compile(events + "rule r per k { " + old + " }");
    RuleSet after = RuleSet.compile(events + "rule r per k { " + next + " }");
    return ForgottenKeys.mayHideFailures(
        before.rules().getFirst(), after.rules().getFirst(), after);
  }
}
