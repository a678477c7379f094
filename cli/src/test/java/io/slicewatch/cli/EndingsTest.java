package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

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
        WebhookInbox chat = new WebhookInbox();
        WebhookInbox pager = new WebhookInbox();
        Chromium chromium = new Chromium()) {
      nodes = scratch.cluster().endpoints();
      Described api = new Described(nodes.getFirst());
      new ClusterClient(nodes, null).applyRules(Map.of("shop.rules", RULES), false, false);
      run("destinations", "add", "asking", "--webhook", asking.url(), "--endings").outIfOk();
      run("destinations", "add", "other", "--webhook", other.url()).outIfOk();
      assertThat(
              run("destinations", "add", "deaf", "--webhook", other.url(), "--severity", "page")
                  .outIfOk())
          .contains("will hear of nothing");
      addSlackAndPagerDuty(chat, pager);
      api.post(
          "/v1/events?on_arrival=true",
          event("paid", "o1") + event("paid", "o2") + event("paid", "o3"));
      Map<String, String> ids =
          eventually(() -> run("alerts", "--json", "--open").jsonIfOk(), open -> open.size() == 3)
              .stream()
              .collect(
                  Collectors.toMap(
                      each -> each.at("/binding/order").asString(),
                      each -> each.path("id").asString()));
      String acknowledged = String.valueOf(ids.get("o2"));
      Page page = chromium.newPage(1280, 860);
      page.navigate("http://" + nodes.getFirst() + "/#/alerts?verdict=open");
      PlaywrightAssertions.assertThat(page.locator("tbody tr")).hasCount(3);

      api.post("/v1/events?on_arrival=true", event("shipped", "o1"));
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
      assertThat(run("alerts", "--json", "--open").jsonIfOk())
          .extracting(each -> each.path("id").asString())
          .containsExactly(ids.get("o3"));
      assertThat(run("alerts", "--json").jsonIfOk())
          .noneMatch(each -> each.has("acknowledges") || each.toString().contains("resol"));
      assertThat(run("alerts", "--json", "--endings").jsonIfOk())
          .extracting(each -> each.path("verdict").asString())
          .containsOnlyOnce("resolution", "acknowledgement");
      assertThat(run("alerts", "--endings").outIfOk())
          .contains("RESOLUTION ships order=o1", "resolved by shipped", "ACKNOWLEDGEMENT", NOTE);

      assertThat(eventually(() -> chat.got("order=o3"), got -> got)).isTrue();
      Set<String> wanted =
          Set.of(
              "resolve " + ids.get("o1"),
              "acknowledge " + ids.get("o2"),
              "trigger " + ids.get("o3"));
      eventually(() -> actionsOf(pager), actions -> actions.containsAll(wanted));
      assertThat(actionsOf(pager)).doesNotContain("resolve " + ids.get("o3"));
    }
  }

  @Test
  void aViolationThatASilenceHeldBackPastItsResolutionIsResolvedAgain() throws Exception {
    try (ScratchCluster scratch =
            new ScratchCluster(2, LocalCluster.freePorts(2), "--source-wait=5s");
        WebhookInbox pager = new WebhookInbox()) {
      nodes = scratch.cluster().endpoints();
      Described api = new Described(nodes.getFirst());
      ClusterClient client = new ClusterClient(nodes, null);
      client.applyRules(Map.of("shop.rules", RULES), false, false);
      run("destinations", "add", "p", "--pagerduty", "k".repeat(32), "--pagerduty-url", pager.url())
          .outIfOk();
      String depot = "/v1/events?source=depot&incarnation=a&types=shipped&sequence=0";
      api.post(
          depot + "&promise=" + client.call("GET", "/v1/status", null).path("time").asString(), "");
      api.post("/v1/events?on_arrival=true", event("paid", "o1"));
      awaitVerdict(each -> each.path("suspect").asBoolean(false));
      api.post("/v1/events?on_arrival=true", event("shipped", "o1"));
      awaitVerdict(each -> each.path("verdict").asString().equals("resolution"));

      api.post(depot + "&close=true", "");

      String id =
          awaitVerdict(each -> each.path("verdict").asString().equals("violation"))
              .path("id")
              .asString();
      eventually(
          () -> actionsOf(pager).stream().filter(action -> action.endsWith(id)).toList(),
          actions ->
              actions.contains("trigger " + id) && actions.getLast().equals("resolve " + id));
    }
  }

  private JsonNode awaitVerdict(Predicate<JsonNode> wanted) {
    return eventually(
            () -> run("alerts", "--json", "--endings").jsonIfOk().stream().filter(wanted).toList(),
            found -> !found.isEmpty())
        .getFirst();
  }

  private void addSlackAndPagerDuty(WebhookInbox chat, WebhookInbox pager) {
    String key = "k".repeat(32);
    run("destinations", "add", "chat", "--slack", chat.url()).outIfOk();
    assertThat(
            run("destinations", "add", "p", "--pagerduty", "short", "--pagerduty-url", pager.url())
                .err())
        .contains("32 letters and digits");
    run("destinations", "add", "p", "--pagerduty", key, "--pagerduty-url", pager.url()).outIfOk();
    assertThat(run("destinations", "test", "p").outIfOk()).contains("has accepted a test");
    assertThat(pager.got(key)).isTrue();
    chat.judge = _ -> 410;
    Processes.Ended refused = run("destinations", "test", "chat");
    chat.judge = _ -> 200;
    assertThat(refused.status()).isEqualTo(CommandFailure.UNFINISHED);
    assertThat(refused.err() + run("destinations", "list", "--json").outIfOk())
        .contains("archived")
        .doesNotContain(key, "secret-path");
  }

  private static List<String> actionsOf(WebhookInbox pager) {
    return pager.letters.stream()
        .map(WebhookInbox.Letter::json)
        .map(event ->
            event.path("event_action").asString()
                + " "
                + event.path("dedup_key").asString().replaceFirst(".*-", ""))
        .toList();
  }

  private static String event(String type, String order) {
    return "{\"event\":\"%s\",\"order\":\"%s\"}\n".formatted(type, order);
  }

  private Processes.Ended run(String... words) {
    return Processes.at(nodes, words);
  }
}
