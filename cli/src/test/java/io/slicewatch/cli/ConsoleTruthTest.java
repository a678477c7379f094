package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Processes.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the console says of suspensions, mutes and withdrawals, in a real browser. */
class ConsoleTruthTest extends ConsoleOnACluster {
  private static final String RULES =
      """
      event opened(id: key) event ring(id: key) event tick(id: key)
      event paid(id: key) event shipped(id: key)
      event lock(id: key) event unlock(id: key) event enter(id: key, n: int)
      rule watch per id { state start { on opened -> open } state open { after 1h -> done } }
      rule other per id { state start { on opened -> open } state open { after 2h -> done } }
      rule loud per id { state start { on ring fail "rang" } }
      rule busy per id { state start { on tick -> open } state open { after 1s -> done } }
      rule prepaid per id { expect shipped only after paid within 1h }
      event invited(id: key) event came(id: key)
      rule guests per id { expect came only after invited within 1h }
      rule locked per id {
        state start { on lock -> shut }
        state shut { on unlock -> done  on enter fail "entered"  after 1h -> done }
      }
      """;

  ConsoleTruthTest() throws IOException {
    String example = Files.readString(Path.of("../examples/tallyfin.rules"));
    client.applyRules(Map.of("tallyfin.rules", example, "more.rules", RULES), false, false);
  }

  @Test
  void aKeyOfASuspendedRuleIsNotCalledJudgedOrEnded() {
    emit("{'event':'opened','id':'a'}");
    post("/v1/rules/suspend", "{'rules':['watch']}", 200);

    open("lookup?rule=watch&key=id%3Da");

    assertThat(page.getByText("The rule is suspended, because an operator asked")).isVisible();
    assertThat(page.getByText(Pattern.compile("judged up to|It has ended"))).hasCount(0);
    var inspected = Processes.slicewatch("inspect", "watch", "id=a", "--cluster", node);
    Assertions.assertThat(inspected.err()).contains("is suspended").doesNotContain("judged");
  }

  @Test
  void aMuteShowsOnItsRuleWhileItLastsAndOnItsAlertsAfterwardsToo() {
    post("/v1/rules/mute", "{'rule':'loud','key':{'id':'quiet'},'for_ms':3600000}", 200);
    emit("{'event':'ring','id':'quiet'}\n{'event':'ring','id':'heard'}");
    Assertions.assertThat(api.get("/v1/rules/mutes").json().path("mutes")).hasSize(1);
    open("rules?text=loud");
    assertThat(page.getByText("some keys muted")).isVisible();
    eventually(() -> Processes.verdicts(client, "rang").size(), found -> found == 2);

    post("/v1/rules/mute", "{'rule':'loud','for_ms':3600000,'reason':'a drill'}", 200);
    assertThat(page.getByText(Pattern.compile("muted until [-0-9]+ [:.0-9]+ UTC"))).isVisible();
    open("rule?name=loud");
    assertThat(page.getByText("a drill")).isVisible();
    Chromium.shoot(page, "mutes");
    post("/v1/rules/unmute", "{'rule':'loud'}", 200);
    assertThat(page.getByText("muted")).hasCount(0);

    openAlert("loud&text=quiet");
    assertThat(page.getByText("A mute kept this from every destination")).isVisible();
    page.waitForResponse("**/v1/rules/mutes*", () -> openAlert("loud&text=heard"));
    page.waitForResponse("**/v1/rules/mutes*", () -> {});
    assertThat(page.getByText("A mute kept this")).hasCount(0);
  }

  @Test
  void anInvalidPostIsNotCalledLate() {
    emit("{'event':'lock','id':'a'}");
    post(
        "/v1/events?on_arrival=true",
        "{'event':'unlock','id':'a'}\n{'event':'enter','id':'b','n':'x'}",
        400);
    emit("{'event':'enter','id':'a','n':1}");

    openAlert("locked&verdict=suspect&text=id%3Da");

    assertThat(page.locator("td[data-label=Cause]")).hasText("dropped");
    assertThat(page.getByText("as late")).hasCount(0);
  }

  @Test
  void trendsLeaveOutAViolationOnceItIsWithdrawn() {
    emit("{'event':'shipped','id':'early'}\n{'event':'shipped','id':'unpaid'}");
    var found = eventually(() -> Processes.verdicts(client, "prepaid"), all -> all.size() == 2);
    Instant paid = Instant.parse(found.getFirst().path("time").asString()).minusMillis(1);
    open("rule?name=prepaid");
    page.getByLabel("Time shown").selectOption("5");
    assertThat(page.getByLabel("Violations: 2 in all")).isVisible();

    post(
        "/v1/events?source=bank&incarnation=1&sequence=0&types=paid&error_ms=0&close=true&promise="
            + paid,
        "{'event':'paid','id':'early','time':'" + paid + "'}",
        422);

    assertThat(page.getByLabel("Violations: 1 in all")).isVisible();
  }

