package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lines are read against declarations with optional fields, conditions and sums. */
class SelectedEventsTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event taken from "holds"(id: key from "row.id", status: text from "row.status", n: int from "row.n")
            if status == "taken"
          event changed from "holds"(id: key from "row.id", status: text from "row.status")
            if status != "draft"
          event pay(id: key, card: optional key, tip: optional int, note: optional text)
          event entry(id: key, total: decimal from sum "book.legs[].line.amount")
          """);

  private static Reading read(String text) {
    return Reading.of(RULES, text.getBytes(UTF_8), TraceOptions.DEFAULT, 1 << 16, 1);
  }

  private static List<String> events(String text) {
    return read(text).events().stream()
        .map(event -> event.replaceFirst(" \\S+ ", "").replace("\0", ""))
        .toList();
  }

  private static String hold(int second, String rest) {
    return "{\"event\":\"holds\",\"time\":179905680%d,%s}\n".formatted(second, rest);
  }

  @Test
  void aRecordBecomesEachEventWhoseConditionHoldsAndNeedsOnlyTheirFields() {
    String first = hold(1, "\"row\":{\"id\":1,\"status\":\"taken\",\"n\":5}");
    String second = hold(2, "\"row\":{\"id\":2,\"status\":\"open\"}");
    String third = hold(3, "\"row\":{\"status\":\"draft\"}");
    List<String> wanted = List.of("changed(1|taken)", "taken(1|taken|5)", "changed(2|open)", "?");

    assertThat(events(first + second + third)).isEqualTo(wanted);
    assertThat(events(third + second + first)).as("newest first").isEqualTo(wanted);
    TraceSummary summary = read(first + second + third).summary();
    assertThat(summary.events()).isEqualTo(3);
    assertThat(summary.ignored().unselected()).isEqualTo(1);
  }

  @Test
  void aDroppedRecordMayBeAnyOfThem() {
    assertThat(events(hold(1, "\"lost\":true,\"row\":{\"id\":1,\"status\":\"draft\"}")))
        .containsExactly("changed(1)", "taken(1)");
  }

  @Test
  void aRecordThatIsAnEventNeedsItsFields() {
    assertThatThrownBy(() -> read(hold(1, "\"row\":{\"id\":1,\"status\":\"taken\"}")))
        .hasMessageContainingAll("row.n", "is missing");
    assertThatThrownBy(() -> read(hold(1, "\"row\":{\"id\":1}")))
        .hasMessageContainingAll("row.status", "is missing");
  }

  @Test
  void anOptionalFieldMayBeMissingNullOrAnEmptyCellButNotWrong() {
    String pay = "{\"event\":\"pay\",\"time\":1799056800,\"id\":1,%s}\n";

    assertThat(events(pay.formatted("\"card\":null,\"tip\":0,\"note\":\"\"")))
        .containsExactly("pay(1||0||false|true|true)");
    assertThat(events("event,time,id,card,note\npay,1799056800,1,c,\n"))
        .containsExactly("pay(1|c|0||true|false|false)");
    assertThatThrownBy(() -> read(pay.formatted("\"tip\":true"))).hasMessageContaining("tip");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [{"line":{"amount":0.1}},{"line.amount":"0.2"},{"line":{"amount":-1e0}}] | `entry(1|-0.7)`
          []                                       | `entry(1|0)`
          [{"line":{"amount":1}},{"line":{}}]      | book.legs[1].line.amount' is missing
          [{"line":{"amount":0.0000001}}]          | up to 6 places
          [{"line":{"amount":9e11}},{"line":{"amount":9e11}}] | more than fits
          7                                        | is not an array
          """)
  void anArraysMembersAreAddedExactly(String legs, String outcome) {
    // An escape in a name takes a line to the general parser.
    for (String id : List.of("id", "\\u0069d")) {
      String line =
          "{\"event\":\"entry\",\"time\":1799056800,\"%s\":1,\"book\":{\"legs\":%s,\"x\":1}}"
              .formatted(id, legs);
      if (outcome.startsWith("entry")) {
        assertThat(events(line)).containsExactly(outcome);
      } else {
        assertThatThrownBy(() -> read(line)).hasMessageContaining(outcome);
      }
    }
  }
}
