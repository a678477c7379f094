package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Folders whose release got a rule wrong, so that opening them takes a repair. */
class RepairedFoldersTest extends OldFolderScenario {
  /**
   * Release 0.1.0 stored these files under their paths. It saw h1 released and h2 captured three
   * times. Then d1 was locked, the message of {@code locked} was edited, which made a new version,
   * and d2 was locked.
   */
  @Test
  void oneLineRulesOfTheFirstReleaseKeepTheirInstancesAndVersions() throws IOException {
    String holds =
        """
        event hold(hold: key) event capture(hold: key) event release(hold: key)
        rule settled per hold { expect hold followed by capture or release within 1s, never both }
        rule few per hold { expect capture at most 2 times else fail "reworded" }
        """;

    try (LocalCluster cluster = open(Path.of("src/test/stored-rules/0.1.0.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      JsonNode applied = client.applyRules(Map.of("holds.rules", holds), false, false);
      post(client, 0, Map.of("event", "enter", "door", "d1"));
      post(client, 1, Map.of("event", "enter", "door", "d2"));
      post(client, 2, Map.of("event", "capture", "hold", "h2"));
      post(client, 3, Map.of("event", "hold", "hold", "h1"));

      assertThat(applied.findValuesAsString("action"))
          .containsExactly("unchanged", "adjusted", "unchanged");
      assertThat(client.call("GET", "/v1/rules", null).path("files").propertyNames())
          .containsExactly("holds.rules", "shop/doors.rules");
      eventually(() -> verdicts(client, "within 1s"), found -> !found.isEmpty());
      assertThat(verdicts(client, "\"source\":\"bank\""))
          .as("%s", verdicts(client, ""))
          .extracting(
              v -> v.path("verdict").asString() + " " + v.path("binding") + v.path("message"))
          .containsExactlyInAnyOrder(
              "violation {\"door\":\"d1\"}\"first words\"",
              "violation {\"door\":\"d2\"}\"second words\"",
              "violation {\"hold\":\"h2\"}\"reworded\"",
              "violation {\"hold\":\"h1\"}\"no capture or release within 1s of hold\"");
      assertThat(verdicts(client, "reworded").getFirst().path("version").asString())
          .isEqualTo("2cb5cb19fcb3ab98");
    }
  }

  /** What becomes of such a checkpoint depends on its cut, and the twins' cuts differ. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0-doubt", "baf7057", "8f41992a"})
  void twinsUpgradeOneOldCheckpointBetweenThem(String version) throws IOException {
    try (LocalCluster cluster = open(ARCHIVES.resolve(version + ".zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      audit(client, 3);
      eventually(() -> verdicts(client, "balance"), found -> found.size() > 1);
      eventually(
          () -> client.status().findValuesAsString("phase"), List.of("running", "running")::equals);

      assertThat(Files.readString(cluster.logOf(0)) + Files.readString(cluster.logOf(1)))
          .containsOnlyOnce("took its twin's state");
    }
  }

  /**
   * Release 0.1.0 stopped counting at the limit of 3, where it had seen five events of each key.
   */
  @Test
  void raisingALimitOfTheFirstReleaseHidesNoViolation() throws IOException {
    try (LocalCluster cluster = open(ARCHIVES.resolve("0.1.0-doubt.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      client.applyRules(Map.of("limit.rules", LIMIT.formatted(5)), false, false);
      Map<String, String> swipe = Map.of("event", "swipe", "badge", "b");
      client.call("POST", "/v1/events?on_arrival=true", List.of(swipe, swipe, swipe));

      assertThat(eventually(() -> verdicts(client, "more than 5"), found -> found.size() > 2))
          .extracting(v -> kindOf(v) + " " + v.path("binding").path("badge").asString())
          .containsExactly("suspect b", "suspect b", "violation b");
    }
  }

  /**
   * Release 0.1.0 ignored a trigger after an outcome, so the other outcome may be that of a round
   * which it overlooked. A round that begins after the upgrade is known.
   */
  @Test
  void anOutcomeOfARoundThatTheFirstReleaseMayHaveOverlookedIsNoViolation() throws IOException {
    try (LocalCluster cluster = open(ARCHIVES.resolve("0.1.0-forms.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      client.call(
          "POST",
          "/v1/events?on_arrival=true",
          List.of(
              Map.of("event", "b", "k", "settled_for-1"),
              Map.of("event", "a", "k", "settled_for-0", "v", ""),
              Map.of("event", "b", "k", "settled_for-0"),
              Map.of("event", "c", "k", "settled_for-0")));
      String rule = "\"rule\":\"settled_for\"";

      assertThat(eventually(() -> verdicts(client, rule), found -> found.size() > 2))
          .extracting(v -> kindOf(v) + " " + v.path("binding").path("k") + v.path("message"))
          .containsExactlyInAnyOrder(
              "inconclusive \"failures may be missing\"",
              "suspect \"settled_for-1\"\"b after c\"",
              "violation \"settled_for-0\"\"c after b\"");
    }
  }

  /**
   * The rule is {@code no charge after status until status if not frozen}. Release 0.1.0 saw one
   * status, which was not frozen, and took it for the start of a ban.
   */
  @Test
  void aBanThatTheFirstReleaseMayHaveStartedWronglyIsNoViolation() throws IOException {
    try (LocalCluster cluster = open(Path.of("src/test/stored-rules/0.1.0-until-if.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      post(client, 0, Map.of("event", "charge", "card", "thawed"));
      post(client, 1, Map.of("event", "status", "card", "frozen", "frozen", true));
      post(client, 2, Map.of("event", "charge", "card", "frozen"));

      assertThat(eventually(() -> verdicts(client, "charge after"), found -> found.size() > 1))
          .extracting(v -> kindOf(v) + " " + v.path("binding").path("card").asString())
          .containsExactly("suspect thawed", "violation frozen");
    }
  }

  /** Release 0.1.0 saw h1 released, and any round that it overlooked had only a second. */
  @Test
  void anOutcomeIsAViolationOnceNoOverlookedRoundCanBeOpen() throws IOException {
    try (LocalCluster cluster = open(Path.of("src/test/stored-rules/0.1.0.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      post(client, 0, Map.of("event", "capture", "hold", "h1"));

      assertThat(eventually(() -> verdicts(client, "after release"), found -> !found.isEmpty()))
          .extracting(v -> v.path("verdict").asString())
          .containsExactly("violation");
    }
  }

  /**
   * Nothing that 0.1.0 stored tells whether h1 had a second hold, which would have timed out. So
   * the rule has to say that it may have missed a failure.
   */
  @Test
  void aRuleSaysThatAnOverlookedRoundMayHaveTimedOut() throws IOException {
    try (LocalCluster cluster = open(Path.of("src/test/stored-rules/0.1.0.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      post(client, 0, Map.of("event", "hold", "hold", "new"));
      eventually(() -> verdicts(client, "{\"hold\":\"new\"}"), found -> !found.isEmpty());

      assertThat(verdicts(client, "\"rule\":\"settled\""))
          .anyMatch(
              v -> v.path("binding").isEmpty() && v.path("reason").toString().contains("0.1.0"));
    }
  }

  /**
   * Release 0.2.0 saw one swipe of c1 and one payment of a1. It then stopped, since it had printed
   * the {@code -(5)} of a declaration wrongly. Each rule allows its event once.
   */
  @Test
  @KnownBug(value = "N2702", always = false)
  void aClusterThatStoppedOverAMisprintGoesOn() throws IOException {
    try (LocalCluster cluster = open(Path.of("src/test/stored-rules/c0e276ff-misprint.zip"))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      post(client, 0, Map.of("event", "swipe", "card", "c1", "n", 1));
      post(client, 1, Map.of("event", "pay", "account", "a1"));

      eventually(
          () -> verdicts(client, "").stream().map(Processes::kindAndKey).toList(),
          all -> all.containsAll(List.of("violation c1", "violation a1")));
    }
  }

  private static String kindOf(JsonNode verdict) {
    return verdict.path("suspect").asBoolean(false)
        ? "suspect"
        : verdict.path("verdict").asString();
  }
}
