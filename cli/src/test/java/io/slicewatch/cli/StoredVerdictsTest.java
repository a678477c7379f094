package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reading, searching and trimming the verdicts of small nodes. */
class StoredVerdictsTest {
  private static final String RULES =
      "event ping(id: key) rule pinged per id { state start { on ping fail \"%s\" } }"
          .formatted("long ".repeat(100));

  private final LocalCluster cluster;
  private final String node;
  private final Described api;
  private final ClusterClient client;

  StoredVerdictsTest(@TempDir Path folder) throws IOException {
    cluster =
        new LocalCluster(
            new LocalCluster.Plan(folder, 2, LocalCluster.freePorts(2), 1L << 30, null, List.of()));
    cluster.start();
    node = cluster.endpoints().getFirst();
    api = new Described(node);
    client = new ClusterClient(cluster.endpoints(), null);
    client.applyRules(Map.of("ping.rules", RULES), false, false);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aThousandReadersAreAnsweredOrRefusedAndEndNoNode() {
    store(30_000);
    HttpRequest page =
        HttpRequest.newBuilder(URI.create("http://" + node + "/v1/verdicts")).build();

    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<CompletableFuture<Integer>> statuses =
          IntStream.range(0, 1000)
              .mapToObj(_ ->
                  http.sendAsync(page, HttpResponse.BodyHandlers.discarding())
                      .handle((answer, _) -> answer == null ? 0 : answer.statusCode()))
              .toList();
      // A reader that is too slow to take its answer is cut off, which shows as 0.
      assertThat(statuses.stream().map(CompletableFuture::join))
          .contains(200)
          .isSubsetOf(200, 429, 0);
    }

    assertThat(cluster.processes()).allMatch(Process::isAlive);
    assertThat(Processes.verdicts(client, "pinged")).hasSize(30_000);
  }

  @Test
  void aCommandOfAnOlderReleaseIsToldToUpgrade() throws Exception {
    HttpRequest page =
        HttpRequest.newBuilder(URI.create("http://" + node + "/v1/verdicts"))
            .header("Accept", "application/vnd.slicewatch.verdicts.v1")
            .build();

    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> answer = http.send(page, HttpResponse.BodyHandlers.ofString());

      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(answer.body()).contains("Upgrade it");
    }
  }

  @Test
  void aSearchFindsEachOnceAndAShorterRetentionDropsThemAndSaysSo() {
    store(5_000);
    List<String> keys = new ArrayList<>();
    for (String before = ""; keys.isEmpty() || !before.isEmpty(); ) {
      JsonNode step = api.get("/v1/verdicts/search?text=KEY-4&limit=77" + before).json();
      keys.addAll(
          step.path("found").findValues("binding").stream().map(JsonNode::toString).toList());
      before = step.has("before") ? "&before=" + step.path("before").asString() : "";
    }
    assertThat(keys).hasSize(1111).doesNotHaveDuplicates();

    assertThat(slicewatch("retention", "--max-size", "1m", "--cluster", node).status())
        .isEqualTo(2);
    assertThat(slicewatch("retention", "--keep-verdicts", "90", "--cluster", node).status())
        .isEqualTo(2);
    slicewatch("retention", "--keep-verdicts", "1s", "--max-size", "1g", "--cluster", node)
        .outIfOk();
    JsonNode report =
        eventually(() -> api.get("/v1/retention").json(), now -> now.path("verdicts").asInt() == 0);

    assertThat(report.path("max_bytes").asLong()).isEqualTo(1L << 30);
    assertThat(slicewatch("alerts", "--cluster", node).outIfOk()).isEmpty();
    Processes.Ended late = slicewatch("alerts", "--from", "1", "--cluster", node);
    assertThat(late.status()).isEqualTo(3);
    assertThat(late.err()).contains("left the log");
  }

  private void store(int count) {
    client.verdicts(ClusterClient.END, 0);
    for (int first = 0; first < count; first += 5_000) {
      String pings =
          IntStream.range(first, first + 5_000)
              .mapToObj("{\"event\":\"ping\",\"id\":\"key-%d\"}\n"::formatted)
              .collect(Collectors.joining());
      eventually(() -> api.post("/v1/events?on_arrival=true", pings).status(), ok -> ok == 200);
    }
    eventually(() -> Processes.verdicts(client, "pinged").size(), stored -> stored == count);
  }
}
