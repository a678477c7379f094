package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that commute in the state at hand, though their order decides a later failure. */
final class SeeminglyCommutingTest {
  private static final int MILLISECOND = 1_000_000;
  private static final int EVENTS_IN_AN_ENTRY = 3;
  private static final String REFUND_IN_TIME =
      """
      rule refunded per account {
        state start { on spend -> open }
        state open  { on refund -> done  after 300ms fail "late" -> done }
      }
      """;

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void aTotalThatCrossesItsLimitChangesWhatARacerMeets() {
    emit(0, 1, "shop", "spend");
    emit(1, 2, "bank", "refund");

    assertThat(
            violations(
                """
                rule blocked per account {
                  var total: int = 0
                  state start   { on spend if total + amount > 5 fail "over" -> blocked
                                  on spend set total = total + amount }
                  state blocked { on refund fail "refund while blocked" }
                }
                """))
        .containsExactly("over");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refund", "spend"})
  void aRacerOfTheSumThatEndsAnInstanceNeedNotMeetAFreshOne(String racer) {
    emit(0, 1, "shop", "spend");
    emit(100, 1, "shop", "spend");
    events.add(stamped(101, 50, "bank", racer, 0));

    assertThat(
            violations(
                """
                rule ended per account {
                  var total: int = 0
                  state start { on refund or spend if amount == 0 fail "empty"
                                on spend set total = amount -> open }
                  state open  { on spend if total + amount > 9 fail "over" -> done
                                on spend set total = total + amount }
                }
                """))
        .containsExactly("over");
  }

  @Test
  void whichSumCrossesTheLimitDecidesWhatTheNextTotalStartsFrom() {
    events.add(stamped(0, 1, "a", "spend", 5));
    events.add(stamped(100, 1, "a", "spend", 3));
    events.add(stamped(101, 50, "b", "spend", 5));
    events.add(stamped(9000, 1, "a", "spend", 7));
    events.add(stamped(9100, 1, "a", "spend", 3));

    // Had the 3 come after the limit was crossed, the 7 would have failed and not the last.
    assertThat(
            violations(
                """
                rule window per account {
                  var total: int = 0
                  state start { on spend set total = amount -> open }
                  state open  { on spend if total + amount > 9 fail "over" -> done
                                on spend set total = total + amount }
                }
                """))
        .hasSize(1);
  }

  @Test
  void aSumMayHaveBeenRefusedOnlyInAnotherOrder() {
    events.add(stamped(0, 1, "a", "spend", 8));
    events.add(stamped(100, 1, "a", "refund", 5));
    events.add(stamped(101, 50, "b", "spend", 5));
    events.add(stamped(9000, 1, "a", "spend", 2));

    assertThat(
            violations(
                """
                rule limit per account {
                  var total: int = 0
                  state start { on spend if total + amount > 9 fail "refused"
                                on spend set total = total + amount
                                on refund set total = total - amount }
                }
                """))
        .isEmpty();
  }

  @Test
  void anEventThatFailsOnceItsInstanceIsOpenMayHaveOpenedIt() {
    emit(0, 1, "a", "refund");
    emit(10, 50, "b", "spend");

    assertThat(
            violations(
                """
                rule first per account {
                  state start { on spend or refund -> open }
                  state open  { on spend fail "not first"  on refund -> open }
                }
                """))
        .isEmpty();
  }

  @Test
  void aLiftedEventMayHaveComeBeforeADeadlineThatAnIgnoredOneFollowed() {
    emit(0, 1, "a", "spend");
    emit(400, 1, "a", "ping");
    emit(500, 300, "b", "refund");

    assertThat(
            violations(
                """
                event ping(account: key, amount: int)
                rule covered per account {
                  state start { on refund if amount > 0 fail "uncovered"  on spend -> open }
                  state open  { on ping if amount < 0 -> open  after 300ms -> done }
                }
                """))
        .isEmpty();
  }

  @Test
  void aTimerThatRepeatsFailsEachTimeWhateverIgnoredEventsAreNear() {
    emit(0, 600, "a", "spend");
    IntStream.rangeClosed(1, 12).forEach(i -> emit(700L * i, 1, "b", "spend"));

    assertThat(
            violations(
                """
                rule repeats per account {
                  state start { on spend -> open }
                  state open  { after 1s fail "again" -> open }
                }
                """))
        .hasSizeGreaterThanOrEqualTo(58);
  }

  @Test
  void aLiftedEventMayHaveKeptTheTimerOfItsLikeAlive() {
    emit(125, 1, "a", "spend");
    emit(486, 1, "b", "spend");
    emit(988, 662, "c", "spend");

    // It fails at 125 ms. With the third at 327 ms, nothing else does.
    assertThat(violations("rule steady per account { expect spend only after spend within 250ms }"))
        .hasSize(1);
  }

  @Test
  void aDeadlineMayEndTheStateInWhichTwoEventsCommute() {
    emit(0, 1, "a", "spend");
    emit(10, 1, "a", "refund");
    emit(20, 1, "a", "refund");
    // The second entry of the log starts here, before the deadline.
    Map<String, Object> elsewhere = Map.of("account", "other", "amount", 1L);
    TraceEvent filler =
        TraceEvent.of("refund", "a", RandomCase.START_NS + Tallyfin.SECOND, elsewhere);
    events.add(new Stamped(filler, MILLISECOND, MILLISECOND, Tags.NONE));
    emit(3000, 1, "b", "refund");
    emit(3001, 2, "a", "spend");
    String rule =
        """
        rule settled per account {
          state start { on spend -> open }
          state open  { on refund -> quiet  after 9s fail "open" -> done }
          state quiet { after 2s -> done }
        }
        """;

    assertThat(violations(rule)).isEmpty();
  }

  @Test
  void aLiftedEventMayHaveMetADeadlineThatAnEarlierOneOfItsTypeMissed() {
    emit(0, 1, "a", "spend");
    emit(400, 1, "a", "refund");
    emit(580, 310, "b", "refund");

    assertThat(violations(REFUND_IN_TIME)).isEmpty();
  }

  @Test
  void aDeadlineThatALiftedEventMissedTooIsAViolation() {
    emit(0, 1, "a", "spend");
    emit(400, 1, "a", "refund");
    emit(580, 250, "b", "refund");

    assertThat(violations(REFUND_IN_TIME)).containsExactly("late");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aTimeoutOfAnotherOrderDoesNotCountIfOnlyRoundedBoundsOverlap(int earlyMillis) {
    emit(1588, 118, "a", "spend");
    emit(1589, 300, "b", "refund");
    emit(1900, earlyMillis, "b", "refund");
    String rule =
        """
        rule late per account {
          state start   { on spend -> open }
          state open    { on refund -> closing }
          state closing { after 9s fail "late" -> done }
        }
        """;

    assertThat(violations(rule)).isEmpty();
  }

  @Test
  void anEventThatStepsABindingTwiceIsJudgedAlikeWhateverElseIsInItsStretch() {
    String rule =
        """
        event move(account: key, to: key, amount: int)
        event touch(account: key, item: key, amount: int)
        rule twice per account, item {
          var due: int = 0
          state start { on move(item = to) -> open }
          state open  { on move fail "again" -> start  on touch -> open  at due + 1ms -> done }
        }
        """;
    long timeNs = RandomCase.START_NS;
    Map<String, Object> fields = Map.of("account", "a", "to", "i", "item", "i", "amount", 1L);
    events.add(
        new Stamped(
            TraceEvent.of("move", "a", timeNs, fields), MILLISECOND, MILLISECOND, Tags.NONE));
    List<String> alone = violations(rule);
    TraceEvent later = TraceEvent.of("touch", "a", timeNs + 100 * MILLISECOND, fields);
    events.add(new Stamped(later, MILLISECOND, MILLISECOND, Tags.NONE));

    assertThat(violations(rule)).isEqualTo(alone);
  }

  private void emit(long millis, int earlyMillis, String source, String type) {
    events.add(stamped(millis, earlyMillis, source, type, 9));
  }

  private static Stamped stamped(
      long millis, int earlyMillis, String source, String type, long amount) {
    long timeNs = RandomCase.START_NS + millis * MILLISECOND;
    TraceEvent event =
        TraceEvent.of(type, source, timeNs, Map.of("account", "a", "amount", amount));
    return new Stamped(event, earlyMillis * MILLISECOND, MILLISECOND, Tags.NONE);
  }

  private List<String> violations(String rule) {
    String types =
        "event spend(account: key, amount: int) event refund(account: key, amount: int) ";
    Program program = Program.of(RuleSet.compile(types + rule));
    long endNs = RandomCase.START_NS + 60 * Tallyfin.SECOND;
    return new RacingShards(program, events, endNs, EVENTS_IN_AN_ENTRY)
        .whole().verdicts.stream().filter(Verdict::isViolation).map(Verdict::message).toList();
  }
}