  @Test
  void aWithdrawalIsNotCalledMutedSinceItIsSentAllTheSame() {
    post("/v1/rules/mute", "{'rule':'guests','for_ms':3600000}", 200);
    emit("{'event':'came','id':'a'}");
    var found = eventually(() -> Processes.verdicts(client, "guests"), all -> !all.isEmpty());
    Instant invited = Instant.parse(found.getFirst().path("time").asString()).minusMillis(1);
    post(
        "/v1/events?source=host&incarnation=1&sequence=0&types=invited&error_ms=0&close=true&promise="
            + invited,
        "{'event':'invited','id':'a','time':'" + invited + "'}",
        422);
    String withdraws = "\"withdraws\":" + found.getFirst().path("id");
    String id =
        eventually(() -> Processes.verdicts(client, withdraws), all -> !all.isEmpty())
            .getFirst()
            .path("id")
            .asString();
    post("/v1/rules/unmute", "{'rule':'guests'}", 200);

    page.waitForResponse("**/v1/rules/mutes*", () -> open("alert?from=0&id=" + id));
    page.waitForResponse("**/v1/rules/mutes*", () -> {});

    assertThat(page.getByText("A mute kept this")).hasCount(0);
  }

  @Test
  void theSuspensionOfOneRuleCostsAnotherNoSample() {
    eventually(this::points, points -> points.findValue("events_per_second") != null);
    int known = points().size();
    post("/v1/rules/suspend", "{'rules':['other']}", 200);
    emit("{'event':'tick','id':'a'}");
    eventually(() -> Processes.verdicts(client, "\"other\"").size(), found -> found > 0);
    int before = points().size();

    JsonNode points = eventually(this::points, all -> all.size() > before + 1);

    Assertions.assertThat(points.valueStream().skip(known))
        .allMatch(point ->
            point.has("events_per_second") || !point.has("lag_ms") || followsAHole(points, point));
  }

  /** A node that answers too slowly leaves a sample unknown, and so the next one's rate. */
  private static boolean followsAHole(JsonNode points, JsonNode point) {
    return !points.path(points.valueStream().toList().indexOf(point) - 1).has("lag_ms");
  }

  private JsonNode points() {
    return api.get("/v1/trends?rule=busy").json().path("points");
  }

  @Test
  void theExamplesAlertHasBothAmounts() {
    emit("{'event':'hold','account':'a','hold':'h','amount':1200}");
    emit("{'event':'capture','hold':'h','amount':1500}");

    openAlert("capture_within_hold");

    assertThat(page.locator(".timeline li").last().locator(".chip"))
        .containsText(new String[] {"1500", "1200"});
  }

  @Test
  void theAxisOfADayHasDates() {
    open("rule?name=busy");
    page.getByLabel("Time shown").selectOption("1440");

    assertThat(page.locator(".trend time").first())
        .hasText(Pattern.compile("\\d\\d-\\d\\d \\d\\d:"));
    Chromium.shoot(page, "a-day");
  }

  @Test
  void onAPhoneALongLabelWraps() {
    page.setViewportSize(375, 700);
    open("rules?text=busy");

    Object wrapping =
        page.locator("td[data-label='Steps a second']")
            .evaluate("cell => getComputedStyle(cell, '::before').whiteSpace");

    Chromium.shoot(page, "phone");
    Assertions.assertThat(wrapping).isEqualTo("normal");
  }

  @Test
  void aLookUpKeepsTheFocus() {
    open("lookup?rule=busy");
    page.getByPlaceholder("id").fill("none");
    page.keyboard().press("Enter");

    assertThat(page.getByText("No live instance has these keys")).isVisible();
    page.keyboard().type("!");
    assertThat(page.getByPlaceholder("id")).hasValue("none!");
  }

  @Test
  void alertsSaysWhenNoRuleHasTheName() {
    var unknown = Processes.slicewatch("alerts", "--rule", "bussy", "--cluster", node);
    var known = Processes.slicewatch("alerts", "--rule", "busy", "--cluster", node);

    Assertions.assertThat(unknown.err()).contains("no rule in force is named bussy");
    Assertions.assertThat(known.err()).doesNotContain("no rule");
  }

  private void openAlert(String filter) {
    open("alerts?rule=" + filter);
    page.locator(".verdicts tbody a").first().click();
  }
}
