package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Until an upgrade is finalized, a copy's twin may run release 0.2.0. */
class FirstLevelDigestTest extends Scenarios {
  /** What this test gives at c0e276ff. */
  private static final long OF_THE_RELEASE = -6_414_585_235_795_473_077L;

  @Test
  void aDropUnderAGapLeavesARuleWithParentsAsTheReleaseLeavesIt() {
    RuleSet rules =
        RuleSet.compile(
            """
            event seen(account: key) event paid(account: key, pay: key)
            rule r per account, pay {
              state start   { on seen -> watched }
              state watched { on seen -> watched  on paid -> due  after 30s -> done }
              state due     { after 2s fail "late" -> done }
            }
            """);
    AppliedRules applied =
        new AppliedRules(
            rules,
            Long.MIN_VALUE,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            null,
            true,
            false,
            false,
            /* isAtSecondLevel= */ false);
    retire(1, 5, "seen", "paid");
    trace.event(10, "seen", Map.of("account", "a")).lost();
    Fleet fleet = Fleet.plain(Program.of(List.of(applied), 0));
    var _ = fleet.run(trace.inputs(), at(1_000));

    assertThat(fleet.digestsAtEnd()).containsExactly(OF_THE_RELEASE);
  }
}
