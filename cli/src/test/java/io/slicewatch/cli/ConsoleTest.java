package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Chromium.shoot;
import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * The console in a real browser, on a cluster of real processes. Screenshots go to {@code target}.
 */
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final int STORM = 60_000;
  private static final String POST = "/v1/events?on_arrival=true";
  private static final String EVENTS =
      """
      {"event":"hold","source":"auth-17","account":"acct_81","hold":"hold-3012","amount":1200}
      {"event":"capture","source":"payments-3","hold":"hold-3012","amount":1200}
      {"event":"release","source":"payments-8","hold":"hold-3012"}
      {"event":"close","source":"accounts-1","account":"%1$s"}
      {"event":"hold","source":"auth-4","account":"%1$s","hold":"hold-7","amount":50}
      {"event":"release","source":"payments-8","hold":"hold-7"}
      """
          .formatted(MARKUP);

  @Test
  void showsAlertsRulesInstancesAndHealth() throws IOException {
    try (Chromium chromium = new Chromium();
        ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      String node = scratch.cluster().endpoints().getFirst();
      String rules =
          Files.readString(Path.of("../examples/tallyfin.rules"))
              + "event typo(id: key) rule idle per id { state start { on typo fail \"x\" } }";
      new ClusterClient(List.of(node), null).applyRules(Map.of("test.rules", rules), false, false);
      Page page = chromium.newPage(1280, 860);
      List<String> faults = new ArrayList<>();
      page.onPageError(faults::add);
      page.onRequest(request ->
          faults.addAll(
              request.url().startsWith("http://" + node) ? List.of() : List.of(request.url())));

      page.navigate("http://" + node);
      assertThat(page.getByText("No verdicts here")).isVisible();
      Assertions.assertThat(new Described(node).post(POST, EVENTS).status()).isEqualTo(200);
      checkAlerts(page);
      checkRulesAndLookUp(page);
      checkAStormAndAHungNode(page, scratch);

      scratch.cluster().processes().getLast().destroyForcibly();
      page.locator("nav").getByText("Cluster").click();
      assertThat(page.getByText("2 of 3")).isVisible();
      assertThat(page.getByText("slicewatch node drain 2")).isVisible();
      shoot(page, "cluster");
      Assertions.assertThat(faults).isEmpty();
    }
  }

  private static void checkAlerts(Page page) {
    assertThat(page.locator("tbody tr")).hasCount(2);
    assertThat(page.getByText(MARKUP)).isVisible();
    assertThat(page.locator("main img")).hasCount(0);
    shoot(page, "alerts");
    page.getByLabel("Filter").fill("hold=hold-301");
    assertThat(page.getByText("No stored verdict matches")).isVisible();
    page.getByLabel("Filter").fill("hold=hold-3012");
    assertThat(page.locator("tbody tr")).hasCount(1);
    page.getByLabel("Filter").fill("hold=hold-3012 account=other");
    assertThat(page.getByText("No stored verdict matches")).isVisible();
    page.getByLabel("Filter").fill("d-3012");
    assertThat(page.locator("tbody tr")).hasCount(1);
    page.locator("tbody a").click();
    page.reload();
    assertThat(page.locator(".timeline b")).hasText(new String[] {"hold", "capture", "release"});
    assertThat(page.locator(".line.taken")).hasCount(3);
    assertThat(page.locator(".line.taken.bad")).containsText("released after capture");
    shoot(page, "alert");
  }

  private static void checkRulesAndLookUp(Page page) {
    page.locator("nav").getByText("Rules").click();
    assertThat(page.locator("tr:has-text('no match since its shards started') a")).hasText("idle");
    assertThat(page.getByText("some keys in doubt")).hasCount(0);
    shoot(page, "rules");
    page.getByText("no_hold_on_closed_account").click();
    page.getByLabel("Time shown").selectOption("5");
    assertThat(page.getByLabel("Violations: 1 in all").locator("rect")).hasCount(1);
    assertThat(page.getByLabel("Suspects: 0 in all").locator("rect")).hasCount(0);
    assertThat(page.getByLabel("Lag: last")).isVisible();
    assertThat(page.getByLabel("Events a second: last")).isVisible();
    shoot(page, "rule");
    page.goBack();
    assertThat(page.getByText("no_hold_on_closed_account")).isFocused();
    page.keyboard().press("Enter");
    page.route("**/v1/instances*", call -> call.abort());
    page.getByText("Look up a key").click();
    page.getByPlaceholder("account").fill("first");
    page.getByText("Find").click();
    assertThat(page.locator("main .notice.bad")).containsText("not answering");
    page.getByPlaceholder("account").fill("second");
    page.unroute("**/v1/instances*");
    assertThat(page.getByText("No live instance has these keys")).isVisible();
    assertThat(page.getByPlaceholder("account")).hasValue("second");
    page.getByLabel("account", new Page.GetByLabelOptions().setExact(true)).fill(MARKUP);
    page.getByText("Find").click();
    assertThat(page.locator("main .pill")).hasText("closed");
    shoot(page, "lookup");
  }

  private static void checkAStormAndAHungNode(Page page, ScratchCluster scratch) {
    String node = scratch.cluster().endpoints().getFirst();
    ClusterClient client = new ClusterClient(List.of(node), null);
    Described api = new Described(node);
    for (int post = 0; post < STORM / 10_000; post++) {
      String typos =
          IntStream.range(post * 10_000, (post + 1) * 10_000)
              .mapToObj("{\"event\":\"typo\",\"id\":\"storm-%d-\"}\n"::formatted)
              .collect(Collectors.joining());
      eventually(() -> api.post(POST, typos).status(), status -> status == 200);
    }
    eventually(() -> verdicts(client, "storm-").size(), stored -> stored == STORM);
    api.post(POST, "{\"event\":\"typo\",\"id\":\"the-newest\"}");
    eventually(() -> verdicts(client, "the-newest").size(), stored -> stored == 1);
    // Each of these adds an entry that holds no verdict to the log, as a restart does.
    IntStream.range(0, 250).forEach(_ -> client.verdicts(ClusterClient.END, 0));

    page.navigate("http://" + node + "/#/alerts");
    page.reload();
    assertThat(page.locator("tbody tr").first()).containsText("the-newest");
    page.getByText("Older").click();
    assertThat(page.locator("tbody tr")).hasCount(400);
    Assertions.assertThat(page.locator("tbody .chip").allTextContents()).doesNotHaveDuplicates();
    for (String key : List.of("storm-31234-", "hold-3012")) {
      page.getByLabel("Filter").fill(key);
      assertThat(page.locator("tbody .chip")).containsText(new String[] {key});
      assertThat(page.locator("tbody tr")).hasCount(1);
    }
    page.locator("tbody a").click();
    assertThat(page.locator(".timeline b")).hasCount(3);
    page.goBack();
    assertThat(page.getByLabel("Filter")).hasValue("hold-3012");

    page.route("**/v1/**", _ -> {});
    assertThat(page.locator("#pulse")).hasText("This node is not answering");
    page.unrouteAll();
    assertThat(page.locator("#pulse")).not().hasText("This node is not answering");
  }
}
