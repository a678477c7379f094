package io.slicewatch.rules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.slicewatch.rules.syntax.Diagnostic;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.rules.syntax.RuleFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompileErrorsTest {
  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int, note: text)
      event capture(hold: key, amount: decimal)
      event close(account: key)
      event odd(hold: text)
      event pay(hold: key, tip: optional int, card: optional key)
      """;

  private static List<Diagnostic> errors(String text) {
    return catchThrowableOfType(RuleException.class, () -> RuleSet.compile(text)).diagnostics();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hold { state s { on hodl } }                          | unknown event 'hodl'      | 'hold'
          hold { state s { on hold -> dnoe } }                  | unknown state             | 'done'
          hold { state s { on hold if amuont > 1 } }            | unknown name              | 'amount'
          hold { state s { on hold if amount } }                | must be bool              | compare
          hold { state s { on hold if amount = 1 } }            | does not compare          | ==
          hold { state s { on hold if 1 < amount < 3 } }        | do not chain              | and
          hold { state s { on hold if note < "a" } }            | cannot take text and text | == and !=
          hold { state s { on hold if hold == 1 } }             | cannot take key and int   | "42"
          hold { state s { on hold if true && true } }          | '&&'                      | and
          hold { state s { on hold if amount / 2 > 1 } }        | '/'                       | division
          hold { state s { on hold or capture if amount > 1 } } | decimal in 'capture'      | one type
          hold { state s { on hold or capture if note == "" } } | does not have it          | own line
          hold { state s { on hold on close } }                 | none of the parameters    | close(hold = account)
          hold { state s { on pay if tip > 1 } }                | may be absent             | has(tip) and
          hold { state s { on pay if has(tip) or tip > 1 } }    | may be absent             | has(tip) and
          hold { state s { on pay fail f"{tip}" } }             | may be absent             | has(tip) and
          hold { state s { on pay if has(tip) on pay if tip > 1 } } | may be absent         | has(tip) and
          card { state s { on pay } }                           | cannot be a parameter     | remove 'optional'
          hold { state s { on hold if note in ("a", 1) } }      | cannot take text and int  | like with like
          hold { state s { on hold if note in (hold) } }        | expected a literal        | list numbers
          hold { state s { on hold if note not in ("a") } }     | before the whole test     | not (x in
          hold { state s { on hold if amount in (1) == true } } | do not chain              | and
          hold { state s { on hold if amount like "1*" } }      | must be text              | < or >
          hold { state s { on hold if note like "a\\\\" } }     | escapes nothing           | backslash
          hold { state s { on hold if abs(note) > 1 } }         | takes a number            | an int
          hold { expect hold matched by pay on hold, hold within 1s } | listed twice       | keep one
          hold { window w = count(hold) state s { on hold } }   | expected 'in'             | in any 1h
          hold { window w = sum(hold) in any 1s state s { on hold } }  | expected '.'       | sum(pay.amount)
          hold { window w = avg(hold.amount) in any 1s state s { on hold } } | 'count', 'sum' | window NAME
          hold { window w = max(hold.note) in any 1s state s { on hold } } | is a number    | or use count
          hold { window w = sum(pay.tip) in any 1s state s { on hold } }   | may be absent  | has(tip)
          hold { window note = count(hold) in any 1s state s { on hold } } | name of a field | rename
          hold { window w = min(hold.amount) in any 1s state s { on capture if w > 1 } } | may be absent | has(w)
          hold { window w = count(hold) in any 1s state s { on hold -> t } state t { after 1s fail f"{w}" -> done } } | a timer reads only | in a variable
          account, hold { window w = count(close) in any 1s state s { on hold } } | 'close' lacks 'hold' | add that key
          account, hold { window w = count(hold) in any 1s state s { on close if w > 1 } } | 'close' lacks 'hold' | in a variable
          hold { expect hold at most 1000001 times in any 1s }  | at most a million         | lower limit
          hold { state s { on odd } }                           | must be a key             | hold: key
          hold { state s { on hold after 1s -> done } }         | first state has no timer  | state start
          hold { state s { on hold } state s { } }              | defined twice             | rename
          hold { state done { on hold } }                       | reserved word             | done_
          hold { }                                              | needs a state             | state start
          hold { state s { } }                                  | all of its parameters     | 'on' line
          hold, hold { state s { on hold } }                    | listed twice              | keep one
          hold, card { state s { on hold } }                    | all of its parameters     | {card}
          hold { state s { on hold fail 'x' } }                 | double quotes             | "..."
          hold { state s { on hold fail "\\q" } }               | unknown escape            | JSON
          hold { state s { on hold fail f"{a b}" } }            | braces                    | {{
          hold { state s { on hold -> s fail "x" } }            | found 'fail'              | in this order
          hold { state s { on hold set n = 1 } }                | not a variable            | var n: int
          hold { var amount: int = 0 state s { on hold } }      | name of a field           | last_amount
          hold { var n: int = 0.5 state s { on hold } }         | this is decimal           | type
          hold { var n: int = 0 state s { on capture set n = amount } }      | must be int  | type
          hold { var n: int = 0 state s { on hold set n = 1, n = 2 } }       | set twice    | at once
          hold { var n: decimal = 0.1234567 state s { on hold } }            | 6 places     | round
          hold { var n: decimal = 1000000000000 state s { on hold } }        | 10^12        | int
          hold { var n: int = 9223372036854775808 state s { on hold } }      | not fit      | 64
          hold { runbook "javascript:x" state s { on hold } }                | link         | https
          hold { state s { on hold } state t { after 0s -> done } }          | not a duration | 30s
          hold { state s { on hold } state t { after 30 -> done } }          | not a duration | 30s
          hold { state s { on hold } state t { after 1.5s -> done } }        | not a duration | whole
          hold { state s { on hold } state t { after 5us -> done } }         | not a duration | ms
          hold { state s { on hold } state t { after 1s } }                  | '->'           | done
          hold { state s { on hold } state t { after 1s if true -> done } }  | no 'if'        | other case
          hold { state s { on hold } state t { after 1s -> done on hold } }  | come before    | up
          hold { state s { on hold } state t { after 1s if true -> s after 2s -> s } }       | one duration   | another state
          hold { state s { on hold } state t { after 1s if amount > 1 -> s after 1s -> s } } | only variables | set last_amount
          hold { var n: int = 0 state s { on hold } state t { after n -> s } }               | no unit        | * 1s
          hold { state s { on hold -> u } state t { } state u { after 1s since t -> s } }    | no arrow to    | every path
          account, hold { state s { on close on capture on hold } }                          | no chain       | split
          account, hold { state s { on close -> t on hold } state t { on capture } }         | no level       | {account, hold}
          account, hold { state s { on close -> t on hold } state t { after 1s -> u } state u { on capture } } | no level | keys
          account, hold { expect capture only after hold }                   | could never find | {account}
          hold { expect hold folowed by capture within 1s }                  | 'followed by'    | 'followed'
          hold { state s { on hold(hold = amount) } }                        | not a key        | 'account'
          """)
  void saysWhatIsWrongAndHowToFixIt(String rule, String message, String fix) {
    assertThat(errors(EVENTS + "rule r per " + rule))
        .singleElement()
        .satisfies(error -> {
          assertThat(error.place().line()).isEqualTo(6);
          assertThat(error.message()).contains(message);
          assertThat(error.fix()).contains(fix);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          event order.placed(id: key)   | from "order.placed"
          event placed(order-id: key)   | from "order-id"
          rule paid-once per id { }     | paid_once
          event\u00A0placed(id: key)    | a plain space
          event placed from “a”(id: key) | straight quotes
          """)
  void helpsWithNamesAndSignsFromOtherPlaces(String text, String fix) {
    assertThat(errors(text).getFirst().fix()).contains(fix);
  }

  @Test
  void showsTheLineAndMarksTheText() {
    assertThatThrownBy(() ->
            RuleSet.compile(
                "\uFEFFevent a(k: key)\r\nrule r per k {\r\n  state s { on a -> nxt }\r\n"
                    + "  state next { } }"))
        .hasMessage(
            """
            rules:3:21: error: unknown state 'nxt'
              3 |   state s { on a -> nxt }
                |                     ^^^
              fix: did you mean 'next'?\
            """);
  }

  @Test
  void reportsSyntaxAndMeaningErrorsOfAllFilesAtOnce() {
    RuleFile first =
        new RuleFile(
            "a.rules",
            """
            event a(k: key, n: integer)
            rule one per k { state s { on b if > 1
                                       on c
                                       on b fail } }
            """);
    RuleFile second =
        new RuleFile(
            "b.rules",
            """
            event b(k: key)
            event b(k: key, n: int)
            rule two per k { state s { on a if n > 1 on b -> t } }
            """);
    RuleException thrown =
        catchThrowableOfType(RuleException.class, () -> RuleSet.compile(List.of(first, second)));
    assertThat(thrown.diagnostics())
        .extracting(error -> error.place().toString())
        .containsExactly(
            "a.rules:1:20",
            "a.rules:2:36",
            "a.rules:3:31",
            "a.rules:4:38",
            "b.rules:2:7",
            "b.rules:3:50");
  }

  @Test
  void refusesWhatIsTooLargeOrTooDeep() {
    String rule = EVENTS + "rule r per hold { state s { on hold if %s } }";
    assertThat(errors(rule.formatted("(".repeat(100_000))).getFirst().message()).contains("nests");
    assertThat(errors(rule.formatted("not ".repeat(100_000))).getFirst().message())
        .contains("nests");
    assertThat(errors(rule.formatted("1+".repeat(100_000))).getFirst().message())
        .contains("operators");
    assertThat(errors("#".repeat(RuleFile.MAX_BYTES + 1)).getFirst().message()).contains("16 MiB");
    assertThat(errors("@".repeat(100_000)).getLast().message()).contains("stopping after");
  }

  @Test
  void namesThePlaceOfBytesThatAreNotUtf8() {
    assertThatThrownBy(() -> RuleFile.decode("f", "#\n# café".getBytes(ISO_8859_1)))
        .hasMessageStartingWith("f:2:6: error: this is not UTF-8");
  }
}
