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
import org.junit.jupiter.api.Test;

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

  private void emit(long millis, int earlyMillis, String source, String type) {
    long timeNs = RandomCase.START_NS + millis * MILLISECOND;
    TraceEvent event = TraceEvent.of(type, source, timeNs, Map.of("account", "a", "amount", 9L));
    events.add(new Stamped(event, earlyMillis * MILLISECOND, MILLISECOND, Tags.NONE));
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
