package io.slicewatch.feeds.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the receiver's own source promises to nodes that take every batch. */
@Timeout(60)
class ReceiverLogTest implements Nodes {
  private static final long SECOND = 1_000_000_000;

  private final InetSocketAddress address =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private final OtlpSettings settings =
      new OtlpSettings(
          "otlp",
          address,
          null,
          List.of("tick"),
          Duration.ZERO,
          false,
          Duration.ofSeconds(2),
          true);
  private final AtomicLong nowNs = new AtomicLong(100 * SECOND);
  private final List<RelayBatch.Header> headers = new ArrayList<>();
  private final List<Long> promisedSeconds = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thePromiseWaitsForARequestUntilItIsAcceptedOrRefused(boolean isAccepted) throws Exception {
    OpenExports open = new OpenExports(nowNs::get, () -> 0);
    ReceiverLog log = new ReceiverLog(settings, new Relay(this), nowNs::get, open);
    CountDownLatch held = new CountDownLatch(1);
    CompletableFuture<Boolean> relayed = new CompletableFuture<>();
    ExportHandler handler =
        new ExportHandler(
            null,
            nowNs::get,
            open,
            _ -> {
              held.countDown();
              relayed.join();
              return Receipt.COUNTED;
            });
    HttpServer server = HttpServer.create(address, 0, "/", handler);
    server.start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      CompletableFuture<HttpResponse<String>> answer =
          http.sendAsync(export(server), HttpResponse.BodyHandlers.ofString());
      held.await();
      while (nowNs.addAndGet(SECOND / 2) < 105 * SECOND) {
        assertThat(open.settledUntilNs()).isEqualTo(100 * SECOND);
      }
      log.step();
      boolean _ = isAccepted ? relayed.complete(true) : relayed.cancel(false);
      assertThat(answer.get().statusCode()).isEqualTo(isAccepted ? 200 : 503);
      assertThat(promisedSeconds).containsExactly(98L);

      while (promisedSeconds.getLast() == 98) {
        log.step();
      }
      assertThat(promisedSeconds).endsWith(103L);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theClusterIsToldOfWholeSeconds() throws InterruptedException {
    OtlpSettings cut =
        new OtlpSettings(
            "otlp", address, null, List.of("tick"), Duration.ofNanos(7), true, Duration.ZERO, true);
    new ReceiverLog(cut, new Relay(this), nowNs::get, new OpenExports(nowNs::get, () -> 0)).step();

    assertThat(headers.getLast().errorOfSecondsNs()).isEqualTo(7);
    assertThat(headers.getLast().bookmark()).isGreaterThanOrEqualTo(SECOND / 2);
  }

  @Test
  void aSuspensionIsAPauseToo() {
    OpenExports open = new OpenExports(nowNs::get, () -> 0);
    nowNs.set(112 * SECOND);

    assertThat(open.settledUntilNs()).isEqualTo(100 * SECOND);
  }

  @Test
  void afterAPauseItWaitsForTheRequestsInItsSockets() throws InterruptedException {
    ReceiverLog log =
        new ReceiverLog(
            settings, new Relay(this), nowNs::get, new OpenExports(nowNs::get, nowNs::get));
    for (long ms : new long[] {100_000, 101_000, 101_500, 102_000}) {
      nowNs.set(ms * 1_000_000);
      log.step();
    }
    assertThat(promisedSeconds).containsExactly(98L, 98L, 98L, 100L);
  }

  @Test
  void oneThatIsAlwaysSlowStillMovesOn() {
    OpenExports open = new OpenExports(nowNs::get, nowNs::get);
    for (int i = 0; i < 60; i++) {
      assertThat(nowNs.addAndGet(SECOND) - open.settledUntilNs()).isLessThan(10 * SECOND);
    }
  }

  private static HttpRequest export(HttpServer server) {
    return HttpRequest.newBuilder(
            URI.create("http://localhost:" + server.getAddress().getPort() + "/v1/logs"))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString("{}"))
        .build();
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    if (batch.header().from() != RelayBatch.NO_POSITION) {
      headers.add(batch.header());
      promisedSeconds.add(batch.header().promiseNs() / SECOND);
    }
    return new RelayBatch.Receipt(batch.header().next(), 0, 0, 0, 0, null);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    throw new UnsupportedOperationException();
  }
}
