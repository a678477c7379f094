package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Posts that a cluster of node processes refuses, or has had before. They count on arrival where
 * they can. Otherwise a stall would be a gap for their types, and hide the narrower one.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RefusedPostsTest {
  /** Each kind of refusal has a rule of its own, since some gaps have no keys. */
  private static final List<String> KINDS =
      List.of(
          "value",
          "mended",
          "syntax",
          "array",
          "parameter",
          "fast",
          "order",
          "huge",
          "key",
          "shared",
          "dropped",
          "escaped",
          "percent",
          "space",
          "head",
          "packed",
          "cut",
          "beat");

  private static final String RULE =
      """
      event NAME_order(id: key)
      event NAME_payment(id: key, amount: decimal)
      event NAME_audit(id: key)
      rule NAME per id {
        state start { on NAME_order -> open }
        state open  { on NAME_payment -> paid
                      on NAME_audit fail "unpaid" -> done }
        state paid  { on NAME_payment fail "paid twice"
                      on NAME_audit -> done }
      }
      """;

  private static final String ON_ARRIVAL = "/v1/events?on_arrival=true";

  /** These cases must know of every stall so far, and other cases' slow posts would go unseen. */
  private static final int BEFORE_UNTIMED_CALLS = Order.DEFAULT - 1;

  private static final String INEXACT = "0.30000000000000004";

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final List<String> endpoints = scratch.cluster().endpoints();
  private final ClusterClient client = new ClusterClient(endpoints, null);
  private final Described first = new Described(endpoints.get(0));
  private final Described second = new Described(endpoints.get(1));
  private final Stalls stalls;

  RefusedPostsTest() throws IOException {
    String rules =
        KINDS.stream()
            .map(kind -> RULE.replace("NAME", kind + "_rule"))
            .collect(Collectors.joining());
    Path file = Files.writeString(scratch.folder().resolve("all.rules"), rules);
    Processes.slicewatch("rules", "apply", file.toString(), "--cluster", endpoints.getFirst())
        .outIfOk();
    eventually(() -> second.get("/v1/rules").json().path("files").size(), files -> files == 1);
    stalls = new Stalls(endpoints, lines("beat", "audit", "x"));
  }

  @AfterAll
  void stop() {
    stalls.close();
    scratch.close();
  }

  @Test
  void aWrongValueIsNamedAndLeavesAGapForTheKeysOfItsPostAlone() {
    order("value");

    Described.Reply bad =
        second.post(ON_ARRIVAL, payment("value", "a", "1") + payment("value", "b", INEXACT));

    assertThat(bad.status()).isEqualTo(400);
    assertThat(bad.body()).contains("\"line\":2", "\"field\":\"amount\"");
    assertThat(audit("value")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unpaid");
  }

  /** The payment is dated after the audit, but its clock may be off by a minute. */
  @Test
  void aWrongParameterDoesNotCostTheStatedError() {
    order("fast");
    long aheadNs = second.get("/v1/time").json().path("time_ns").asLong() + 950_000_000;
    String paid = payment("fast", "a", "1,\"time\":" + aheadNs);

    assertThat(second.post("/v1/events?error_ms=60000&max_dely_ms=0", paid).status())
        .isEqualTo(400);

    assertThat(audit("fast")).contains("a unsure").doesNotContain("a unpaid");
  }

  @Test
  void aPostThatIsMendedIsNeverCountedTwice() {
    order("mended");

    second.post(ON_ARRIVAL, payment("mended", "a", "1") + payment("mended", "b", INEXACT));
    first.post(ON_ARRIVAL, payment("mended", "a", "1") + payment("mended", "b", "0.3"));

    assertThat(audit("mended"))
        .filteredOn(found -> !found.endsWith("unsure"))
        .containsExactly("c unpaid");
  }

  @Test
  void aLineThatIsNotJsonLeavesAGapForTheTypeThatItNames() {
    order("syntax");

    assertThat(second.post(ON_ARRIVAL, payment("syntax", "a", "1,")).status()).isEqualTo(400);

    assertThat(audit("syntax")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @Test
  void theKeysOfAnArrayAreReadToo() {
    order("array");

    String body = "[" + payment("array", "a", "true") + "," + payment("array", "b", "1") + "]";
    assertThat(second.post(ON_ARRIVAL, body).status()).isEqualTo(400);

    assertThat(audit("array")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unpaid");
  }

  @Test
  @Order(BEFORE_UNTIMED_CALLS)
  void aWrongParameterLeavesAGap() {
    order("parameter");

    Described.Reply bad =
        stalls.post(second, "/v1/events?sequence=3", payment("parameter", "a", "1"));

    assertThat(bad.status()).isEqualTo(400);
    assertOnlyTheFirstIsInDoubt("parameter");
  }

  /** Its gap is for every type that has been posted without times. */
  @Test
  @Order(Order.DEFAULT + 1)
  void numbersThatLeaveEventsOutLeaveAGapForThoseToo() {
    order("order");
    String path = "/v1/events?source=skipper&incarnation=a&sequence=";
    first.post(path + 0, payment("order", "other", "1"));

    Described.Reply skipping = second.post(path + 9, payment("order", "a", "1"));

    assertThat(skipping.status()).isEqualTo(409);
    assertThat(skipping.json().path("next_sequence").asInt()).isEqualTo(1);
    assertThat(audit("order")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @Test
  void aBodyThatIsTooLargeLeavesAGapForItsSourcesTypes() {
    order("huge");

    String path =
        "/v1/events?source=big&incarnation=a&sequence=0&close=true&types=huge_rule_payment";
    assertThat(second.post(path, payment("huge", "a", "1").repeat(100_000)).status())
        .isEqualTo(413);

    assertThat(audit("huge")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @Test
  void anIdempotencyKeyCountsOnceOnAnyNodeAndOnlyForItsOwnBody() {
    order("key");
    String[] key = {"Idempotency-Key", "k-1"};

    first.post(ON_ARRIVAL, payment("key", "a", "1"), key);
    Described.Reply again = second.post(ON_ARRIVAL, payment("key", "a", "1"), key);
    Described.Reply other = second.post(ON_ARRIVAL, payment("key", "b", "1"), key);

    assertThat(again.json().path("repeated").asInt()).isOne();
    assertThat(other.status()).isEqualTo(422);
    assertThat(audit("key")).containsExactlyInAnyOrder("b unsure", "c unpaid");
  }

  @Test
  void eachSourceHasItsOwnIdempotencyKeys() {
    order("shared");
    String[] key = {"Idempotency-Key", "k-2"};

    first.post(ON_ARRIVAL + "&source=one", payment("shared", "a", "1"), key);
    Described.Reply other =
        second.post(ON_ARRIVAL + "&source=two", payment("shared", "b", "1"), key);
    Described.Reply again =
        second.post(ON_ARRIVAL + "&source=one", payment("shared", "a", "1"), key);

    assertThat(other.status()).isEqualTo(200);
    assertThat(other.json().path("repeated").asInt()).isZero();
    assertThat(again.json().path("repeated").asInt()).isOne();
    assertThat(audit("shared")).containsExactly("c unpaid");
  }

  @Test
  void anEventWithoutKeysIsNotTakenToBeTheClientsNextOne() {
    order("dropped");
    String path = "/v1/events?source=dropper&incarnation=a&sequence=0";

    assertThat(first.post(path, payment("dropped", "", "1")).status()).isEqualTo(400);
    assertThat(first.post(path + "&on_arrival=true", payment("dropped", "other", "1")).status())
        .isEqualTo(200);

    assertThat(audit("dropped")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @Test
  void aTypeIsFoundThoughItIsSpeltWithEscapes() {
    order("escaped");

    String line = payment("escaped", "", "1").replace("_payment", "\\u005fpayment");
    assertThat(second.post(ON_ARRIVAL, line).status()).isEqualTo(400);

    assertThat(audit("escaped")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @ParameterizedTest
  @Order(BEFORE_UNTIMED_CALLS)
  @CsvSource({"percent, ?source=100%", "space, ?source=two words"})
  void aMalformedAddressLeavesAGap(String kind, String query) {
    order(kind);

    assertThat(postRaw(query, "", payment(kind, "a", "1"))).contains(" 400 ");

    assertOnlyTheFirstIsInDoubt(kind);
  }

  @Test
  void aHeadThatIsTooLargeLeavesAGapForItsSourcesTypes() {
    order("head");

    String query = "?source=wordy&incarnation=a&sequence=0&close=true&types=head_rule_payment";
    String baggage = "Baggage: " + "x".repeat(17_000) + "\r\n";
    assertThat(postRaw(query, baggage, payment("head", "a", "1"))).contains(" 400 ");

    assertThat(audit("head")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  @Test
  @Order(BEFORE_UNTIMED_CALLS)
  void aConnectionThatClosesWithinAHeadLeavesNoGap() throws IOException {
    // A gap for the types that are posted without times would now cover the payments.
    assertThat(stalls.post(first, "/v1/events", payment("cut", "other", "1")).status())
        .isEqualTo(200);
    order("cut");
    URI node = URI.create("http://" + endpoints.getFirst());
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      socket.getOutputStream().write("POST /v1/events HTTP/1.1\r\nHost: local".getBytes(UTF_8));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
    first.post(ON_ARRIVAL, payment("cut", "a", "1"));

    assertThat(audit("cut")).noneMatch(found -> found.startsWith("a "));
    assertTheOthersAreUnpaid("cut");
  }

  /** Its gap is for every type, so it comes last. */
  @Test
  @Order(Order.DEFAULT + 2)
  void aCompressedBodyLeavesAGapWhateverItsBytesLookLike() {
    order("packed");

    assertThat(second.post("/v1/events", "x-no-name", "Content-Encoding", "br").status())
        .isEqualTo(400);

    assertThat(audit("packed")).containsExactlyInAnyOrder("a unsure", "b unsure", "c unsure");
  }

  /** Sends what an HTTP client would not, and gives the first line of the final answer. */
  private String postRaw(String query, String headers, String body) {
    String request =
        "POST /v1/events%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(query, headers, body.length(), body);
    return stalls.untilTaken(
        () -> answerTo(request), line -> Integer.parseInt(line.split(" ", -1)[1]));
  }

  private String answerTo(String request) {
    URI node = URI.create("http://" + endpoints.getFirst());
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void order(String kind) {
    assertThat(first.post(ON_ARRIVAL, lines(kind, "order", "a", "b", "c")).status()).isEqualTo(200);
  }

  private void assertOnlyTheFirstIsInDoubt(String kind) {
    assertThat(audit(kind)).filteredOn(found -> found.startsWith("a ")).containsExactly("a unsure");
    assertTheOthersAreUnpaid(kind);
  }

  /** The type has been posted without times, so a stall adds a {@code delayed} gap for all keys. */
  private void assertTheOthersAreUnpaid(String kind) {
    List<JsonNode> verdicts = verdictsOf(kind);
    boolean mayBeDelayed = stalls.wereSeen();
    assertThat(verdicts)
        .filteredOn(verdict -> !Set.of("a", "other").contains(verdict.at("/binding/id").asString()))
        .allMatch(verdict ->
            describe(verdict).endsWith("unpaid")
                || (mayBeDelayed
                    && Set.copyOf(verdict.path("gaps").findValuesAsString("cause"))
                        .equals(Set.of("delayed"))))
        .map(verdict -> verdict.at("/binding/id").asString())
        .containsOnly("b", "c");
  }

  /** Audits the three orders, and gives what was found. */
  private List<String> audit(String kind) {
    assertThat(first.post(ON_ARRIVAL, lines(kind, "audit", "a", "b", "c")).status()).isEqualTo(200);
    Processes.awaitJudged(client, kind + "_rule");
    return verdictsOf(kind).stream().map(RefusedPostsTest::describe).distinct().toList();
  }

  private List<JsonNode> verdictsOf(String kind) {
    return verdicts(client, "\"rule\":\"" + kind + "_rule\"").stream()
        .filter(verdict -> verdict.path("binding").has("id"))
        .toList();
  }

  private static String describe(JsonNode verdict) {
    boolean sure = verdict.path("verdict").asString().equals("violation");
    return verdict.at("/binding/id").asString()
        + " "
        + (sure ? verdict.path("message").asString() : "unsure");
  }

  private static String lines(String kind, String event, String... ids) {
    return Stream.of(ids)
        .map(id -> "{\"event\":\"%s_rule_%s\",\"id\":\"%s\"}\n".formatted(kind, event, id))
        .collect(Collectors.joining());
  }

  private static String payment(String kind, String id, String amount) {
    return "{\"event\":\"%s_rule_payment\",\"id\":\"%s\",\"amount\":%s}\n"
        .formatted(kind, id, amount);
  }
}
