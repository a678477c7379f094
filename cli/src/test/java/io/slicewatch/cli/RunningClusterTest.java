package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.isInstalled;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.server.Node;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.disk.FileDisk;
import io.slicewatch.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * The commands and the HTTP interface, against one cluster of node processes. Each test has its own
 * keys. Once a type is posted without times, a stall is a gap for it. So the cases that expect no
 * doubt post on arrival, and come first.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RunningClusterTest {
  private static final String TALLYFIN = "../examples/tallyfin.rules";
  private static final String COUNTING =
      """
      event tick(counter: key)
      event audit(counter: key, expected: int)
      rule counts per counter {
        shadow
        var seen: int = 0
        state start { on tick set seen = seen + 1
                      on audit if seen == expected fail "exact" -> done
                      on audit fail "wrong" -> done }
      }
      """;
  private static final String ON_ARRIVAL = "/v1/events?on_arrival=true";

  private final ScratchCluster scratch =
      new ScratchCluster(2, LocalCluster.freePorts(2), "--source-wait=10m");
  private final List<String> endpoints = scratch.cluster().endpoints();
  private final ClusterClient client = new ClusterClient(endpoints, null);
  private final Described first = new Described(endpoints.get(0));
  private final Described second = new Described(endpoints.get(1));
  private final Path counting =
      Files.writeString(scratch.folder().resolve("counting.rules"), COUNTING);

  RunningClusterTest() throws IOException {
    assertThat(run("rules", "apply", TALLYFIN, counting.toString()).outIfOk())
        .contains("added  counts", "in force");
    eventually(() -> second.get("/v1/rules").json().path("files").size(), files -> files == 2);
  }

  @AfterAll
  void stop() {
    scratch.close();
  }

  @Test
  @Order(0)
  void aViolationReachesAlertsWithItsEvidenceAndSafeText() {
    String hold = "esc\\u001b[2Jé";
    first.post(
        ON_ARRIVAL,
        hold(hold, 5)
            + "{\"event\":\"capture\",\"source\":\"pay\",\"hold\":\""
            + hold
            + "\",\"amount\":6}");

    JsonNode verdict =
        eventually(() -> verdicts(client, "[2Jé"), found -> !found.isEmpty()).getFirst();

    assertThat(verdict.path("binding").path("hold").asString()).isEqualTo("esc\u001b[2Jé");
    assertThat(run("alerts", "--json").outIfOk()).containsOnlyOnce(verdict.path("id").asString());
    assertThat(run("alerts").outIfOk())
        .contains("VIOLATION capture_within_hold hold=" + hold, "capture from pay")
        .doesNotContain("\u001b");
    assertThat(second.get("/v1/verdicts?rule=capture_within_hold").body())
        .contains(verdict.path("id").asString());
  }

  @Test
  @Order(0)
  void aRetryOnAnotherNodeCountsOnce() {
    String path = ON_ARRIVAL + "&source=retrier&incarnation=a&sequence=";
    assertThat(first.post(path + 0, ticks("retried", 3)).json().path("next_sequence").asInt())
        .isEqualTo(3);

    assertThat(second.post(path + 0, ticks("retried", 5)).json().path("repeated").asInt())
        .isEqualTo(3);

    first.post(ON_ARRIVAL + "&source=retrier&incarnation=b&sequence=0", ticks("retried", 2));
    first.post(path + 5, audit("retried", 7));
    assertThat(second.post(path + 5, audit("retried", 7)).json().path("repeated").asInt())
        .isEqualTo(1);

    assertAuditedExactly("retried");
  }

  @Test
  void aBadLineIsNamedAndNothingOfItsRequestIsTaken() {
    Described.Reply bad =
        first.post(
            "/v1/events",
            ticks("refused", 2)
                + "{\"event\":\"audit\",\"counter\":\"refused\",\"expected\":\"two\"}");
    Described.Reply timed =
        first.post(
            "/v1/events",
            "{\"event\":\"tick\",\"counter\":\"refused\",\"time\":\"2027-01-04T10:00:00Z\"}");
    first.post("/v1/events", audit("refused", 0));

    assertThat(bad.status()).isEqualTo(400);
    assertThat(bad.body()).contains("\"line\":3", "\"field\":\"expected\"");
    assertThat(timed.body()).contains("\"field\":\"time\"", "promise");
    List<JsonNode> found =
        eventually(
            () -> verdicts(client, "\"counter\":\"refused\""),
            all ->
                all.stream()
                    .anyMatch(verdict -> verdict.path("message").asString().equals("exact")));
    assertThat(found)
        .allMatch(verdict -> verdict.path("verdict").asString().equals("inconclusive"))
        .noneMatch(verdict -> verdict.path("message").asString().equals("wrong"));
  }

  @Test
  void aSourceWithItsOwnTimesIsWaitedForAndItsLateEventsAreRefused() {
    Instant start =
        Instant.parse(first.get("/v1/status").json().path("time").asString()).plusMillis(900);
    String path = "/v1/events?source=bridge&incarnation=a&types=reopen&sequence=";
    assertThat(first.post(path + "0&promise=" + start, "").status()).isEqualTo(200);

    JsonNode overdue =
        eventually(
            () -> second.get("/v1/sources").json().path("sources").path(0),
            source -> !source.path("holds_up").isEmpty());
    assertThat(overdue.path("holds_up").toString()).isEqualTo("[\"no_hold_on_closed_account\"]");
    assertThat(run("status").outIfOk())
        .contains("source bridge on http is overdue", "It holds up no_hold_on_closed_account");
    String reopen = "{\"event\":\"reopen\",\"account\":\"bridged\",\"time\":\"%s\"}\n";
    Instant waitedFor =
        Instant.parse(first.get("/v1/status").json().path("time").asString()).minusMillis(500);
    Described.Reply reply =
        second.post(
            path + "0&close=true",
            reopen.formatted(start.minusSeconds(3600))
                + reopen.formatted(waitedFor)
                + reopen.formatted(start.plusSeconds(3600)));

    assertThat(reply.status()).isEqualTo(422);
    assertThat(reply.json().path("refused").toString())
        .isEqualTo("[{\"line\":1,\"reason\":\"late\"},{\"line\":3,\"reason\":\"future\"}]");
    assertThat(first.get("/v1/sources").json().path("sources")).isEmpty();
  }

  @Test
  void thePythonExampleGoesOnAfterARefusal() {
    assumeTrue(isInstalled("python3"));
    String script =
        """
        import contextlib, sys
        from send_events import Source
        shop = Source("refused-once", sys.argv[1])
        event = {"event": "capture", "hold": "example", "amount": 1}
        with contextlib.suppress(ValueError):
            shop.send({**event, "after": "2100-01-01T00:00:00Z"})
        print(shop.send(event)["accepted"])
        refused = shop.incarnation
        with contextlib.suppress(ValueError):
            shop.send({**event, "amount": "no number"})
        shop.send(event)
        assert shop.incarnation != refused
        """;
    ProcessBuilder python = new ProcessBuilder("python3", "-B", "-", String.join(",", endpoints));
    python.environment().putAll(Map.of("no_proxy", "*", "PYTHONPATH", "../examples/http"));

    assertThat(Processes.run(python, script).outIfOk().strip()).isEqualTo("1");
  }

  @Test
  void thePythonExampleRaisesItsAlert() {
    assumeTrue(isInstalled("python3"));
    ProcessBuilder python =
        new ProcessBuilder(
            "python3", "../examples/http/send_events.py", String.join(",", endpoints));
    python.environment().put("no_proxy", "*");

    String hold = Processes.run(python, "").outIfOk().strip().replaceFirst(".* ", "");

    assertThat(
            eventually(() -> verdicts(client, hold), found -> !found.isEmpty())
                .getFirst()
                .path("message")
                .asString())
        .isEqualTo("captured more than was held");
  }

  @Test
  void inspectShowsALiveInstance() {
    first.post("/v1/events", hold("inspected", 77));
    eventually(
        () ->
            second
                .get("/v1/instances?rule=holds_end_with_account&key=hold%3Dinspected")
                .json()
                .path("instances"),
        found -> found.size() == 1);

    assertThat(run("inspect", "holds_end_with_account", "hold=inspected").outIfOk())
        .contains("account=a hold=inspected", "state     open", "hold from auth");
    assertThat(first.get("/v1/instances?rule=nonsense&key=a%3Db").status()).isEqualTo(400);
  }

  @Test
  void statusCountsInstancesByStateAndAgeAndNamesWhatASourceMisspells() {
    first.post("/v1/events", hold("counted", 1));
    EventType misspelt = EventType.named("clsoe").key("account");
    try (Emitter _ =
        Emitter.builder("typo").cluster(endpoints.getFirst()).declare(misspelt).connect()) {
      String status =
          eventually(
              () -> run("status").outIfOk(),
              text -> text.contains("clsoe") && text.contains("open="));

      assertThat(status)
          .contains("sources declare event types that no rule file does: clsoe")
          .containsPattern("rule no_hold_on_closed_account.*: no source declares close")
          .containsPattern("holds_end_with_account .* open=\\d+.* 1m=\\d+");
    }
  }

  @Test
  void aBadFileOrADryRunChangesNothing() {
    String before = first.get("/v1/rules").body();

    Described.Reply bad = first.call("PUT", "/v1/rules", "{\"files\":{\"bad.rules\":\"rule {\"}}");
    Described.Reply misspelt = first.call("PUT", "/v1/rules", "{\"files\":{},\"dryrun\":true}");
    Described.Reply dry =
        first.call("PUT", "/v1/rules", "{\"files\":{},\"prune\":true,\"dry_run\":true}");

    assertThat(bad.status()).isEqualTo(400);
    assertThat(bad.body()).contains("bad.rules:1:");
    assertThat(misspelt.status()).isEqualTo(400);
    assertThat(dry.json().findValuesAsString("action")).hasSize(5).containsOnly("removed");
    assertThat(first.get("/v1/rules").body()).isEqualTo(before);
  }

  @Test
  void operatorsRequestsAreChecked() {
    assertThat(first.post("/v1/sources/retire", "{\"live_hosts\":[]}").status()).isEqualTo(400);
    assertThat(first.post("/v1/sources/retire", "{\"names\":[\"nobody\"]}").json().path("retired"))
        .isEmpty();
    assertThat(first.post("/v1/gaps/dismiss", "{}").status()).isEqualTo(400);
    Described.Reply unknown = first.post("/v1/gaps/dismiss", "{\"gap\":\"00000000000000ab\"}");
    assertThat(unknown.status()).isEqualTo(400);
    assertThat(unknown.body()).contains("there is no gap");
    assertThat(first.post("/v1/nodes/drain", "{}").status()).isEqualTo(400);
    assertThat(first.post("/v1/nodes/drain", "{\"node\":99}").status()).isEqualTo(400);
    assertThat(first.post("/v1/nodes/join", "{\"endpoint\":\"nowhere\"}").status()).isEqualTo(400);
    assertThat(first.get("/healthz").status()).isEqualTo(200);
    eventually(() -> first.get("/readyz").status(), status -> status == 200);
  }

  @Test
  void theDescriptionListsEveryRouteWithItsRole() throws IOException {
    Set<String> described = new TreeSet<>();
    first
        .description()
        .path("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, operation) ->
                described.add(
                    method.toUpperCase(Locale.ROOT)
                        + " "
                        + path
                        + " "
                        + operation.at("/security/0/token/0").asString("anyone"))));

    try (FileDisk disk = new FileDisk(scratch.folder().resolve("unused"), (_, _) -> {});
        NodeRuntime runtime =
            new NodeRuntime(1, Member.of(0, "unused:1", "m", 1, 1), disk, null, (_, _) -> {})) {
      assertThat(Node.routes(new ClusterAccess(runtime, () -> null)))
          .map(route ->
              route.method()
                  + " "
                  + route.path()
                  + " "
                  + (route.role() == null ? "anyone" : route.role().word()))
          .containsExactlyInAnyOrderElementsOf(described);
    }
    String manual = Files.readString(Path.of("../docs/reference/http.md"));
    assertThat(described)
        .allSatisfy(
            route -> assertThat(manual).contains("`" + route.replaceFirst(" \\w+$", "") + "`"));
  }

  @Test
  void metricsSatisfyPromtoolAndHaveAllThatTheDashboardAndAlertsUse() throws IOException {
    String metrics =
        eventually(
            () -> first.get("/metrics").body(),
            text ->
                text.contains("slicewatch_rule_lag_seconds{")
                    && text.contains("slicewatch_clock_error"));
    metrics += second.get("/metrics").body();
    for (String file :
        List.of(
            "../deploy/grafana-dashboard.json",
            "../deploy/prometheus-alerts.yml",
            "../docs/monitoring.md")) {
      List<String> used =
          Pattern.compile("slicewatch_\\w+")
              .matcher(Files.readString(Path.of(file)))
              .results()
              .map(MatchResult::group)
              .toList();
      assertThat(metrics)
          .as(file)
          .contains(used.stream().map(name -> "# TYPE " + name + " ").toList());
    }

    assumeTrue(isInstalled("promtool"));
    Processes.run(new ProcessBuilder("promtool", "check", "metrics"), first.get("/metrics").body())
        .outIfOk();
    Processes.run(
            new ProcessBuilder("promtool", "check", "rules", "../deploy/prometheus-alerts.yml"), "")
        .outIfOk();
    String cases = "src/test/resources/prometheus-alerts-test.yml";
    Processes.run(new ProcessBuilder("promtool", "test", "rules", cases), "").outIfOk();
  }

  private void assertAuditedExactly(String counter) {
    List<JsonNode> audits =
        eventually(() -> verdicts(client, "\"" + counter + "\""), found -> !found.isEmpty());
    assertThat(audits)
        .map(verdict -> verdict.path("message").asString() + " " + verdict.path("shadow"))
        .containsExactly("exact true");
  }

  private Processes.Ended run(String... words) {
    return Processes.at(List.of(endpoints.getFirst()), words);
  }

  private static String hold(String hold, int amount) {
    return "{\"event\":\"hold\",\"source\":\"auth\",\"account\":\"a\",\"hold\":\""
        + hold
        + "\",\"amount\":"
        + amount
        + "}\n";
  }

  private static String ticks(String counter, int count) {
    return ("{\"event\":\"tick\",\"counter\":\"" + counter + "\"}\n").repeat(count);
  }

  private static String audit(String counter, int expected) {
    return "{\"event\":\"audit\",\"counter\":\"" + counter + "\",\"expected\":" + expected + "}\n";
  }
}
