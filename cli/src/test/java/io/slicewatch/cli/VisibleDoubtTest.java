package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Chromium.shoot;
import static io.slicewatch.cli.Processes.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Gaps, suspects and withdrawals in commands, metrics and a phone's browser. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VisibleDoubtTest {
  private static final String RULES =
      """
      event ship(order: key) event deliver(order: key)
      event load(crate: key) event unload(crate: key)
      event close(account: key) event reopen(account: key) event use(account: key)
      event step(walk: key) event refund(order: key)
      rule delivered per order { expect ship followed by deliver within 1s }
      rule unloaded per crate { expect load followed by unload within 1s }
      rule stays_closed per account { expect no use after close until reopen }
      rule no_refund per order { state start { on refund fail "refunded" } }
      rule short_walk per walk {
        state start { on step -> one }
        state one { on step -> two }
        state two { on step -> three }
        state three { on step fail "too far" -> done }
      }
      """;

  private final int port = LocalCluster.freePorts(2);
  private final String node = "127.0.0.1:" + port;
  private final ClusterClient client = new ClusterClient(List.of(node), null);
  private LocalCluster cluster;
  private Described api;

  VisibleDoubtTest() throws IOException {}

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    cluster =
        new LocalCluster(
            new LocalCluster.Plan(folder, 2, port, null, null, List.of("--source-wait=2s")));
    cluster.start();
    client.applyRules(Map.of("test.rules", RULES), false, false);
    api = new Described(node);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aSilentSourceShowsInCommandsAndMetricsUntilItIsRetired() {
    String suspects = "slicewatch_verdicts_total{kind=\"suspect\",rule=\"delivered\"} ";
    assertThat(metrics()).contains(suspects + "0.0");
    String gap = fallSilent("van", "deliver");
    post(Map.of("event", "ship", "order", "o-1"));

    eventually(() -> api.get("/metrics").body(), text -> text.contains(suspects + "1.0"));
    assertThat(metrics()).contains("slicewatch_blind_rules 1.0", "slicewatch_gaps_open 1.0");
    assertThat(run("status")).contains("delivered is blind until van is back or retired");
    assertThat(run("gaps", "list")).containsPattern(gap + " +open +silent +van .* delivered");

    run("sources", "retire", "van");
    eventually(() -> api.get("/v1/status").json().path("blindness"), JsonNode::isEmpty);
    assertThat(run("gaps", "list")).containsPattern(gap + " +closed +silent +van .* 2 +delivered");
    assertThat(api.get("/v1/gaps").json().path("complete").asBoolean()).isTrue();
    assertThat(metrics())
        .contains(suspects + "1.0")
        .doesNotContain("slicewatch_blind_rules 1.0", "slicewatch_gaps_open 1.0");
  }

  @Test
  void theConsoleFollowsASuspectUntilItIsConfirmed() {
    try (Chromium chromium = new Chromium()) {
      String gap = fallSilent("crane", "unload");
      post(Map.of("event", "load", "crate", UUID.randomUUID().toString()));
      Page page = onAPhone(chromium, "cluster");
      assertThat(page.locator("tr:has-text('crane is back or retired') a")).hasText("unloaded");
      assertFits(page, "phone-cluster");
      page.locator("tr:has-text('crane is back or retired') a").click();
      assertThat(page.locator("tbody .pill")).hasText("suspect");
      assertThat(requireNonNull(page.locator("tbody .chip").boundingBox()).height).isLessThan(50);
      page.locator("tbody a").press("Enter");
      assertThat(page.getByText("A suspect is not a proven violation")).isVisible();
      assertThat(page.getByText("still open")).isVisible();
      assertFits(page, "phone-suspect");

      run("gaps", "dismiss", gap);
      assertThat(page.getByText("has ended since")).isVisible();
      assertThat(page.getByText("This suspect has been confirmed")).isVisible();
      assertThat(run("gaps", "list")).containsPattern(gap + " +dismissed");
      page.goBack();
      assertThat(page.locator("tbody .pill")).hasText(new String[] {"suspect", "gap ended"});
      page.navigate("http://" + node + "/#/rules");
      assertThat(page.locator("tbody tr")).hasCount(5);
      assertFits(page, "phone-rules");
    }
  }

  @Test
  void aWithdrawnViolationDoesNotSeemToStand() {
    try (Chromium chromium = new Chromium()) {
      post(Map.of("event", "close", "account", "a"));
      Instant closed = now();
      eventually(this::now, now -> now.isAfter(closed.plusMillis(400)));
      post(Map.of("event", "use", "account", "a"));
      Page page = onAPhone(chromium, "alerts?rule=stays_closed&verdict=violation");
      assertThat(page.locator("tbody .pill")).hasText("violation");

      api.post(
          "/v1/events?source=newcomer&incarnation=1&sequence=0",
          "{\"event\":\"reopen\",\"account\":\"a\",\"time\":\"" + closed.plusMillis(200) + "\"}");

      assertThat(page.locator("tbody .pill"))
          .hasText(new String[] {"withdrawal", "withdrawn violation"});
      assertFits(page, "phone-alerts");
      page.locator("tbody a").last().click();
      page.getByText("See the withdrawal").click();
      assertThat(page.getByText("This takes back a violation")).isVisible();
    }
  }

  @Test
  void refreshesKeepTheFocusAndTheSelection() {
    try (Chromium chromium = new Chromium()) {
      post(Map.of("event", "refund", "order", "first"));
      Page page = onAPhone(chromium, "alerts?rule=no_refund");
      Locator row = page.locator("tbody tr:has-text('first')");
      row.locator("bdi").first().selectText();
      post(Map.of("event", "refund", "order", "second"));
      assertThat(page.locator("tbody tr")).hasCount(2);
      assertThat(page.evaluate("getSelection().toString()")).isEqualTo("first");

      page.getByLabel("Live").focus();
      page.keyboard().press("Tab");
      post(Map.of("event", "refund", "order", "third"));
      assertThat(page.locator("tbody tr")).hasCount(3);
      assertThat(page.locator("tbody tr:has-text('second') a")).isFocused();

      page.locator("nav").getByText("Rules").press("Enter");
      Locator rule = page.locator("tbody tr:has-text('no_refund')");
      assertThat(rule.locator("[data-label=Matches]")).hasText("3");
      rule.locator("a").focus();
      post(Map.of("event", "refund", "order", "fourth"));
      assertThat(rule.locator("[data-label=Matches]")).hasText("4");
      assertThat(rule.locator("a")).isFocused();
    }
  }

  @Test
  void evidenceSaysWhereStepsAreLeftOutThoughTheFirstLoadFails() {
    api.post("/v1/events?on_arrival=true", "{\"event\":\"step\",\"walk\":\"w\"}\n".repeat(4));
    JsonNode verdict =
        eventually(() -> Processes.verdicts(client, "too far"), found -> !found.isEmpty())
            .getFirst();
    assertThat(run("alerts"))
        .containsPattern("steps left out +one -> two")
        .containsOnlyOnce("left out");

    try (Chromium chromium = new Chromium()) {
      Page page = chromium.newPage(390, 844);
      page.route("**/v1/**", route -> route.fulfill(new Route.FulfillOptions().setStatus(502)));
      page.navigate("http://" + node + "/#/alert?id=" + verdict.path("id").asString());
      assertThat(page.getByText("HTTP 502")).isVisible();
      page.unrouteAll();
      assertThat(page.getByText("Steps are left out")).containsText("from one to two");
      assertThat(page.locator(".timeline time").last())
          .containsText(verdict.path("time").asString().substring(0, 10));
      assertFits(page, "phone-alert");
    }
  }

  /** Returns the ID of the gap that a new source leaves. */
  private String fallSilent(String source, String type) {
    api.post(
        "/v1/events?source=%s&incarnation=%d&sequence=0&types=%s&promise=%s"
            .formatted(source, source.length(), type, now()),
        "");
    return eventually(
            () ->
                client
                    .status()
                    .path("sources")
                    .valueStream()
                    .filter(each -> each.path("name").asString().equals(source) && each.has("gap"))
                    .toList(),
            found -> !found.isEmpty())
        .getFirst()
        .path("gap")
        .asString();
  }

  private Page onAPhone(Chromium chromium, String address) {
    Page page = chromium.newPage(390, 844);
    page.navigate("http://" + node + "/#/" + address);
    return page;
  }

  private static void assertFits(Page page, String screenshot) {
    shoot(page, screenshot);
    assertThat(
            page.evaluate(
                "[...document.querySelectorAll('html, .scroll:has(table)')]"
                    + ".every((box) => box.scrollWidth <= box.clientWidth)"))
        .isEqualTo(true);
  }

  private Instant now() {
    return Instant.parse(client.status().path("time").asString());
  }

  private void post(Map<String, String> event) {
    client.call("POST", "/v1/events?on_arrival=true", event);
  }

  private String metrics() {
    return api.get("/metrics").body()
        + new Described(cluster.endpoints().getLast()).get("/metrics").body();
  }

  private String run(String... arguments) {
    return Processes.at(List.of(node), arguments).outIfOk();
  }
}
