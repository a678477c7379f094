package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Times are in microseconds. Every stamp may be 1 ms off either way, and so a deadline 2.1 ms. */
final class RacesTest {
  private static final int ERROR_NS = 1_000_000;
  private static final long SECOND = 1_000_000;
  private static final String SPEND = "event spend(account: key, amount: int)\n";
  private static final String TOTAL =
      SPEND
          + """
          event refund(account: key, amount: int)
          rule total per account {
            var total: int = 0
            state start { on spend if total + amount > 1000 set total = total + amount fail "over"
                          on spend set total = total + amount
                          on refund set total = total - amount }
          }
          """;

  private final List<Stamped> events = new ArrayList<>();
  private List<Verdict> verdicts = List.of();
  private long keptBindings;

  private Stamped emit(long micros, String source, String type, Map<String, Object> fields) {
    return emit(micros, source, type, fields, Tag.NONE);
  }

  private Stamped emit(
      long micros, String source, String type, Map<String, Object> fields, Tag tag) {
    long timeNs = RandomCase.START_NS + micros * 1000;
    events.add(new Stamped(TraceEvent.of(type, source, timeNs, fields), ERROR_NS, ERROR_NS, tag));
    return events.getLast();
  }

  private Stamped hold(long micros, String source, String hold) {
    return emit(micros, source, "hold", holdOf(hold));
  }

  private static Map<String, Object> holdOf(String hold) {
    return Map.of("account", "a", "hold", hold, "amount", 100L);
  }

  private void spend(long micros, String source, long amount) {
    emit(micros, source, "spend", Map.of("account", "a", "amount", amount));
  }

  /** Returns each verdict as its kind and message, once whole and shaken shards have agreed. */
  private List<String> check(String rules) {
    Program program = Program.of(RuleSet.compile(rules));
    long endNs = RandomCase.START_NS + 8 * 86_400 * Tallyfin.SECOND;
    RacingShards whole = new RacingShards(program, events, endNs, events.size()).whole();
    RacingShards shaken =
        new RacingShards(program, events, endNs, 1 + events.size() / 50)
            .shaken(new SplittableRandom(1), Long.MAX_VALUE);
    assertThat(shaken.verdicts).containsExactlyInAnyOrderElementsOf(whole.verdicts);
    verdicts = whole.verdicts;
    keptBindings = whole.keptBindings;
    return verdicts.stream()
        .map(each -> (each.isViolation() ? "violation: " : "suspect: ") + each.message())
        .toList();
  }

  @Test
  void aCaptureStampedJustBeforeItsHoldMakesTheTimeoutASuspect() {
    emit(0, "pay", "capture", holdOf("h"));
    hold(300, "auth", "h");

    assertThat(check(Tallyfin.TEXT)).containsExactly("suspect: neither captured nor released");
    assertThat(verdicts.getFirst().suspect()).isTrue();
    assertThat(verdicts.getFirst().reason()).startsWith("race:");
    assertThat(keptBindings).isZero();
  }

  @Test
  void aBusyKeyRacesOnlyWithAnotherSourcesEvent() {
    String rules =
        """
        event tick(counter: key, n: int)
        rule counts per counter {
          var count: int = 0
          state start { on tick if n != count + 1 set count = n fail "out of turn"
                        on tick set count = count + 1 }
        }
        """;
    for (long n = 1; n <= 20_000; n++) {
      emit(n / 10, "a", "tick", Map.of("counter", "alone", "n", n == 20_000 ? 0 : n));
      emit(n / 10, "a", "tick", Map.of("counter", "shared", "n", n));
    }
    emit(2001, "b", "tick", Map.of("counter", "shared", "n", 19_990L));

    assertThat(check(rules)).contains("violation: out of turn");
    assertThat(verdicts)
        .filteredOn(Verdict::isViolation)
        .allMatch(verdict -> verdict.binding().containsValue("alone"));
    assertThat(verdicts).hasSize(2);
  }

  @Test
  void eventsOfASourceThatStandsForManyRaceWithEachOther() {
    emit(0, Stamped.MANY, "capture", holdOf("h"));
    hold(300, Stamped.MANY, "h");

    assertThat(check(Tallyfin.TEXT)).containsExactly("suspect: neither captured nor released");
  }

  @Test
  void aCaptureThatIsClearlyBeforeItsHoldDoesNotSettleIt() {
    emit(0, "pay", "capture", holdOf("h"));
    hold(2001, "auth", "h");

    assertThat(check(Tallyfin.TEXT)).containsExactly("violation: neither captured nor released");
  }

