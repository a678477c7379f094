package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A team with sieved keys, windows, look-ups, a mute, a suspended rule and kept events, for an old
 * data folder and an old backup to hold.
 */
final class StoredTeam {
  private static final int WALLETS = 100;
  private static final String RULES =
      """
      event spend(wallet: key, amount: int) event tally(wallet: key)
      rule sieved per wallet {
        var total: int = 0
        state start { on spend set total = total + amount -> open }
        state open  { on spend set total = total + amount
                      on tally fail f"total {total}" }
      }
      rule windowed per wallet {
        window spent = sum(spend.amount) in any 30d
        state start { on tally fail f"spent {spent}" }
      }

      event opened(member: key, login: key)
      event closed(login: key) with member from last opened by login within 30d
      rule looked_up per member { state start { on closed fail "closed" } }

      event beep(pager: key)
      rule muted per pager { state start { on beep fail "beeped" } }
      rule suspended per pager { state start { on beep fail "beeped too" } }
      """;

  private final String endpoint;
  private final ClusterClient client;

  StoredTeam(String endpoint) {
    this.endpoint = endpoint;
    client = new ClusterClient(List.of(endpoint), null);
  }

  /** Leaves what the checkpoints will hold. */
  void write(Path scratch) throws IOException {
    run("retention", "--keep-events=30d");
    run("teams", "set", "cards", "--quota=rules=7");
    Path file = Files.writeString(scratch.resolve("cards.rules"), RULES);
    run("rules", "apply", "--team=cards", "--fresh", file.toString());
    Files.delete(file);
    run("rules", "mute", "muted", "--team=cards", "--for=30d", "--key=pager=quiet");
    run("rules", "suspend", "suspended", "--team=cards");
    toEachWallet(i -> Map.of("event", "spend", "wallet", "w" + i, "amount", i));
    post(Map.of("event", "opened", "member", "in a checkpoint", "login", "first"));
    eventually(
        () -> client.status().findValuesAsString("sieved_matches"),
        counts -> counts.stream().anyMatch(count -> Long.parseLong(count) >= WALLETS));
  }

  /** Leaves what only the log will hold. */
  void writeTail() {
    toEachWallet(i -> Map.of("event", "spend", "wallet", "w" + i, "amount", 1000));
    post(Map.of("event", "opened", "member", "in the log", "login", "second"));
  }

  void check() throws IOException {
    // The status is 3 while any stretch of time up to the present is missing.
    Processes.Ended story =
        eventually(
            () -> attempt("events", "sieved", "wallet=w7", "--team=cards"),
            ended -> ended.status() == 0);
    assertThat(story.out().lines())
        .filteredOn(line -> line.contains("spend"))
        .satisfiesExactly(
            first -> assertThat(first).containsPattern("amount\\W+7\\b"),
            second -> assertThat(second).containsPattern("amount\\W+1000\\b"));

    toEachWallet(i -> Map.of("event", "tally", "wallet", "w" + i));
    awaitVerdicts("sieved", forEachWallet(i -> "violation w" + i + ": total " + (1000 + i)));
    awaitVerdicts("windowed", forEachWallet(i -> "violation w" + i + ": spent " + (1000 + i)));

    post(Map.of("event", "closed", "login", "first"));
    post(Map.of("event", "closed", "login", "second"));
    awaitVerdicts(
        "looked_up", List.of("violation in a checkpoint: closed", "violation in the log: closed"));

    checkSettings();
    try (WebhookInbox inbox = new WebhookInbox()) {
      run("destinations", "add", "phone", "--team=cards", "--webhook", inbox.url());
      post(Map.of("event", "beep", "pager", "quiet"));
      awaitVerdicts("muted", List.of("violation quiet: beeped"));
      post(Map.of("event", "beep", "pager", "loud"));

      eventually(() -> inbox.got("\"pager\":\"loud\""), got -> got);
      assertThat(inbox.got("\"pager\":\"quiet\"")).isFalse();
    }
    assertThat(verdictsOf("suspended")).isEmpty();
    run("rules", "resume", "suspended", "--team=cards");
    post(Map.of("event", "beep", "pager", "resumed"));
    awaitVerdicts("suspended", List.of("violation resumed: beeped too"));
  }

  /** Checks what a backup has too, and what does not depend on the date. */
  void checkSettings() {
    JsonNode teams = client.call("GET", "/v1/teams", null);
    assertThat(teams.findParents("quotas"))
        .filteredOn(team -> team.path("name").asString().equals("cards"))
        .map(team -> team.path("quotas").path("rules").asInt())
        .containsExactly(7);
    assertThat(client.call("GET", "/v1/rules", null).at("/files/@cards~1cards.rules").asString())
        .isEqualTo(RULES);
    assertThat(run("retention")).containsPattern("(?i)events.*30 ?d");
  }

  private void awaitVerdicts(String rule, List<String> expected) {
    assertThat(eventually(() -> verdictsOf(rule), found -> found.size() >= expected.size()))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private List<String> verdictsOf(String rule) {
    return verdicts(client, "\"rule\":\"cards." + rule + "\"").stream()
        .filter(verdict -> !verdict.path("binding").isEmpty())
        .map(verdict -> Processes.kindAndKey(verdict) + ": " + verdict.path("message").asString(""))
        .toList();
  }

  private static <T> List<T> forEachWallet(IntFunction<T> item) {
    return IntStream.range(0, WALLETS).mapToObj(item).toList();
  }

  private void toEachWallet(IntFunction<Map<String, Object>> event) {
    post(forEachWallet(event));
  }

  private void post(Object events) {
    client.call("POST", "/v1/events?on_arrival=true", events);
  }

  private String run(String... words) {
    return attempt(words).outIfOk();
  }

  private Processes.Ended attempt(String... words) {
    return Processes.slicewatch(
        Stream.concat(Stream.of(words), Stream.of("--cluster=" + endpoint)).toArray(String[]::new));
  }
}
