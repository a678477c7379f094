package io.slicewatch.cli;

import static io.opentelemetry.api.common.AttributeKey.longKey;
import static io.opentelemetry.api.common.AttributeKey.stringKey;
import static io.slicewatch.cli.Processes.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.exporter.otlp.http.logs.OtlpHttpLogRecordExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.logs.export.BatchLogRecordProcessor;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** OpenTelemetry's SDK, the otlp command and nodes. Each test has types of its own. */
@Timeout(240)
@SuppressWarnings("NullAway.Init")
class OtlpTest {
  private static final String SAMPLED_RULES =
      """
      event charge from "POST /charge"(order: key from "order.id")
      event receipt(order: key from "order.id")
      rule sampled_once per order { expect charge at most once in any 1h }
      rule sampled_receipt per order { expect charge followed by receipt within 1s }
      event elsewhere(order: key from "order.id")
      rule sampled_never per order { state start { on elsewhere fail "taken from a span" } }
      """;
  private static final String RULES =
      """
      event hold(hold: key) event capture(hold: key)
      rule numbered per hold { expect hold followed by capture within 1s }
      """;

  @TempDir static Path folder;
  private static Children children;
  private static LocalCluster cluster;
  private static ClusterClient client;
  private static int port;

  @BeforeAll
  static void start() throws IOException {
    children = new Children(folder);
    port = LocalCluster.freePorts(5);
    cluster = LocalCluster.start(folder.resolve("data"), 3, port + 2);
    client = new ClusterClient(cluster.endpoints(), null);
    client.applyRules(Map.of("rules", RULES), false, false);
  }

  @AfterAll
  static void stop() {
    children.close();
    cluster.close();
  }

  @Test
  void withoutNumbersOnlyWhatNoMissingEventCouldAvertIsAViolation() throws Exception {
    String[] options = {"--types=charge,receipt", "--port=" + port};
    Process receiver = receiver(options);
    client.applyRules(Map.of("newer-than-the-gap", SAMPLED_RULES), true, false);
    String unlisted =
        chargeAsJson("unlisted").replace("POST /charge", "elsewhere").replace("eee19", "fff19");
    assertThat(answerTo(unlisted)).contains("--types lacks elsewhere");

    String retried = chargeAsJson("retried");
    post(retried);
    post(retried);
    Children.kill(receiver);
    var _ = receiver(options);
    post(retried);

    String trace = "";
    OtlpHttpSpanExporter exporter =
        OtlpHttpSpanExporter.builder()
            .setEndpoint(url(port, "traces"))
            .setCompression("gzip")
            .build();
    try (SdkTracerProvider spans =
        SdkTracerProvider.builder()
            .addSpanProcessor(BatchSpanProcessor.builder(exporter).build())
            .build()) {
      for (int i = 0; i < 2; i++) {
        Span span =
            spans.get("shop").spanBuilder("POST /charge").setAttribute("order.id", 42).startSpan();
        trace = span.getSpanContext().getTraceId();
        span.end();
      }
    }

    List<JsonNode> verdicts =
        eventually(
            () -> Processes.verdicts(client, "\"sampled_"),
            all ->
                brief(all)
                    .containsAll(
                        List.of("violation 42", "inconclusive 42", "inconclusive retried")));
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.path("verdict").asString().equals("violation"))
        .singleElement()
        .asString()
        .contains("sampled_once", trace);
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.has("suspect"))
        .allSatisfy(suspect ->
            assertThat(suspect.toString()).contains("sampled_receipt", "\"cause\":\"sampled\""));
  }

  @Test
  void withNumbersATimeoutIsAViolationUnlessARecordIsMissing() throws Exception {
    String[] options = {
      "--types=hold,capture", "--port=" + (port + 1), "--numbered", "--name=counted"
    };
    Process receiver = receiver(options);
    AtomicLong sequence = new AtomicLong();
    OtlpHttpLogRecordExporter exporter =
        OtlpHttpLogRecordExporter.builder()
            .setEndpoint(url(port + 1, "logs"))
            .setTimeout(Processes.PATIENCE)
            .build();
    try (SdkLoggerProvider logs =
        SdkLoggerProvider.builder()
            .addLogRecordProcessor((_, record) ->
                record
                    .setAttribute(stringKey("slicewatch.source"), "bank-1")
                    .setAttribute(longKey("slicewatch.sequence"), sequence.getAndIncrement()))
            .addLogRecordProcessor(BatchLogRecordProcessor.builder(exporter).build())
            .build()) {
      emit(logs, "good", "hold", "capture");
      emit(logs, "before", "hold");
      long node = Long.parseLong(Files.readString(folder.resolve("data/node-0/pid")).strip());
      ProcessHandle.of(node).orElseThrow().destroyForcibly();
      Children.kill(receiver);
      receiver = receiver(options);
      emit(logs, "after", "hold");
      Thread.sleep(Duration.ofMillis(2500));
      emit(logs, "dropped", "hold");
      sequence.incrementAndGet();
      emit(logs, "", "slicewatch.close");
    }

    List<String> verdicts =
        eventually(() -> brief(Processes.verdicts(client, "\"numbered\"")), all -> all.size() >= 4);
    assertThat(verdicts)
        .containsExactlyInAnyOrder(
            "violation before", "violation after", "inconclusive ", "inconclusive dropped");
    assertThat(children.outputOf(receiver)).contains("records 5 to 5 of bank-1 have not arrived");
  }

  /** Emits events that are too far apart to race, and waits until they are accepted. */
  private static void emit(SdkLoggerProvider logs, String hold, String... types)
      throws InterruptedException {
    Instant time = Instant.now();
    for (String type : types) {
      logs.get("bank")
          .logRecordBuilder()
          .setEventName(type)
          .setTimestamp(time)
          .setAttribute("hold", hold)
          .emit();
      time = time.plusMillis(200);
      Thread.sleep(200);
    }
    assertThat(logs.forceFlush().join(90, SECONDS).isSuccess()).isTrue();
  }

  private static String chargeAsJson(String order) {
    return """
    {"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"POST /charge","kind":2,
      "traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174","endTimeUnixNano":"%d000000",
      "attributes":[{"key":"order.id","value":{"stringValue":"%s"}}]}]}]}]}
    """
        .formatted(System.currentTimeMillis(), order);
  }

  private static void post(String json) throws IOException, InterruptedException {
    assertThat(answerTo(json)).isEqualTo("{}");
  }

  private static String answerTo(String json) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url(port, "traces")))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(json))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static String url(int port, String signal) {
    return "http://127.0.0.1:" + port + "/v1/" + signal;
  }

  private static Process receiver(String... options) throws IOException {
    ProcessBuilder command =
        Processes.command(
            "otlp", "--max-delay=15s", "--cluster=" + String.join(",", cluster.endpoints()));
    command.command().addAll(List.of(options));
    Process receiver = children.start(command);
    children.awaitOutput(receiver, "ready");
    return receiver;
  }

  private static List<String> brief(List<JsonNode> verdicts) {
    return verdicts.stream().map(Processes::kindAndKey).toList();
  }
}
