package io.slicewatch.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.microsoft.playwright.Page;
import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.server.security.Role;
import io.slicewatch.wire.Protocol;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A secured cluster, set up node by node as on separate machines. */
class SecuredClusterTest {
  private static final EventType ALARM = EventType.named("alarm").key("room");
  private static final String RULES =
      "event alarm(room: key) rule quiet per room { state start { on alarm fail \"noise\" } }";

  @TempDir Path folder;
  private final List<Process> nodes = new ArrayList<>();
  private final int port = LocalCluster.freePorts(3);
  private final String cluster = "127.0.0.1:" + port;

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void theConsoleSaysWhatIsWrongWithAToken() throws IOException {
    try (Chromium chromium = new Chromium()) {
      slicewatch("credentials", "create", folder.toString()).outIfOk();
      startNode(0, "--init");
      startNode(1, "--join=" + cluster);
      eventually(() -> clientOf(Role.READ).isReady(cluster), ready -> ready);
      Page page = chromium.newPage(390, 844);
      page.navigate("https://" + cluster);

      assertThat(page.getByLabel("Token")).isFocused();
      page.keyboard().press("Escape");
      page.keyboard().press("Escape");
      signIn(page, "nonsense");
      assertThat(page.locator("[role=alert]")).containsText("not this cluster's");
      signIn(page, tokenLineOf(Role.EMIT));
      assertThat(page.locator("[role=alert]")).containsText("needs a token for read");
      signIn(page, tokenLineOf(Role.READ));
      assertThat(page.getByText("No verdicts here")).isVisible();
    }
  }

  private static void signIn(Page page, String token) {
    // A dialog that has just been closed still has the focus, and would lose the keys.
    assertThat(page.getByLabel("Token")).isVisible();
    assertThat(page.getByLabel("Token")).isFocused();
    page.keyboard().type(token);
    page.keyboard().press("Enter");
  }

