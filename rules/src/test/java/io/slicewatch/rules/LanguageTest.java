package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleChange.Kind;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.RuleWarnings;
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
        "round",
        "distinct",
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
    String machine =
        """
        k { state start   { on a -> waiting }
            state waiting { on b -> after_b  on c -> after_c
                            after 30s fail "no b or c within 30s of a" -> done }
            state after_b { on c fail "c after b" -> done  on a -> waiting  after 180s -> done }
            state after_c { on b fail "b after c" -> done  on a -> waiting  after 3m -> done } }
        """;
    Rule written = rule(machine);
    Rule outline = rule(machine.replace("  on a -> waiting", ""));

    assertThat(RuleText.rule(shorthand)).isEqualTo(RuleText.rule(written));
    assertThat(RuleChange.kindOf(shorthand, written)).isEqualTo(Kind.UNCHANGED);
    assertThat(RuleKey.of(shorthand)).isEqualTo(RuleKey.of(outline));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          state s { on a if n > 1 fail "x" }          | state s { on a if n > 2.5 fail f"y {n}" }   | ADJUSTED
          state s { on a if n > 1 fail "x" -> s }     | state s { on a if n > -1 fail "x" -> s }    | ADJUSTED
          state s { on a if n > 1 fail "x" }          | state s { on a if n >= 1 fail "x" }         | CHANGED
          state s { on a if n > 1 -> s on b fail "" } | state s { on a if n > 2 -> s on b fail "" } | CHANGED
          var v: int = 0 state s { on a set v = 1 fail "x" } | var v: int = 0 state s { on a set v = 2 fail "x" } | CHANGED
          var v: int = 0 state s { on a set v = n * 1ms }    | var v: int = 0 state s { on a set v = n * 1000000 } | CHANGED
          expect a at most 3 times                    | expect a at most 30 times                   | ADJUSTED
          expect a at most once in any 1s             | expect a at most once in any 1s else fail "x" | ADJUSTED
          expect no a if n > 1 after b                | expect no a if n > 9 after b                | ADJUSTED
          expect no b after a if n > 1                | expect no b after a if n > 9                | CHANGED
          expect a at most 3 times in any 1s          | expect a at most 4 times in any 1s          | CHANGED
          expect a followed by b within 1s            | expect a followed by b within 2s            | ADJUSTED
          expect a followed by b within 2s            | expect a followed by b within 1s            | CHANGED
          expect b only after a within 1s             | expect b only after a within 2s             | CHANGED
          """)
  void onlyMessagesAndTheLimitsOfFailingLinesAreAdjustedInPlace(
      String before, String after, Kind kind) {
    assertThat(RuleChange.kindOf(rule("k { " + before + " }"), rule("k { " + after + " }")))
        .isEqualTo(kind);
  }

  @Test
  void spellingsAndNewKeysAreKeptAndMakeNoNewVersion() {
    String rule = " rule r per new { expect from at most once }";
    String declared =
        "from from \"Create \\\"Fine\\\"\"(new: new key from \"case:id\", from: int from \"a.b\", k: key)";
    RuleSet plain = RuleSet.compile("event from(new: key, from: int, k: key)" + rule);
    RuleSet spelled = RuleSet.compile("event " + declared + rule);

    EventDeclaration event = spelled.declaration("from");
    assertThat(event.spelling()).isEqualTo("Create \"Fine\"");
    assertThat(event.fieldSpellings()).containsExactly("case:id", "a.b", "k");
    assertThat(event.newKeys()).containsExactly("new");
    assertThat(event).hasToString(declared);
    assertThat(RuleChange.between(plain, spelled))
        .containsExactly(new RuleChange("r", Kind.UNCHANGED));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          event a(k: new int)                       | only a key can be new
          event a(k: key from x)                    | expected a string
          event a from ""(k: key)                   | this name is empty
          event a(k: key, j: key from "k")          | another field is spelled like this too
          event a(k: key) event b from "a"(k: key)  | is spelled like this too
          event a(k: key) event a(k: new key)       | is declared differently
          """)
  void aDeclarationThatCouldBeMisreadIsRefused(String text, String error) {
    assertThatThrownBy(() -> RuleSet.compile(text)).hasMessageContaining(error);
  }

  /** Keys are in stored checkpoints and in verdict IDs, so a new release must not change them. */
  @Test
  void keysOfVersionsAreStable() {
    assertThat(
            List.of(
                    "k { var v: int = -1 state s { on a if n > 1.5 set v = n fail \"x\" -> s } }",
                    "k { expect a at most 3 times in any 1m }",
                    "k { expect no a after b until c for 1h }",
                    "k { expect a followed by b or c within 30s, never both for 3m }",
                    "k { expect a at most 3 times }",
                    "k { expect no a after a or b until a if n > 1 for 1h }",
                    "k, j { expect e only after a within 1h until e }",
                    "k { state s { on a if n > 1.5 * 1s + 1 fail \"x\" } }")
                .stream()
                .map(body -> Long.toHexString(RuleKey.of(rule(body)))))
        .containsExactly(
            "aa459d65b4a34d6",
            "d94de597056ff37a",
            "e807cd3fa70a6b87",
            "1f332788a76f1264",
            "93343569596e5083",
            "2ff91b3ca3f1d920",
            "890090f96e292382",
            "f8c46a8857521e27");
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
            rule edited per k { expect a every 59s }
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
          k { expect a followed by b within 1s, open until b }             | 'for 30d' after 'open until'
          k { expect no a after b until c }                                | unless an event ends it
          k { var v: int = 0 state s { on a set v = n on b fail "x" } }    | 's' never ends
          k { state s { on a -> t } state t { after 1s -> done } }         | it cannot fail
          k { state s { on a fail "x" } state t { } }                      | 't' cannot be reached
          k { state s { on a or b on a fail "x" } }                        | never taken
          k { state s { on a -> t } state t { after 1s fail "x" -> t } }   | 't' never ends
          k { state s { on a -> t } state t { on b -> done after 300ms fail "x" -> u } state u { after 200ms if true -> done after 200ms -> t } } | comes round every 500 ms
          k { state s { on a -> t } state t { after 1s fail "x" -> u } state u { after 1d -> done } } | 'u' cannot fail
          k, j { expect b followed by e within 1s }                        | 'e' cannot stop for the instance of {k}
          k, j { state s { on b -> t } state t { on e -> done after 1s -> u } state u { after 1s fail "x" -> done } } | 't' has a timer that 'e' cannot stop
          k, j { state s { on e -> t } state t { on a on b on d after 1s fail "x" -> done } }         | 'd' goes to every shard
          """)
  void warnsOfLikelyMistakes(String body, String warning) {
    assertThat(RuleWarnings.of(rule(body))).singleElement().asString().contains(warning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          state s { on a if n / 2 > 1 }              | must say how it is rounded
          state s { on a if round(n / 2, 7) > 1 }    | from 0 to 6 places
          state s { on a if round(k) > 1 }           | what is rounded must be
          state s { on a if flor(n / 2) > 1 }        | floor
          expect a at most 101 distinct k            | at most 100 distinct values
          expect a at most 2 distinct n              | has no key or text field 'n'
          """)
  void roundingAndCountingSayWhatTheyNeed(String body, String error) {
    assertThatThrownBy(() -> rule("k { " + body + " }")).hasMessageContaining(error);
  }

  @Test
  void aRuleThatCleansUpAfterItselfHasNoWarning() {
    assertThat(RuleWarnings.of(rule("k { expect a only after b within 1d }"))).isEmpty();
    assertThat(RuleWarnings.of(rule("k { expect a followed by b within 1d }"))).isEmpty();
    assertThat(RuleWarnings.of(rule("k, j { expect e followed by b within 1d }"))).isEmpty();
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
