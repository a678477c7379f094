package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Posts as a log shipper makes them. It has no key, mends nothing, and retries after any error. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShippedPostsTest {
  private static final String RULE =
      """
      event NAME(id: key, amount: optional int)
      rule NAME per id { state start { on NAME fail "seen" } }
      """;
  private static final String ON_ARRIVAL = "/v1/events?on_arrival=true";
  private static final String BATCHED = "/v1/events?max_delay_ms=600000";

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  ShippedPostsTest() throws IOException {
    String rules =
        Stream.of("refund", "charge", "packed", "logged", "dated", "stalled")
            .map(name -> RULE.replace("NAME", name))
            .collect(Collectors.joining());
    client.applyRules(Map.of("all.rules", rules), true, false);
  }

  @AfterAll
  void stop() {
    http.close();
    scratch.close();
  }

  @Test
  void onlyAPostOfWhichNothingWasTakenGetsAnError() {
    String late = line("refund", "late", ",'time':'2020-01-01T00:00:00Z'");
    assertThat(api.post(BATCHED + "&types=refund", "").status()).isEqualTo(200);
    String held = line("refund", "held", ",'time':" + nowNs());

    Described.Reply partly = api.post(BATCHED, late + held);

    assertThat(partly.status()).isEqualTo(200);
    assertThat(partly.body()).contains("\"accepted\":1", "[{\"line\":1,\"reason\":\"late\"}]");
    assertThat(api.post(BATCHED, late).status()).isEqualTo(422);
    assertThat(api.post(BATCHED, late + held, "Idempotency-Key", "k").status()).isEqualTo(422);
  }

  @Test
  void aWrongEventOfABatchIsListedAndTheOthersAreTaken() {
    assertThat(api.post(BATCHED + "&types=charge", "").status()).isEqualTo(200);
    String time = ",'time':" + nowNs();
    String body = line("charge", "right", time) + line("charge", "wrong", time + ",'amount':'x'");

    Described.Reply reply = api.post(BATCHED, body);

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.body()).contains("\"accepted\":1", "\"line\":2", "\"field\":\"amount\"");
  }

  @Test
  void linesThatAreNoEventsCostTheOthersNothing() {
    String body = "[INFO] logged in\n" + line("logged", "a", "") + "{\"msg\":\"listening\"}\n";

    assertThat(api.post(ON_ARRIVAL, body).body()).contains("\"accepted\":3", "\"ignored\":2");

    assertThat(eventually(() -> verdicts(client, "\"logged\""), found -> !found.isEmpty()))
        .map(Processes::kindAndKey)
        .containsExactly("violation a");
  }

  @Test
  void anEventWithNoTimeIsNotStampedIfItsSenderMayHaveHeldIt() {
    Described.Reply reply = api.post(BATCHED, line("dated", "a", ",'date':" + nowNs()));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().path("field").asString()).isEqualTo("time");
  }

  /** A body that cannot be read is a gap for every type, so this comes after the verdicts. */
  @Test
  @Order(Order.DEFAULT + 1)
  void aCompressedBodyIsReadUpToTheSameLimit() throws Exception {
    byte[] zipped = packed("gzip", line("packed", "a", ""));

    assertThat(post("gzip", zipped).body()).contains("\"accepted\":1", "\"ignored\":0");
    assertThat(post("deflate", packed("deflate", line("packed", "b", ""))).statusCode())
        .isEqualTo(200);
    assertThat(post("gzip", packed("gzip", " ".repeat(5 << 20))).statusCode()).isEqualTo(413);
    assertThat(post("gzip", Arrays.copyOf(zipped, zipped.length - 5)).body()).contains("damaged");
    assertThat(post("zstd", new byte[] {40, -75, 47, -3, 0}).body()).contains("gzip or deflate");
  }

  /** One of the post's two copies is stopped, and may yet store it when it goes on. */
  @Test
  @Order(Order.DEFAULT + 2)
  void aPostThatMayYetBeTakenGetsNoError() throws Exception {
    String pid = Files.readString(scratch.folder().resolve("node-1/pid")).strip();
    Processes.run(new ProcessBuilder("kill", "-STOP", pid), "").outIfOk();
    int status;
    try {
      status = post("identity", line("stalled", "a", "").getBytes(UTF_8)).statusCode();
    } catch (IOException noAnswer) {
      status = 0;
    } finally {
      Processes.run(new ProcessBuilder("kill", "-CONT", pid), "").outIfOk();
    }

    String last = line("stalled", "last", "");
    eventually(() -> api.post(ON_ARRIVAL, last, "Idempotency-Key", "z").status(), it -> it == 200);
    List<String> found =
        eventually(
            () -> verdicts(client, "\"stalled\"").stream().map(Processes::kindAndKey).toList(),
            all -> all.contains("violation last"));
    assertThat(status == 0 || !found.contains("violation a")).as("%d, %s", status, found).isTrue();
  }

  /**
   * The node cannot tell whether the type has been declared since it last heard from the others.
   */
  @Test
  @Order(Order.DEFAULT + 3)
  void aNodeThatMayBeBehindOnTheRulesGivesNoFinalRefusal() throws Exception {
    String unknown = BATCHED + "&types=newest";
    eventually(() -> api.post(unknown, "").status(), it -> it == 400);
    String pid = Files.readString(scratch.folder().resolve("node-1/pid")).strip();
    Processes.run(new ProcessBuilder("kill", "-STOP", pid), "").outIfOk();
    try {
      assertThat(api.call("POST", unknown, "").status()).isEqualTo(503);
    } finally {
      Processes.run(new ProcessBuilder("kill", "-CONT", pid), "").outIfOk();
    }
  }

  private HttpResponse<String> post(String encoding, byte[] body)
      throws IOException, InterruptedException {
    HttpRequest post =
        HttpRequest.newBuilder(URI.create("http://" + endpoint + ON_ARRIVAL))
            .header("Content-Encoding", encoding)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return http.send(post, HttpResponse.BodyHandlers.ofString());
  }

  private static byte[] packed(String encoding, String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out =
        encoding.equals("gzip") ? new GZIPOutputStream(bytes) : new DeflaterOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private long nowNs() {
    return api.get("/v1/time").json().path("time_ns").asLong();
  }

  private static String line(String type, String id, String more) {
    return "{'event':'%s','id':'%s'%s}\n".formatted(type, id, more).replace('\'', '"');
  }
}
