package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pattern picks the records that an {@code if} would, also for an event's older declarations. */
class PatternsAsConditionsTest {
  private static final String KEY_ONLY = "(job: key)";
  private static final String BY_PATTERN = "(job: key, took: text from 'msg' like 'done in {}')";
  private static final String BY_PATTERN_OF_KEY = "(job: key from 'msg' like 'done in {}')";
  private static final String BY_CONDITION = "(job: key, msg: text) if msg like 'done in *'";

  @ParameterizedTest
  @CsvSource({"done in 3s, event", "40% done, ignored"})
  void bothFormsAgreeThroughEveryEdit(String text, String expected) {
    String members = "'msg':'%s'".formatted(text);
    for (String newest : List.of(BY_PATTERN, BY_CONDITION)) {
      assertThat(fate(members, newest)).isEqualTo(expected);
      for (String old : List.of(BY_PATTERN, BY_CONDITION, BY_PATTERN_OF_KEY)) {
        assertThat(fate(members, newest, old)).as("%s after %s", newest, old).isEqualTo(expected);
      }
    }
  }

  /** Rules cannot tell that such a drop may have been no event, as they can with an {@code if}. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"'other':1", "'msg':null", "'msg':7", "'msg':['@unknown']"})
  void aRecordWhosePatternCannotBeTriedIsNeitherAnEventNorADrop(String members) {
    assertThat(fate(members, BY_PATTERN)).isEqualTo("gap without keys");
    assertThat(fate(members, BY_PATTERN, KEY_ONLY)).isEqualTo("gap without keys");
    assertThat(fate(members + ",'lost':true", BY_PATTERN)).isEqualTo("gap without keys");
  }

  @ParameterizedTest
  @CsvSource({"ended in 3s, event", "done in 3s, ignored"})
  void anEditedPatternHoldsForOlderDeclarations(String text, String expected) {
    String edited = BY_PATTERN.replace("done", "ended");
    for (String newest : List.of(edited, edited.replace("took", "duration"))) {
      assertThat(fate("'msg':'%s'".formatted(text), newest, BY_PATTERN)).isEqualTo(expected);
    }
  }

  /** Reads only the key, as a node does if no rule uses a field that an edit has added. */
  private static String fate(String members, String... newestFirst) {
    List<EventDeclaration> wantedBy =
        Arrays.stream(newestFirst).map(PatternsAsConditionsTest::declare).toList();
    TypeReading reading =
        new TypeReading(declare(KEY_ONLY), wantedBy, Long.MIN_VALUE, Long.MAX_VALUE);
    RecordDecoder decoder =
        new RecordDecoder(Declarations.of(List.of(reading), TraceOptions.DEFAULT));
    String record = "{'event':'log','job':'j',%s}".formatted(members).replace('\'', '"');
    try {
      decoder.decode(record.getBytes(UTF_8));
    } catch (TraceException wrong) {
      return decoder.salvageKeys() ? "drop" : "gap without keys";
    }
    return decoder.events().type(0) == Events.UNDECLARED ? "ignored" : "event";
  }

  private static EventDeclaration declare(String fields) {
    return RuleSet.compile(("event ended from 'log'" + fields).replace('\'', '"'))
        .declaration("ended");
  }
}
