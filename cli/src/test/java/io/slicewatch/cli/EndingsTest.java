package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Violations that a rule resolves or a person acknowledges, as each kind of reader sees them. */
class EndingsTest {
  private static final String RULES =
      """
      event paid(order: key) event shipped(order: key)
      rule ships per order { expect paid followed by shipped within 1s, open until shipped for 1d }
      """;
  private static final String NOTE = "sent <b>again</b>";

  private List<String> nodes = List.of();

  @Test
  void onlyReadersThatAskSeeEndings() throws Exception {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3));
        WebhookInbox asking = new WebhookInbox();
        WebhookInbox other = new WebhookInbox();
        Chromium chromium = new Chromium()) {
      nodes = scratch.cluster().endpoints();
      Described api = new Described(nodes.getFirst());
      new ClusterClient(nodes, null).applyRules(Map.of("shop.rules", RULES), false, false);
      run("destinations", "add", "asking", "--webhook", asking.url(), "--endings").outIfOk();
      run("destinations", "add", "other", "--webhook", other.url()).outIfOk();
      api.post("/v1/events", event("paid", "o1") + event("paid", "o2") + event("paid", "o3"));
      Map<String, String> ids =
          eventually(() -> alerts("--open"), open -> open.size() == 3).stream()
              .collect(
                  Collectors.toMap(
                      each -> each.at("/binding/order").asString(),
                      each -> each.path("id").asString()));
      String acknowledged = String.valueOf(ids.get("o2"));
      Page page = chromium.newPage(1280, 860);
      page.navigate("http://" + nodes.getFirst() + "/#/alerts?verdict=open");
      PlaywrightAssertions.assertThat(page.locator("tbody tr")).hasCount(3);

      api.post("/v1/events", event("shipped", "o1"));
      assertThat(run("alerts", "ack", acknowledged, "0".repeat(32)).err()).contains("nothing was");
      assertThat(run("alerts", "ack", acknowledged, "--note", NOTE).outIfOk())
          .contains("1 violation");
      PlaywrightAssertions.assertThat(page.locator("tbody tr")).hasCount(1);
      PlaywrightAssertions.assertThat(page.locator("tbody .chip")).hasText("ordero3");
      page.navigate("http://" + nodes.getFirst() + "/#/alert?id=" + acknowledged);
      PlaywrightAssertions.assertThat(page.getByText(NOTE)).isVisible();
      eventually(() -> asking.count("endings"), count -> count == 2);
      eventually(() -> other.count("violations"), count -> count == 3);
      assertThat(other.count("endings")).isZero();

      scratch.cluster().processes().getFirst().destroyForcibly().waitFor();
      eventually(
          () -> run("alerts", "ack", acknowledged, "--note", NOTE).status(), status -> status == 0);
      assertThat(alerts("--open"))
          .extracting(each -> each.path("id").asString())
          .containsExactly(ids.get("o3"));
      assertThat(alerts())
          .noneMatch(each -> each.has("acknowledges") || each.toString().contains("resol"));
      assertThat(alerts("--endings"))
          .extracting(each -> each.path("verdict").asString())
          .containsOnlyOnce("resolution", "acknowledgement");
      assertThat(run("alerts", "--endings").outIfOk())
          .contains("RESOLUTION ships order=o1", "resolved by shipped", "ACKNOWLEDGEMENT", NOTE);
    }
  }

  private static String event(String type, String order) {
    return "{\"event\":\"%s\",\"order\":\"%s\"}\n".formatted(type, order);
  }

  private List<JsonNode> alerts(String... options) {
    return run(Stream.concat(Stream.of("alerts", "--json"), Stream.of(options))
            .toArray(String[]::new))
        .outIfOk()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .toList();
  }

  private Processes.Ended run(String... words) {
    return Processes.slicewatch(
        Stream.concat(Stream.of(words), Stream.of("--cluster", String.join(",", nodes)))
            .toArray(String[]::new));
  }
}
