package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/** Commands and routes do not answer "nothing" or "done" where that is not so. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TruthfulAnswersTest {
  private static final String TOTAL =
      """
      event sale(user: key, card: key, n: int)
      rule total per %s {
        var sum: int = 0
        state start { on sale set sum = n -> open }
        state open { on sale set sum = sum + n  after %s -> done }
      }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);

  TruthfulAnswersTest() throws IOException {}

  @AfterAll
  void stop() {
    scratch.close();
  }

  @Test
  void aCursorPastTheEndIsRefused() {
    Processes.Ended ended = slicewatch("alerts", "--from=999999999", "--cluster", endpoint);

    assertThat(ended.status()).isEqualTo(2);
    assertThat(ended.err()).contains("past the end");
  }

  @Test
  void aListThatCannotBeWrittenIsAFailure() {
    ProcessBuilder list =
        Processes.command("destinations", "list", "--json", "--cluster", endpoint)
            .redirectOutput(new File("/dev/full"));

    assertThat(Processes.run(list, "").status()).isEqualTo(3);
  }

  @Test
  void inspectShowsEveryInstanceOfEveryTextThatRuns() {
    for (String duration : List.of("1h", "2h", "1h")) {
      client.applyRules(Map.of("total.rules", TOTAL.formatted("user", duration)), true, false);
      post("?on_arrival=true", "{\"event\":\"sale\",\"user\":\"u\",\"card\":\"c\",\"n\":1}");
    }
    String path = "/v1/instances?rule=total&key=user=u";
    JsonNode found =
        eventually(() -> api.get(path).json(), answer -> answer.findValues("sum").size() == 3);
    client.applyRules(Map.of("total.rules", TOTAL.formatted("card", "1h")), true, false);

    assertThat(found.findValues("old_text")).hasSize(2);
    assertThat(api.get(path).json().path("instances")).hasSize(3);
    assertThat(api.get(path + "&limit=0").status()).isEqualTo(400);
    eventually(
        () -> api.get("/v1/instances?rule=total&key=card=other").json(), none -> none.has("as_of"));
  }

  @Test
  void inspectShowsALengthenedDeadlineAtOnce() {
    String text =
        "event ask(id: key) event reply(id: key) rule replied per id { expect ask followed by reply within %dh }";
    client.applyRules(Map.of("replied.rules", text.formatted(1)), true, false);
    post("?on_arrival=true", "{\"event\":\"ask\",\"id\":\"q\"}");
    client.applyRules(Map.of("replied.rules", text.formatted(2)), true, false);
    client.applyRules(Map.of("replied.rules", text.formatted(5)), true, false);
    post("?on_arrival=true", "{\"event\":\"ask\",\"id\":\"later\"}");

    for (String id : List.of("later", "q")) {
      JsonNode found =
          eventually(
              () -> api.get("/v1/instances?rule=replied&key=id=" + id).json().at("/instances/0"),
              JsonNode::isObject);
      assertThat(Instant.parse(found.path("deadline").asString()))
          .isEqualTo(Instant.parse(found.findPath("time").asString()).plus(Duration.ofHours(5)));
    }
  }

  @Test
  void aDryRunKnowsThePastThatTheRealOneDoes() {
    post("?on_arrival=true", "{\"event\":\"user.login\",\"id\":\"a\"}");
    String text =
        "event login from \"user.login\"(id: key) rule once per id { expect login at most once in any 1h }";

    JsonNode dry = client.applyRules(Map.of("login.rules", text), false, true);
    JsonNode real = client.applyRules(Map.of("login.rules", text), false, false);

    assertThat(dry.path("rules")).isEqualTo(real.path("rules"));
    assertThat(real.path("rules").toString()).contains("true");
  }

  @Test
  void aMistypedGapIsNotDismissedThoughARuleIsBehind() {
    String rules =
        "event mail(box: key) rule posted per box { expect mail at most once in any 1h }";
    client.applyRules(Map.of("mail.rules", rules), true, false);
    post("?max_delay_ms=10000&types=mail", "");
    Instant behind = clusterTime().plusSeconds(4);
    eventually(this::clusterTime, behind::isBefore);
    String gap = "0123456789abcdef";

    Processes.Ended ended = slicewatch("gaps", "dismiss", gap, "--cluster", endpoint);

    assertThat(ended.status()).isEqualTo(2);
    assertThat(ended.err()).contains("there is no gap", "--force");
    assertThat(slicewatch("gaps", "dismiss", gap, "--force", "--cluster", endpoint).status())
        .isZero();
  }

  @Test
  void anUndeclaredEventIsNeverLate() {
    Instant old = Instant.now().minusSeconds(3600);
    String query = "?source=slow&incarnation=a&sequence=0&close=true";

    post(query, "{\"event\":\"nobody_wants\",\"time\":\"" + old + "\"}");
  }

  @Test
  void everyRefusedLineIsListedAndSoAgainToARetry() {
    client.applyRules(Map.of("late.rules", "event tardy(id: key)"), true, false);
    String line = "{\"event\":\"tardy\",\"id\":\"a\",\"time\":\"2020-01-01T00:00:00Z\"}\n";
    String path = "/v1/events?source=tardy&incarnation=a&sequence=0&close=true";

    JsonNode first = api.post(path, line.repeat(150)).json();
    Described.Reply again = api.post(path, line.repeat(150));

    assertThat(first.path("refused")).hasSize(150);
    assertThat(again.status()).isEqualTo(422);
    assertThat(again.json().path("accepted").asInt(-1)).isZero();
    assertThat(again.json().path("refused")).isEqualTo(first.path("refused"));
  }

  private Instant clusterTime() {
    return Instant.parse(client.status().path("time").asString());
  }

  private void post(String query, String line) {
    Described.Reply reply = api.post("/v1/events" + query, line);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
  }
}
