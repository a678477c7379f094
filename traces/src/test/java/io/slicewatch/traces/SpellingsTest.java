package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events and fields under the names that {@code from} gives them. */
class SpellingsTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event open from "Open Claim"(claim: key from "claim:id", sum: decimal from "sum paid",
                                       channel: text from "Source")
          event call from "get"(who: key from "caller.name", code: int from "reply.status.code")
          """);
  private static final String CALL = "\"event\":\"get\",\"time\":1799056800,";

  @Test
  void aTableMayHaveSpacesAndColonsInItsNames() {
    String table =
        """
        sum paid,claim:id,step:name,at:time,Source,caller.name,reply.status.code
        12.5,C9,Open Claim,2027-01-04 11:00+01:00,web,,
        ,,get,2027-01-04 10:00Z,,ann,200.0
        1,C9,open,2027-01-04 10:00Z,web,,
        """;

    assertThat(read(table, new TraceOptions("step:name", "at:time", null, null, null)))
        .containsExactly(
            " 2027-01-04T10:00:00Z open(C9|12.5|web)",
            " 2027-01-04T10:00:00Z call(ann|200)",
            " 2027-01-04T10:00:00Z ?");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "caller":{"groups":[{"name":"x"}],"name":"ann"},"reply":{"meta":{},"status":{"code":403}}
          "caller" : { "n\\u0061me" : "\\u0061nn" } , "reply":{"status.code":"403"}
          "caller":{"name":"bob"},"caller.name":"ann","reply.status":{"code":403}
          "caller.name":"ann","caller":{"name":"bob"},"reply":{"status":{"code":1},"status.code":403}
          "caller":{},"caller.name":"ann","reply":{"status":[1]},"reply.status":{"code":403}
          """)
  void dotsLeadIntoObjectsUnlessAMemberHasThatVeryName(String members) {
    for (String line : bothScanners(CALL + members)) {
      assertThat(read(line, TraceOptions.DEFAULT))
          .containsExactly(" 2027-01-04T10:00:00Z call(ann|403)");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "caller":null                        | is missing
          "caller":[{"name":"ann"}]            | cannot be read, since 'caller' is an array
          "name":"ann"                         | is missing
          "caller":{"name":null}               | is null
          "caller":{"name":{"first":"ann"}}    | is an object,
          "caller":{"name":"ann","name":"bob"} | is given twice
          """)
  void errorsNameThePath(String members, String cause) {
    for (String line : bothScanners(CALL + "\"reply.status.code\":1," + members)) {
      assertThatThrownBy(() -> read(line, TraceOptions.DEFAULT))
          .hasMessageStartingWith("line 1: field 'caller.name' " + cause);
    }
  }

  @Test
  void theTypeAndTheTimeMayBeNestedToo() {
    String line =
        """
        {"meta": {"verb": "get",
                  "at": "2027-01-04T10:00:00Z"}, "caller.name": "ann", "reply.status.code": 1}
        """;

    assertThat(read("[" + line + "]", new TraceOptions("meta.verb", "meta.at", null, null, null)))
        .containsExactly(" 2027-01-04T10:00:00Z call(ann|1)");
  }

  @Test
  void aRequestIsReadAlike() {
    Declarations declared = new Declarations(RULES);
    String body = "{" + CALL + "\"caller\":{\"name\":7},\"reply\":{\"status\":{\"code\":\"200\"}}}";

    RecordDecoder decoder = new RecordDecoder(declared, new Sources());
    decoder.decode(body.getBytes(UTF_8));

    assertThat(Reading.describe(decoder.events(), 0, declared))
        .isEqualTo("2027-01-04T10:00:00Z call(7|200)");
  }

  /** An escape in a name sends a line to Jackson. */
  private static List<String> bothScanners(String members) {
    return List.of("{" + members + "}", "{\"\\u0078\":0," + members + "}");
  }

  private static List<String> read(String text, TraceOptions options) {
    return Reading.of(RULES, text.getBytes(UTF_8), options, 999, 1).events();
  }
}
