package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three violations, of which one is resolved and one acknowledged, for an old folder to hold. */
final class StoredEndings {
  static final String RULES =
      """
      event lent(book: key from "path" like "/lend/{}")
      event returned(book: key from "books[0].id")
      rule loans per book {
        expect lent followed by returned within 1s, open until returned for 36500d
      }
      """;

  private final String endpoint;
  private final ClusterClient client;

  StoredEndings(String endpoint) {
    this.endpoint = endpoint;
    this.client = new ClusterClient(List.of(endpoint), null);
  }

  void write() {
    for (String book : List.of("resolved", "acknowledged", "overdue")) {
      post(Map.of("event", "lent", "path", "/lend/" + book));
    }
    JsonNode violation =
        eventually(() -> list("open"), open -> open.size() == 3).stream()
            .filter(each -> each.at("/binding/book").asString().equals("acknowledged"))
            .findFirst()
            .orElseThrow();
    client.call(
        "POST",
        "/v1/verdicts/acknowledge",
        Map.of("ids", List.of(violation.path("id").asString()), "note", "rang them"));
    giveBack("resolved");
    eventually(() -> list("open"), open -> open.size() == 1);
  }

  void check() {
    assertThat(list("open")).map(Processes::kindAndKey).containsExactly("violation overdue");
    assertThat(list("endings"))
        .map(Processes::kindAndKey)
        .contains("acknowledgement acknowledged", "resolution resolved")
        .hasSize(5);

    giveBack("overdue");
    eventually(() -> list("open"), List::isEmpty);
  }

  private List<JsonNode> list(String flag) {
    return Processes.slicewatch(
            "alerts", "--rule=loans", "--json", "--" + flag, "--cluster=" + endpoint)
        .outIfOk()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .filter(verdict -> verdict.at("/binding/book").isString())
        .toList();
  }

  private void giveBack(String book) {
    post(Map.of("event", "returned", "books", List.of(Map.of("id", book))));
  }

  private void post(Map<String, Object> event) {
    client.call("POST", "/v1/events?on_arrival=true", event);
  }
}
