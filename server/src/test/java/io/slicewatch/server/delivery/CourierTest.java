package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.DeliveryProgress;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A courier between a log in memory and a receiver on loopback. */
@Timeout(120)
class CourierTest {
  private final MemoryLog log = new MemoryLog();
  private final BlockingQueue<JsonNode> bodies = new LinkedBlockingQueue<>();
  private final List<Thread> couriers = new ArrayList<>();
  private volatile Predicate<String> refuses = _ -> false;
  private volatile boolean mayStoreRefused = true;
  private volatile List<Trouble> troubles = List.of();
  private volatile String cluster = "c";
  private final HttpServer receiver =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  CourierTest() throws IOException {
    receiver.createContext(
        "/",
        exchange -> {
          JsonNode body = Answer.JSON.readTree(exchange.getRequestBody().readAllBytes());
          boolean isRefused = refuses.test(body.toString());
          if (!isRefused) {
            bodies.add(body);
          }
          exchange.sendResponseHeaders(isRefused ? 400 : 200, -1);
          exchange.close();
        });
    receiver.start();
  }

  @AfterEach
  void stop() {
    couriers.forEach(Thread::interrupt);
    receiver.stop(0);
  }

  @Test
  void aDestinationOfTheFirstReleaseHearsOfEachSubjectApart() throws InterruptedException {
    storeOneOfEach();
    start("webhook", "");

    assertThat(topics(4)).containsExactly("violations", "suspects", "mass_loss", "withdrawals");
  }

  @Test
  void oneThatOptsOutStillHearsOfWithdrawals() throws InterruptedException {
    storeOneOfEach();
    start("webhook", ",\"violations_only\":true");

    assertThat(topics(2)).containsExactly("violations", "withdrawals");
  }

  @Test
  void alertmanagerGetsSuspectsAsOneAlertAndAWithdrawalEndsItsViolation() throws Exception {
    Verdict violation = violation(1);
    log.store(violation);
    log.store(suspect(2), suspect(3), suspect(4));
    log.store(Verdicts.withdrawal(violation, "a late event", List.of()));
    start("alertmanager", "");

    JsonNode fired = bodies.take().get(0);
    JsonNode suspects = bodies.take();
    JsonNode withdrawal = bodies.take();

    assertThat(fired.propertyNames())
        .containsExactlyInAnyOrder("labels", "annotations", "generatorURL");
    assertThat(suspects).hasSize(1);
    assertThat(suspects.at("/0/labels/alertname").asString()).isEqualTo("SlicewatchSuspects");
    assertThat(suspects.at("/0/annotations/count").asString()).isEqualTo("3");
    assertThat(withdrawal.at("/0/annotations/withdraws")).isEqualTo(fired.at("/labels/id"));
    assertThat(withdrawal.at("/1/labels")).isEqualTo(fired.path("labels"));
    assertThat(withdrawal.get(1).has("endsAt")).isTrue();
  }

  @Test
  void troublesAreToldWhileTheVerdictLogGivesNoAnswer() throws InterruptedException {
    log.away = new CompletableFuture<>();
    troubles = List.of(Trouble.of("the first", "wait"));
    start("webhook", ",\"topic\":\"troubles\"");
    assertThat(bodies.take().toString()).contains("the first");

    troubles = List.of(Trouble.of("the second", "wait"));
    assertThat(bodies.poll(60, TimeUnit.SECONDS)).asString().contains("the second");
    log.away.complete(true);
  }

  @Test
  void itGoesOnAfterAnErrorOnItsThread() throws InterruptedException {
    log.crashesLeft.set(2);
    log.store(violation(1));
    start("webhook", "");

    assertThat(bodies.take().at("/groups/0/count").asInt()).isEqualTo(1);
  }

  @Test
  void whatHasExpiredOrCannotBeReadIsReportedAndPassed() throws InterruptedException {
    log.store(violation(1));
    log.batches.add(new byte[] {3, 1, 2, 3});
    log.store(violation(2));
    log.firstKept = 1;
    start("webhook", "");

    assertThat(bodies.take().at("/groups/0/verdicts/0/binding/order").asString()).isEqualTo("o-2");
    assertThat(bodies.take().path("undelivered").findValuesAsString("cause"))
        .containsExactly("expired", "unreadable");
    while (DeliveryProgress.fromBytes(log.get(Destination.key("d"))).cursor() < 3) {
      Thread.sleep(20);
    }
    assertThat(DeliveryProgress.fromBytes(log.get(Destination.key("d"))).undelivered())
        .contains("cannot be read");
  }

  @Test
  void aLossOfDisksIsReportedOnceAndWhatIsKeptIsDelivered() throws InterruptedException {
    log.store(violation(1));
    log.lostEnd = 1;
    start("webhook", "");

    assertThat(bodies.take().at("/groups/0/count").asInt()).isEqualTo(1);
    assertThat(bodies.take().path("undelivered").findValuesAsString("cause"))
        .containsExactly("lost");
    log.store(violation(2));
    assertThat(bodies.take().at("/groups/0/verdicts/0/binding/order").asString()).isEqualTo("o-2");
  }

