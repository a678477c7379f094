package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Races, doubt, edited rules and receipts, for an old data folder to hold. */
final class StoredDoubts {
  static final String RULES =
      """
      event close(shop: key) event reopen(shop: key) event sell(shop: key)
      rule raced per shop { expect no sell after close until reopen }

      event freeze(user: key) event thaw(user: key) event pay(user: key, card: key)
      rule dropped per user, card { expect no pay after freeze until thaw }

      event lock(door: key) event unlock(door: key) event enter(door: key)
      rule silent per door { expect no enter after lock until unlock }

      event bill(order: key)
      rule billed per order { expect bill at most once }
      """;

  private static final String EDITED =
      """
      event ring(bell: key) event mute(bell: key)
      rule adjusted per bell { expect ring at most %d times else fail "%s" }
      rule changed per bell { expect no ring after mute for %s else fail "%s" }
      rule %s per bell { expect ring only after mute }
      """;

  private final ClusterClient client;
  private final String endpoint;

  StoredDoubts(ClusterClient client, String endpoint) {
    this.client = client;
    this.endpoint = endpoint;
  }

  /** Leaves what the checkpoints will hold. */
  void write() throws IOException, InterruptedException {
    apply(EDITED.formatted(5, "first limit", "36500d", "old text", "removed"));
    post("mute", "bell", "b1");
    post("ring", "bell", "b2");
    post("ring", "bell", "b2");
    apply(EDITED.formatted(2, "second limit", "36000d", "new text", "added"));

    post("close", "shop", "certain");
    Instant soon = now().plusMillis(700);
    for (String type : List.of("reopen", "close")) {
      String source = "source=%s&types=%s&incarnation=1&sequence=0".formatted(type, type);
      soon = soon.plusMillis(1);
      client.call(
          "POST",
          "/v1/events?error_ms=50&close=true&" + source,
          Map.of("event", type, "shop", "raced", "time", soon.toString()));
    }

    post("freeze", "user", "certain");
    post("freeze", "user", "dropped");
    post(Map.of("event", "thaw", "user", "dropped", "lost", true));

    writeSilence();
    bill("in a checkpoint");
  }

  /** Leaves an open gap, and a violation that it holds back. */
  void writeSilence() {
    post("lock", "door", "held back");
    post("lock", "door", "doubted");
    String silent = "source=porter&types=unlock&incarnation=1&sequence=0&promise=";
    client.call("POST", "/v1/events?" + silent + now().plusMillis(500), List.of());
    Instant promised = now().plusSeconds(1);
    eventually(this::now, promised::isBefore);
    post("enter", "door", "held back");
    awaitVerdicts("silent", "inconclusive held back");
  }

  /** Leaves what only the log will hold. */
  void writeTail() throws IOException, InterruptedException {
    bill("in the log");
  }

  void check() throws IOException, InterruptedException {
    for (String order : List.of("in a checkpoint", "in the log")) {
      assertThat(bill(order)).as(order).containsExactly(1, 1);
    }
    post("bill", "order", "keyed in the log");
    awaitVerdicts("billed", "violation keyed in the log");

    post("sell", "shop", "raced");
    post("sell", "shop", "certain");
    awaitVerdicts("raced", "inconclusive raced", "violation certain");

    post(Map.of("event", "pay", "user", "dropped", "card", "c"));
    post(Map.of("event", "pay", "user", "certain", "card", "c"));
    awaitVerdicts(
        "dropped", "inconclusive dropped", "inconclusive dropped,c", "violation certain,c");

    post("ring", "bell", "b1");
    post("ring", "bell", "b2");
    awaitVerdicts("adjusted", "violation b2");
    awaitVerdicts("changed", "violation b1");
    awaitVerdicts("added", "inconclusive b1", "inconclusive b2");
    assertThat(verdicts(client, "second limit")).hasSize(1);
    assertThat(verdicts(client, "\"old_text\":true")).hasSize(1);

    post("enter", "door", "doubted");
    awaitVerdicts("silent", "inconclusive held back", "inconclusive doubted");
    client.call("POST", "/v1/gaps/dismiss", Map.of("all", true));
    awaitVerdicts(
        "silent",
        "inconclusive held back",
        "inconclusive doubted",
        "violation held back",
        "violation doubted");
  }

  private void awaitVerdicts(String rule, String... expected) {
    assertThat(eventually(() -> verdictsOf(rule), found -> found.containsAll(List.of(expected))))
        .containsExactlyInAnyOrder(expected);
  }

  private List<String> verdictsOf(String rule) {
    return verdicts(client, "\"rule\":\"" + rule + "\"").stream()
        .filter(verdict -> !verdict.path("binding").isEmpty())
        .map(Processes::kindAndKey)
        .toList();
  }

  /** Makes a numbered and a keyed post, and gives how many events of each were repeats. */
  private List<Integer> bill(String order) throws IOException, InterruptedException {
    String name = order.replace(' ', '-');
    JsonNode numbered =
        client.call(
            "POST",
            "/v1/events?on_arrival=true&source=till&sequence=0&incarnation=" + name,
            Map.of("event", "bill", "order", "numbered " + order));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + endpoint + "/v1/events?on_arrival=true"))
            .header("Idempotency-Key", name)
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"event\":\"bill\",\"order\":\"keyed " + order + "\"}"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
      JsonNode keyed = JsonMapper.shared().readTree(answer.body());
      return List.of(numbered.path("repeated").asInt(), keyed.path("repeated").asInt());
    }
  }

  private void apply(String text) {
    client.applyRules(Map.of("edited.rules", text), false, false);
  }

  private Instant now() {
    return Instant.parse(client.status().path("time").asString());
  }

  private void post(String type, String field, String key) {
    post(Map.of("event", type, field, key));
  }

  private void post(Map<String, Object> event) {
    String source = "&source=desk&sequence=0&incarnation=" + System.nanoTime();
    client.call("POST", "/v1/events?on_arrival=true" + source, event);
  }
}
