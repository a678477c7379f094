package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Clients that ask more of a node of 1 GiB than its heap holds. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FloodsTest {
  private final int port = LocalCluster.freePorts(2);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final LocalCluster cluster;

  FloodsTest(@TempDir Path folder) throws IOException {
    cluster = new LocalCluster(new LocalCluster.Plan(folder, 2, port, 1L << 30, null, List.of()));
    cluster.start();
  }

  @AfterEach
  void everyNodeStillServes() {
    try (cluster;
        http) {
      assertThat(cluster.processes()).allMatch(Process::isAlive);
      assertThat(new ClusterClient(List.of("127.0.0.1:" + port), null).status().path("nodes"))
          .hasSize(2);
    }
  }

  @Test
  void largeBodiesAreTakenInTurnOrRefusedWithATimeToRetry() {
    new ClusterClient(cluster.endpoints(), null)
        .call("PUT", "/v1/rules", Map.of("files", Map.of("a.rules", rules(1))));
    String events =
        IntStream.range(100_000, 220_000)
            .mapToObj(key -> "{\"event\":\"e\",\"k\":" + key + ",\"n\":1}\n")
            .collect(Collectors.joining());

    List<HttpResponse<String>> answers =
        Stream.generate(() -> send("POST", "/v1/events", events)).limit(32).toList().stream()
            .map(CompletableFuture::join)
            .toList();
    String tooMany =
        JsonMapper.shared().writeValueAsString(Map.of("files", Map.of("a.rules", rules(50_000))));

    assertThat(answers).extracting(HttpResponse::statusCode).containsOnly(200, 429);
    assertThat(answers)
        .filteredOn(answer -> answer.statusCode() == 429)
        .allMatch(answer -> answer.headers().firstValue("Retry-After").isPresent());
    assertThat(send("PUT", "/v1/rules", tooMany).join().statusCode()).isEqualTo(413);
  }

  @Test
  void connectionsThatStopHalfwayGiveWay() throws IOException {
    byte[] preamble = Protocol.preamble(0);
    ByteBuffer frame = ByteBuffer.allocate(300_000).put(preamble).putInt(Protocol.MAX_FRAME_BYTES);
    String post =
        "POST /v1/events HTTP/1.1\r\nContent-Length: 4000000\r\n\r\n" + " ".repeat(300_000);
    String head = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(5000);

    for (byte[] half : List.of(frame.array(), post.getBytes(UTF_8), head.getBytes(UTF_8))) {
      List<Socket> stalled = new ArrayList<>();
      try {
        for (int i = 0; i < 800; i++) {
          stalled.add(new Socket(InetAddress.getLoopbackAddress(), port));
          sendUnlessClosed(stalled.getLast(), half);
        }
        assertThat(send("GET", "/healthz", "").join().statusCode()).isEqualTo(200);
      } finally {
        for (Socket socket : stalled) {
          socket.close();
        }
      }
    }
  }

  private static void sendUnlessClosed(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException evicted) {
      socket.close();
    }
  }

  private static String rules(int count) {
    String guard = "n+".repeat(20) + "n > 99";
    return IntStream.range(0, count)
        .mapToObj(i -> "rule r" + i + " per k { state s { on e if " + guard + " fail \"x\" } }\n")
        .collect(Collectors.joining("", "event e(k: key, n: int)\n", ""));
  }

  private CompletableFuture<HttpResponse<String>> send(String method, String path, String body) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