  @Test
  void whatAlertmanagerGotIsNoLossWhenItHasExpired() throws InterruptedException {
    log.store(violation(1));
    start("alertmanager", "");
    bodies.take();
    while (DeliveryProgress.fromBytes(log.get(Destination.key("d"))).told() < 1) {
      Thread.sleep(20);
    }
    couriers.getFirst().interrupt();
    couriers.getFirst().join();
    log.firstKept = 1;
    start("alertmanager", "");

    while (DeliveryProgress.fromBytes(log.get(Destination.key("d"))).cursor() < 1) {
      Thread.sleep(20);
    }
    assertThat(DeliveryProgress.fromBytes(log.get(Destination.key("d"))).undelivered()).isNull();
  }

  @Test
  void aVerdictThatGetsA500HoldsUpNoLaterOne() throws InterruptedException {
    BlockingQueue<JsonNode> failed = new LinkedBlockingQueue<>();
    receiver.removeContext("/");
    receiver.createContext(
        "/",
        exchange -> {
          JsonNode body = Answer.JSON.readTree(exchange.getRequestBody().readAllBytes());
          boolean fails = body.findValuesAsString("order").contains("o-1");
          (fails ? failed : bodies).add(body);
          exchange.sendResponseHeaders(fails ? 500 : 200, -1);
          exchange.close();
        });
    log.store(violation(1));
    start("webhook", "");
    for (int tries = 0; tries < 4; tries++) {
      failed.take();
    }
    log.store(violation(2));

    // The pause that follows a fourth failure is 4 s.
    assertThat(bodies.poll(3500, TimeUnit.MILLISECONDS)).as("the later verdict").isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"webhook", "alertmanager"})
  void aRefusedVerdictIsReportedAndArrivesOnceTheReceiverTakesIt(String kind) throws Exception {
    refuses = body -> body.contains("o-1");
    log.store(violation(1), violation(2));
    start(kind, "");
    awaitBodyWith("o-2");
    assertThat(awaitBodyWith("is refused")).contains(violation(1).id().toString());

    refuses = _ -> false;

    awaitBodyWith("o-1");
    assertThat(progress().undelivered()).isNull();
  }

  @Test
  void theNextCourierSendsWhatWasRefusedWithItsWithdrawalAndRepeatsNothing() throws Exception {
    refuseTheFirstOfThree();
    awaitCursor(3);
    failOver();

    assertThat(awaitBodyWith("\"violations\"")).contains("o-1").doesNotContain("o-2");
    assertThat(awaitBodyWith("\"withdrawals\"")).contains("o-1");
    while (log.get(RefusedVerdicts.key("d")) != null) {
      Thread.sleep(20);
    }
  }

  @Test
  void whereTheRefusedCannotBeStoredTheCursorWaitsForThem() throws Exception {
    mayStoreRefused = false;
    refuseTheFirstOfThree();
    awaitBodyWith("is refused");
    failOver();

    assertThat(awaitBodyWith("\"violations\"")).contains("o-1", "o-2");
  }

  @Test
  void theNextCourierReportsARefusedVerdictThatHasLeftTheLog() throws Exception {
    refuseTheFirstOfThree();
    awaitCursor(3);
    couriers.getFirst().interrupt();
    log.firstKept = 1;
    failOver();

    assertThat(awaitBodyWith("\"expired\"")).contains("refused until");
  }

  @Test
  void aResolutionFollowsItsViolationThoughTheRuleHasOtherLabelsByThen() throws Exception {
    log.store(violation(1));
    start("webhook", ",\"endings\":true");
    awaitBodyWith("o-1");
    while (progress().cursor() < 1) {
      Thread.sleep(20);
    }
    couriers.getFirst().interrupt();
    couriers.getFirst().join();
    log.store(inShadow(resolutionOf(violation("unheard", 2))));
    log.store(inShadow(resolutionOf(violation(1))));
    start("webhook", ",\"endings\":true");

    assertThat(awaitBodyWith("\"endings\"")).contains("o-1").doesNotContain("o-2");
  }

  private static Verdict inShadow(Verdict ending) {
    Verdict.Rule rule = new Verdict.Rule(ending.rule().name(), 1, "", "", "", true);
    return new Verdict(
        ending.id(), ending.kind(), rule, ending.binding(), 2, 2, "", List.of(), "", List.of());
  }

  private void refuseTheFirstOfThree() {
    refuses = body -> body.contains("o-1");
    log.store(violation(1));
    log.store(violation(2));
    log.store(Verdicts.withdrawal(violation(1), "a late event", List.of()));
    start("webhook", "");
  }

  /** Waits until the second violation has passed, too. */
  private void awaitCursor(long cursor) throws InterruptedException {
    while (progress().cursor() < cursor || storedRefusals() != 2) {
      Thread.sleep(20);
    }
  }

  private int storedRefusals() {
    return new RefusedVerdicts(log, "d", () -> true).read().size();
  }

  /** The next courier names another cluster, so that no late call of this one is accepted. */
  private void failOver() throws InterruptedException {
    couriers.getFirst().interrupt();
    couriers.getFirst().join();
    cluster = "next";
    refuses = body -> !body.contains("\"cluster\":\"next\"");
    bodies.clear();
    start("webhook", "");
  }

  private DeliveryProgress progress() {
    return DeliveryProgress.fromBytes(log.get(Destination.key("d")));
  }

  private String awaitBodyWith(String text) throws InterruptedException {
    while (true) {
      String body = bodies.take().toString();
      if (body.contains(text)) {
        return body;
      }
    }
  }

  @Test
  void progressThatAnEarlierReleaseSavedIsRead() {
    byte[] stored = "{\"cursor\":7,\"revision\":2}".getBytes(StandardCharsets.UTF_8);

    assertThat(DeliveryProgress.fromBytes(stored))
        .isEqualTo(new DeliveryProgress(7, 0, null, null, 2));
  }

  /** A violation of the same rule and binding as another. */
  static Verdict again(Verdict first, int number, long timeNs) {
    return new Verdict(
        new VerdictId(number, number),
        first.kind(),
        first.rule(),
        first.binding(),
        timeNs,
        timeNs,
        "broken",
        List.of(),
        "",
        List.of());
  }

  static Verdict violation(int number) {
    return violation("rule", number);
  }

  static Verdict violation(String rule, int number) {
    return verdict(rule, number, Verdict.Kind.VIOLATION, Map.of("order", "o-" + number), 0);
  }

  private static Verdict suspect(int number) {
    return Verdicts.suspect(violation(number), "a gap", List.of());
  }

  private static Verdict verdict(
      String name, int number, Verdict.Kind kind, Map<String, String> binding, long lostEvents) {
    return verdict(name, number, kind, binding, lostEvents, 1);
  }

  static Verdict verdict(
      String name,
      int number,
      Verdict.Kind kind,
      Map<String, String> binding,
      long lostEvents,
      long timeNs) {
    Verdict.Rule rule = new Verdict.Rule(name, 1, "", "", "", false);
    return new Verdict(
        new VerdictId(number, number),
        kind,
        rule,
        binding,
        timeNs,
        timeNs,
        "broken",
        List.of(),
        "",
        List.of(),
        false,
        null,
        lostEvents);
  }

  private void storeOneOfEach() {
    log.store(
        violation(1),
        suspect(2),
        verdict("rule", 3, Verdict.Kind.INCONCLUSIVE, Map.of(), 0),
        verdict("rule", 4, Verdict.Kind.INCONCLUSIVE, Map.of(), 5000),
        Verdicts.withdrawal(violation(1), "a late event", List.of()));
  }

  /** Reads the settings as version 0.1.0 stored them, and perhaps more. */
  static Destination destination(String kind, HttpServer receiver, String more) {
    String stored =
        """
        {"name":"d","kind":"%s","topic":"violations","urls":["http://127.0.0.1:%d/"],
         "owners":[],"severities":[],"secret":"a secret of some length","from":0%s}\
        """
            .formatted(kind, receiver.getAddress().getPort(), more);
    return Answer.JSON.readValue(stored, Destination.class);
  }

  /** Starts a courier of verdicts. */
  static Thread start(MemoryLog log, Destination to, Supplier<Receiver> receivers) {
    return Thread.startVirtualThread(
        new Courier(
            log,
            to,
            new RefusedVerdicts(log, to.name(), () -> true),
            receivers,
            () -> new TroubleWatch.Look(List.of(), false, true),
            _ -> false));
  }

  private void start(String kind, String more) {
    Destination to = destination(kind, receiver, more);
    couriers.add(
        Thread.startVirtualThread(
            new Courier(
                log,
                to,
                new RefusedVerdicts(log, to.name(), () -> mayStoreRefused),
                () ->
                    Receiver.of(
                        to,
                        log,
                        cluster,
                        "http://127.0.0.1",
                        _ -> false,
                        () -> Release.FOURTH_LEVEL),
                () -> new TroubleWatch.Look(troubles, true, true),
                _ -> false)));
  }

  /** The topics of the next notifications, each of which must hold one verdict. */
  private List<String> topics(int count) throws InterruptedException {
    List<String> topics = new ArrayList<>();
    while (topics.size() < count) {
      JsonNode body = bodies.take();
      assertThat(body.at("/groups/0/count").asInt()).isEqualTo(1);
      topics.add(body.path("topic").asString());
    }
    return topics;
  }

  static Verdict resolutionOf(Verdict violation) {
    long timeNs = violation.timeNs() + 1;
    VerdictId id = Verdicts.resolutionId(violation.id());
    return new Verdict(
        id,
        Verdict.Kind.RESOLUTION,
        violation.rule(),
        violation.binding(),
        timeNs,
        timeNs,
        "resolved",
        List.of(),
        "",
        List.of());
  }
}
