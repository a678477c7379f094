package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.stream.Collectors.joining;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.node.ObjectNode;

/** The console in a real browser says what it does not know. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleDoubtTest extends ConsoleOnACluster {
  ConsoleDoubtTest() throws IOException {
    super("--source-wait=10m");
    String rules = Files.readString(Path.of("../examples/tallyfin.rules"));
    client.applyRules(Map.of("tallyfin.rules", rules), false, false);
  }

  @Test
  void lookUpFollowsAKeyAndSaysHowFarItIsJudgedAndWhetherItIsInDoubt() {
    open("lookup?rule=no_hold_on_closed_account&key=account%3Dfollowed");
    assertThat(page.getByText("The rule has been judged up to")).isVisible();
    assertThat(page.getByText("The rule has been judged up to"))
        .containsText(Pattern.compile("up to [-0-9]+ [:.0-9]+ UTC"));

    emit("{'event':'close','account':'followed'}");
    assertThat(page.locator("main .pill")).hasText("closed");

    emit("{'event':'reopen','account':'followed','lost':true}");
    assertThat(page.getByText("A gap may have changed this")).isVisible();

    open("rules?text=no_hold_on_closed_account");
    assertThat(page.getByText("some keys in doubt")).isVisible();
  }

  @Test
  void aSuspectShowsItsFailingLine() {
    emit("{'event':'hold','account':'a','hold':'short','amount':100}");
    emit("{'event':'release','hold':'short','lost':true}");
    emit("{'event':'capture','hold':'short','amount':500}");

    open("alerts?rule=capture_within_hold&verdict=suspect");
    page.getByLabel("Filter").fill("hold=short");
    page.waitForURL("**text=hold%3Dshort");
    page.locator("tbody a").click();

    assertThat(page.locator(".line.taken.bad")).containsText("captured more than was held");
  }

  @Test
  void aStepThatWasDroppedIsMarked() {
    emit("{'event':'close','account':'gone'}");
    emit("{'event':'hold','account':'gone','hold':'h','amount':1,'lost':true}");

    open("alerts?rule=no_hold_on_closed_account&verdict=suspect&text=gone");
    page.locator("tbody a").click();

    assertThat(page.locator(".timeline li:has(.pill:text('dropped')) b")).hasText("hold");
  }

  @Test
  void aViolationThatFollowsADropMarksThatStepAlone() {
    emit(
        """
        {'event':'close','account':'shut','lost':true}
        {'event':'hold','account':'shut','hold':'on-shut','amount':1}
        """);

    open("alerts?rule=no_hold_on_closed_account&verdict=violation&text=shut");
    page.locator("tbody a").click();

    assertThat(page.locator(".timeline b")).hasText(new String[] {"close", "hold"});
    assertThat(page.locator(".timeline li:has(.pill:text('dropped')) b")).hasText("close");
    assertThat(page.getByText("not known yet whether")).isHidden();
    Chromium.shoot(page, "dropped-step");

    page.route("**/v1/verdicts/search*", Route::abort);
    assertThat(page.getByText("not known yet whether this has since been withdrawn")).isVisible();
  }

  @Test
  void lookUpByOneOfTwoKeysFindsADropAndClaimsNoMoreThanItKnows() {
    emit("{'event':'hold','account':'half','hold':'half','amount':1,'lost':true}");
    String lookUp = "lookup?rule=holds_end_with_account&key=";

    open(lookUp + "hold%3Dhalf");
    assertThat(page.getByText("A gap may have changed this, for some account")).isVisible();
    open(lookUp + "account%3Dhalf");
    assertThat(page.getByText("A gap may have changed this, for some hold")).isVisible();
    Chromium.shoot(page, "one-of-two-keys");

    open(lookUp + "account%3Duntouched");
    assertThat(page.getByText("A gap may have changed this")).isHidden();
    assertThat(page.getByText("To tell for one, also give hold")).isVisible();
    assertThat(page.getByText("It has ended")).isHidden();
    open(lookUp + "account%3Duntouched&key=hold%3Duntouched");
    assertThat(page.getByText("It has ended, or had not begun")).isVisible();
  }

  @Test
  void aPageWhoseNodeHangsIsMarkedUntilItAnswersAgain() {
    open("alerts");
    assertThat(page.locator("#pulse")).not().hasText("Connecting");
    page.route("**/v1/**", Route::abort);
    assertThat(page.getByText("What is shown may be out of date")).isVisible();
    assertThat(page.getByText("This list may be out of date")).isVisible();

    page.getByLabel("Live").uncheck();
    page.unrouteAll();

    assertThat(page.getByText("What is shown may be out of date")).isHidden();
    assertThat(page.getByText("This list may be out of date")).isHidden();
  }

  @Test
  void goingBackFromAnAlertKeepsThePlaceAmongOlderRows() {
    emit("{'event':'close','account':'busy'}");
    emit(holdsOf("busy", 300));
    open("alerts?rule=no_hold_on_closed_account&text=busy");
    assertThat(page.locator("tbody tr")).hasCount(200);
    page.getByText("Older").click();
    assertThat(page.locator("tbody tr")).hasCount(300);
    page.getByLabel("Live").uncheck();

    page.locator("tbody a").nth(280).click();
    assertThat(page.locator(".timeline")).isVisible();
    page.goBack();

    assertThat(page.locator("tbody a").nth(280)).isInViewport();
  }

  /**
   * A silent source holds up the storm's rule, so the later alert is stored first. The other tests'
   * deadlines would be later than both.
   */
  @Test
  @Order(1)
  void anAlertThatPassedAStormIsListedAmongTheNewest() {
    String slow = "/v1/events?source=slow&incarnation=a&types=close&sequence=0";
    emit("{'event':'close','account':'stormy'}");
    String now = client.call("GET", "/v1/status", null).path("time").asString();
    new Described(node).post(slow + "&promise=" + now, "");
    emit("{'event':'hold','account':'stormy','hold':'again','amount':1}\n".repeat(2000));
    emit("{'event':'hold','account':'calm','hold':'after-the-storm','amount':1}");
    emit("{'event':'capture','hold':'after-the-storm','amount':2}");
    Locator passer = page.locator("tbody").getByText("after-the-storm");
    open("alerts");
    assertThat(passer).hasCount(1);

    new Described(node).post(slow + "&close=true", "");
    assertThat(page.locator("tbody tr")).hasCount(200);
    assertThat(passer).hasCount(1);

    page.reload();
    assertThat(page.locator("tbody tr")).hasCount(200);
    assertThat(passer).hasCount(1);

    page.getByText("Older").click();
    assertThat(page.locator("tbody tr")).hasCount(400);
    assertThat(passer).hasCount(1);
  }

  private static String holdsOf(String account, int count) {
    return IntStream.range(0, count)
        .mapToObj(n ->
            "{'event':'hold','account':'%1$s','hold':'%1$s-%2$d','amount':1}\n"
                .formatted(account, n))
        .collect(joining());
  }

  @Test
  void aWarningIsNotHealth() {
    answerStatus(status -> {
      status.putArray("warnings").add("the destination pager is failing");
      status.putArray("waits");
    });

    open("cluster");

    assertThat(page.locator("#pulse")).hasText("Warnings (1)");
  }

  @Test
  void aLaneThatAnswersAgainMakesNoRate() {
    AtomicInteger asked = new AtomicInteger();
    answerStatus(status -> {
      boolean isSilent = asked.incrementAndGet() % 2 == 1;
      status.put("accepted", isSilent ? 0 : 1_000_000).put("open_sources", isSilent ? 1 : 2);
      if (isSilent) {
        ((ObjectNode) status.path("lanes").path(0)).remove("accepted");
      }
    });

    open("cluster");
    assertThat(page.locator(".tile:has-text('Sources') b")).hasText("2");

    Assertions.assertThat(page.locator(".tile b").first().textContent()).isEqualTo("–");
  }

  private void answerStatus(Consumer<ObjectNode> change) {
    ObjectNode real = (ObjectNode) client.status();
    page.route(
        "**/v1/status*",
        route -> {
          ObjectNode status = real.deepCopy();
          change.accept(status);
          route.fulfill(new Route.FulfillOptions().setBody(status.toString()));
        });
  }
}
