package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Races of a few events. Times are in microseconds, and every stamp may be 1 ms off either way. */
final class SmallRacesTest {
  private static final int ERROR_NS = 1_000_000;
  private static final long SECOND = 1_000_000;
  private static final String EVENTS =
      "event x(a: key, n: int)\nevent y(a: key, n: int)\nevent z(a: key, n: int)\n";

  private final List<Stamped> events = new ArrayList<>();

  private Stamped emit(long micros, String source, String type, long amount, Tag tag) {
    long timeNs = RandomCase.START_NS + micros * 1000;
    TraceEvent event = TraceEvent.of(type, source, timeNs, Map.of("a", "k", "n", amount));
    events.add(new Stamped(event, ERROR_NS, ERROR_NS, tag));
    return events.getLast();
  }

  private Stamped emit(long micros, String source, String type, long amount) {
    return emit(micros, source, type, amount, Tag.NONE);
  }

  private List<String> check(String rule) {
    Program program = Program.of(RuleSet.compile(EVENTS + rule));
    long endNs = RandomCase.START_NS + 60 * SECOND * 1000;
    return new RacingShards(program, events, endNs, 1)
        .whole().verdicts.stream()
            .sorted(Comparator.comparingLong(Verdict::timeNs))
            .map(each -> (each.isViolation() ? "violation: " : "suspect: ") + each.message())
            .toList();
  }

  /** All were lifted, so none can have come after its stamp, and the last is after both others. */
  @Test
  void aTimeoutStandsWhicheverOfTwoEventsStartedItsTimer() {
    emit(0, "one", "y", 0);
    emit(300, "one", "y", 0, emit(100, "other", "x", 0).tag());
    events.replaceAll(each -> new Stamped(each.event(), 300 * ERROR_NS, 0, each.after()));

    assertThat(
            check(
                """
                rule r per a {
                  state start   { on x -> open }
                  state open    { on y -> closing }
                  state closing { after 2s fail "late" -> done }
                }
                """))
        .containsExactly("violation: late");
  }

  @Test
  void theEventThatFailsInEveryOrderIsTheViolation() {
    emit(0, "one", "x", 0);
    emit(100, "other", "y", 0);

    assertThat(
            check(
                """
                rule r per a {
                  state start { on x fail "early" -> done  on y fail "closed" -> closed }
                  state closed { on x -> done }
                }\
                """))
        .containsExactly("suspect: early", "violation: closed");
  }

  @Test
  void anInstanceThatIsRestartedOnlyInTheTracesOrderGivesASuspect() {
    emit(0, "one", "y", 0);
    emit(SECOND, "one", "x", 5);
    emit(SECOND + 100, "other", "y", 0);
    emit(2 * SECOND, "one", "x", 5);

    assertThat(
            check(
                """
                rule r per a {
                  var limit: int = 3
                  state start { on y -> open }
                  state open { on x if n > limit fail "over" -> done }
                }\
                """))
        .containsExactly("violation: over", "suspect: over");
  }

  /** Had the first check come last, it would have failed and ended the total. */
  @Test
  void soDoesOneThatACheckWithNoArithmeticMayHaveEndedInALargeRace() {
    emit(0, "one", "x", 1);
    emit(SECOND, "checker", "y", 0);
    for (int i = 1; i <= 12; i++) {
      emit(SECOND + i, "adder" + i, "x", 1);
    }
    emit(2 * SECOND, "checker", "y", 0);

    assertThat(
            check(
                """
                rule r per a {
                  var total: int = 0
                  state start { on x set total = total + n  on y if total > 5 fail "over" -> done }
                }\
                """))
        .containsExactly("suspect: over");
  }

  @Test
  void aFailureThatARacingThresholdWouldHaveSilencedIsASuspect() {
    emit(0, "one", "y", 0);
    emit(100, "other", "x", 5);

    assertThat(
            check(
                """
                rule r per a {
                  var limit: int = 3
                  state start { on x if n > limit fail "over" -> blocked  on y fail "seen" }
                  state blocked { after 1s -> done }
                }\
                """))
        .containsExactly("suspect: seen", "violation: over");
  }

