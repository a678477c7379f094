package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleChange.Kind;
import io.slicewatch.rules.ast.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LanguageTest {
  private static final String EVENTS =
      "event a(k: key, n: int) event b(k: key) event c(k: key) event d(j: key) event e(k: key, j: key)";

  private static Rule rule(String body) {
    return RuleSet.compile(EVENTS + " rule r per " + body).rules().getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "at",
        "since",
        "time",
        "expect",
        "owner",
        "severity",
        "runbook",
        "shadow",
        "f",
        "no",
        "never",
        "both",
        "every",
        "else",
        "within",
        "key",
        "text",
        "int",
        "decimal",
        "bool",
        "ms",
        "s",
        "d"
      })
  void wordsThatAreNotReservedCanNameAnything(String word) {
    String text =
        """
        event X(X: key) event y(X: key) event z(k: key)
        rule X per X { state X { on X or y if X == "X" fail "{X}" -> X } }
        rule other per k {
          var X: int = 0
          state start { on z set X = X + 1 -> X }
          state X { on z if X > 1 set X = X after 1s if X < 2 set X = X -> X after 1s -> done }
        }
        """;
    RuleSet rules = RuleSet.compile(text.replace("X", word));
    assertThat(RuleText.rule(rules.rules().getFirst())).contains("fail \"{" + word + "}\"");
    assertThat(rules.rules().getLast().states().getLast().after()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n - 1 - 2 > 0                  | ((n - 1) - 2) > 0
          n + 2 * -n == 3                | (n + (2 * (-n))) == 3
          not n > 1 and n < 5 or n == 9  | ((not (n > 1)) and (n < 5)) or (n == 9)
          n--1>0                         | (n - (-1)) > 0
          """)
  void operatorsGroupAsDocumented(String plain, String bracketed) {
    assertThat(RuleKey.of(rule("k { state s { on a if " + plain + " } }")))
        .isEqualTo(RuleKey.of(rule("k { state s { on a if " + bracketed + " } }")));
  }

  @Test
  void aShorthandIsTheMachineThatItStandsFor() {
    Rule shorthand = rule("k { expect a followed by b or c within 30s, never both for 3m }");
    Rule written =
        rule(
            """
            k { state start   { on a -> waiting }
                state waiting { on b -> after_b  on c -> after_c
                                after 30s fail "no b or c within 30s of a" -> done }
                state after_b { on c fail "c after b" -> done  after 180s -> done }
                state after_c { on b fail "b after c" -> done  after 3m -> done } }
            """);
    assertThat(RuleText.rule(shorthand)).isEqualTo(RuleText.rule(written));
    assertThat(RuleKey.of(shorthand)).isEqualTo(RuleKey.of(written));
  }

  /** Keys are in stored checkpoints and in verdict IDs, so a new release must not change them. */
  @Test
  void keysOfVersionsAreStable() {
    assertThat(
            List.of(
                    "k { var v: int = -1 state s { on a if n > 1.5 set v = n fail \"x\" -> s } }",
                    "k { expect a at most 3 times in any 1m }",
                    "k { expect no a after b until c for 1h }")
                .stream()
                .map(body -> Long.toHexString(RuleKey.of(rule(body)))))
        .containsExactly("aa459d65b4a34d6", "d94de597056ff37a", "e807cd3fa70a6b87");
  }

  @Test
  void onlyAChangeOfMeaningChangesARule() {
    RuleSet before =
        RuleSet.compile(
            """
            event a(k: key) event b(k: key)
            rule same per k { expect a every 60s }
            rule edited per k { expect a every 60s }
            rule dropped per k { expect b every 60s }
            """);
    RuleSet after =
        RuleSet.compile(
            """
            event a(extra: text, k: key)
            rule added per k { expect a at most once }
            rule edited per k { expect a every 61s }
            rule same per k { about "New words." owner "us" shadow  # and a comment
              expect a every 1m }
            """);
    assertThat(RuleChange.between(before, after))
        .containsExactly(
            new RuleChange("added", Kind.NEW),
            new RuleChange("edited", Kind.CHANGED),
            new RuleChange("same", Kind.UNCHANGED),
            new RuleChange("dropped", Kind.REMOVED));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k { expect no a after b }                                        | 'forbidden' never ends, so
          k { expect no a after b until c }                                | unless an event ends it
          k { var v: int = 0 state s { on a set v = n on b fail "x" } }    | 's' never ends
          k { state s { on a -> t } state t { after 1s -> done } }         | it cannot fail
          k { state s { on a fail "x" } state t { } }                      | 't' cannot be reached
          k { state s { on a or b on a fail "x" } }                        | never taken
          k { state s { on a -> t } state t { after 1s fail "x" -> t } }   | 't' never ends
          k { state s { on a -> t } state t { after 1s fail "x" -> u } state u { after 1d -> done } } | 'u' cannot fail
          k, j { state s { on e -> t } state t { on a on b on d after 1s fail "x" -> done } }         | 'd' goes to every shard
          """)
  void warnsOfLikelyMistakes(String body, String warning) {
    assertThat(Warnings.of(rule(body))).singleElement().asString().contains(warning);
  }

  @Test
  void aRuleThatCleansUpAfterItselfHasNoWarning() {
    assertThat(Warnings.of(rule("k { expect a only after b within 1d }"))).isEmpty();
    assertThat(Warnings.of(rule("k { expect a followed by b within 1d }"))).isEmpty();
  }

  @Test
  void aDiagramEscapesWhatMermaidWouldRead() {
    assertThat(
            Diagram.mermaid(rule("k { state note { on a if n < 1 fail \"x; y\" on b -> done } }")))
        .isEqualTo(
            """
            stateDiagram-v2
              state "note" as s0
              [*] --> s0
              s0 --> s0: on a if n #60; 1 fail "x#59; y" (stays)
              s0 --> [*]: on b
            """);
  }
}
