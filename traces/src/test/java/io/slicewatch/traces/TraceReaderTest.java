package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceReaderTest {
  static final String JSON =
      """
      {"event":"pay","time":"2027-01-04T10:00:00Z","source":"a","id":42,"n":-7,"price":12.50,"ok":true,"note":"x, \\"y\\"\\nz"}
      {"id":"é","time":"2027-01-04T10:00:01Z","source":"b","event":"ping"}
      {"event":"pay","time":"2027-01-04T10:00:02Z","source":"b","id":"042","n":0,"price":3,"ok":false,"note":""}
      """;
  static final String CSV =
      """
      event,time,source,id,n,price,ok,note
      pay,2027-01-04T10:00:00Z,a,42,-7,12.50,true,"x, ""y""
      z"
      ping,2027-01-04 10:00:01+00,b,é,,,,
      pay,1799056802000,b,042,0,3,FALSE,
      """;
  private static final List<String> EVENTS =
      List.of(
          "a 2027-01-04T10:00:00Z pay(42|-7|12.5|true|x, \"y\"\nz)",
          "b 2027-01-04T10:00:01Z ping(é)",
          "b 2027-01-04T10:00:02Z pay(042|0|3|false|)");
  private static final String PING = "{\"event\":\"ping\",\"time\":1799056800,\"id\":1}\n";

  @Test
  void everyFormOfOneTraceReadsAlikeHoweverItIsCut() throws IOException {
    String array = "[\n" + JSON.strip().replace("}\n", "},\n") + "\n]";
    List<byte[]> forms =
        List.of(
            JSON.getBytes(UTF_8),
            ("\uFEFF\r\n" + JSON.replace("}\n", "}\r\n \r\n").strip()).getBytes(UTF_8),
            JSON.replace("\":", "\" : ")
                .replace("{", "{\"extra\":{\"a\":[\"}\"]}, ")
                .getBytes(UTF_8),
            JSON.replace("{", "{\n  ").replace("}", "\n}").getBytes(UTF_8),
            array.getBytes(UTF_8),
            array.replace("\n", "").getBytes(UTF_8),
            gzip(JSON),
            CSV.getBytes(UTF_8),
            CSV.replace("\np", "\r\n,,,\r\np").replace("event,time", "Event,Time").getBytes(UTF_8),
            CSV.replace(",", " , ").replace("x ,  ", "x, ").getBytes(UTF_8),
            ("sep=;\n" + CSV.replace(',', ';').replace("x;", "x,")).getBytes(UTF_8),
            ("\uFEFF" + CSV.replace(',', '\t').replace("x\t", "x,")).getBytes(UTF_16LE),
            gzip(CSV));
    for (int form = 0; form < forms.size(); form++) {
      for (int pieceBytes = 1; pieceBytes < 500; pieceBytes += 1 + pieceBytes / 8) {
        assertThat(Reading.of(forms.get(form), Reading.WITH_SOURCE, pieceBytes, 3).events())
            .as("form %d in pieces of %d", form, pieceBytes)
            .isEqualTo(EVENTS);
      }
    }
  }

  @Test
  void everyLineMovesItsSourcesClock() {
    Reading reading =
        Reading.of(
            """
            {"event":"other","time":"2027-01-04T10:00:05Z","source":"a","x":1,"y":"z"}
            {"event":"ping","time":"2027-01-04T10:00:01Z","source":"a","id":1,"extra":0}
            {"event":"pay","time":"2027-01-04T10:00:06Z","source":"a","id":2,"lost":true}
            {"event":"ping","time":"2027-01-04T10:00:00Z","after":"2027-01-04T10:00:01Z","id":3}
            {"event":"other","time":"2027-01-04T10:00:00Z","source":"","x":1.5}
            """);
    assertThat(reading.events())
        .containsExactly(
            " 2027-01-04T10:00:01.000000001Z ping(3)",
            " 2027-01-04T10:00:00Z ?",
            "a 2027-01-04T10:00:05Z ?",
            "a 2027-01-04T10:00:05Z ping(1)",
            "a 2027-01-04T10:00:06Z pay(2)");
    assertThat(reading.summary().firstBackwardsLine()).isEqualTo(2);
    assertThat(reading.summary().ignored().fields()).isEqualTo(1);
    assertThat(reading.summary().ignored().linesByType()).isEqualTo(Map.of("other", 2L));
    assertThat(reading.summary().ignored().guessedSchemas()).hasToString("[other(x: decimal)]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "id":42       | "id":123456789012345678901234567890 | 123456789012345678901234567890
          "id":42       | "id":"\\u0034\\u0032"     | (42
          "n":-7        | "n":-9223372036854775808  | -9223372036854775808
          "n":-7        | "n":1.2e3                 | 1200
          "price":12.50 | "price":999999999999.999999 | 999999999999.999999
          "price":12.50 | "price":"120.50"          | 120.5
          "n":-7        | "n":"-8"                  | -8
          "price":12.50 | "price":-1E-6             | -0.000001
          "price":12.50 | "price":0.100000000       | 0.1
          """)
  void valuesAreReadExactly(String usual, String given, String shown) {
    assertThat(Reading.of(JSON.replace(usual, given)).events().getFirst()).contains(shown + "|");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "id":42,      | "Id":42,                  | field 'id' is missing, but there is 'Id'
          "id":42       | "id":null                 | field 'id' is null
          "id":42       | "id":""                   | 1 to 512 bytes
          "id":42       | "id":4.0                  | a string or a whole number
          "id":42       | "id":[42]                 | is an array,
          "id":42       | "id":"\\ud800"            | half of a surrogate pair
          "id":42       | "id":42,"id":43           | field 'id' is given twice
          "id":42       | "id":042                  | not valid JSON
          "n":-7        | "n":"7 EUR"               | plain digits
          "n":-7        | "n":7.5                   | whole number
          "n":-7        | "n":9223372036854775808   | 64 bits
          "price":12.50 | "price":0.0000001         | 6 places
          "price":12.50 | "price":1e12              | under 10^12
          "ok":true     | "ok":1                    | true or false
          "ok":true     | "ok":true,"lost":"yes"    | field 'lost'
          "source":"a"  | "source":true             | a source is a string
          "event":"pay" | "event":7                 | field 'event'
          00Z           | 00                        | has no time zone
          z"}           | z"                        | not valid JSON
          z"}           | z"} x                     | expected a JSON object
          """)
  void errorsNameTheLineAndTheCause(String usual, String given, String cause) {
    byte[] text = (PING.repeat(40) + "\n" + JSON.replace(usual, given) + "?").getBytes(UTF_8);
    assertThatThrownBy(() -> Reading.of(text, TraceOptions.DEFAULT, 100, 4))
        .isInstanceOf(TraceException.class)
        .hasMessageStartingWith("line 42: ")
        .hasMessageContaining(cause);
  }

  @Test
  void errorsInTablesCountTheLinesInsideCells() {
    assertThatThrownBy(() -> Reading.of(CSV.replace(",3,", ",\"3,5\",")))
        .hasMessageStartingWith("line 5: field 'price' is \"3,5\"");
    assertThatThrownBy(() -> Reading.of(CSV.replace("FALSE,", "FALSE,a,b")))
        .hasMessageStartingWith("line 5: this row has more cells");
    assertThatThrownBy(() -> Reading.of("\nReport for May\n" + CSV))
        .hasMessageStartingWith("line 2: \"Report for May\" is neither");
  }

  @Test
  void whatFollowsAGzipMemberIsReadOrRefused() throws IOException {
    byte[] member = gzip(PING);
    for (byte[] rest : List.of(PING.getBytes(UTF_8), Arrays.copyOf(member, 6))) {
      byte[] joined =
          ByteBuffer.allocate(member.length + rest.length).put(member).put(rest).array();
      assertThatThrownBy(() -> Reading.of(joined, TraceOptions.DEFAULT, 999, 1))
          .hasMessageContaining("followed by other data");
    }
    byte[] both = ByteBuffer.allocate(2 * member.length).put(member).put(member).array();
    assertThat(Reading.of(both, TraceOptions.DEFAULT, 999, 1).events()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"event\":\"Geprüft\",\"time\":1800000000}\n",
        "event,time\nGeprüft,1800000000\n"
      })
  void aTypeInAnotherEncodingIsNotTakenForAnUndeclaredOne(String text) {
    assertThatThrownBy(() -> Reading.of(text.getBytes(ISO_8859_1), TraceOptions.DEFAULT, 999, 1))
        .hasMessageContaining("save the file as UTF-8");
  }

  @Test
  void damagedAndOversizedFilesAreRefused() throws IOException {
    byte[] zipped = gzip(PING.repeat(1000));
    byte[] cut = Arrays.copyOf(zipped, zipped.length - 9);
    assertThatThrownBy(() -> Reading.of(cut, TraceOptions.DEFAULT, 999, 2))
        .hasMessageContaining("cut short");
    assertThatThrownBy(() -> Reading.of("[" + PING + "," + PING))
        .hasMessageContaining("no closing");
    assertThatThrownBy(() -> Reading.of(JSON.getBytes(ISO_8859_1), TraceOptions.DEFAULT, 999, 1))
        .hasMessageStartingWith("line 2: field 'id'")
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> Reading.of(PING + "{\"a\":\"" + "x".repeat(9 << 20) + "\"}\n"))
        .hasMessage("line 2: this record is over the limit of 8 MiB");
    assertThatThrownBy(() -> Reading.of("{\"a\":" + "[".repeat(100_000)))
        .hasMessageContaining("nests up to 500");
  }

  @Test
  void optionsNameTheColumns() {
    TraceOptions options = new TraceOptions("kind", "at", "host", null, ZoneId.of("Asia/Tokyo"));
    byte[] table = "host,at,kind,id\nh1,2027-01-04 19:00:00,ping,k".getBytes(UTF_8);
    assertThat(Reading.of(table, options, 999, 1).events())
        .containsExactly("h1 2027-01-04T10:00:00Z ping(k)");
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream zip = new GZIPOutputStream(bytes)) {
      zip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
