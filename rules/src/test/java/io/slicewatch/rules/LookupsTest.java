package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.slicewatch.rules.syntax.Diagnostic;
import io.slicewatch.rules.syntax.RuleException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How look-ups compile, and which rules an edit of one changes. */
class LookupsTest {
  private static final String CHAIN =
      """
      event paid(payout: key) with order, tip as extra from last settled by payout within 1d
      event settled(payment: key, payout: key) with order, tip, shop from last charged by payment within 30d
      event charged(order: key, payment: key, shop: text, tip: optional int) if shop != "test"
      rule orders per order { state s { on paid fail "x" } }
      rule payouts per payout { state s { on paid fail "x" } }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          with user from opened by login within 1d              | opened | expected 'last'       | with FIELD from last
          with user from last opened within 1d                  | within | expected 'by'         | by order
          with user from last opened by login for 1d            | for    | expected 'within'     | within 30d
          with user from last opend by login within 1d          | opend  | unknown event         | 'opened'
          with usr from last opened by login within 1d          | usr    | has no field 'usr'    | 'user'
          with note from last opened by user within 1d          | user   | has no field 'user'   | both events need it
          with user from last opened by size within 1d          | size   | goes by keys          | size: key
          with user from last opened by login, login within 1d  | login  | listed twice          | keep one
          with size from last opened by login within 1d         | size   | already has a field   | size as opened_size
          with size as old from last closed by login within 1d  | closed | closed -> closed      | in a variable
          """)
  void anErrorPointsAtItsWordAndSaysHowToMendIt(
      String lookup, String word, String message, String fix) {
    String line = "event closed(login: key, size: int) " + lookup;
    List<Diagnostic> errors =
        errors(
            "event opened(user: key, login: key, size: key, note: text)\n"
                + line
                + "\nrule r per user { state s { on closed } }");
    assertThat(errors).hasSize(1);
    Diagnostic error = errors.getFirst();
    assertThat(error.place().line()).isEqualTo(2);
    assertThat(line.substring(error.place().column() - 1)).startsWith(word);
    assertThat(error.message()).contains(message);
    assertThat(error.fix()).contains(fix);
  }

  private static List<Diagnostic> errors(String text) {
    return catchThrowableOfType(RuleException.class, () -> RuleSet.compile(text)).diagnostics();
  }

  @Test
  void aCycleIsNamed() {
    String cyclic =
        CHAIN.replace("\"test\"", "\"test\" with payout from last paid by order within 1d");
    assertThat(errors(cyclic))
        .extracting(Diagnostic::message)
        .containsExactly("look-ups form a cycle: paid -> settled -> charged -> paid");
  }

  @Test
  void declarationsPrintAsTextThatDeclaresTheSame() {
    RuleSet rules = RuleSet.compile(CHAIN);
    String printed =
        rules.declarations().values().stream()
            .map(event -> "event " + event + "\n")
            .collect(Collectors.joining());
    assertThat(RuleSet.compile(printed + CHAIN).declarations()).isEqualTo(rules.declarations());
    assertThat(errors(printed + CHAIN.replace("1d", "2d")).getFirst().message())
        .contains("declared differently");
  }

  @Test
  void sourcesSendOnlyAnEventsOwnFieldsAndARuleWaitsOnlyForWhatItUses() {
    RuleSet rules = RuleSet.compile(CHAIN);
    assertThat(rules.event("paid")).hasToString("paid(payout: key)");
    assertThat(rules.rules().getFirst().eventNames()).containsExactly("paid", "charged", "settled");
    assertThat(rules.rules().getLast().eventNames()).containsExactly("paid");
  }

  @ParameterizedTest
  @CsvSource({
    "30d, 31d, CHANGED",
    "1d, 2d, CHANGED",
    "test, demo, CHANGED",
    "as extra, as more, UNCHANGED"
  })
  void anEditChangesTheRulesThatItBearsOn(String before, String after, RuleChange.Kind kind) {
    assertThat(
            RuleChange.between(
                RuleSet.compile(CHAIN), RuleSet.compile(CHAIN.replace(before, after))))
        .extracting(RuleChange::kind)
        .containsExactly(kind, RuleChange.Kind.UNCHANGED);
  }
}
