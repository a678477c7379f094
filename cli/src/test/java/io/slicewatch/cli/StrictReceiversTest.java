package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Receivers that refuse, verify or keep their own time, on a cluster of real processes. */
class StrictReceiversTest {
  private static final String RULES =
      """
      event refund(order: key, note: text)
      event ship(order: key)
      event deliver(order: key)
      rule no_refund per order { state start { on refund fail "refunded" } }
      rule delivered per order {
        state start { on ship -> shipped }
        state shipped { on deliver -> done after 1s fail "not delivered" -> done }
      }
      """;

  @TempDir Path folder;

  private final WebhookInbox inbox = new WebhookInbox();
  private final WebhookInbox other = new WebhookInbox();
  private final List<Process> started = new ArrayList<>();
  private final int port = LocalCluster.freePorts(3);
  private final String node = "127.0.0.1:" + port;
  private final ClusterClient client = new ClusterClient(List.of(node), null);

  StrictReceiversTest() throws IOException {}

  @AfterEach
  void stop() {
    inbox.close();
    other.close();
    for (Process process : started) {
      List<ProcessHandle> all = new ArrayList<>(process.descendants().toList());
      all.add(process.toHandle());
      all.forEach(ProcessHandle::destroyForcibly);
      process.onExit().join();
      all.forEach(each -> eventually(() -> each.info().command().isEmpty(), gone -> gone));
    }
  }

  @Test
  void aReceiverWithASizeLimitOrADislikeGetsAllTheRest() throws IOException {
    up();
    inbox.judge = letter -> letter.body().length() > 100 << 10 ? 413 : 204;
    // Only 100 verdicts are spelt out, in the shards' order, so the dislike falls on one that is.
    AtomicReference<String> disliked = new AtomicReference<>("no order yet");
    other.judge =
        letter -> {
          Matcher order = Pattern.compile("order-\\d+\"").matcher(letter.body());
          if (order.find()) {
            disliked.compareAndSet("no order yet", order.group());
          }
          return letter.body().contains(disliked.get()) ? 422 : 204;
        };
    add("small", "--webhook", inbox.url());
    add("picky", "--webhook", other.url());

    refund("order-", 150, "n".repeat(2000));
    eventually(() -> inbox.count("violations"), count -> count == 150);
    refund("later-", 1, "");

    eventually(() -> inbox.got("later-0") && other.got("later-0"), both -> both);
    eventually(() -> other.count("violations"), count -> count == 150);
    String refused = Processes.verdicts(client, disliked.get()).getFirst().path("id").asString();
    eventually(() -> other.got("\"topic\":\"undelivered\"") && other.got(refused), told -> told);
    assertThat(other.count("violations")).isEqualTo(150);
    assertThat(slicewatch("destinations", "list", "--cluster", node).outIfOk()).contains(refused);
    assertThat(client.status().path("warnings").toString())
        .contains("the destination picky")
        .doesNotContain("small");

    other.judge = _ -> 204;
    add("picky", "--webhook", other.url());
    eventually(() -> other.got(disliked.get()), taken -> taken);
    assertThat(other.count("violations")).isEqualTo(151);
    eventually(() -> client.status().path("warnings").toString(), all -> !all.contains("picky"));
  }

  @Test
  void theStandardsOwnVerifierAcceptsANewSecretAndOneOfTheFirstRelease() throws Exception {
    up();
    String printed = add("new", "--webhook", inbox.url()).strip();
    verifyWith(inbox, printed.substring(printed.lastIndexOf(' ') + 1));
    String hex = "5f".repeat(32);
    verifyWith(other, hex);
    Path file = Files.writeString(folder.resolve("secret"), hex);
    add("old", "--webhook", other.url(), "--secret-file", file.toString());

    refund("ordre-é-", 1, "");

    eventually(() -> inbox.got("ordre-é-0") && other.got("ordre-é-0"), both -> both);
    assertThat(inbox.refusals).hasValue(0);
  }

  @Test
  void nodesWhoseClocksAreSlowStillReachAlertmanagerAndAVerifier() throws Exception {
    assumeTrue(RealAlertmanager.isInstalled() && Processes.isInstalled("faketime"));
    up("faketime", "-m", "--exclude-monotonic", "-f", "-10m");
    started.add(RealAlertmanager.start(folder, port + 2, "0s", inbox));
    add("pager", "--alertmanager", "http://127.0.0.1:" + (port + 2));
    String printed = add("hook", "--webhook", other.url()).strip();
    verifyWith(other, printed.substring(printed.lastIndexOf(' ') + 1));

    refund("order-", 1, "");

    eventually(() -> inbox.got("no_refund"), notified -> notified);
    assertThat(inbox.letters.getFirst().json().path("status").asString()).isEqualTo("firing");
    eventually(() -> other.got("order-0"), verified -> verified);
  }

  @Test
  void aSilentSourceMakesSuspectsThatAreHeardOfAndShowsInStatus() throws IOException {
    up();
    add("default", "--webhook", inbox.url());
    String now = client.status().path("time").asString();
    new Described(node)
        .post("/v1/events?source=van&incarnation=1&sequence=0&types=deliver&promise=" + now, "");

    JsonNode status = eventually(client::status, seen -> seen.toString().contains("is open"));
    client.call("POST", "/v1/events?on_arrival=true", Map.of("event", "ship", "order", "o-1"));
    eventually(() -> inbox.count("suspects"), count -> count == 1);

    assertThat(inbox.count("violations")).isZero();
    assertThat(status.path("blind_rules").toString()).isEqualTo("[\"delivered\"]");
    assertThat(slicewatch("status", "--cluster", node).outIfOk().lines().findFirst().orElseThrow())
        .contains("blind", "delivered")
        .doesNotContain("ready");
  }

  private void up(String... wrapper) throws IOException {
    String data = folder.resolve("cluster").toString();
    ProcessBuilder builder =
        Processes.command(
            "up", "--nodes=2", "--data=" + data, "--port=" + port, "--source-wait=2s");
    builder.command().addAll(0, List.of(wrapper));
    builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    Process up = builder.redirectError(folder.resolve("up.log").toFile()).start();
    started.add(up);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    client.applyRules(Map.of("test.rules", RULES), false, false);
  }

  private String add(String... words) {
    List<String> command = new ArrayList<>(List.of("destinations", "add", "--cluster", node));
    command.addAll(List.of(words));
    return slicewatch(command.toArray(String[]::new)).outIfOk();
  }

  private void refund(String prefix, int count, String note) {
    String lines =
        IntStream.range(0, count)
            .mapToObj(i ->
                "{\"event\":\"refund\",\"order\":\"%s%d\",\"note\":\"%s\"}\n"
                    .formatted(prefix, i, note))
            .collect(Collectors.joining());
    assertThat(new Described(node).post("/v1/events?on_arrival=true", lines).status())
        .isEqualTo(200);
  }

  private static void verifyWith(WebhookInbox receiver, String secret) throws Exception {
    Webhook verifier = new Webhook(secret);
    receiver.judge =
        letter -> {
          try {
            verifier.verify(letter.body(), HttpHeaders.of(letter.headers(), (_, _) -> true));
            return 204;
          } catch (WebhookVerificationException forged) {
            return 401;
          }
        };
  }
}
