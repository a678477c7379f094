package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows the page on teams word for word, and then tries the limits of the cluster that it made.
 */
class TeamsTest {
  private static final Pattern BLOCK =
      Pattern.compile("(?s)(?:Save this as `([^`]+)`:\n\n```\\w*|```console)\n(.*?)```");
  private static final EventType CAPTURE = EventType.named("capture").key("hold");
  private static final String SWIPES =
      "event swipe(card: key) rule quiet per card { state start { on swipe fail \"swiped\" } }";

  @TempDir Path folder;
  private final int port = LocalCluster.freePorts(4);
  private final Map<String, String> exported = new HashMap<>();
  private final List<Process> running = new ArrayList<>();

  @AfterEach
  void stop() {
    running.forEach(Process::destroy);
    running.forEach(process -> process.onExit().join());
  }

  @Test
  @Timeout(300)
  void twoTeamsShareASecuredClusterThroughTheLossOfItsLeader() throws IOException {
    followThePage();
    assertThat(apply("cards", "more.rules", SWIPES).toString())
        .contains("cards.quiet")
        .doesNotContain("ledger");
    aTeamChangesOnlyItsOwn();
    aTokenEmitsOnlyItsTypes();

    int leader = client("cards").status().findValue("leader").asInt();
    long pid =
        Long.parseLong(Files.readString(folder.resolve("data/node-" + leader + "/pid")).strip());
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();

    mutesAndDestinationsStillHold();
    alertsAreFiltered();
    aWrongLineOfAnotherTypeIsNotCalledAGap();
    aBackupHoldsTheTeams();
  }

  /** A token can put only its own types in doubt, so such a line is refused as a right one is. */
  private void aWrongLineOfAnotherTypeIsNotCalledAGap() {
    List<Map<String, String>> lines =
        List.of(Map.of("event", "capture", "hold", "h9"), Map.of("event", "swipe"));
    assertThatThrownBy(() -> client("service").call("POST", "/v1/events?max_delay_ms=0", lines))
        .hasMessageContaining("and not swipe");
  }

  private void aTeamChangesOnlyItsOwn() {
    assertRefused("rules remove @ledger/main.rules", "does not belong to team cards");
    assertRefused("rules suspend ledger.sound", "does not belong to team cards");
    assertRefused("rules mute ledger.sound --for 1h", "does not belong to team cards");
    assertRefused("rules rollback 0 --team ledger", "this token is for team cards");
    assertRefused("teams set cards --quota rules=9", "needs a token for admin");
    assertRefused("ledger", "destinations remove cards.pager", "does not belong");
    assertRefused("rules mute sound --key card=c1 --for 1h", "has no parameter 'card'");
    assertRefused("secrets/admin", "teams remove cards", "first");
    assertThatThrownBy(() ->
            apply("cards", "third.rules", "rule third per hold { state s { on hold fail \"x\" } }"))
        .hasMessageContaining("quota of rules");
    assertThat(shell("slicewatch rules apply cards/main.rules --prune --dry-run").outIfOk())
        .contains("@cards/more.rules is removed")
        .doesNotContain("ledger");
    assertThat(shell("slicewatch rules show --events").outIfOk())
        .contains("event hold(")
        .doesNotContain("swipe");
    assertThat(shell("slicewatch rules show sound --change 3").outIfOk()).contains("> 50 ");
    assertThat(shell("slicewatch rules diff --since 3").outIfOk())
        .contains("+event swipe", "> 50 ");
  }

  private void aTokenEmitsOnlyItsTypes() {
    assertThatThrownBy(() -> post(Map.of("event", "swipe", "card", "c1")))
        .hasMessageContaining("and not swipe");
    assertThatThrownBy(() -> post(Map.of("event", "swipe"))).hasMessageContaining("card");
    Emitter refused = emitter("refused", EventType.named("swipe").key("card"), Duration.ZERO);
    eventually(
        () -> String.valueOf(refused.stats().problem()),
        problem -> problem.contains("and not swipe"));
    try (Emitter allowed = emitter("allowed", CAPTURE, Processes.PATIENCE)) {
      allowed.event(CAPTURE).set("hold", "h1").emit();
      assertThat(allowed.flush(Processes.PATIENCE)).isEqualTo(Delivery.ACCEPTED);
    }
    refused.close(Duration.ZERO);
  }

