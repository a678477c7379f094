package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.server.http.Answer;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A relay whose first node is cut off from the others, and still answers. */
class RelayCallsTest {
  private static final long MS = 1_000_000;
  private static final Duration MOMENT = Duration.ofMillis(100);
  private static final int ENDLESS_MS = 600_000;
  private static final RelayCalls.Patience ENDLESS =
      new RelayCalls.Patience(Duration.ofMillis(ENDLESS_MS), ENDLESS_MS, ENDLESS_MS);
  private static final RelayBatch BATCH =
      new RelayBatch(
          new RelayBatch.Header(
              new RelayedLog("log", 1, null, null, 0, null, null), 0, 0, 0, 0, 0, List.of(), false),
          List.of());

  private final AtomicLong driftNs = new AtomicLong(10 * MS);
  private final AtomicInteger refused = new AtomicInteger();
  private final AtomicInteger slowCalls = new AtomicInteger();
  private final HttpServer cutOff = node(() -> driftNs.addAndGet(MS), 503);
  private final HttpServer healthy = node(() -> MS, 200);
  private final ClusterClient client =
      new ClusterClient(List.of(endpointOf(cutOff), endpointOf(healthy)), null);
  private final Nodes nodes = new RelayCalls(client, ENDLESS);

  RelayCallsTest() throws IOException {}

  @AfterEach
  void stop() {
    cutOff.stop(0);
    healthy.stop(0);
  }

  @Test
  void theTimeIsSoonReadFromAnotherNode() throws IOException {
    nodes.time();
    nodes.time();

    assertThat(nodes.time().errorNs()).isEqualTo(MS);
    assertThat(nodes.time().errorNs()).isEqualTo(MS);
  }

  @Test
  void aNewLogDoesNotStartOnTheNodeThatAnotherHasLeft() throws IOException {
    nodes.forLog(0).relay(BATCH);
    int before = refused.get();

    nodes.forLog(0).relay(BATCH);

    assertThat(refused).hasValue(before);
  }

  @Test
  @Timeout(60)
  void aSmallCallDoesNotWaitOutAPausedNode() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      ClusterClient caller =
          new ClusterClient(
              List.of("127.0.0.1:" + paused.getLocalPort(), endpointOf(healthy)), null);

      assertThat(caller.bytesSoon("/v1/relay", BATCH.encode(), ENDLESS_MS, MOMENT)).isNotEmpty();
      assertThat(caller.node()).isOne();
    }
  }

  @Test
  @Timeout(60)
  void norOneThatItKnowsByTwoNames() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      int port = paused.getLocalPort();
      ClusterClient caller =
          new ClusterClient(
              List.of("localhost:" + port, "127.0.0.1:" + port, endpointOf(healthy)), null);

      assertThat(caller.bytesSoon("/v1/relay", BATCH.encode(), ENDLESS_MS, MOMENT)).isNotEmpty();
    }
  }

  @Test
  void onlyALogsFirstBatchGoesToASecondNodeForBeingSlow() throws IOException {
    cutOff.removeContext("/");
    cutOff.createContext("/", this::answerSlowly);
    healthy.removeContext("/");
    healthy.createContext("/", this::answerSlowly);
    Nodes log =
        new RelayCalls(client, new RelayCalls.Patience(MOMENT, ENDLESS_MS, ENDLESS_MS)).forLog(0);
    for (int batches = 0; batches < 6; batches++) {
      log.relay(BATCH);
    }

    assertThat(slowCalls.get()).isBetween(6, 7);
  }

  @Test
  void aBatchWithIdsWaitsForANodeThatKnowsTheirVersion() throws IOException {
    cutOff.removeContext("/");
    cutOff.createContext("/", this::answerAsAnOldNode);
    Nodes old = new RelayCalls(new ClusterClient(List.of(endpointOf(cutOff)), null), ENDLESS);
    RelayBatch withIds =
        new RelayBatch(
            new RelayBatch.Header(
                BATCH.header().log(),
                0,
                0,
                0,
                0,
                0,
                List.of(),
                false,
                null,
                null,
                RelayBatch.Ids.NONE),
            List.of());

    assertThat(old.relay(BATCH).position()).isEqualTo(7);
    assertThatIOException()
        .isThrownBy(() -> old.relay(withIds))
        .withMessageContaining("Upgrade every node");
  }

  private void answerAsAnOldNode(HttpExchange call) throws IOException {
    byte[] body = Answer.JSON.writeValueAsBytes(new RelayBatch.Receipt(7, 0, 0, 0, 0, null));
    call.sendResponseHeaders(
        call.getRequestURI().getPath().equals("/v1/relay") ? 200 : 404, body.length);
    call.getResponseBody().write(body);
    call.close();
  }

  private void answerSlowly(HttpExchange call) throws IOException {
    slowCalls.incrementAndGet();
    LockSupport.parkNanos(3 * MOMENT.toNanos());
    call.sendResponseHeaders(200, 2);
    call.getResponseBody().write("{}".getBytes(UTF_8));
    call.close();
  }

  private HttpServer node(LongSupplier errorNs, int batchStatus) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          boolean isTime = call.getRequestURI().getPath().equals("/v1/time");
          refused.addAndGet(!isTime && batchStatus != 200 ? 1 : 0);
          byte[] body =
              isTime
                  ? Answer.JSON.writeValueAsBytes(new RelayBatch.Time(1, errorNs.getAsLong()))
                  : "{}".getBytes(UTF_8);
          call.sendResponseHeaders(isTime ? 200 : batchStatus, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    server.start();
    return server;
  }

  private static String endpointOf(HttpServer server) {
    return "127.0.0.1:" + server.getAddress().getPort();
  }
}
