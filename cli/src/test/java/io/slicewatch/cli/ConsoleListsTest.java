package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Processes.eventually;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** What the console and {@code inspect} say of endings and of long lists. */
class ConsoleListsTest extends ConsoleOnACluster {
  private static final String RULES =
      """
      event fault(pump: key) event mend(pump: key) event leak(pipe: key)
      rule pumps per pump { state s { on fault fail "stopped"  on mend resolve } }
      rule pipes per pipe { state s { on leak fail "wet" } }
      event spill(tank: key)
      rule tanks per tank { state s { on spill fail "spilt" } }
      event lent(reader: key, book: key, n: int) event back(book: key) event lost(book: key)
      rule loans per reader, book { expect lent followed by back within 1h }
      rule edited per book { expect lent followed by back within 1h }
      rule resting per book { expect lost at most once in any 1h }
      rule fines per book { var t: int = 0  state start { on lent set t = n -> s }
                            state s { on lent set t = t * n  after 1h fail "late" -> done } }
      """;

  ConsoleListsTest() throws IOException {
    client.applyRules(Map.of("all.rules", RULES), false, false);
    emit(250, "{'event':'lent','reader':'ann','book':'b%d','n':4000000000}");
    eventually(() -> inspect("loans", "--all", "--json").size(), count -> count == 250);
  }

  @Test
  void theLastRowOfAFullListOfOpenViolationsGoesWhenItEnds() {
    emit(300, "{'event':'leak','pipe':'p%d'}");
    eventually(() -> Processes.verdicts(client, "wet").size(), count -> count == 300);
    page.waitForResponse("**/search*later_than*", () -> open("alerts?rule=pipes&verdict=open"));
    assertThat(page.locator("tbody tr")).hasCount(200);
    String id = requireNonNull(page.locator("tbody tr").last().getAttribute("data-key"));

    Processes.at(nodes, "alerts", "ack", id).outIfOk();

    assertThat(page.locator("tr[data-key='" + id + "']")).hasCount(0);
  }

  @Test
  void aFewDigitsAreNotSoughtInIds() {
    emit("{'event':'spill','tank':'t'}");
    var found = eventually(() -> Processes.verdicts(client, "spilt"), all -> all.size() == 1);
    String id = found.getFirst().path("id").asString();
    String search = "/v1/verdicts/search?rule=tanks&text=";

    Assertions.assertThat(api.get(search + id.substring(9, 13)).body()).doesNotContain(id);
    Assertions.assertThat(api.get(search + id.substring(9, 17)).body()).contains(id);
  }

  @Test
  void aViolationShowsEachOfItsEndings() {
    emit(2, "{'event':'fault','pump':'w%d'}");
    open("alerts?rule=pumps&text=pump+w1");
    page.locator("tbody a").click();
    String printed = requireNonNull(page.locator(".notice code").textContent());
    String command = printed.replaceFirst("^slicewatch ", "").replaceFirst(" --note.*", "");
    Assertions.assertThat(command).contains("--cluster " + nodes.getFirst());
    for (String note : List.of("seen", "first line\nsecond line")) {
      Processes.slicewatch((command.replace(' ', '|') + "|--note|" + note).split("\\|", -1))
          .outIfOk();
      assertThat(page.locator(".notice bdi").last()).hasText(note);
    }
    emit(1, "{'event':'mend','pump':'w1'}");
    Locator endings = page.getByText(Pattern.compile("^Acknowledged|was resolved by mend"));
    assertThat(endings).hasCount(3);
    page.reload();
    assertThat(endings).hasCount(3);

    open("alerts?rule=pumps");
    assertThat(page.locator("tbody tr")).hasCount(2);
    assertThat(page.locator("tr:has(.pill:text-is('ended')) .chip")).hasText("pumpw1");
    emit(1, "{'event':'mend','pump':'w0'}");
    assertThat(page.locator(".pill:text-is('ended')")).hasCount(2);

    open("alerts?verdict=resolution,acknowledgement&text=second+line");
    page.locator("tbody a").click();
    Assertions.assertThat(page.locator(".notice bdi").innerText()).contains("line\nsecond");
    assertThat(page.getByText("No step is on record")).hasCount(0);
    page.getByText("See the violation").click();
    assertThat(page.locator("tbody .pill").first()).hasText("violation");
  }

  @Test
  void aLongListOfInstancesKeepsItsTimeAndItsPlace() {
    open("instances?rule=loans");
    Locator asOf = page.locator("footer time").first();
    String first = requireNonNull(asOf.getAttribute("datetime"));
    eventually(
        () -> api.get("/v1/instances?rule=loans&limit=1").json().path("as_of").asString(),
        now -> !now.equals(first));
    page.getByText("Show more").click();
    assertThat(page.locator("tbody tr")).hasCount(200);
    assertThat(asOf).hasAttribute("datetime", first);

    page.locator("tbody a").nth(180).click();
    assertThat(page.locator(".timeline")).isVisible();
    page.goBack();
    assertThat(page.locator("tbody a").nth(180)).isInViewport();

    page.route("**/v1/instances*", Route::abort);
    page.getByText("Show more").click();
    assertThat(page.locator("main .notice.bad")).isInViewport();
  }

  @Test
  void aFilterOfInstancesKeepsTheFocus() {
    open("instances?rule=loans");
    assertThat(page.locator("tbody tr")).hasCount(100);

    page.getByLabel("Age").press("End");

    assertThat(page.getByText("No live instance is in that state")).isVisible();
    assertThat(page.getByLabel("Age")).isFocused();
  }

  @Test
  void theNarrowestPhoneDoesNotScrollSideways() {
    page.setViewportSize(320, 700);
    open("instances?rule=loans");
    assertThat(page.locator("tbody tr")).hasCount(100);

    Assertions.assertThat(page.evaluate("document.documentElement.scrollWidth")).isEqualTo(320);
  }

  @Test
  void aSuspendedRuleIsNotSaidToHaveNoMatches() {
    api.post("/v1/rules/suspend", "{\"rules\":[\"resting\"]}");
    open("rules?text=resting");

    assertThat(page.getByText("suspended:")).isVisible();
    assertThat(page.locator("td[data-label=Matches]")).hasText("–");
    assertThat(page.getByText("no match since")).hasCount(0);
  }

  @Test
  void inspectTellsOldAndStoppedInstancesApartAndListsAllOfAKey() {
    String rule = "rule edited per book { expect lent followed by back";
    client.applyRules(Map.of("all.rules", RULES.replace(rule, rule + " or lost")), false, false);
    emit(1, "{'event':'lent','reader':'ann','book':'b0','n':4000000000}");

    eventually(
        () -> inspect("fines", "--all"),
        rows -> rows.stream().anyMatch(row -> row.matches(".*book=b0 .*stopped by an overflow.*")));
    Assertions.assertThat(inspect("edited", "--all"))
        .filteredOn(row -> row.contains("book=b1 "))
        .singleElement()
        .asString()
        .contains("old text");
    Assertions.assertThat(inspect("loans", "reader=ann", "--all", "--json")).hasSize(250);
  }

  private List<String> inspect(String... words) {
    String[] all = ("inspect " + String.join(" ", words)).split(" ", -1);
    return Processes.at(nodes, all).outIfOk().lines().toList();
  }

  private void emit(int count, String line) {
    emit(
        IntStream.range(0, count)
            .mapToObj(number -> line.replace("%d", "" + number) + "\n")
            .collect(Collectors.joining()));
  }
}