  private void mutesAndDestinationsStillHold() {
    client("ledger")
        .applyRules(
            Map.of("all.rules", "rule any per hold { state s { on hold fail \"seen\" } }"),
            true,
            false);
    post(Map.of("event", "hold", "hold", "h2", "amount", 9000));
    post(Map.of("event", "hold", "hold", "h3", "amount", 9000));
    assertThat(eventually(this::pages, pages -> pages.contains("h3"))).doesNotContain("h2");
    assertThat(shell("slicewatch rules list").outIfOk())
        .contains("hold=h2", "cards-oncall", "a test card");

    shell("slicewatch rules unmute sound").outIfOk();
    post(Map.of("event", "hold", "hold", "h2", "amount", 9000));
    assertThat(eventually(this::pages, pages -> pages.contains("h2"))).doesNotContain("ledger");
  }

  private void alertsAreFiltered() {
    List<JsonNode> all = alerts("--team cards");
    assertThat(all)
        .map(Processes::kindAndKey)
        .containsExactly("violation h1", "violation h2", "violation h3", "violation h2");
    String third = all.get(2).path("time").asString();
    assertThat(alerts("--team cards --since " + third)).isEqualTo(all.subList(2, 4));
    assertThat(alerts("--team cards --rule sound --since 1h --until " + third))
        .isEqualTo(all.subList(0, 3));
    assertThat(shell("slicewatch rules export " + all.getFirst().path("id").asString()).err())
        .isEmpty();
    if (!Processes.isInstalled("chromium")) {
      return;
    }
    try (Chromium chromium = new Chromium()) {
      Page page = chromium.newPage(1280, 800);
      page.navigate("https://127.0.0.1:" + livePort());
      page.getByLabel("Token")
          .fill(ClusterClient.readCredentials(folder.resolve("cards.credentials")).token());
      page.keyboard().press("Enter");
      page.getByLabel("Team").selectOption("cards");
      page.getByLabel("Verdict").selectOption("violation");
      PlaywrightAssertions.assertThat(page.locator(".verdicts tr.link")).hasCount(4);
      Chromium.shoot(page, "teams");
      page.getByLabel("Until").fill("2020-01-01T00:00");
      PlaywrightAssertions.assertThat(page.getByText("No stored verdict matches")).isVisible();
    }
  }

  private void aBackupHoldsTheTeams() throws IOException {
    shell("slicewatch backup saved.json --credentials secrets/admin.credentials").outIfOk();
    stop();
    try (ScratchCluster fresh = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      Described node = new Described(fresh.cluster().endpoints().getFirst());
      assertThat(
              node.call("PUT", "/v1/backup", Files.readString(folder.resolve("saved.json")))
                  .status())
          .isEqualTo(200);
      JsonNode cards = node.get("/v1/teams").json().path("teams").path(0);
      assertThat(cards.path("quotas").path("instances").asLong()).isEqualTo(1_000_000);
      assertThat(cards.path("used").path("destinations").asLong()).isEqualTo(1);
      assertThat(cards.path("events").toString()).isEqualTo("[\"swipe\"]");
      assertThat(
              node.post("/v1/rules/mute?team=cards", "{\"rule\":\"quiet\",\"for_ms\":60000}")
                  .status())
          .isEqualTo(200);
      assertThat(node.get("/v1/rules/list?team=cards").json().path("rules")).hasSize(2);
      assertThat(node.get("/v1/rules/history?team=cards").json().path("changes")).hasSize(1);
      assertThat(node.get("/v1/rules?team=cards&change=0").json().path("files")).isEmpty();
    }
  }

