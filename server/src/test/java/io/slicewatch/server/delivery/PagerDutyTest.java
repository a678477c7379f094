package io.slicewatch.server.delivery;

import static io.slicewatch.server.delivery.CourierTest.resolutionOf;
import static io.slicewatch.server.delivery.CourierTest.violation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.Trouble;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Against a mock that checks events and keeps alerts as the Events API's documentation says. */
@Timeout(120)
class PagerDutyTest {
  private final MemoryLog log = new MemoryLog();

  /** By key, the last action on each alert that is not resolved. */
  private final Map<String, String> open = new ConcurrentHashMap<>();

  private final ServiceMock service = new ServiceMock(this::take);
  private Receiver pager = takeOver();

  PagerDutyTest() throws IOException {}

  private int take(JsonNode event) {
    String key = event.path("dedup_key").asString();
    String action = event.path("event_action").asString();
    if (!event.has("routing_key") || key.length() > 255) {
      return 400;
    }
    switch (action) {
      case "trigger" -> {
        JsonNode payload = event.path("payload");
        if (!payload.path("summary").asString("").matches("(?s).{1,1024}")
            || !payload.has("source")
            || !payload.path("severity").asString().matches("critical|error|warning|info")) {
          return 400;
        }
        payload.optional("timestamp").ifPresent(time -> Instant.parse(time.asString()));
        open.putIfAbsent(key, action);
      }
      case "acknowledge" -> open.replace(key, action);
      case "resolve" -> open.remove(key);
      default -> {
        return 400;
      }
    }
    return 202;
  }

  @AfterEach
  void stop() {
    service.close();
  }

  @Test
  void eachKindOfEndingReachesItsAlertAfterAFailover() throws Exception {
    send(Subject.VIOLATIONS, violation(1), violation(2), violation(3), violation(4));
    pager = takeOver();
    send(Subject.WITHDRAWALS, Verdicts.withdrawal(violation(1), "late", List.of()));
    send(
        Subject.ENDINGS,
        resolutionOf(violation(2)),
        Verdicts.acknowledgement(violation(3), 5, "ann", ""),
        resolutionOf(violation("other", 4)));
    assertThat(open).isEqualTo(Map.of(keyOf(3), "acknowledge", keyOf(4), "trigger"));

    send(Subject.ENDINGS, resolutionOf(violation(3)));
    assertThat(open).containsOnlyKeys(keyOf(4));
  }

  @Test
  void aResolutionEndsOnlyEarlierViolationsWheneverThoseAreStored() throws Exception {
    Verdict first = violation(1);
    Verdict again =
        new Verdict(
            new VerdictId(2, 2),
            first.kind(),
            first.rule(),
            first.binding(),
            9,
            9,
            "x".repeat(5000),
            List.of(),
            "",
            List.of());
    send(Subject.ENDINGS, resolutionOf(first));
    send(Subject.VIOLATIONS, first, again);

    assertThat(open).containsOnlyKeys(keyOf(2));
  }

  @Test
  void aStormIsAFewAlertsAndHidesNoOtherRuleNorAnEnding() throws Exception {
    log.store(IntStream.range(0, 5000).mapToObj(CourierTest::violation).toArray(Verdict[]::new));
    log.store(violation("other", 9000));
    Destination to = CourierTest.destination("pagerduty", service.server, ",\"endings\":true");
    Thread courier =
        Thread.startVirtualThread(
            new Courier(
                log,
                to,
                new RefusedVerdicts(log, to.name(), () -> true),
                () -> Receiver.of(to, log, "c", "http://127.0.0.1", _ -> false),
                () -> new TroubleWatch.Look(List.of(), false),
                _ -> false));
    try {
      while (!open.containsKey(keyOf(9000))) {
        Thread.sleep(10);
      }
      assertThat(open).hasSize(12);
      assertThat(service.accepted.get(10).at("/payload/custom_details/count").asInt())
          .isEqualTo(4990);

      // The resolutions of the single alerts come last, and so are only counted.
      log.store(
          IntStream.range(0, 5000)
              .mapToObj(number -> resolutionOf(violation(4999 - number)))
              .toArray(Verdict[]::new));
      while (open.size() > 2 || service.accepted.size() < 22) {
        Thread.sleep(10);
      }
      assertThat(service.accepted).hasSize(22);
    } finally {
      courier.interrupt();
    }
  }

  @Test
  void aRetryRepeatsNoCallThatWasAccepted() throws Exception {
    service.judge = event -> service.accepted.size() == 2 ? 429 : take(event);
    assertThatThrownBy(() -> send(Subject.VIOLATIONS, violation(1), violation(2), violation(3)))
        .hasMessageContaining("429");
    service.judge = this::take;
    send(Subject.VIOLATIONS, violation(1), violation(2), violation(3));

    assertThat(service.accepted).hasSize(3);
    assertThat(open).hasSize(3);
  }

  @Test
  void suspectsShareOneWarning() throws Exception {
    send(Subject.SUSPECTS, violation(1));
    send(Subject.SUSPECTS, violation(2));

    assertThat(open).hasSize(1);
    assertThat(service.accepted)
        .hasSize(2)
        .allMatch(event -> event.at("/payload/severity").asString().equals("warning"));
  }

  @Test
  void aTroubleThatAnotherNodeHasTriggeredIsResolved() throws Exception {
    List<Trouble> troubles = List.of(Trouble.of("a source is silent", "slicewatch status"));
    pager.send(troubles);
    pager.send(troubles);
    assertThat(service.accepted).hasSize(1);

    pager = takeOver();
    pager.othersTellTroubles(troubles);
    pager.send(List.of());
    assertThat(open).isEmpty();
  }

  @Test
  void aFloodingRuleForgetsOnlyItsOwnAlerts() {
    PagedViolations paged = new PagedViolations(log, "d");
    paged.add(violation("rare", -1));
    IntStream.range(0, 500).forEach(number -> paged.add(violation(number)));
    paged.store();
    PagedViolations next = new PagedViolations(log, "d");
    next.load();

    assertThat(next.has(violation("rare", -1).id())).isTrue();
    assertThat(next.has(violation(499).id())).isTrue();
    assertThat(log.get(PagedViolations.key("d"))).hasSizeLessThan(8 << 10);
  }

  @Test
  void noMinuteHasMoreCallsThanTheBurstAndTheRateAllow() {
    CallBudget budget = new CallBudget(10, Duration.ofMillis(600), 0);
    long startNanos = Duration.ofHours(1).toNanos();
    int calls = 0;
    for (long nanos = startNanos; nanos - startNanos < Duration.ofMinutes(1).toNanos(); calls++) {
      budget.spend(nanos);
      nanos += budget.waitAt(nanos).toNanos();
    }

    assertThat(calls).isEqualTo(109);
  }

  private Receiver takeOver() {
    Destination to = CourierTest.destination("pagerduty", service.server, "");
    Receiver next = Receiver.of(to, log, "c", "http://127.0.0.1", _ -> false);
    next.takeOver();
    return next;
  }

  private void send(Subject subject, Verdict... verdicts) throws Exception {
    Notification.Group group = new Notification.Group(verdicts.length, List.of(verdicts));
    pager.send(new Notification(subject, 0, 1, List.of(group), List.of()));
  }

  private static String keyOf(int number) {
    return "c-" + violation(number).id();
  }
}