  @Test
  void anEventThatIsIgnoredBeforeAndAfterStillRacesInTheStateBetween() {
    emit(0, "one", "z", 0);
    Stamped reopening = emit(SECOND, "one", "x", 0);
    emit(SECOND + 100, "other", "z", 0, reopening.tag());
    emit(SECOND + 200, "one", "y", 0);

    assertThat(
            check(
                """
                rule r per a {
                  state start { on z -> closed }
                  state closed { on y fail "closed"  on x -> done }
                }\
                """))
        .containsExactly("suspect: closed");
  }

  @Test
  void failuresThatSetTheirOwnLimitDoNotCommute() {
    emit(0, "one", "x", 4);
    emit(100, "other", "x", 5);

    assertThat(
            check(
                """
                rule r per a {
                  var most: int = 0
                  state start { on x if n > most set most = n fail "a record" }
                }\
                """))
        .containsExactly("suspect: a record", "violation: a record");
  }

  @Test
  void aDeadlineIsAsUncertainAsTheStoredTimeThatItCountsFrom() {
    String rule =
        """
        rule r per a {
          var since: int = 0
          state start { on x set since = time -> open }
          state open { on y -> due }
          state due { on z -> done  at since + 5s fail "late" -> done }
        }\
        """;
    Stamped opening = emit(0, "one", "x", 0);
    emit(2 * SECOND, "one", "y", 0);
    emit(5 * SECOND + 100_000, "one", "z", 0);
    assertThat(check(rule)).containsExactly("violation: late");

    events.set(0, new Stamped(opening.event(), 0, 300 * ERROR_NS, Tag.NONE));
    assertThat(check(rule)).containsExactly("suspect: late");
  }

  @Test
  void aRefundMayMakeRoomThoughItFollowsAnAmountThatWasRefused() {
    emit(0, "one", "x", 5);
    emit(SECOND, "one", "x", 5);
    emit(SECOND + 100, "other", "x", 5);
    emit(SECOND + 200, "other", "x", -1);

    assertThat(
            check(
                """
                rule r per a {
                  var total: int = 0
                  state start { on x if total + n > 9 fail "refused"  on x set total = total + n }
                }\
                """))
        .hasSize(2)
        .contains("suspect: refused");
  }

  @Test
  void aGuardOnTheTimeMustHoldByAMarginInTheOtherOrderToo() {
    emit(0, "one", "x", 0);
    emit(SECOND - 200, "one", "x", 0);
    emit(SECOND - 100, "other", "y", 0);

    assertThat(
            check(
                """
                rule r per a {
                  var last: int = 0
                  state start { on x set last = time  on y if time - last <= 1s fail "too soon" }
                }\
                """))
        .containsExactly("suspect: too soon");
  }

  @Test
  void aChainOfProofsOrdersSums() {
    Stamped cause = emit(0, "one", "x", 1);
    emit(200, "other", "x", 5, cause.tag());
    emit(300, "other", "x", 3);

    assertThat(
            check(
                """
                rule r per a {
                  var total: int = 0
                  state start { on x if total + n > 8 and n > 1 set total = total + n fail "over"
                                on x set total = total + n }
                }\
                """))
        .containsExactly("violation: over");
  }

  @Test
  void twoRacingAmountsThatAreEachOverTheLimitAreBothViolations() {
    emit(0, "one", "x", 9);
    emit(SECOND, "one", "x", 3);
    emit(SECOND + 100, "other", "x", 2);

    assertThat(
            check(
                """
                rule r per a {
                  var total: int = 0
                  state start { on x if total + n > 9 fail "refused"  on x set total = total + n }
                }\
                """))
        .containsExactly("violation: refused", "violation: refused");
  }
}
