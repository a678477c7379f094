package io.slicewatch.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Large bodies, sent to the smallest nodes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargePostsTest {
  private static final int NODES = 3;
  private static final int CLIENTS = 12;
  private static final String RULES =
      "event pad(id: key, t: text) rule once per id { expect pad at most once in any 20s }";

  private final int port = LocalCluster.freePorts(NODES);

  @Test
  void areTakenInTheEndOrCalledTooLarge(@TempDir Path folder) throws Exception {
    var plan = new LocalCluster.Plan(folder, NODES, port, 512L << 20, null, List.of());
    try (LocalCluster cluster = new LocalCluster(plan);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.start();
      new ClusterClient(cluster.endpoints(), null)
          .applyRules(Map.of("a.rules", RULES), false, false);

      List<Future<Integer>> statuses =
          clients.invokeAll(
              IntStream.range(0, CLIENTS)
                  .<Callable<Integer>>mapToObj(client -> () -> post(http, client, 5_000))
                  .toList());

      assertThat(post(http, CLIENTS, 20_000)).isEqualTo(413);
      assertThat(cluster.processes()).allMatch(Process::isAlive);
      for (Future<Integer> status : statuses) {
        assertThat(status.get()).isEqualTo(200);
      }
    }
  }

  @Test
  void aLargeNodeTakesNoMoreThanTheSmallestCanHold(@TempDir Path folder) throws Exception {
    var plan = new LocalCluster.Plan(folder.resolve("up"), 2, port, 512L << 20, null, List.of());
    try (LocalCluster cluster = new LocalCluster(plan);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      cluster.start();
      String large = "127.0.0.1:" + (port + 2);
      Process node =
          Processes.command(
                  "node",
                  "--data=" + folder.resolve("large"),
                  "--port=" + (port + 2),
                  "--memory=1g",
                  "--join=" + cluster.endpoints().getFirst())
              .start();
      try {
        ClusterClient client = new ClusterClient(List.of(large), null);
        Processes.eventually(() -> client.isReady(large), isReady -> isReady);

        assertThat(post(http, 2, 5_000)).isEqualTo(200);
        assertThat(post(http, 5, 20_000)).isEqualTo(413);
        assertThatThrownBy(() -> client.bytes("/v1/relay", new byte[3 << 20], 10_000))
            .hasMessageContaining("while a node has under 1 GiB");
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }
  }

  private int post(HttpClient http, int client, int lines)
      throws IOException, InterruptedException {
    String line = "{\"event\":\"pad\",\"id\":\"%d-%d\",\"t\":\"" + "x".repeat(150) + "\"}\n";
    String body =
        IntStream.range(0, lines).mapToObj(i -> line.formatted(client, i)).collect(joining());
    String address =
        "http://127.0.0.1:%d/v1/events?on_arrival=true&source=s%d&incarnation=1&sequence=0"
            .formatted(port + client % NODES, client);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(address))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    while (true) {
      int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      if (status != 429 && status != 503) {
        return status;
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }
}
