package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people save and type them give the clean file's events, or a message with the cause. */
class SavedFilesTest {
  private static final String HEADER = "event,time,id\n";
  private static final String ROW = "ping,2027-01-04T10:00:00Z,";
  private static final String EVENT = " 2027-01-04T10:00:00Z ping(";

  @Test
  void rowsWithNoSourceKeepTheirTimes() {
    Reading reading = read(HEADER + "ping,2027-01-04T10:20:00Z,new\n" + ROW + "old");

    assertThat(reading.events()).containsExactly(EVENT + "old)", " 2027-01-04T10:20:00Z ping(new)");
    assertThat(reading.summary().backwards()).isZero();
  }

  @Test
  void columnsNamedLikeReservedMembersAreOnlyData() {
    Reading reading =
        read("event,time,id,after,Source,Lost\n" + ROW + "a,2027-01-04T11:00:00Z,web,yes");

    assertThat(reading.events()).containsExactly(EVENT + "a)");
    assertThat(reading.summary().lost()).isZero();
    assertThat(reading.summary().notes())
        .hasSize(3)
        .anyMatch(note -> note.endsWith("pass --source-column Source"));
  }

  @Test
  void aDeclaredFieldIsOnlyDataThoughItIsSpeltLikeAReservedMember() {
    String rules =
        "event scan(id: key, source: key, lost: bool, due: text from \"after\") event ping(id: key)";
    String json =
        """
        {"event":"scan","time":"2027-01-04T10:00:05Z","id":"a","source":"s","lost":true,"after":"x"}
        {"event":"scan","time":"2027-01-04T10:00:01Z","id":"b","source":"s","lost":false,"after":"2027-01-04T11:00:00Z"}
        {"event":"ping","time":"2027-01-04T10:00:06Z","id":"c","source":"web"}
        """;

    Reading reading = read(rules, json, TraceOptions.DEFAULT);

    assertThat(reading.events())
        .containsExactlyInAnyOrder(
            " 2027-01-04T10:00:05Z scan(a|s|true|x)",
            " 2027-01-04T10:00:01Z scan(b|s|false|2027-01-04T11:00:00Z)",
            "web 2027-01-04T10:00:06Z ping(c)");
    assertThat(reading.summary().lost()).isZero();
    assertThat(reading.summary().notes())
        .hasSize(3)
        .anyMatch(note -> note.endsWith("pass --source-column source"));
    assertThat(read(rules, json, Reading.WITH_SOURCE).events())
        .contains("s 2027-01-04T10:00:05Z scan(a|s|true|x)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event,time,id,x\nping,T,a,\"big\nping,T,b,y\nping,T,c,27\"\n",
        "event,time,id,x\r\nping,T,a,\"big\r\nother,T,c,27\"\r\n",
        "event,time,id,x\rping,T,a,\"big\rping,T,c,27\"\r",
        "x,event,time,id\n\"big,ping,T,a\n27\",ping,T,c\n",
        "event,time,x,y,id,z\nping,T,\"big,27\",a,b\n"
      })
  void aStrayQuoteInAnExportWithNoQuotingIsRefused(String table) {
    assertThatThrownBy(() -> read(table.replace(',', '\t').replace("T", "2027-01-04T10:00:00Z")))
        .hasMessageStartingWith("line 2:")
        .hasMessageContaining("export the table with quoting");
  }

  @Test
  void aQuotedCellMayHoldLinesWithSeparatorsAndTimes() {
    String text = "\"one,\n\nping,soon,b,c\nat,2027-01-04T10:00:00Z\nend\"";

    assertThat(read("event,time,id,x\n" + ROW + "a," + text + "\n").events())
        .containsExactly(EVENT + "a)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL"})
  void anExportsMarkForNoValueIsTextOnlyInQuotes(String mark) {
    String rules = "event ping(id: key, by: optional text) event other(id: key)";
    String table = "event,time,id,by\nother,2027-01-04T10:00:00Z,a," + mark + "\n" + ROW + "a,";

    assertThatThrownBy(() -> read(rules, table + mark + "\n", TraceOptions.DEFAULT))
        .hasMessageStartingWith("line 3: field 'by'")
        .hasMessageContaining("how exports write no value");
    assertThat(read(rules, table + '"' + mark + "\"\n", TraceOptions.DEFAULT).events())
        .anyMatch(event -> event.contains(mark));
  }

