package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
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
import tools.jackson.databind.JsonNode;

/** Against a server that, like Alertmanager, notifies only of labels that it has not seen. */
class AlertmanagerTest {
  private final Map<JsonNode, JsonNode> notified = new ConcurrentHashMap<>();
  private final Set<String> resolved = ConcurrentHashMap.newKeySet();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private Receiver receiver;

  AlertmanagerTest() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          for (JsonNode alert : Answer.JSON.readTree(exchange.getRequestBody().readAllBytes())) {
            notified.putIfAbsent(alert.path("labels"), alert);
            if (alert.has("endsAt")) {
              resolved.add(alert.at("/labels/id").asString());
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
    receiver.remind();

    assertThat(counts("grave")).containsExactly(1L, 1L, 1L, 1L, 1L);
    assertThat(counts("noisy").stream().mapToLong(count -> count).sum()).isEqualTo(2400);
    assertThat(counts("noisy")).hasSizeLessThan(1010);
    assertThat(receiver.toldUpTo(9999)).isEqualTo(9999);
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
    receiver.remind();

    assertThat(resolved).containsExactly(new VerdictId(1, 1).toString());
  }

  @Test
  void andIfAnEarlierCourierFiredIt() throws Exception {
    send("rule", 1, 2);
    receiver = newReceiver();

    receiver.withdrawn(withdrawalOf(1), 2);
    receiver.remind();

    assertThat(resolved).containsExactly(new VerdictId(1, 1).toString());
    assertThat(notified).as("one set of labels").hasSize(1);
  }

  @Test
  void aNodeThatTakesOverEndsTheTroubleThatAnotherHadTold() throws Exception {
    Trouble trouble = Trouble.of("a source is silent", "slicewatch sources");
    receiver.othersTellTroubles(List.of(trouble));
    receiver.othersTellTroubles(List.of());

    receiver.send(List.of());

    assertThat(resolved).containsExactly(trouble.id());
  }

  private static Verdict withdrawalOf(int number) {
    return Verdicts.withdrawal(CourierTest.violation(number), "a late event", List.of());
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
  }

  private Receiver newReceiver() {
    return Receiver.of(CourierTest.destination("alertmanager", server, ""), "c", "http://node");
  }
}
