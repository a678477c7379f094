package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The parameters of posts that give their events' times, and their defaults. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OwnTimesOverHttpTest {
  private static final String RULES =
      """
      event lock(id: key) event open(id: key) event ship(id: key) event scan(id: key)
      rule locked per id { expect no open after lock }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);

  OwnTimesOverHttpTest() throws IOException {
    client.applyRules(Map.of("all.rules", RULES), true, false);
  }

  @AfterAll
  void stop() {
    scratch.close();
  }

  @Test
  void aFewMillisecondsOfSkewAreNoViolationByDefault() {
    String door = "source=door&incarnation=1&sequence=0&types=lock";
    String visitor = "source=visitor&incarnation=1&sequence=0&types=open";
    post(door + "&promise=" + now(), "");
    post(visitor + "&promise=" + now(), "");
    Instant time = now().plusMillis(100);
    post(door + "&close=true", line("lock", "skewed", time) + line("lock", "planted", time));
    post(
        visitor + "&close=true",
        line("open", "skewed", time.plusMillis(3)) + line("open", "planted", time.plusMillis(101)));

    List<JsonNode> found = eventually(() -> verdicts(client, "locked"), all -> all.size() >= 2);
    assertThat(found)
        .extracting(one -> one.at("/binding/id").asString() + " " + one.path("verdict").asString())
        .containsExactlyInAnyOrder("skewed inconclusive", "planted violation");
  }

  @Test
  void aPausedSourceStaysOpenUntilItsSuccessorComes() {
    String bridge = "source=bridge&sequence=0&types=ship&incarnation=";
    post(bridge + "old&promise=" + now(), "");
    post(bridge + "old&close=pause", "");
    Instant shipped = now().plusMillis(100);
    eventually(this::now, time -> time.isAfter(shipped.plusSeconds(1)));
    assertThat(api.get("/v1/sources").json().path("sources")).hasSize(1);

    post(bridge + "new&close=true", line("ship", "a", shipped));
    assertThat(api.get("/v1/sources").json().path("sources")).isEmpty();
  }

  @Test
  void aSenderThatHasAnnouncedItsDelayMayHoldItsFirstEvent() {
    post("max_delay_ms=600000&types=scan", "");
    Instant scanned = now().plusMillis(100);
    eventually(this::now, time -> time.isAfter(scanned.plusMillis(1500)));

    post("max_delay_ms=600000", line("scan", "a", scanned));
  }

  /** It has a cluster of its own, whose only rule stands still for the delay. */
  @Test
  void aStatedDelayIsNoTrouble() throws IOException {
    try (ScratchCluster own = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      String node = own.cluster().endpoints().getFirst();
      new ClusterClient(List.of(node), null).applyRules(Map.of("all.rules", RULES), true, false);
      Described http = new Described(node);
      assertThat(http.post("/v1/events?max_delay_ms=600000&types=lock", "").status())
          .isEqualTo(200);

      eventually(
          () -> http.get("/v1/status").json(),
          status -> status.path("lag_ms").asLong() > 12_000 && status.path("waits").isEmpty());
    }
  }

  /** The client was cut off with no connection open, so only its own word can show that. */
  @Test
  void aPostThatSaysHowLongItWaitedWithdrawsWhatItWasBlamedFor() throws IOException {
    try (ScratchCluster own = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      String node = own.cluster().endpoints().getFirst();
      ClusterClient reader = new ClusterClient(List.of(node), null);
      String rules =
          """
          event order(id: key) event pay(id: key)
          rule paid per id { expect order followed by pay within 3s }
          """;
      reader.applyRules(Map.of("paid.rules", rules), true, false);
      Described http = new Described(node);
      long firstTryNs = System.nanoTime();
      assertThat(http.post("/v1/events", "{\"event\":\"order\",\"id\":\"a\"}").status())
          .isEqualTo(200);
      eventually(() -> verdicts(reader, "\"id\":\"a\""), found -> !found.isEmpty());

      String query = "/v1/events?waited_ms=" + (System.nanoTime() - firstTryNs) / 1_000_000;
      assertThat(http.post(query, "{\"event\":\"pay\",\"id\":\"a\"}").status()).isEqualTo(200);

      eventually(
          () -> verdicts(reader, "paid"),
          all ->
              all.stream()
                  .filter(one -> one.path("verdict").asString().equals("violation"))
                  .allMatch(blame ->
                      all.stream()
                          .anyMatch(one -> one.path("withdraws").equals(blame.path("id")))));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "waited_ms=soon, waited_ms",
    "waited_ms=1799056800, at most a day",
    "waited_ms=5&max_delay_ms=5, waited_ms is for events that are dated by their post",
    "max_delay_ms=900001, from 0 to 900000",
    "max_delay_ms=5&on_arrival=true, on_arrival is for events without times",
    "max_delay_ms=5&error_ms=1001, at most 1000",
    "max_delay_ms=5&source=s&incarnation=1&sequence=0&close=true, without promise or close",
    "source=s&incarnation=1&sequence=0&close=later, or pause"
  })
  void parametersThatDoNotFitAreRefused(String query, String advice) {
    Described.Reply reply = api.post("/v1/events?" + query, "");

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.body()).contains(advice);
  }

  private Instant now() {
    return Instant.EPOCH.plusNanos(api.get("/v1/time").json().path("time_ns").asLong());
  }

  private static String line(String type, String id, Instant time) {
    return "{\"event\":\"%s\",\"id\":\"%s\",\"time\":\"%s\"}\n".formatted(type, id, time);
  }

  private void post(String query, String lines) {
    Described.Reply reply = api.post("/v1/events?" + query, lines);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
  }
}
