package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.kept.EventRetention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stopping a node, and going on from a backup, on clusters of node processes. */
class StopAndRestoreTest {
  private static final String RULES =
      """
      event pay(order: key) event ship(order: key) event alarm(order: key)
      rule paid_first per order { expect ship only after pay within 1h }
      rule quiet per order { state start { on alarm fail "alarm" } }
      """;

  @TempDir Path folder;

  @Test
  void aNodeThatIsToldToStopHandsItsLogsOverAndThenNoOtherCanStop() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      assertThat(run(scratch, "node", "can-stop", "2", "--wait").outIfOk()).contains("can be");
      Process node = scratch.cluster().processes().get(2);
      node.toHandle().destroy();
      node.onExit().join();

      assertThat(Files.readString(scratch.cluster().logOf(2))).contains("has handed over its logs");
      Processes.Ended next = run(scratch, "node", "can-stop", "1");
      assertThat(next.status()).isEqualTo(1);
      assertThat(next.out()).contains("no two other nodes");
      assertThat(described(scratch).get("/v1/nodes/can-stop?node=9").status()).isEqualTo(400);
    }
  }

  @Test
  void aRestoredClusterHasTheRulesAndDestinationsAndDoubtsThePast() throws IOException {
    String backup = folder.resolve("backup.json").toString();
    String earlier = folder.resolve("earlier.json").toString();
    Path rules = Files.writeString(folder.resolve("all.rules"), RULES);
    try (WebhookInbox inbox = new WebhookInbox()) {
      try (ScratchCluster old = new ScratchCluster(2, LocalCluster.freePorts(2))) {
        run(old, "rules", "apply", rules.toString()).outIfOk();
        post(old, "pay", "paid-before");
        post(old, "alarm", "moves-the-cursor");
        eventually(() -> verdicts(old, "moves-the-cursor"), found -> !found.isEmpty());
        run(old, "backup", earlier).outIfOk();
        run(old, "destinations", "add", "hook", "--webhook", inbox.url()).outIfOk();
        run(old, "backup", backup).outIfOk();

        assertThat(described(old).get("/v1/backup").status()).isEqualTo(200);
        assertThat(run(old, "restore", backup).err()).contains("goes into a new cluster");
        assertThat(run(old, "backup", rules.toString()).err()).contains("is not a backup");
      }
      assertThat(Files.getPosixFilePermissions(Path.of(backup)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      try (ScratchCluster fresh = new ScratchCluster(2, LocalCluster.freePorts(2))) {
        run(fresh, "restore", backup).outIfOk();
        post(fresh, "alarm", "rings");
        post(fresh, "ship", "paid-before");

        assertThat(eventually(() -> verdicts(fresh, "paid-before"), found -> !found.isEmpty()))
            .allMatch(verdict -> verdict.path("suspect").asBoolean(false));
        eventually(() -> inbox.got("rings"), got -> got);

        run(fresh, "restore", backup).outIfOk();
        assertThat(run(fresh, "restore", earlier).err()).contains("was restored before");
        Files.writeString(rules, RULES.replace("within 1h", "within 2h"));
        run(fresh, "rules", "apply", "--fresh", rules.toString()).outIfOk();
        assertThat(run(fresh, "restore", backup).err()).contains("was restored before");
      }
    }
  }

  @Test
  void aRestoredClusterTakesWhatSendersSentBeforeAndPassesThatOn() throws IOException {
    String backup = folder.resolve("backup.json").toString();
    Path rules = Files.writeString(folder.resolve("all.rules"), RULES);
    try (ScratchCluster old = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      run(old, "rules", "apply", rules.toString()).outIfOk();
      String wider = RULES.replace("alarm(order: key)", "alarm(order: key, shop: text)");
      String renamed =
          wider.replace("alarm(", "bell from \"alarm\"(").replace("on alarm", "on bell");
      for (String text : List.of(wider, renamed)) {
        run(old, "rules", "apply", Files.writeString(rules, text).toString()).outIfOk();
      }
      assertThat(
              described(old)
                  .post("/v1/events?max_delay_ms=8000&error_ms=50&types=pay", "")
                  .status())
          .isEqualTo(200);
      run(old, "backup", backup).outIfOk();
    }
    try (ScratchCluster fresh =
        new ScratchCluster(2, LocalCluster.freePorts(2), "--source-wait=31s")) {
      run(fresh, "restore", backup).outIfOk();

      post(fresh, "alarm", "has-no-shop");
      assertThat(eventually(() -> verdicts(fresh, "has-no-shop"), found -> !found.isEmpty()))
          .hasSize(1);
      ClusterClient client = new ClusterClient(fresh.cluster().endpoints(), null);
      String bridge =
          "/v1/events?source=b&incarnation=1&sequence=0&types=alarm&promise="
              + client.call("GET", "/v1/time", null).path("time_ns").asLong();
      assertThat(described(fresh).post(bridge, "").status()).isEqualTo(200);
      JsonNode next =
          eventually(
              () -> client.call("GET", "/v1/backup", null), saved -> !saved.has("delays_unknown"));
      assertThat(next.at("/delays_ns/pay").asLong(0)).isEqualTo(8_100_000_000L);
      assertThat(next.path("former_declarations").toString()).contains("shop", "alarm");
      assertThat(next.path("source_wait_ns").asLong()).isEqualTo(31_000_000_000L);
      run(fresh, "restore", backup).outIfOk();
    }
  }

  /** {@link OldDataFoldersTest} writes these backups. Never replace one. */
  @ParameterizedTest
  @ValueSource(strings = {"c0e276ff", "18d8358e", "a32f0e7a"})
  void theBackupOfAnEarlierReleaseGivesItsRulesTeamsAndDestinations(String release)
      throws IOException {
    try (WebhookInbox inbox = new WebhookInbox();
        ScratchCluster fresh = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      // The receiver that it names has gone, so this one takes its address.
      String stored = Files.readString(Path.of("src/test/backups", release + ".json"));
      Path backup =
          Files.writeString(
              folder.resolve("backup.json"),
              stored.replaceFirst("http://127.0.0.1:\\d+/secret-path", inbox.url()));
      run(fresh, "restore", backup.toString()).outIfOk();
      String chime = "{\"event\":\"chime\",\"clock\":\"restored\"}";
      assertThat(described(fresh).post("/v1/events", chime).status()).isEqualTo(200);

      new StoredTeam(fresh.cluster().endpoints().getFirst()).checkSettings();
      eventually(() -> inbox.got("\"clock\":\"restored\""), got -> got);
      JsonNode before = JsonMapper.shared().readTree(stored);
      JsonNode after =
          new ClusterClient(fresh.cluster().endpoints(), null).call("GET", "/v1/backup", null);
      for (String member : List.of("rule_files", "source_wait_ns", "verdict_retention_ns")) {
        assertThat(after.required(member)).as(member).isEqualTo(before.required(member));
      }
      // That value is a time on the old cluster's clock, so a restore leaves it out.
      Set<String> saved = new TreeSet<>(before.path("values").propertyNames());
      saved.remove(EventRetention.CHANGED_KEY);
      assertThat(after.path("values").propertyNames()).containsAll(saved);
    }
  }

  private static void post(ScratchCluster scratch, String event, String order) {
    String line = "{\"event\":\"%s\",\"order\":\"%s\"}".formatted(event, order);
    assertThat(described(scratch).post("/v1/events", line).status()).isEqualTo(200);
  }

  private static List<JsonNode> verdicts(ScratchCluster scratch, String mentioning) {
    return Processes.verdicts(new ClusterClient(scratch.cluster().endpoints(), null), mentioning);
  }

  private static Described described(ScratchCluster scratch) {
    return new Described(scratch.cluster().endpoints().getFirst());
  }

  private static Processes.Ended run(ScratchCluster scratch, String... words) {
    String cluster = "--cluster=" + scratch.cluster().endpoints().getFirst();
    return Processes.slicewatch(
        Stream.concat(Stream.of(words), Stream.of(cluster)).toArray(String[]::new));
  }
}
