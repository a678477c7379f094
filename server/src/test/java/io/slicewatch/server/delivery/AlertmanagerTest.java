package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Against a server that, like Alertmanager, notifies only of labels that it has not seen. */
@Timeout(60)
class AlertmanagerTest {
  private final Map<JsonNode, JsonNode> notified = new ConcurrentHashMap<>();
  private final Set<String> resolved = ConcurrentHashMap.newKeySet();
  private final Set<JsonNode> firing = ConcurrentHashMap.newKeySet();
  private final Set<String> everFired = ConcurrentHashMap.newKeySet();
  private final MemoryLog log = new MemoryLog();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Set<VerdictId> muted = ConcurrentHashMap.newKeySet();
  private final Set<String> refused = ConcurrentHashMap.newKeySet();
  private volatile String routes = "route:\n  group_wait: 1s\n  group_interval: 5s\n";
  private Receiver receiver;

  AlertmanagerTest() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            byte[] page =
                Answer.JSON.writeValueAsBytes(Map.of("config", Map.of("original", routes)));
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
            exchange.close();
            return;
          }
          JsonNode alerts = Answer.JSON.readTree(exchange.getRequestBody().readAllBytes());
          if (alerts.findValuesAsString("id").stream().anyMatch(refused::contains)) {
            exchange.sendResponseHeaders(400, -1);
            exchange.close();
            return;
          }
          for (JsonNode alert : alerts) {
            notified.putIfAbsent(alert.path("labels"), alert);
            if (alert.has("endsAt")) {
              resolved.add(alert.at("/labels/id").asString());
              firing.remove(alert.path("labels"));
            } else {
              firing.add(alert.path("labels"));
              everFired.add(alert.at("/labels/id").asString());
            }
          }
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    receiver = newReceiver();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aNoisyRuleLeavesOthersTheirOwnAlertsAndHasEveryViolationCounted() throws Exception {
    for (int from = 0; from < 2400; from += 20) {
      send("noisy", from, from + 20);
    }
    for (int number = 5000; number < 5005; number++) {
      send("grave", number, number + 1);
    }
    assertThat(receiver.toldUpTo(9999)).isLessThan(2400);
    remind();

    assertThat(counts("grave")).containsExactly(1L, 1L, 1L, 1L, 1L);
    assertThat(counts("noisy").stream().mapToLong(count -> count).sum()).isEqualTo(2400);
    assertThat(counts("noisy")).hasSizeLessThan(1010);
    assertThat(receiver.toldUpTo(9999)).isEqualTo(9999);
  }

  @ParameterizedTest
  @CsvSource({"5m, 60", "500ms, 60", "14m, 90", "1h30m, 546"})
  void anAlertFiresUntilItsGroupMustHaveBeenNotified(String interval, int reminders)
      throws Exception {
    byte[] status =
        Answer.JSON.writeValueAsBytes(
            Map.of(
                "config",
                Map.of(
                    "original",
                    "route:\n  group_wait: 1s\n  routes:\n  - group_interval: "
                        + interval
                        + "\n")));
    server.createContext(
        "/api/v2/status",
        exchange -> {
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    send("rule", 0, 1);
    for (int sent = 1; sent < reminders; sent++) {
      remind();
    }
    assertThat(receiver.settledUpTo(1)).isZero();

    remind();
    assertThat(receiver.settledUpTo(1)).isOne();
  }

  @Test
  void anAlertThatIsRefusedInAReminderKeepsBackNoOther() throws Exception {
    send("rule", 0, 20);
    send("rule", 20, 40);
    refused.add(CourierTest.violation(0).id().toString());
    firing.clear();

    assertThatExceptionOfType(PostFailure.class).isThrownBy(receiver::remind);

    assertThat(firing).hasSize(21);
    assertThat(counts("rule").stream().mapToLong(count -> count).sum()).isEqualTo(40);
  }

  @Test
  void violationsThatComeDuringAFailoverNotify() throws Exception {
    send("rule", 0, 150);
    receiver = newReceiver();
    send("rule", 0, 160);

    assertThat(counts("rule")).contains(140L, 150L);
  }

  @Test
  void aViolationEndsEvenIfItsWithdrawalIsOnlyCounted() throws Exception {
    send("rule", 0, 2);

    receiver.withdrawn(withdrawalOf(1), 2);
    remind();

    assertThat(resolved).containsExactly(new VerdictId(1, 1).toString());
  }

  @Test
  void andIfAnEarlierCourierFiredIt() throws Exception {
    send("rule", 1, 2);
    receiver = newReceiver();

    receiver.withdrawn(withdrawalOf(1), 2);
    remind();

    assertThat(resolved).containsExactly(new VerdictId(1, 1).toString());
    assertThat(notified).as("one set of labels").hasSize(1);
  }

  @Test
  void aGroupEndsWithItsLastViolationThoughSingleAlertsAndOtherGroupsStand() throws Exception {
    storeAndSend(0, 30);
    remind();
    storeAndSend(30, 60);

    withdraw(IntStream.range(10, 60).filter(number -> number != 45));
    remindUntilGroupsAre(60);
    withdraw(IntStream.of(45));
    remindUntilGroupsAre();

    assertThat(firing).as("the first ten violations").hasSize(10);
  }

  @Test
  void soDoesOneBesideAMutedViolation() throws Exception {
    storeAndSend(0, 30);
    muted.add(CourierTest.violation(20).id());

    withdraw(IntStream.range(10, 30).filter(number -> number != 20));
    remindUntilGroupsAre();
  }

  @Test
  void soDoesOneThatIsTooLargeToRememberThoughASearchFails() throws Exception {
    storeAndSend(0, 40_000);
    remind();
    storeAndSend(40_000, 40_020);
    log.crashesLeft.set(1);

    withdraw(IntStream.range(0, 40_020).filter(number -> number != 39_000));
    remindUntilGroupsAre(40_000);
    withdraw(IntStream.of(39_000));
    remindUntilGroupsAre();
  }

  @Test
  void soDoThoseOfEarlierCouriers() throws Exception {
    for (int until = 30; until <= 50; until += 10) {
      IntStream.range((int) log.end(), until).mapToObj(CourierTest::violation).forEach(log::store);
      receiver = newReceiver();
      send("rule", 0, until);
      remind();
    }
    assertThat(firingGroups()).containsExactly(30, 40, 50);

    withdraw(IntStream.range(0, 50).filter(number -> number != 15));
    remindUntilGroupsAre(50);
    withdraw(IntStream.of(15));
    remindUntilGroupsAre();

    assertThat(firing).isEmpty();
  }

  @Test
  void andTheirSingleAlertsAmongThousandsOfWithdrawals() throws Exception {
    storeAndSend(0, 2000);
    storeAndSend(2000, 2005);
    receiver = newReceiver();
    send("rule", 0, 2005);

    withdraw(IntStream.range(0, 2004));
    remindUntilGroupsAre(2005);

    assertThat(firing).as("the last violation's old alert, and its new group").hasSize(2);
  }

  @Test
  void butNotBeforeWhatStandsHasBeenFiredAgain() throws Exception {
    storeAndSend(0, 30);
    receiver = newReceiver();

    withdraw(IntStream.of(15));
    remind();

    assertThat(firingGroups()).containsExactly(30);
  }

  @Test
  void aNodeThatTakesOverEndsTheTroubleThatAnotherHadTold() throws Exception {
    Trouble trouble = Trouble.of("a source is silent", "slicewatch sources");
    receiver.othersTellTroubles(List.of(trouble));
    receiver.othersTellTroubles(List.of());

    receiver.send(List.of());

    assertThat(resolved).containsExactly(trouble.id());
  }

  @Test
  void oneWithNoLeaderEndsOnlyItsOwn() throws Exception {
    Trouble own = Trouble.of("no leader", null);
    receiver.othersTellTroubles(List.of(Trouble.of("a source is silent", "slicewatch sources")));

    receiver.standIn(List.of(own));
    receiver.standIn(List.of());

    assertThat(resolved).containsExactly(own.id());
  }

  @Test
  void anEndingResolvesItsViolationsAlertAndNoOther() throws PostFailure, InterruptedException {
    storeAndSend(0, 3);
    List<Verdict> endings =
        List.of(
            Verdicts.acknowledgement(CourierTest.violation(2), 9, "ann", "seen"),
            CourierTest.resolutionOf(CourierTest.violation(0)));

    receiver.send(
        new Notification(
            Subject.ENDINGS, 3, 4, List.of(new Notification.Group(2, endings)), List.of()));
    assertThat(resolved).containsExactly(CourierTest.violation(2).id().toString());
    remind();
    remind();

    assertThat(resolved)
        .containsExactlyInAnyOrder(
            CourierTest.violation(0).id().toString(), CourierTest.violation(2).id().toString());
    assertThat(counts("SlicewatchEnding")).hasSize(2);
  }

  @Test
  void soDoesOneThatNoNotificationSpellsOut() throws Exception {
    storeAndSend(0, 3);

    receiver.ended(Verdicts.acknowledgement(CourierTest.violation(2), 9, "ann", "seen"));
    receiver.ended(CourierTest.resolutionOf(CourierTest.violation(0)));
    remind();
    remind();

    assertThat(firingViolations()).containsExactly(idOf(1));
  }

  @Test
  void aResolvedViolationFiresUntilTheDefaultIntervalHasPassed() throws Exception {
    routes = "route:\n  routes:\n  - receiver: pager\n    group_interval: 15s\n";
    storeAndSend(0, 1);
    Notification.Group group =
        new Notification.Group(1, List.of(CourierTest.resolutionOf(CourierTest.violation(0))));

    receiver.send(new Notification(Subject.ENDINGS, 1, 2, List.of(group), List.of()));
    for (int reminder = 0; reminder < 31; reminder++) {
      remind();
    }
    assertThat(resolved).isEmpty();

    remind();
    assertThat(resolved).hasSize(1);
  }

  @Test
  void aStatusPageThatHangsHoldsUpNoAlert() throws Exception {
    server.createContext("/api/v2/status", _ -> {});
    storeAndSend(0, 1);
    receiver.ended(CourierTest.resolutionOf(CourierTest.violation(0)));

    receiver.remind();
    storeAndSend(1, 2);

    assertThat(firing).hasSize(2);
    assertThat(((Alertmanager) receiver).lifetime.asking).isNotDone();
  }

  @Test
  void butNoResolvedAlertEndsWhileThatPageIsAwaited() throws Exception {
    server.createContext("/api/v2/status", _ -> {});
    storeAndSend(0, 1);
    for (int reminder = 0; reminder < 40; reminder++) {
      remind();
    }

    receiver.ended(CourierTest.resolutionOf(CourierTest.violation(0)));
    receiver.remind();

    assertThat(resolved).isEmpty();
  }

  @Test
  void theNextCourierDoesNotFireWhatIsOver() throws Exception {
    storeAndSend(0, 4);
    List<Verdict> endings =
        List.of(
            CourierTest.resolutionOf(CourierTest.violation(1)),
            Verdicts.acknowledgement(CourierTest.violation(2), 9, "ann", "seen"));
    endings.forEach(log::store);
    endings.forEach(receiver::ended);
    withdraw(IntStream.of(3));
    remind();
    remind();
    assertThat(firingViolations()).containsExactly(idOf(0));
    assertThat(receiver.settledUpTo(log.end())).isZero();

    log.store(CourierTest.violation(4));
    Destination to = CourierTest.destination("alertmanager", server, "");
    everFired.clear();
    Thread courier = CourierTest.start(log, to, this::newReceiver);
    try {
      while (!everFired.contains(idOf(4))) {
        Thread.sleep(10);
      }
    } finally {
      courier.interrupt();
    }

    assertThat(everFired).contains(idOf(0)).doesNotContain(idOf(1), idOf(2), idOf(3));
  }

  private static String idOf(int number) {
    return CourierTest.violation(number).id().toString();
  }

  private List<String> firingViolations() {
    return firing.stream().map(labels -> labels.path("id").asString()).toList();
  }

  /** A courier reminds every ten seconds, by when the status page has been read. */
  private void remind() throws PostFailure, InterruptedException {
    receiver.remind();
    ((Alertmanager) receiver).lifetime.asking.join();
  }

  private static Verdict withdrawalOf(int number) {
    return Verdicts.withdrawal(CourierTest.violation(number), "a late event", List.of());
  }

  private void storeAndSend(int from, int to) throws PostFailure, InterruptedException {
    IntStream.range(from, to).mapToObj(CourierTest::violation).forEach(log::store);
    send("rule", from, to);
  }

  private void withdraw(IntStream numbers) {
    long cursor = log.end();
    for (Verdict withdrawal : numbers.mapToObj(AlertmanagerTest::withdrawalOf).toList()) {
      log.store(withdrawal);
      receiver.withdrawn(withdrawal, cursor);
    }
  }

  /** The pauses grow, so that a slow search cannot use up an alert's reminders. */
  private void remindUntilGroupsAre(Integer... untils) throws PostFailure, InterruptedException {
    for (long pauseMs = 10; firingGroups().size() > untils.length; pauseMs *= 2) {
      Thread.sleep(pauseMs);
      remind();
    }
    remind();
    assertThat(firingGroups()).containsExactly(untils);
  }

  /** The label {@code until} of each. */
  private List<Integer> firingGroups() {
    return firing.stream()
        .filter(labels -> labels.has("until"))
        .map(labels -> Integer.parseInt(labels.path("until").asString()))
        .sorted()
        .toList();
  }

  private List<Long> counts(String rule) {
    return notified.values().stream()
        .filter(alert -> alert.at("/labels/alertname").asString().equals(rule))
        .map(alert -> Long.parseLong(alert.at("/annotations/count").asString("1")))
        .toList();
  }

  /** Each violation's number is its cursor too. */
  private void send(String rule, int from, int to) throws PostFailure, InterruptedException {
    List<Verdict> spelt =
        IntStream.range(from, to).limit(100).mapToObj(n -> CourierTest.violation(rule, n)).toList();
    List<Notification.Group> groups = List.of(new Notification.Group(to - from, spelt));
    receiver.send(new Notification(Subject.VIOLATIONS, from, to, groups, List.of()));
    receiver.sentUpTo(to);
  }

  private Receiver newReceiver() {
    return Receiver.of(
        CourierTest.destination("alertmanager", server, ""),
        log,
        "c",
        "http://node",
        batch -> muted.contains(batch.verdict().id()),
        () -> Release.FOURTH_LEVEL);
  }
}