  @Test
  void aCaptureAndAReleaseThatRaceStillBreakNeverBoth() {
    hold(0, "auth", "h");
    emit(SECOND, "pay", "capture", holdOf("h"));
    emit(SECOND + 10, "ops", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("violation: released after capture");
  }

  @Test
  void ofTwoFailuresInOneInstantOnlyTheOneThatRacesIsASuspect() {
    emit(0, "ops", "close", Map.of("account", "a"));
    hold(200, "auth", "h");
    spend(200, "auth", 1);

    assertThat(
            check(
                SPEND
                    + """
                    event close(account: key)
                    event hold(account: key, hold: key, amount: int)
                    rule closed per account {
                      state start  { on close -> closed  on spend fail "spent" }
                      state closed { on hold fail "held"  on spend fail "spent" }
                    }
                    """))
        .containsExactlyInAnyOrder("suspect: held", "violation: spent");
  }

  @Test
  void aHoldThatRacesWithTwoClosesMayHaveComeBeforeBoth() {
    emit(0, "ops", "close", Map.of("account", "a"));
    emit(1, "ops", "close", Map.of("account", "a"));
    hold(200, "auth", "h");
    emit(SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("suspect: new hold on a closed account");
  }

  @Test
  void aTagOrdersTheLaterEventsOfItsSourceToo() {
    Stamped reopen = emit(0, "ops", "reopen", Map.of("account", "a"));
    emit(100, "auth", "close", Map.of("account", "a"), reopen.tag());
    hold(200, "auth", "h");
    emit(SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("violation: new hold on a closed account");
  }

  @Test
  void anIgnoredEventMayHaveStartedATimerAfterEventsThatWereLifted() {
    hold(0, "auth", "h");
    emit(34_000, "pay", "capture", holdOf("h"));
    emit(560_000, "pay", "capture", holdOf("h"));
    lifted(975_000, 752_000, "release");
    lifted(975_044, 470_000, "hold");
    emit(1_190_000, "pay", "capture", holdOf("h"));
    hold(1_958_000, "auth", "h");
    emit(3_067_000, "auth", "release", holdOf("h"));

    assertThat(
            check(
                """
                event hold(account: key, hold: key, amount: int)
                event capture(hold: key)
                event release(hold: key)
                rule once per hold {
                  state start    { on hold -> open }
                  state open     { on capture -> captured  on release -> done  after 3277ms -> done }
                  state captured { on release fail "both" -> done  after 2s -> done }
                }
                """))
        .containsExactly("violation: both", "suspect: both");
  }

  private void lifted(long micros, int liftMicros, String type) {
    TraceEvent event =
        TraceEvent.of(type, "auth", RandomCase.START_NS + micros * 1000, holdOf("h"));
    events.add(new Stamped(event, liftMicros * 1000, ERROR_NS, Tag.NONE));
  }

  @Test
  void aTagOrOneSourceProvesTheOrder() {
    Stamped close = emit(0, "ops", "close", Map.of("account", "a"));
    emit(200, "auth", "hold", holdOf("tagged"), close.tag());
    hold(300, "ops", "same source");
    hold(400, "web", "untagged");
    for (String hold : List.of("tagged", "same source", "untagged")) {
      emit(SECOND, "pay", "release", holdOf(hold));
    }

    assertThat(check(Tallyfin.TEXT))
        .containsExactly(
            "violation: new hold on a closed account",
            "violation: new hold on a closed account",
            "suspect: new hold on a closed account");
  }

  @Test
  void aSecondCloseThatRacesDoesNotSpareAHoldAfterTheFirst() {
    emit(0, "risk", "close", Map.of("account", "a"));
    emit(100, "ops", "close", Map.of("account", "a"));
    hold(200, "ops", "h");
    emit(SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("violation: new hold on a closed account");
  }

  @Test
  void anEventSurelyBeforeAFailureSettlesAnEarlierRace() {
    Map<String, Object> account = Map.of("account", "a");
    emit(0, "risk", "close", account);
    Stamped reopen = emit(100, "ops", "reopen", account);
    emit(200, "auth", "close", account, reopen.tag());
    hold(300, "auth", "h");
    emit(SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("violation: new hold on a closed account");
  }

  @Test
  void aLaterTagFromAThirdSourceProvesNothing() {
    emit(0, "ops", "close", Map.of("account", "a"));
    Tag unrelated = new Tag(RandomCase.START_NS + 100_000, "gateway".hashCode());
    emit(300, "auth", "hold", holdOf("h"), unrelated);
    emit(SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("suspect: new hold on a closed account");
  }

  @Test
  void aLongTaggedExchangeStaysConclusive() {
    Tag tag = Tag.NONE;
    for (int i = 0; i <= 40; i++) {
      String type = i % 2 == 0 || i == 39 ? "ping" : "pong";
      tag = emit(150L * i, "s" + i % 3, type, Map.of("id", "x"), tag).tag();
    }

    assertThat(
            check(
                """
                event ping(id: key) event pong(id: key)
                rule turns per id {
                  state start { on ping -> sent  on pong fail "pong first" }
                  state sent  { on pong -> done  on ping fail "two pings" }
                }
                """))
        .containsExactly("violation: two pings", "violation: two pings");
  }

  @Test
  void anEventThatMissesADeadlineByLessThanTheBoundsIsARace() {
    hold(0, "auth", "near");
    hold(0, "auth", "far");
    emit(30 * SECOND + 1500, "pay", "capture", holdOf("near"));
    emit(30 * SECOND + 3500, "pay", "capture", holdOf("far"));

    assertThat(check(Tallyfin.TEXT))
        .containsExactly(
            "suspect: neither captured nor released", "violation: neither captured nor released");
  }

  @Test
  void eitherOfTwoLikeEventsMayHaveStartedTheTimer() {
    hold(0, "auth", "h");
    TraceEvent again = TraceEvent.of("hold", "slow", RandomCase.START_NS + 1000, holdOf("h"));
    events.add(new Stamped(again, 0, 500 * ERROR_NS, Tag.NONE));
    emit(30 * SECOND + 100_000, "pay", "capture", holdOf("h"));
    emit(60 * SECOND, "web", "login", Map.of("user", "u"));
    TraceEvent lifted =
        TraceEvent.of(
            "login", "slow", RandomCase.START_NS + 60_200L * ERROR_NS, Map.of("user", "u"));
    events.add(new Stamped(lifted, 700 * ERROR_NS, 0, Tag.NONE));
    emit(69 * SECOND + 800_000, "api", "use", Map.of("user", "u"));

    assertThat(
            check(
                Tallyfin.TEXT
                    + """
                    event login(user: key) event use(user: key)
                    rule wait per user {
                      state start { on login -> early }
                      state early { on use fail "too soon"  after 10s -> done }
                    }
                    """))
        .containsExactly("violation: neither captured nor released", "suspect: too soon");
  }

  @Test
  void aTimerThatFailsNothingRacesToo() {
    emit(0, "web", "login", Map.of("user", "u"));
    emit(60 * SECOND + 500, "api", "use", Map.of("user", "u"));
    emit(61 * SECOND, "api", "use", Map.of("user", "u"));

    assertThat(
            check(
                """
                event login(user: key) event use(user: key)
                rule fresh per user { expect use only after login within 1m else fail "stale" }
                """))
        .containsExactly("suspect: stale", "violation: stale");
  }

  @Test
  void aRaceLeavesDoubtUntilEveryOrderHasComeToTheSameThing() {
    emit(0, "ops", "reopen", Map.of("account", "a"));
    emit(100, "risk", "close", Map.of("account", "a"));
    hold(3600 * SECOND, "auth", "h1");
    emit(3601 * SECOND, "pay", "release", holdOf("h1"));
    emit(7200 * SECOND, "risk", "close", Map.of("account", "a"));
    hold(7201 * SECOND, "auth", "h2");
    emit(7202 * SECOND, "pay", "release", holdOf("h2"));

    assertThat(check(Tallyfin.TEXT))
        .containsExactly(
            "suspect: new hold on a closed account", "violation: new hold on a closed account");
    assertThat(keptBindings).isZero();
  }

  @Test
  void aCloseAmongManyHoldsLeavesLaterHoldsConclusive() {
    String rule =
        """
        event hold(account: key, hold: key, amount: int) event close(account: key)
        rule closed per account { expect no hold after close else fail "held" }
        """;
    for (int i = 0; i < 400; i++) {
      hold(10L * i + 5, "auth" + i % 7, "h" + i);
    }
    emit(1000, "ops", "close", Map.of("account", "a"));

    List<String> found = check(rule);

    assertThat(found.subList(0, 200)).containsOnly("suspect: held");
    assertThat(found.subList(200, found.size())).hasSize(100).containsOnly("violation: held");
  }

  @Test
  void aParentsEventRacesWithItsChildsThatNameNoParent() {
    hold(0, "auth", "near");
    hold(0, "auth", "far");
    emit(SECOND, "ops", "close", Map.of("account", "a"));
    emit(SECOND + 500, "pay", "capture", holdOf("near"));
    emit(2 * SECOND, "pay", "capture", holdOf("far"));

    assertThat(check(Tallyfin.TEXT))
        .containsExactly(
            "suspect: captured after the account closed",
            "violation: captured after the account closed");
  }

  @Test
  void aRunningTotalIsConclusiveHoweverManyEventsRace() {
    for (int i = 0; i < 1000; i++) {
      spend(3L * i, "s" + i % 50, 1 + i % 3);
      emit(3L * i + 1, "r" + i % 50, "refund", Map.of("account", "a", "amount", 1L + i % 3));
    }
    for (int i = 0; i < 100; i++) {
      spend(SECOND + i, "s" + i % 50, 10);
    }
    spend(SECOND + 100, "last", 1);

    assertThat(check(TOTAL)).containsExactly("violation: over");
    assertThat(keptBindings).isZero();
  }

  @Test
  void aRefundThatCouldHaveComeFirstSparesTheTotal() {
    spend(0, "a", 900);
    spend(SECOND, "a", 200);
    emit(SECOND + 100, "b", "refund", Map.of("account", "a", "amount", 500L));

    assertThat(check(TOTAL)).containsExactly("suspect: over");
  }

  @Test
  void whichRefundWasRefusedLeavesTheRestUnsure() {
    emit(0, "a", "charge", Map.of("account", "a", "amount", 100L));
    spend(SECOND, "a", 60);
    spend(SECOND + 100, "b", 50);
    spend(5 * SECOND, "a", 45);
    spend(9 * SECOND, "a", 500);

    assertThat(
            check(
                SPEND
                    + """
                    event charge(account: key, amount: int)
                    rule within per account {
                      var left: int = 0
                      state start { on charge set left = amount -> paid }
                      state paid  { on spend if amount <= left set left = left - amount
                                    on spend fail "refused" }
                    }
                    """))
        .containsExactly("violation: refused", "suspect: refused", "violation: refused");
  }

  @Test
  void aBurstFromManySourcesBreaksARateLimit() {
    for (int i = 0; i < 30; i++) {
      spend(i, "s" + i, 1);
    }

    assertThat(check(SPEND + "rule rate per account { expect spend at most 20 times in any 5s }"))
        .hasSize(10)
        .allMatch(each -> each.startsWith("violation"));
  }

  @Test
  void aSlidingWindowThatIsBrokenByLessThanTheBoundsIsARace() {
    spend(0, "a", 1);
    spend(3 * SECOND, "a", 1);
    spend(5 * SECOND - 500, "b", 1);

    assertThat(check(SPEND + "rule rate per account { expect spend at most 2 times in any 5s }"))
        .singleElement()
        .asString()
        .startsWith("suspect");
  }

  @Test
  void aSlidingWindowAllowsForTheErrorOfItsOldestEvent() {
    Map<String, Object> fields = Map.of("account", "a", "amount", 1L);
    TraceEvent lifted = TraceEvent.of("spend", "slow", RandomCase.START_NS, fields);
    events.add(new Stamped(lifted, 800 * ERROR_NS, 0, Tag.NONE));
    spend(3 * SECOND, "a", 1);
    spend(4 * SECOND + 500_000, "b", 1);

    assertThat(check(SPEND + "rule rate per account { expect spend at most 2 times in any 5s }"))
        .singleElement()
        .asString()
        .startsWith("suspect");
  }

  @Test
  void aLiftedHoldMayHaveComeWhileItsAccountWasBrieflyOpen() {
    emit(0, "risk", "close", Map.of("account", "a"));
    emit(SECOND, "auth", "reopen", Map.of("account", "a"));
    emit(SECOND + 100_000, "risk", "close", Map.of("account", "a"));
    TraceEvent lifted =
        TraceEvent.of("hold", "auth", RandomCase.START_NS + 1_600_000_000, holdOf("h"));
    events.add(new Stamped(lifted, 601 * ERROR_NS, 0, Tag.NONE));
    emit(2 * SECOND, "pay", "release", holdOf("h"));

    assertThat(check(Tallyfin.TEXT)).containsExactly("suspect: new hold on a closed account");
  }

  @Test
  void aRaceThatIsTooLargeToTryIsASuspectAndItsDoubtEnds() {
    for (int i = 0; i < 40; i++) {
      emit(i, "s" + i, i % 2 == 0 ? "reopen" : "close", Map.of("account", "a"));
    }
    hold(SECOND, "auth", "h1");
    emit(2 * SECOND, "risk", "close", Map.of("account", "a"));
    emit(2 * SECOND + 5000, "pay", "release", holdOf("h1"));
    hold(3 * SECOND, "auth", "h2");
    emit(4 * SECOND, "pay", "release", holdOf("h2"));

    assertThat(check(Tallyfin.TEXT))
        .containsExactly(
            "suspect: new hold on a closed account", "violation: new hold on a closed account");
  }
}
