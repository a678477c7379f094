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

/** A failure that follows from the event alone stands, whatever races have done to variables. */
final class GuardsOnTheEventTest {
  private static final int MILLISECOND = 1_000_000;
  private static final int EVENTS_IN_AN_ENTRY = 3;

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void aLineAfterTheFailingOneDoesNotMakeASumMatter() {
    emit(0, "shop", "refund", 0);
    emit(1, "bank", "spend", 9);

    assertThat(
            violations(
                """
                rule refunds per account {
                  var total: int = 0
                  state start { on refund fail "empty"
                                on refund if total == 7 fail "seven"
                                on spend set total = total + amount }
                }
                """))
        .containsExactly("empty");
  }

  @Test
  void aRaceTooLargeToTryLeavesGuardsOnTheEventDecided() {
    for (int i = 1; i <= 20; i++) {
      emit(0, "source" + i, "spend", i);
    }
    emit(5000, "shop", "spend", 0);

    assertThat(
            violations(
                """
                rule ordered per account {
                  var total: int = 0
                  state start { on spend if amount == 0 fail "empty"
                                on spend if total > 1000 set total = amount
                                on spend set total = 3 * total + amount }
                }
                """))
        .containsExactly("empty");
  }

  private void emit(long millis, String source, String type, long amount) {
    long timeNs = RandomCase.START_NS + millis * MILLISECOND;
    TraceEvent event =
        TraceEvent.of(type, source, timeNs, Map.of("account", "a", "amount", amount));
    events.add(new Stamped(event, MILLISECOND, MILLISECOND, Tags.NONE));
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
