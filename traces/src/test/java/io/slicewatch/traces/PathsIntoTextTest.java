package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name with dots that meets a value which is no object is read or refused, and never absent. */
class PathsIntoTextTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event changed(id: key, status: optional text from "details.state.status")
          event whole(id: key from "details.id", raw: text from "details", n: int from "details.n")
          event paid(id: key, total: int from sum "details.legs[].n")
          event split(id: key, total: int from sum "legs[].n")
          event captured from "row"(id: key, table: text, status: optional text from "details.status")
            if has(status) and status == "captured" and table == "holds"
          event named(id: key, kind: optional text from "event.kind")
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'{\\'state\\':{\\'status\\':\\'ok\\'}}'",
        "' {\\'state.status\\': \\'\\\\u006fk\\'}\\n'",
        "{'state':'{\\'status\\':\\'ok\\'}'}",
        "'{\\'state\\':\\'{\\\\\\'status\\\\\\':\\\\\\'ok\\\\\\'}\\'}'",
        "7,'details.state.status':'ok'"
      })
  void anObjectInAStringIsRead(String details) {
    assertThat(read("changed", "'details':" + details))
        .isEqualTo(read("changed", "'details':{'state':{'status':'ok'}}"))
        .contains("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{}", "[ ]", "''", "'null'", "'{}'", "'{\\'state\\':null}'"})
  void aValueThatHoldsNothingLeavesTheFieldAbsent(String details) {
    assertThat(read("changed", "'details':" + details)).isEqualTo(read("changed", "'other':1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{'state':{'status':'ok'}}]",
        "['@other']",
        "{'state':7}",
        "true",
        "'state=ok'",
        "'{\\'state\\':{\\'status\\':\\'o'",
        "'{} {\\'state\\':{\\'status\\':\\'ok\\'}}'",
        "'[{\\'state\\':{}}]'",
        "'{\\'state\\':[1]}'",
        "'{\\'x\\':\\'\\ud800\\'}'"
      })
  void anyOtherValueIsRefusedAndLeavesItsKeysForTheGap(String details) {
    RecordDecoder decoder = new RecordDecoder(new Declarations(RULES), new Sources());
    for (String line : bothScanners("changed", "'details':" + details)) {
      assertThatThrownBy(() -> decoder.decode(line.getBytes(UTF_8), 0))
          .hasMessageStartingWith(
              "line 1: field 'details.state.status' cannot be read, since 'det");
      assertThat(decoder.salvageKeys()).isTrue();
    }
  }

  @Test
  void theStringItselfStaysAsItWas() {
    assertThat(read("whole", "'details':'{\\'id\\':\\'\\\\u0061\\',\\'n\\':4}'"))
        .endsWith("whole(a|{\"id\":\"\\u0061\",\"n\":4}|4)");
  }

  @Test
  void sumsAndConditionsReadStringsToo() {
    assertThat(read("paid", "'details':'{\\'legs\\':[{\\'n\\':1},{\\'n\\':2}]}'")).endsWith("|3)");
    assertThat(read("split", "'legs':'[{\\'n\\':1},{\\'n\\':2}]'")).endsWith("|3)");
    assertThat(read("row", "'table':'holds','details':'{\\'status\\':\\'captured\\'}'"))
        .contains("captured(");
  }

  @Test
  void aConditionIsNotFalseForWantOfAValueThatCannotBeRead() {
    assertThatThrownBy(() -> read("row", "'table':'holds','details':'captured'"))
        .hasMessageContaining("'details.status' cannot be read");
    assertThat(read("row", "'table':'other','details':'captured'")).endsWith("?");
  }

  @Test
  void aFeedFindsARecordsIdInAStringToo() {
    var record = ExactJson.MAPPER.createObjectNode().put("payload", "{\"id\":7}").put("note", "id");

    assertThat(ExactJson.find(record, "payload.id").asInt()).isEqualTo(7);
    assertThat(ExactJson.find(record, "note.id").isMissingNode()).isTrue();
  }

  @Test
  void theTypeIsNeverTakenForAnObject() {
    assertThat(read("named", "'other':1")).contains("named(");
  }

  @Test
  void aCellOfATableIsReadLikeAString() {
    String table =
        """
        event,time,id,details
        changed,1799056800,h1,"{""state"":{""status"":""ok""}}"
        changed,1799056800,h1,
        """;

    assertThat(readAll(table))
        .containsExactly(
            read("changed", "'details.state.status':'ok'"), read("changed", "'other':1"));
    assertThatThrownBy(() -> readAll(table + "changed,1799056800,h1,ok\n"))
        .hasMessageStartingWith("line 4: field 'details.state.status' cannot be read");
  }

  /** An escape in a name sends a line to Jackson. */
  private static List<String> bothScanners(String event, String members) {
    String rest = "'event':'%s','time':1799056800,'id':'h1',%s}\n".formatted(event, members);
    return List.of(("{" + rest).replace('\'', '"'), ("{'\\u0078':0," + rest).replace('\'', '"'));
  }

  private static String read(String event, String members) {
    List<String> events = readAll(String.join("", bothScanners(event, members)).repeat(2));
    assertThat(events).hasSize(4).containsOnly(events.getFirst());
    return events.getFirst();
  }

  private static List<String> readAll(String text) {
    return Reading.of(RULES, text.getBytes(UTF_8), TraceOptions.DEFAULT, 999, 1).events();
  }
}
