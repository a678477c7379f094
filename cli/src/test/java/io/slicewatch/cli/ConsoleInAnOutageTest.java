package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Chromium.shoot;
import static java.util.stream.Collectors.joining;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, while its cluster goes down and comes back. */
class ConsoleInAnOutageTest {
  private static final String RULES =
      """
      event open(door: key) event slam(door: key)
      rule gently per door { state start { on open -> ajar } state ajar { on slam fail "slammed" } }
      """;

  @TempDir Path folder;
  private final int port = LocalCluster.freePorts(3);
  private final String node = "127.0.0.1:" + port;

  @Test
  void itSaysWhatIsKnownAndMarksWhatIsNot() throws IOException {
    try (Chromium chromium = new Chromium();
        Children children = new Children(folder);
        LocalCluster cluster = LocalCluster.start(folder.resolve("data"), 3, port)) {
      Page page = chromium.newPage(1280, 1000);
      openDoors(page);

      cluster.processes().subList(1, 3).forEach(Children::kill);
      checkPartialTotals(page);

      Children.kill(cluster.processes().getFirst());
      restart(children, 0);
      checkANodeThatIsStarting(page);

      restart(children, 1);
      restart(children, 2);
      checkRecoveryWithoutAReload(page);
    }
  }

  private void openDoors(Page page) {
    new ClusterClient(List.of(node), null).applyRules(Map.of("doors.rules", RULES), false, false);
    String events =
        IntStream.range(0, 900)
            .mapToObj("{\"event\":\"open\",\"door\":\"d%d\"}\n"::formatted)
            .collect(joining());
    Assertions.assertThat(new Described(node).post("/v1/events?on_arrival=true", events).status())
        .isEqualTo(200);
    open(page, "cluster");
    assertThat(tile(page, "Live instances")).hasText("900");
    assertThat(page.getByText("Part of the cluster is left out")).isHidden();
  }

  private void checkPartialTotals(Page page) {
    Pattern marked = Pattern.compile("at least|not known");
    assertThat(tile(page, "Live instances")).hasText(marked);
    assertThat(page.locator("main .pill.good:text('accepting')")).hasCount(0);
    shoot(page, "partial-cluster");
    open(page, "rules");
    assertThat(page.locator("td[data-label=Instances]")).hasText(marked);
    assertThat(page.getByText("no source declares open")).isHidden();
    shoot(page, "partial-rules");
    Assertions.assertThat(Processes.slicewatch("status", "--cluster", node).outIfOk())
        .contains("These figures are partial");
  }

  private void checkANodeThatIsStarting(Page page) {
    assertThat(page.getByText("it may not know all the rules")).isVisible();
    assertThat(page.getByText("No rules yet")).isHidden();
    open(page, "cluster");
    assertThat(tile(page, "Live instances")).hasText("not known");
    shoot(page, "starting-cluster");
    for (String address : List.of("rule?name=gently", "lookup?rule=gently&key=door%3Dd7")) {
      open(page, address);
      assertThat(page.getByText("this node does not know the rules yet")).isVisible();
    }
    shoot(page, "starting-lookup");
  }

  private void checkRecoveryWithoutAReload(Page page) {
    assertThat(page.locator("main .pill")).hasText("ajar");
    assertThat(page.getByLabel("Rule")).hasValue("gently");
    open(page, "rules");
    assertThat(page.locator("td[data-label=Instances]")).hasText("900");
    assertThat(page.locator("main .pill")).hasText(new String[] {"no source declares slam"});
    shoot(page, "recovered-rules");
  }

  private void restart(Children children, int index) throws IOException {
    children.start(Processes.command("node", "--data", folder + "/data/node-" + index));
  }

  private static Locator tile(Page page, String label) {
    return page.locator(".tile:has-text('" + label + "') b");
  }

  private void open(Page page, String address) {
    page.navigate("http://" + node + "/#/" + address);
  }
}
