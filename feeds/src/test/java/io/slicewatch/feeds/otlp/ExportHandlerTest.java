package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.Repeats.Seen;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExportHandlerTest {
  private static final String RECORD =
      """
      {"observedTimeUnixNano":"5","traceId":"5B8EFFF798038103D269B633813FC60C","later":1,
       "body":{"kvlistValue":{"values":[{"key":"n","value":{"intValue":"9007199254740993"}}]}},
       "attributes":[{"key":"event.name","value":{"stringValue":"paid"}}]}\
      """;
  private static final byte[] TWO_ALIKE =
      ("{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[" + RECORD + "," + RECORD + "]}]}]}")
          .getBytes(UTF_8);

  private final List<OtlpRecord> relayed = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  ExportHandlerTest() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        HttpServer.create(
            address,
            0,
            "/",
            new ExportHandler(
                "secret",
                () -> 9,
                new OpenExports(() -> 9, () -> 0),
                records -> {
                  relayed.addAll(records);
                  return Receipt.COUNTED;
                }));
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aLogRecordInJsonBecomesAnEvent() throws Exception {
    assertThat(post("logs", TWO_ALIKE, "Content-Type", "application/json; charset=utf-8"))
        .isEqualTo(200);

    assertThat(new String(relayed.getFirst().entry().value(), UTF_8).replace('"', '\''))
        .contains(
            "'@event':'paid'",
            "'@time':5",
            "'@body':{'n':9007199254740993}",
            "'trace':'5B8EFFF798038103D269B633813FC60C'");
  }

  @Test
  void aCapturedHeaderStaysAnArraySinceOnlyTheRulesSayHowItIsRead() throws Exception {
    String attribute = "{'key':'%s','value':{'arrayValue':{'values':[%s]}}}";
    String one = "{'stringValue':'o1'}";
    String attributes =
        String.join(
            ",",
            attribute.formatted("http.request.header.x-order", one),
            attribute.formatted("rpc.grpc.request.metadata.order", one + "," + one),
            attribute.formatted("http.response.header.via", one + ",{'stringValue':'o2'}"),
            attribute.formatted("amounts", "{'intValue':'5'}"));
    String span = "{'name':'pay','endTimeUnixNano':'5','attributes':[" + attributes + "]}";
    String body = "{'resourceSpans':[{'scopeSpans':[{'spans':[" + span + "]}]}]}";

    assertThat(post("traces", body.replace('\'', '"').getBytes(UTF_8), "Accept", "*/*"))
        .isEqualTo(200);

    assertThat(new String(relayed.getFirst().entry().value(), UTF_8).replace('"', '\''))
        .contains(
            "x-order':['o1']", "metadata.order':['o1','o1']", "via':['o1','o2']", "'amounts':[5]");
  }

  @Test
  void theRecordsOfARetryAreNeverNew() throws Exception {
    for (int i = 0; i < 2; i++) {
      assertThat(post("logs", TWO_ALIKE, "Accept", "*/*")).isEqualTo(200);
    }

    assertThat(seenBy(new Repeats(2))).containsExactly(Seen.NO, Seen.NO, Seen.YES, Seen.YES);
    assertThat(seenBy(new Repeats(1)))
        .containsExactly(Seen.NO, Seen.NO, Seen.PERHAPS, Seen.PERHAPS);
  }

  @Test
  void aWrongRequestIsRefusedAndGivesItsMemoryBack() throws Exception {
    ByteArrayOutputStream large = new ByteArrayOutputStream();
    try (OutputStream zip = new GZIPOutputStream(large)) {
      zip.write(new byte[17 << 20]);
    }

    assertThat(post("logs", TWO_ALIKE, "Authorization", "Bearer other")).isEqualTo(401);
    assertThat(post("metrics", TWO_ALIKE, "Accept", "*/*")).isEqualTo(404);
    assertThat(post("logs", TWO_ALIKE, "Content-Type", "text/plain")).isEqualTo(415);
    assertThat(post("logs", TWO_ALIKE, "Content-Type", "application/x-protobuf")).isEqualTo(400);
    for (int i = 0; i < 3; i++) {
      assertThat(post("logs", large.toByteArray(), "Content-Encoding", "gzip")).isEqualTo(413);
    }
    assertThat(relayed).isEmpty();
  }

  @Test
  void aRecordThatIsTwiceInOneRequestCountsOnce() throws IOException {
    String span = "{'name':'pay','spanId':'eee19b7ec3c1b174','endTimeUnixNano':'5'}";
    String spans = "{'resourceSpans':[{'scopeSpans':[{'spans':[" + span + "," + span + "]}]}]}";
    assertThat(new ExportReader(true, 9).spans(spans.replace('\'', '"').getBytes(UTF_8)))
        .hasSize(1);
    assertThat(new ExportReader(true, 9).logs(TWO_ALIKE).getLast().entry().value())
        .asString(UTF_8)
        .contains("may repeat");
  }

  @Test
  void anOddValueSpoilsOnlyItself() throws IOException {
    String deep =
        "{'kvlistValue':{'values':[{'key':'a','value':".repeat(200) + "{}" + "}]}}".repeat(200);
    for (String odd :
        List.of(
            "{'intValue':9223372036854776000}",
            "{'intValue':'18446744073709552000'}",
            "{'intValue':1e308}",
            "{'stringValue':'café'}",
            deep)) {
      String log =
          "{'timeUnixNano':'5','body':"
              + odd
              + ",'attributes':[{'key':'n','value':{'intValue':'7'}}]}";
      String logs = "{'resourceLogs':[{'scopeLogs':[{'logRecords':[" + log + "]}]}]}";
      assertThat(
              new ExportReader(true, 9)
                  .logs(logs.replace('\'', '"').getBytes(ISO_8859_1))
                  .getFirst()
                  .entry()
                  .value())
          .asString(UTF_8)
          .contains("\"n\":7", odd.equals(deep) ? "{\"a\":" : "\"@body\":[\"@unknown\"]");
    }
    LogsData.Builder logs = LogsData.newBuilder();
    logs.addResourceLogsBuilder()
        .addScopeLogsBuilder()
        .addLogRecordsBuilder()
        .setTimeUnixNano(5)
        .getBodyBuilder()
        .setStringValue("cafe");
    byte[] damaged =
        logs.build()
            .toByteString()
            .toString(ISO_8859_1)
            .replace("cafe", "café")
            .getBytes(ISO_8859_1);
    assertThat(new ExportReader(false, 9).logs(damaged).getFirst().entry().value())
        .asString(UTF_8)
        .contains("\"@body\":[\"@unknown\"]", "\"@time\":5");
  }

  private List<Seen> seenBy(Repeats repeats) {
    List<Seen> answers = new ArrayList<>();
    for (OtlpRecord record : relayed) {
      Repeats.Moment moment = new Repeats.Moment(record.timeNs(), 0);
      Seen seen = repeats.add(record.id(), answers.size(), moment);
      answers.add(seen == Seen.NO && repeats.mayHaveForgotten(moment) ? Seen.PERHAPS : seen);
    }
    return answers;
  }

  private int post(String signal, byte[] body, String header, String value) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/v1/" + signal))
            .header("Authorization", "Bearer secret")
            .header("Content-Type", "application/json")
            .setHeader(header, value)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
