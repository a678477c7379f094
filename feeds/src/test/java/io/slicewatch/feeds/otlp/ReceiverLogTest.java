package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.Repeats;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  private long position = RelayBatch.NO_POSITION;
  private final List<RelayBatch.Entry> entries = new ArrayList<>();
  private @Nullable Long bookmark;
  private @Nullable Set<Integer> uncounted;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thePromiseWaitsForARequestUntilItIsAcceptedOrRefused(boolean isAccepted) throws Exception {
    AtomicLong monotonicNs = new AtomicLong();
    OpenExports open = new OpenExports(nowNs::get, monotonicNs::get);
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
        monotonicNs.addAndGet(SECOND / 2);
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

  /** The Collector's pauses start at 5 s, grow by half up to 30 s, and vary by half. */
  @ParameterizedTest
  @CsvSource({"1, 7.5", "13, 25.3", "600, 45"})
  void aSuccessorWaitsForTheCollectorsNextRetry(long downSeconds, double pauseSeconds)
      throws InterruptedException {
    receiver().step();
    nowNs.addAndGet(downSeconds * SECOND);
    OpenExports open = new OpenExports(nowNs::get, nowNs::get);
    var _ = new ReceiverLog(settings, new Relay(this), nowNs::get, open);

    assertThat(secondsUntilItMovesOn(open)).isBetween(pauseSeconds, pauseSeconds + 4);
  }

  @Test
  void aReceiverThatDiesWhileItWaitsPassesOnHowLongSendersHaveFailed() throws InterruptedException {
    receiver().step();
    nowNs.addAndGet(13 * SECOND);
    receiver().step();
    OpenExports open = new OpenExports(nowNs::get, nowNs::get);
    var _ = new ReceiverLog(settings, new Relay(this), nowNs::get, open);

    assertThat(secondsUntilItMovesOn(open)).isGreaterThan(25.3);
  }

  @Test
  void soItDoesAfterAPauseInWhichRequestsTimedOutAlsoIfItPausesAgain() {
    OpenExports open = new OpenExports(nowNs::get, nowNs::get);
    nowNs.addAndGet(13 * SECOND);
    for (int i = 0; i < 25; i++) {
      assertThat(open.settledUntilNs()).isEqualTo(100 * SECOND);
      nowNs.addAndGet(SECOND);
    }
    assertThat(secondsUntilItMovesOn(open)).isLessThan(10);
  }

  @Test
  void andForARequestThatItHasTurnedAway() throws Exception {
    OpenExports open = new OpenExports(nowNs::get, nowNs::get);
    ExportHandler handler =
        new ExportHandler(
            null,
            nowNs::get,
            open,
            _ -> {
              throw new IllegalStateException("no room");
            });
    HttpServer server = HttpServer.create(address, 0, "/", handler);
    server.start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(export(server), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(503);
    } finally {
      server.stop(0);
    }
    nowNs.addAndGet(SECOND / 10);

    assertThat(secondsUntilItMovesOn(open)).isBetween(7.5, 9.0);
  }

  @Test
  void aSecondReceiverOfOneNameTakesOverFromOneThatStillRuns() throws InterruptedException {
    ReceiverLog first = receiver();
    first.step();
    ReceiverLog second = receiver();
    nowNs.addAndGet(SECOND / 5);

    assertThat(first.step()).isTrue();
    assertThat(second.step()).isTrue();
    assertThat(first.step()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 90, true", "false, 92, false", "true, 90, false"})
  void aRecordThatAPredecessorMayHaveHadIsAGapUnlessTheClusterComparesIds(
      boolean comparesIds, long second, boolean isGap) throws InterruptedException {
    uncounted = comparesIds ? Set.of() : null;
    var _ = relayed(receiver(), "first", 91);

    assertThat(relayed(receiver(), "second", second).contains("has been forgotten"))
        .isEqualTo(isGap);
  }

  /** What the cluster gets for one record. */
  private String relayed(ReceiverLog log, String id, long second) throws InterruptedException {
    RelayBatch.Entry entry = new RelayBatch.Entry(second * SECOND, "{}".getBytes(UTF_8));
    OtlpRecord record = new OtlpRecord("tick", entry, Repeats.Id.of(id), true, null, 0, 0);
    log.step();
    Thread sender = Thread.startVirtualThread(() -> log.add(List.of(record)));
    while (entries.isEmpty()) {
      log.step();
    }
    sender.join();
    return new String(entries.removeFirst().value(), UTF_8);
  }

  private ReceiverLog receiver() {
    return new ReceiverLog(
        settings, new Relay(this), nowNs::get, new OpenExports(nowNs::get, nowNs::get));
  }

  private double secondsUntilItMovesOn(OpenExports open) {
    long fromNs = nowNs.get();
    while (open.settledUntilNs() < nowNs.get()) {
      nowNs.addAndGet(SECOND / 10);
    }
    return (double) (nowNs.get() - fromNs) / SECOND;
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
    long from = batch.header().from();
    if (from != RelayBatch.NO_POSITION && from == Math.max(0, position)) {
      headers.add(batch.header());
      promisedSeconds.add(batch.header().promiseNs() / SECOND);
      position = batch.header().next();
      bookmark = batch.header().bookmark();
      entries.addAll(batch.records());
      return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, null, uncounted, null);
    }
    return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, bookmark);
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