  private void followThePage() throws IOException {
    String page =
        Pattern.compile("\\b740([0-3])\\b")
            .matcher(Files.readString(Path.of("../docs/teams.md")))
            .replaceAll(found -> Integer.toString(port + Integer.parseInt(found.group(1))));
    for (Matcher block = BLOCK.matcher(page); block.find(); ) {
      if (block.group(1) != null) {
        Path file = folder.resolve(block.group(1));
        Files.createDirectories(file.getParent());
        Files.writeString(file, block.group(2));
        continue;
      }
      for (String step : Pattern.compile("(?m)^\\$ ").split(block.group(2), -1)) {
        if (!step.isEmpty()) {
          follow(step.substring(0, step.indexOf('\n')), step.substring(step.indexOf('\n') + 1));
        }
      }
    }
  }

  private void follow(String command, String expected) throws IOException {
    if (command.startsWith("export ")) {
      String[] parts = command.substring("export ".length()).split("=", 2);
      exported.put(parts[0], parts[1]);
    } else if (command.endsWith(" &")) {
      running.add(inShell("exec " + command.replace(" &", "")).start());
    } else if (command.startsWith("slicewatch up ")) {
      running.add(inShell(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
      assertThat(running.getLast().inputReader(UTF_8).readLine()).startsWith("ready");
    } else {
      String output =
          eventually(
              () -> shell(command).outIfOk(), out -> !out.isEmpty() || !command.startsWith("cat "));
      assertThat(steady(output)).as(command).isEqualTo(steady(expected));
    }
  }

  private static String steady(String output) {
    return output
        .replaceAll("\\d{4}-[-\\d]+T[:.\\d]+Z|\\p{XDigit}{16}|whsec_\\S+", "_")
        .replaceAll(" +", " ");
  }

  private ProcessBuilder inShell(String command) {
    ProcessBuilder builder = Processes.commandAsTyped().directory(folder.toFile());
    String program = builder.command().stream().collect(Collectors.joining("' '", "'", "'"));
    builder.environment().putAll(exported);
    builder.environment().put("no_proxy", "*");
    return builder.command("sh", "-c", "slicewatch() { exec " + program + " \"$@\"; }; " + command);
  }

  private Processes.Ended shell(String command) {
    return Processes.run(inShell(command), "");
  }

  private void assertRefused(String words, String why) {
    assertRefused("cards", words, why);
  }

  private void assertRefused(String holder, String words, String why) {
    String[] args =
        Stream.concat(
                Stream.of(words.split(" ", -1)),
                Stream.of(
                    "--cluster=" + endpoints().getFirst(),
                    "--credentials=" + folder.resolve(holder + ".credentials")))
            .toArray(String[]::new);
    StringWriter errors = new StringWriter();
    int status = Main.commandLine(args).setErr(new PrintWriter(errors)).execute(args);
    assertThat(errors.toString()).contains(why);
    assertThat(status).isEqualTo(CommandFailure.BAD_INPUT);
  }

  private String pages() {
    return shell("cat pages.log").outIfOk();
  }

  /** Leaves out only the reports of the gap that the lost node is if it had the first post. */
  private List<JsonNode> alerts(String options) {
    return shell("slicewatch alerts --json " + options)
        .outIfOk()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .filter(verdict ->
            !verdict.path("binding").isEmpty()
                || !verdict.at("/gaps/0/cause").asString().equals("delayed"))
        .sorted(Comparator.comparing(verdict -> Instant.parse(verdict.path("time").asString())))
        .toList();
  }

  private List<String> endpoints() {
    return IntStream.range(port, port + 3).mapToObj(each -> "127.0.0.1:" + each).toList();
  }

  private int livePort() {
    return client("cards").isReady(endpoints().getFirst()) ? port : port + 1;
  }

  private ClusterClient client(String holder) {
    return new ClusterClient(endpoints(), folder.resolve(holder + ".credentials"));
  }

  private JsonNode apply(String team, String file, String text) {
    return client(team).applyRules(Map.of(file, text), false, false);
  }

  private void post(Map<String, Object> event) {
    client("service").call("POST", "/v1/events?on_arrival=true", event);
  }

  private Emitter emitter(String name, EventType type, Duration wait) {
    return Emitter.builder(name)
        .cluster(String.join(",", endpoints()))
        .credentials(folder.resolve("service.credentials"))
        .spoolDirectory(folder.resolve("spools"))
        .closeOnExit(false)
        .connectWait(wait)
        .declare(type)
        .connect();
  }
}
