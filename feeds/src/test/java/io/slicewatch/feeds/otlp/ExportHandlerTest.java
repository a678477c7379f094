package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.feeds.otlp.SeenRecords.Seen;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
            new ExportHandler("secret", () -> 9, new OpenExports(() -> 9), relayed::addAll));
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
  void likeRecordsOfOneRequestAreTwoAndThoseOfItsRetryAreNeverNew() throws Exception {
    for (int i = 0; i < 2; i++) {
      assertThat(post("logs", TWO_ALIKE, "Accept", "*/*")).isEqualTo(200);
    }

    assertThat(seenBy(new SeenRecords(2, 0))).containsExactly(Seen.NO, Seen.NO, Seen.YES, Seen.YES);
    assertThat(seenBy(new SeenRecords(1, 0)))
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

  private List<Seen> seenBy(SeenRecords seen) {
    return relayed.stream().map(record -> seen.add(record.id(), record.timeNs())).toList();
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
