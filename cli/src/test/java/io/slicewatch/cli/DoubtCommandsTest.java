package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/** Withdrawal and mass loss as a user meets them, on a cluster of node processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DoubtCommandsTest {
  private static final String RULES =
      """
      event close(account: key) event reopen(account: key) event use(account: key)
      event pay(order: key) event ship(order: key)
      rule stays_closed per account { expect no use after close until reopen }
      rule paid_first per order { expect ship only after pay within 1h }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final List<String> endpoints = scratch.cluster().endpoints();
  private final ClusterClient client = new ClusterClient(endpoints, null);
  private final Described node = new Described(endpoints.getFirst());

  DoubtCommandsTest() throws IOException {
    Path rules = Files.writeString(scratch.folder().resolve("all.rules"), RULES);
    run("rules", "apply", rules.toString());
  }

  @AfterAll
  void stop() {
    scratch.close();
  }

  @Test
  void aNewcomersLateEventWithdrawsAViolation() throws IOException {
    String shiftNs =
        send(line("close", "account", "a", 0), line("use", "account", "a", 200))
            .replaceAll("(?s).*\"shift_ns\":(-?\\d+).*", "$1");
    String id =
        eventually(() -> verdicts("stays_closed"), found -> !found.isEmpty())
            .getFirst()
            .path("id")
            .asString();

    Instant between = Instant.ofEpochSecond(0, Long.parseLong(shiftNs)).plusMillis(100);
    node.post(
        "/v1/events?source=newcomer&incarnation=1&sequence=0",
        "{\"event\":\"reopen\",\"account\":\"a\",\"time\":\"" + between + "\"}");

    eventually(
        () -> verdicts("stays_closed"), found -> found.stream().anyMatch(v -> v.has("withdraws")));
    assertThat(run("alerts"))
        .contains("VIOLATION stays_closed account=a")
        .containsOnlyOnce("(withdraws " + id + ")");
  }

  @Test
  void inspectTellsOfTheDoubtThatAMassLossLeaves() throws IOException {
    assertThat(run("inspect", "paid_first", "order=o2999")).isEmpty();

    send(
        IntStream.range(0, 3_000)
            .mapToObj(i -> line("pay", "order", "o" + i, i / 10).replace("}", ",\"lost\":true}"))
            .toArray(String[]::new));

    eventually(
        () -> verdicts("paid_first"),
        found -> found.stream().anyMatch(verdict -> verdict.path("lost_events").asInt(0) == 3_000));
    assertThat(run("inspect", "paid_first", "order=o2999")).contains("in doubt", "of source pay");
    assertThat(
            node.get("/v1/instances?rule=paid_first&key=order%3Do2999")
                .json()
                .path("in_doubt")
                .asBoolean())
        .isTrue();
  }

  private List<JsonNode> verdicts(String rule) {
    return Processes.verdicts(client, rule);
  }

  private static String line(String event, String field, String key, int atMs) {
    return "{\"event\":\"%s\",\"source\":\"%1$s\",\"%s\":\"%s\",\"time\":\"%s\"}"
        .formatted(event, field, key, Instant.ofEpochMilli(atMs));
  }

  private String send(String... lines) throws IOException {
    Path trace =
        Files.write(Files.createTempFile(scratch.folder(), "trace", ".jsonl"), List.of(lines));
    return run("send", trace.toString(), "--live");
  }

  private String run(String... arguments) {
    return Processes.at(List.of(endpoints.getFirst()), arguments).outIfOk();
  }
}
