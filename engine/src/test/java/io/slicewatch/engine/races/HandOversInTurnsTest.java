package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rule cannot be sieved in the pass in which it is edited. The rows that it then needs still come
 * a few at a time.
 */
final class HandOversInTurnsTest {
  private static final long SECOND = 1_000_000_000;
  private static final int HOLDS = 1000;
  private static final String RULE =
      """
      event hold(account: key, hold: key) event close(account: key)
      rule r per account, hold {
        state start { on hold -> open }
        state open  { on close fail "closed" -> done  after 20s fail "late" -> done }
      }
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childrenAndDeadlinesTakeManyTurns(boolean closes) {
    List<Stamped> events = new ArrayList<>();
    for (int i = 0; i < HOLDS; i++) {
      events.add(event("hold", SECOND + i, Map.of("account", "a", "hold", "h" + i)));
    }
    events.add(event("close", 19 * SECOND, Map.of("account", closes ? "a" : "b")));
    RuleSet changed = RuleSet.compile(RULE.replace("\"closed\" -> done", "\"closed\" -> start"));
    Program program =
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(RULE)),
                new AppliedRules(changed, RandomCase.START_NS + 19 * SECOND + 1, Set.of())),
            0);
    int[] busyTurns = {0};

    RacingShards shards =
        new RacingShards(program, events, RandomCase.START_NS + 30 * SECOND, HOLDS)
            .sieving(true)
            .inTurns(1 << 20, engine -> busyTurns[0] += engine.isBusy(0) ? 1 : 0)
            .whole();

    assertThat(shards.verdicts).filteredOn(Verdict::isViolation).hasSize(HOLDS);
    assertThat(busyTurns[0]).isGreaterThan(2);
  }

  private static Stamped event(String type, long afterNs, Map<String, Object> fields) {
    return new Stamped(
        TraceEvent.of(type, "app", RandomCase.START_NS + afterNs, fields), 0, 0, Tags.NONE);
  }
}
