package io.slicewatch.server.delivery;

import static io.slicewatch.server.delivery.CourierTest.resolutionOf;
import static io.slicewatch.server.delivery.CourierTest.violation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Against a mock that checks events and keeps alerts as the Events API's documentation says. */
@Timeout(120)
class PagerDutyTest {
  private final MemoryLog log = new MemoryLog();

  /** By key, the last action on each alert that is not resolved. */
  private final Map<String, String> open = new ConcurrentHashMap<>();

  private final ServiceMock service = new ServiceMock(this::take);
  private int level = Release.FOURTH_LEVEL;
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

  @ParameterizedTest
  @ValueSource(ints = {Release.THIRD_LEVEL, Release.FOURTH_LEVEL})
  void eachKindOfEndingReachesItsAlertAfterAFailover(int atLevel) throws Exception {
    level = atLevel;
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
  void aResolutionEndsOnlyEarlierViolations() throws Exception {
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
    send(Subject.VIOLATIONS, first, again);
    send(Subject.ENDINGS, resolutionOf(first));

    assertThat(open).containsOnlyKeys(keyOf(2));
  }

  @Test
  void alsoThoseThatAreStoredAfterIt() throws Exception {
    Set<String> rules = Set.of("r");
    ResolutionRepeater repeater = new ResolutionRepeater(log, () -> rules, () -> 0);
    repeater.step(rules);
    Verdict resolution = Steps.resolution("r", "k", 5, 2);
    Verdict[] violations = {Steps.violation("r", "k", 3, 1), Steps.violation("r", "k", 9, 3)};
    log.store(resolution);
    send(Subject.ENDINGS, resolution);
    log.store(violations);
    send(Subject.VIOLATIONS, violations);

    repeater.step(rules);
    for (VerdictBatch repeats = VerdictBatch.withEndings(log.batches.get(2)); repeats.next(); ) {
      send(Subject.ENDINGS, repeats.verdict());
    }

    assertThat(open).containsOnlyKeys("c-" + violations[1].id());
  }

  @Test
  void eachOfThreeRulesGetsTenAlertsAndNoLaterViolationWaitsForAll() throws Exception {
    List<Notification.Group> groups =
        IntStream.range(0, 3)
            .mapToObj(rule ->
                new Notification.Group(
                    10,
                    IntStream.range(0, 10)
                        .mapToObj(number -> violation("rule" + rule, 10 * rule + number))
                        .toList()))
            .toList();

    pager.send(new Notification(Subject.VIOLATIONS, 0, 1, groups, List.of()));
    pager.send(notification(Subject.VIOLATIONS, violation("urgent", 30)));
    assertThat(open).hasSize(19).containsKey(keyOf(30));
    assertThat(pager.settledUpTo(7)).as("the others hold the cursor").isZero();
    pager.ended(resolutionOf(violation("rule2", 29)));
    makePutOffCalls();

    assertThat(open)
        .containsOnlyKeys(
            IntStream.rangeClosed(0, 30)
                .filter(number -> number != 29)
                .mapToObj(PagerDutyTest::keyOf)
                .toList());
    assertThat(pager.settledUpTo(7)).isEqualTo(7);
  }

  @Test
  void andOnlyTheEarlierStepsOfItsOwnInstant() throws Exception {
    Verdict[] violations = {Steps.violation("r", "k", 5, 1), Steps.violation("r", "k", 5, 3)};
    log.store(violations);
    send(Subject.VIOLATIONS, violations);

    send(Subject.ENDINGS, Steps.resolution("r", "k", 5, 2));

    assertThat(open).containsOnlyKeys("c-" + violations[1].id());
  }

  @Test
  void aStormIsAFewAlertsAndHidesNoOtherRuleNorAnEnding() throws Exception {
    log.store(IntStream.range(0, 5000).mapToObj(CourierTest::violation).toArray(Verdict[]::new));
    log.store(violation("other", 9000));
    Thread courier = startCourier();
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

  private Thread startCourier() {
    Destination to = CourierTest.destination("pagerduty", service.server, ",\"endings\":true");
    return CourierTest.start(
        log, to, () -> Receiver.of(to, log, "c", "http://127.0.0.1", _ -> false, () -> level));
  }

  @Test
  void anEndingThatIsReadBeforeItsViolationIsSentOutlastsThousandsOfOthers() throws Exception {
    log.store(violation(1));
    log.store(
        IntStream.range(1, 5000)
            .mapToObj(number -> resolutionOf(violation(number)))
            .toArray(Verdict[]::new));
    Thread courier = startCourier();
    try {
      while (service.accepted.size() < 2) {
        Thread.sleep(10);
      }
      assertThat(actions()).containsExactly("trigger", "resolve");
    } finally {
      courier.interrupt();
    }
  }

  @Test
  void aViolationThatIsAcknowledgedWhileItsTriggerFailsIsStillTriggered() throws Exception {
    service.judge = _ -> 503;
    assertThatThrownBy(() -> send(Subject.VIOLATIONS, violation(1))).hasMessageContaining("503");
    pager.ended(Verdicts.acknowledgement(violation(1), 5, "ann", ""));
    service.judge = this::take;

    send(Subject.VIOLATIONS, violation(2));
    send(Subject.VIOLATIONS, violation(1));

    assertThat(open).isEqualTo(Map.of(keyOf(1), "acknowledge", keyOf(2), "trigger"));
  }

  @Test
  void noRepeatOpensAResolvedAlertAgain() throws Exception {
    send(Subject.VIOLATIONS, violation(1));
    send(Subject.ENDINGS, resolutionOf(violation(1)));

    send(Subject.VIOLATIONS, violation(1));
    pager = takeOver();
    send(Subject.VIOLATIONS, violation(1));

    assertThat(actions()).containsExactly("trigger", "resolve");
  }

  @Test
  void theNextCourierTellsTheEndingsThatTheCursorHasPassed() throws Exception {
    send(Subject.VIOLATIONS, violation(1), violation(2));
    pager.ended(resolutionOf(violation(1)));
    assertThat(pager.settledUpTo(7)).isEqualTo(7);

    pager = takeOver();
    makePutOffCalls();

    assertThat(open).containsOnlyKeys(keyOf(2));
  }

  @Test
  void aViolationPassesTheCallsForEndingsAndSuspects() throws Exception {
    send(Subject.VIOLATIONS, violation(1), violation(2), violation(3));
    IntStream.of(1, 2, 3).forEach(number -> pager.ended(resolutionOf(violation(number))));
    pager.send(notification(Subject.SUSPECTS, violation("doubted", 4)));

    pager.send(notification(Subject.VIOLATIONS, violation("urgent", 5)));

    assertThat(service.accepted).hasSize(4);
    assertThat(open).containsKey(keyOf(5));
    assertThat(pager.settledUpTo(7)).as("the suspect holds the cursor").isZero();
    makePutOffCalls();
    assertThat(service.accepted).hasSize(8);
    assertThat(pager.settledUpTo(7)).isEqualTo(7);
  }

  @Test
  void anEndingThatIsRefusedHoldsUpNoOther() throws Exception {
    send(Subject.VIOLATIONS, violation(1), violation(2));
    service.judge = event -> event.toString().contains(keyOf(1)) ? 400 : take(event);
    IntStream.of(1, 2).forEach(number -> pager.ended(resolutionOf(violation(number))));

    assertThatThrownBy(this::makePutOffCalls).hasMessageContaining("400");
    assertThatThrownBy(this::makePutOffCalls).hasMessageContaining("400");

    assertThat(open).containsOnlyKeys(keyOf(1));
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
    // The one resolve is for an alert that a node with no leader may have left.
    assertThat(actions()).containsExactly("trigger", "resolve");
    assertThat(open).containsOnlyKeys("c-trouble-" + troubles.getFirst().id());

    pager = takeOver();
    pager.othersTellTroubles(troubles);
    pager.send(List.of());
    assertThat(open).isEmpty();
  }

  @Test
  void alsoByOneThatHasOnlyJustStarted() throws Exception {
    report(Trouble.of("a node is down", "slicewatch status"));
    assertThat(open).hasSize(1);

    pager = takeOver();
    report();

    assertThat(open).isEmpty();
  }

  @Test
  void andByOneThatLeadsAgainWithoutHavingSeenTheOther() throws Exception {
    Receiver first = pager;
    report();
    pager = takeOver();
    report(Trouble.of("a node is down", "slicewatch status"));

    pager = first;
    report();

    assertThat(open).isEmpty();
  }

  /** A leader reports every few seconds, by when the verdict log has answered. */
  private void report(Trouble... troubles) throws Exception {
    for (int look = 0; look < 2; look++) {
      pager.send(List.of(troubles));
      Objects.requireNonNull(((PagerDuty) pager).storedTroubles.call).join();
    }
  }

  @Test
  void aNodeWithNoLeaderEndsNoOthersTroubleAndItsOwnAlertEndsWithoutIt() throws Exception {
    Trouble silence = Trouble.of("a source is silent", "slicewatch status");
    pager.send(List.of(silence));
    Receiver cutOff = takeOver();
    cutOff.othersTellTroubles(List.of(silence));

    cutOff.standIn(List.of(Trouble.of("no leader", null), Trouble.of("no lane", null)));
    assertThat(open).hasSize(2).containsKey("c-trouble-" + silence.id());
    pager.send(List.of(silence, Trouble.of("a node is down", null)));
    pager.send(List.of(silence));

    assertThat(open).containsOnlyKeys("c-trouble-" + silence.id());
  }

  @Test
  void aCourierThatWasPausedLeavesNoAlertOpenThatItsSuccessorHasResolved() throws Exception {
    wakesAfterItsSuccessor(old -> {
      old.stepDown();
      while (!open.isEmpty()) {
        Thread.sleep(10);
      }
    });
  }

  @Test
  @KnownBug("N8605")
  void norDoesOneThatDiesAsItWakes() throws Exception {
    wakesAfterItsSuccessor(_ -> log.refusesValues = false);
    send(Subject.VIOLATIONS, violation(4));

    assertThat(open).containsOnlyKeys(keyOf(4));
  }

  private void wakesAfterItsSuccessor(ThrowingConsumer<Receiver> then) throws Exception {
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    Verdict[] violations = {violation(1), violation(2), violation(3)};
    try (ServiceMock slow =
        new ServiceMock(event -> {
          paused.complete(true);
          woken.join();
          return take(event);
        })) {
      Receiver old = takeOver(slow);
      FutureTask<?> burst =
          new FutureTask<>(() -> {
            old.send(notification(Subject.VIOLATIONS, violations));
            return true;
          });
      Thread.startVirtualThread(burst);
      paused.join();
      pager = takeOver();
      send(Subject.VIOLATIONS, violations);
      send(
          Subject.ENDINGS,
          Stream.of(violations).map(CourierTest::resolutionOf).toArray(Verdict[]::new));
      log.refusesValues = true;
      woken.complete(true);
      assertThatThrownBy(burst::get).hasMessageContaining("moved");
      assertThat(open).as("the call that was on its way").containsOnlyKeys(keyOf(1));

      then.accept(old);
    }
  }

  @Test
  void oldAlertsThatNeverEndLeaveRoomForARulesLaterViolations() throws Exception {
    PagedViolations paged = new PagedViolations(log, "d", () -> level);
    IntStream.range(100, 300).forEach(number -> paged.add(violation("endless", number)));
    paged.store();
    pager = takeOver();
    long laterNs = Duration.ofHours(1).toNanos();
    List<Notification.Group> groups =
        IntStream.range(0, 9)
            .mapToObj(number ->
                CourierTest.verdict(
                    "rule" + Math.max(6, number),
                    number,
                    Verdict.Kind.VIOLATION,
                    Map.of(),
                    0,
                    laterNs))
            .collect(Collectors.groupingBy(Verdict::rule))
            .values()
            .stream()
            .map(ofRule -> new Notification.Group(ofRule.size(), ofRule))
            .toList();

    pager.send(new Notification(Subject.VIOLATIONS, 0, 1, groups, List.of()));
    makePutOffCalls();

    assertThat(open)
        .containsOnlyKeys(IntStream.range(0, 9).mapToObj(PagerDutyTest::keyOf).toList());
  }

  @Test
  void aFloodingRuleForgetsOnlyItsOwnAlerts() {
    PagedViolations paged = new PagedViolations(log, "d", () -> level);
    paged.add(violation("rare", -1));
    IntStream.range(0, 500).forEach(number -> paged.add(violation(number)));
    paged.store();
    PagedViolations next = new PagedViolations(log, "d", () -> level);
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
    return takeOver(service);
  }

  private Receiver takeOver(ServiceMock mock) {
    Destination to = CourierTest.destination("pagerduty", mock.server, "");
    Receiver next = Receiver.of(to, log, "c", "http://127.0.0.1", _ -> false, () -> level);
    next.takeOver();
    return next;
  }

  /** Does what a courier does with verdicts, until no call is left. */
  private void send(Subject subject, Verdict... verdicts) throws Exception {
    if (subject.followsViolation()) {
      List.of(verdicts).forEach(pager::ended);
    }
    pager.send(notification(subject, verdicts));
    makePutOffCalls();
    pager.settledUpTo(1);
  }

  private void makePutOffCalls() throws Exception {
    while (pager.hasPutOffCalls()) {
      pager.makePutOffCalls();
    }
  }

  private static Notification notification(Subject subject, Verdict... verdicts) {
    Notification.Group group = new Notification.Group(verdicts.length, List.of(verdicts));
    return new Notification(subject, 0, 1, List.of(group), List.of());
  }

  private List<String> actions() {
    return service.accepted.stream().map(event -> event.path("event_action").asString()).toList();
  }

  private static String keyOf(int number) {
    return "c-" + violation(number).id();
  }
}