  @Test
  void aTableThatIsCutOffInItsLastRowIsRefusedOrNoted() {
    String table = "event,time,id,x\n" + ROW + "12";

    assertThatThrownBy(() -> read(table)).hasMessageContainingAll("line 2:", "cut off");
    assertThat(read(table + "\n").events()).containsExactly(EVENT + "12)");
    assertThat(read(table + ",y").summary().notes()).isEmpty();
    assertThat(read(HEADER + ROW + "12").summary().notes())
        .singleElement()
        .asString()
        .contains("cut off");
    assertThat(read(HEADER + ROW + "12\n").summary().notes()).isEmpty();
  }

  @Test
  void optionsGiveColumnsTheirMeaningAndMustNameOnesThatExist() {
    TraceOptions named =
        new TraceOptions("event", "time", "by", "cause", "gone", null, null, false, null);
    String table = "event,time,id,by,cause,Gone\n" + ROW + "a,web,2027-01-04T11:00:00Z,yes";

    Reading reading = read(table, named);

    assertThat(reading.events()).containsExactly("web 2027-01-04T11:00:00.000000001Z ping(a)");
    assertThat(reading.summary().lost()).isOne();
    assertThatThrownBy(() -> read(table.replace("by", "from"), named))
        .hasMessage("line 1: the header has no column 'by', which --source-column names");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"p1 ", " p1", "\"p1 \"", " \"p1\"", "p1\t", "p1\u00A0", "\u200Bp1", "\"p1\n\""})
  void blanksAroundAKeyAreNoPartOfIt(String cell) {
    assertThat(read(HEADER + ROW + "p1\nping ,2027-01-04T10:00:00Z," + cell).events())
        .containsExactly(EVENT + "p1)", EVENT + "p1)");
  }

  @Test
  void textKeepsItsBlanksOnlyInQuotes() {
    String row = "pay,2027-01-04T10:00:00Z,a,1,1,t,";

    assertThat(read("event,time,id,n,price,ok,note\n" + row + "à \n" + row + "\"à \"").events())
        .map(event -> event.substring(event.lastIndexOf('|')))
        .containsExactly("|à)", "|à )");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          17.0     | line 3 has the key "17"
          "17,00"  | line 3 has the key "17"
          "1,700"  | line 3 has the key "17"
          '17      | line 3 has the key "17"
          1.23E+11 | has lost its last digits
          NULL     | how exports write no value
          \\N      | how exports write no value
          """)
  void keysThatAnExportHasChangedAreRefusedUnlessTheyAreMeant(String cell, String cause) {
    String table = HEADER + ROW + cell + "\n" + ROW + "17\n";
    TraceOptions exact =
        new TraceOptions("event", "time", null, null, null, null, null, true, null);

    assertThatThrownBy(() -> read(table))
        .hasMessageStartingWith("line 2: field 'id'")
        .hasMessageContainingAll(cause, "--exact-keys");
    assertThat(read(table, exact).events()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void keysThatOnlyLookLikeNumbersAreTakenAsTheyAre() {
    for (List<String> keys :
        List.of(
            List.of("1.0", "1.10", "2.0"), List.of("17", "017", "10.0.0.0", "1e5", "NA", "-"))) {
      assertThat(read(HEADER + ROW + String.join("\n" + ROW, keys)).events())
          .isEqualTo(keys.stream().map(key -> EVENT + key + ")").toList());
    }
  }

  @Test
  void everyFormOfATagOrdersAlike() {
    long tagNs = 1_799_056_805_000_000_007L;
    String hex = Tags.format(Tag.bare(tagNs));
    String line = "{\"event\":\"ping\",\"time\":1799056800,\"id\":1,\"after\":%s}";

    for (String tag :
        List.of(
            hex,
            Tags.format(new Tag(tagNs, -7)),
            tagNs + "@auth",
            "2027-01-04T10:00:05.000000007Z@a@b",
            "2027-01-04T10:00:05.000000007Z",
            Long.toString(tagNs))) {
      assertThat(read(line.formatted('"' + tag + '"')).events())
          .containsExactly(" 2027-01-04T10:00:05.000000008Z ping(1)");
    }
    assertThat(read(line.formatted('"' + Tags.format(Tag.NONE) + '"')).events())
        .containsExactly(EVENT + "1)");
    assertThatThrownBy(() -> read(line.formatted("\"0" + hex.substring(1) + '"')))
        .hasMessageContaining("damaged tag");
  }

  private static Reading read(String rules, String text, TraceOptions options) {
    return Reading.of(RuleSet.compile(rules), text.getBytes(UTF_8), options, 1 << 16, 1);
  }

  private static Reading read(String text) {
    return read(text, TraceOptions.DEFAULT);
  }

  /** In small pieces, so that rows are read on different threads. */
  private static Reading read(String text, TraceOptions options) {
    return Reading.of(text.getBytes(UTF_8), options, 16, 2);
  }
}