  private String tokenLineOf(Role role) throws IOException {
    return Files.readAllLines(fileOf(role)).stream()
        .filter(line -> line.startsWith("token="))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void eachTokenAllowsOnlyItsRoleUntilItIsRevoked() throws IOException {
    String printed = slicewatch("credentials", "create", folder.toString()).outIfOk();
    startNode(0, "--init");
    startNode(1, "--join=" + cluster);
    ClusterClient admin = clientOf(Role.ADMIN);
    ClusterClient reader = clientOf(Role.READ);
    eventually(() -> admin.isReady(cluster), ready -> ready);
    admin.applyRules(Map.of("quiet.rules", RULES), false, false);

    assertThatThrownBy(() -> new ClusterClient(List.of(cluster), null).status())
        .hasMessageContaining("this node is secured");
    assertThatThrownBy(() -> clientOf(Role.EMIT).status())
        .hasMessageContaining("needs a token for read");
    assertThatThrownBy(() -> reader.applyRules(Map.of(), false, false))
        .hasMessageContaining("needs a token for admin");
    assertThatThrownBy(() -> reader.call("POST", "/v1/events", List.of()))
        .hasMessageContaining("needs a token for emit");
    Processes.Ended pastTheCluster =
        slicewatch(
            "kafka-alerts",
            "verdicts",
            "--bootstrap-server=127.0.0.1",
            "--cluster=" + cluster,
            "--credentials=" + fileOf(Role.READ));
    assertThat(pastTheCluster.err()).contains("bootstrap.servers").doesNotContain("token");

    Path forged = folder.resolve("forged.credentials");
    Files.writeString(forged, Files.readString(fileOf(Role.READ)).replace("sw1_read", "sw1_admin"));
    assertThatThrownBy(() -> new ClusterClient(List.of(cluster), forged).status())
        .hasMessageContaining("not this cluster's");
    try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      plain.getOutputStream().write(Protocol.preamble(0));
      assertThat(new DataInputStream(plain.getInputStream()).readInt())
          .isEqualTo(Protocol.UNAUTHORIZED);
    }

    Emitter emitter =
        Emitter.builder("secured")
            .cluster(cluster)
            .credentials(fileOf(Role.EMIT))
            .spoolDirectory(folder.resolve("spools"))
            .closeOnExit(false)
            .connectWait(Processes.PATIENCE)
            .declare(ALARM)
            .connect();
    emitter.event(ALARM).set("room", "hall").emit();
    assertThat(emitter.flush(Processes.PATIENCE)).isEqualTo(Delivery.ACCEPTED);
    eventually(() -> verdicts(reader, "hall"), found -> found.size() == 1);
    for (List<String> pod : List.of(List.of("python3", "pod.py"), List.of("node", "pod.js"))) {
      ProcessBuilder withoutAgent =
          new ProcessBuilder(
              pod.getFirst(), "src/test/clients/" + pod.getLast(), "last_request", "pod", cluster);
      withoutAgent.environment().put("PYTHONPATH", "../clients/python");
      withoutAgent.environment().put(Credentials.VARIABLE, fileOf(Role.EMIT).toString());
      assertThat(Processes.run(withoutAgent, "\n").outIfOk()).isEqualTo("watched\n");
    }

    revoke(fileOf(Role.EMIT));
    eventually(
        () -> String.valueOf(emitter.stats().problem()),
        problem -> problem.contains("credentials"));
    assertThatThrownBy(() -> clientOf(Role.EMIT).call("POST", "/v1/events", List.of()))
        .hasMessageContaining("revoked");
    emitter.close(Duration.ZERO);

    String visible = printed + admin.status() + Files.readString(folder.resolve("nodes.log"));
    for (Role role : Role.ofNewCluster()) {
      String token = Credentials.read(fileOf(role)).token();
      assertThat(visible).doesNotContain(token.substring(token.lastIndexOf('_')));
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(fileOf(role))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void sendWithATokenThatMayNotEmitExitsAndSaysSo() throws IOException {
    startCluster(2);
    Path rules = Files.writeString(folder.resolve("quiet.rules"), RULES);
    Path trace =
        Files.writeString(
            folder.resolve("trace.jsonl"),
            "{\"event\":\"alarm\",\"time\":\"2027-01-04T10:00:00Z\",\"room\":\"hall\"}");

    Processes.Ended ended =
        slicewatch(
            "send",
            trace.toString(),
            "--live",
            "--rules=" + rules,
            "--cluster=" + cluster,
            "--credentials=" + fileOf(Role.READ));

    assertThat(ended.status()).isEqualTo(CommandFailure.BAD_INPUT);
    assertThat(ended.err()).contains("refuses these credentials");
  }

  @Test
  void aNodeThatWasDownWhenATokenWasRevokedNeverObeysIt() throws IOException {
    ClusterClient admin = startCluster(3);
    Path stolen = issue("admin");
    nodes.getLast().destroyForcibly().onExit().join();
    revoke(stolen);

    startNode(2, "--join=" + cluster);
    ClusterClient thief = new ClusterClient(List.of("127.0.0.1:" + (port + 2)), stolen);

    eventually(
        () -> catchThrowable(() -> thief.call("POST", "/v1/retention", Map.of("age_ms", 1000))),
        refusal -> refusal == null || String.valueOf(refusal.getMessage()).contains("revoked"));
    assertThat(admin.call("GET", "/v1/retention", null).path("age_ms").asLong()).isNotEqualTo(1000);
  }

  @Test
  void norDoesOneThatWasDrainedMeanwhile() throws IOException {
    ClusterClient admin = startCluster(3);
    Path stolen = issue("admin");
    String endpoint = "127.0.0.1:" + (port + 2);
    JsonNode last =
        admin
            .status()
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("endpoint").asString().equals(endpoint))
            .findAny()
            .orElseThrow();
    nodes.getLast().destroyForcibly().onExit().join();
    admin.call("POST", "/v1/nodes/drain", Map.of("node", last.path("id").asInt()));
    eventually(admin::status, status -> status.path("nodes").size() == 2);
    revoke(stolen);

    startNode(2, "--join=" + cluster);
    ClusterClient thief = new ClusterClient(List.of(endpoint), stolen);
    eventually(() -> thief.isReadyOrDrained(endpoint), knows -> knows);

    assertThatThrownBy(thief::status).hasMessageContaining("has been drained");
  }

  @Test
  void aNodeThatCannotAskTheControllerTakesNoOrderThatCouldBeCarriedOutLater() throws IOException {
    ClusterClient admin = startCluster(3);
    nodes.subList(1, 3).forEach(node -> node.destroyForcibly().onExit().join());

    assertThatThrownBy(() -> admin.call("POST", "/v1/retention", Map.of("age_ms", 1000)))
        .hasMessageContaining("cannot check the token");

    // The rest share this outage, since each refusal takes seconds.
    assertThat(statusOf(0, Role.ADMIN, "POST", "/v1/nodes/override", "{\"nodes\": [1, 2]}"))
        .isEqualTo(503);
    assertThat(statusOf(0, Role.READ, "GET", "/v1/rules?unconfirmed=true", "")).isEqualTo(503);
    HttpResponse<Void> verdicts = answerOf(0, Role.READ, "GET", "/v1/verdicts", "");
    assertThat(verdicts.statusCode()).isEqualTo(503);
    assertThat(verdicts.headers().firstValue("Slicewatch-Nodes").orElse(""))
        .contains("127.0.0.1:" + (port + 1));
    assertThat(statusOf(0, Role.READ, "GET", "/v1/status", "")).isEqualTo(200);
    String key = "--credentials=" + folder.resolve("node.credentials");
    String[] gone =
        admin
            .status()
            .path("nodes")
            .valueStream()
            .filter(node -> !node.path("endpoint").asString().equals(cluster))
            .map(node -> node.path("id").asString())
            .toArray(String[]::new);
    slicewatch("node", "override", gone[0], gone[1], "--cluster=" + cluster, key).outIfOk();
  }

  @Test
  void aNodeThatWasPausedObeysNoRevokedTokenAndGivesNoOldRules() throws IOException {
    ClusterClient admin = startCluster(3);
    List<Process> paused = nodes.subList(2, 3);
    Processes.signal("-STOP", paused);
    admin.applyRules(Map.of("quiet.rules", RULES), false, false);
    revoke(fileOf(Role.EMIT));

    String alarm = "{\"event\": \"alarm\", \"room\": \"vault\"}";
    var post =
        CompletableFuture.supplyAsync(() -> statusOf(2, Role.EMIT, "POST", "/v1/events", alarm));
    var rules =
        CompletableFuture.supplyAsync(() ->
            new ClusterClient(List.of("127.0.0.1:" + (port + 2)), fileOf(Role.READ))
                .call("GET", "/v1/rules", null));
    Processes.signal("-CONT", paused);

    assertThat(post.join()).isIn(401, 503);
    assertThat(rules.join().path("files").has("quiet.rules")).isTrue();
  }

  @Test
  void onlyAnOperatorGivesATeamADestinationOnTheNodesOwnMachine() throws IOException {
    ClusterClient admin = startCluster(2);
    admin.call("POST", "/v1/teams/set", Map.of("name", "cards"));
    Path file = folder.resolve("cards.credentials");
    slicewatch(
            "credentials",
            "issue",
            "team",
            file.toString(),
            "--team=cards",
            "--key=" + folder.resolve("node.credentials"))
        .outIfOk();
    ClusterClient team = new ClusterClient(List.of(cluster), file);
    Map<String, Object> hook =
        Map.of(
            "name",
            "hook",
            "kind",
            "webhook",
            "urls",
            List.of("http://" + cluster),
            "secret",
            "s".repeat(16));

    assertThatThrownBy(() -> team.call("POST", "/v1/destinations/add", hook))
        .hasMessageContaining("Only an operator");
    admin.call("POST", "/v1/destinations/add?team=cards", hook);
    assertThat(team.call("POST", "/v1/destinations/add", hook).path("message").asString())
        .startsWith("Replaced");
  }

  /** Makes one request of one node, with no retry. */
  private int statusOf(int node, Role role, String method, String path, String body) {
    return answerOf(node, role, method, path, body).statusCode();
  }

  private HttpResponse<Void> answerOf(
      int node, Role role, String method, String path, String body) {
    try {
      Credentials credentials = Credentials.read(fileOf(role));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + (port + node) + path))
              .header("Authorization", "Bearer " + credentials.token())
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();
      try (HttpClient client =
          HttpClient.newBuilder().sslContext(credentials.sslContext()).build()) {
        return client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aLongPollThatOutlastsItsTokenGetsNoVerdict() throws IOException {
    ClusterClient admin = startCluster(2);
    admin.applyRules(Map.of("quiet.rules", RULES), false, false);
    Path stolen = issue("read");
    ClusterClient thief = new ClusterClient(List.of(cluster), stolen);
    admin.call("POST", "/v1/retention", Map.of("events_age_ms", 60_000));
    eventually(() -> KeptEventOptions.catalog(admin), kept -> !kept.files().isEmpty());
    assertThat(catchThrowable(() -> KeptEventOptions.catalog(thief))).hasMessageContaining("token");
    assertThat(catchThrowable(() -> thief.call("POST", "/v1/kept-events/read", Map.of())))
        .hasMessageContaining("token");
    long end = thief.verdicts(0, 0).next();
    CompletableFuture<Throwable> poll =
        CompletableFuture.supplyAsync(() -> catchThrowable(() -> thief.verdicts(end, 30_000)));

    revoke(stolen);
    admin.call("POST", "/v1/events", Map.of("event", "alarm", "room", "vault"));

    assertThat(poll.join()).hasMessageContaining("revoked");
  }

  private ClusterClient startCluster(int size) throws IOException {
    slicewatch("credentials", "create", folder.toString()).outIfOk();
    ClusterClient admin = clientOf(Role.ADMIN);
    for (int index = 0; index < size; index++) {
      startNode(index, index == 0 ? "--init" : "--join=" + cluster);
    }
    for (int index = 0; index < size; index++) {
      String endpoint = "127.0.0.1:" + (port + index);
      eventually(() -> admin.isReady(endpoint), ready -> ready);
    }
    eventually(
        admin::status,
        status ->
            status.path("waits").isEmpty()
                && status.findValues("voter").stream().filter(JsonNode::asBoolean).count() == size);
    return admin;
  }

  private Path issue(String role) {
    Path file = folder.resolve("issued.credentials");
    String key = "--key=" + folder.resolve("node.credentials");
    slicewatch("credentials", "issue", role, file.toString(), key).outIfOk();
    return file;
  }

  private void revoke(Path token) {
    String admin = "--credentials=" + fileOf(Role.ADMIN);
    slicewatch("credentials", "revoke", token.toString(), "--cluster=" + cluster, admin).outIfOk();
  }

  private void startNode(int index, String entry) throws IOException {
    nodes.add(
        Processes.command(
                "node",
                "--data=" + folder.resolve("node-" + index),
                "--port=" + (port + index),
                "--cores=1",
                "--credentials=" + folder.resolve("node.credentials"),
                entry)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("nodes.log").toFile()))
            .start());
  }

  private ClusterClient clientOf(Role role) {
    return new ClusterClient(List.of(cluster), fileOf(role));
  }

  private Path fileOf(Role role) {
    return folder.resolve(CredentialsCommand.fileOf(role));
  }
}
