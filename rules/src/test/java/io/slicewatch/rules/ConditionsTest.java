package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Optional fields, and events that have an {@code if}. */
class ConditionsTest {
  private static Rule rule(String text) {
    return RuleSet.compile(text).rules().getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "on a if has(x) and x > 1 set v = x fail f\"{x}\"",
        "on a if not has(x) or x > 1",
        "on a if not (not has(x) or n > 1) set v = x",
        "on a if (has(x) and n > 1) or (n < 0 and has(x)) set v = x",
        "on a if not has(x) fail \"none\" on a set v = x",
        "on b set v = x",
        "on a or c if has(x) set v = x"
      })
  void aValueMayBeReadWhereverHasHeld(String lines) {
    String events =
        "event a(k: key, n: int, x: optional int) event b(k: key, x: optional int) if has(x) event c(k: key, x: int)";

    Rule rule = rule(events + " rule r per k { var v: int = 0 state s { " + lines + " } }");

    assertThat(rule.states().getFirst().on()).isNotEmpty();
  }

  @Test
  void aShownFieldIsInEveryEventThatStartsAnInstance() {
    String text =
        """
        event a(k: key, n: int) event b(k: key)
        rule r per k { show n expect a matched by b within 1s }
        """;

    assertThatThrownBy(() -> rule(text))
        .hasMessageContaining("'n' is neither a variable, nor a field of every event")
        .hasMessageContaining("copy the value into a variable");
  }

  @Test
  void theNewWordsAreStillNames() {
    String text =
        """
        event optional(all: key, in: int, like: text, has: bool, abs: int, sum: int from "s")
        rule window per all {
          var matched: int = 0
          state in { on optional if in in (1) and like like "a" and has and abs(abs) > sum -> in }
        }
        """;

    assertThat(rule(text).parameters()).containsExactly("all");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(k: key, n: int) if n > 1                  | n in (1, 2)    | UNCHANGED",
        "(k: key, n: int, x: optional int) if n > 1 | n in (1, 2)    | UNCHANGED",
        "(k: key, n: int) if n > 1                  | n in (1, 2, 3) | ADJUSTED",
        "(k: key, n: int) if n > 2                  | n in (1, 2)    | CHANGED",
        "(k: key, n: int)                           | n in (1, 2)    | CHANGED"
      })
  void anEditOfAnEventsConditionChangesItsRules(String event, String guard, RuleChange.Kind kind) {
    String text = "event a%s rule r per k { state s { on a if %s fail \"x\" } }";
    Rule before = rule(text.formatted("(k: key, n: int) if n > 1", "n in (1, 2)"));

    assertThat(RuleChange.kindOf(before, rule(text.formatted(event, guard)))).isEqualTo(kind);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "event a from \"x\"(n: int) if n > 1 event b from \"x\"(n: int) | give each an 'if'",
        "event a(k: key like \"/a/*\")                                | one {}",
        "event a(k: key like \"{}/{}\")                               | one {}",
        "event a(k: bool like \"{}\")                                 | part of a text",
        "event a from \"x\"(k: optional key like \"{}\") event b from \"x\"(k: key like \"{}\") | give each an 'if'",
        "event a(n: int) if time > n                                  | only the event's fields",
        "event a(n: int) if m > 1                                     | unknown name 'm'",
        "event a(n: text from sum \"legs[]\")                         | a sum is a number",
        "event a(n: int from sum \"legs.amount\")                     | legs[].amount"
      })
  void aWrongDeclarationSaysHowToMendIt(String text, String message) {
    assertThatThrownBy(() -> RuleSet.compile(text)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "a*b?, a😀bé, true",
    "a*b?, abéé, false",
    "*aab, aaab, true",
    "A*, a, false",
    "a\\*, a*, true",
    "a\\*, ab, false",
    "*?*, '', false",
    "**, '', true",
    "*??, é, false"
  })
  void aPatternMatchesTheWholeTextByCodePoints(String pattern, String text, boolean matches) {
    Expr.TextLiteral literal = new Expr.TextLiteral(pattern);

    assertThat(new Expr.Like(literal, literal).accepts(text)).isEqualTo(matches);
  }
}
