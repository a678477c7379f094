package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rules at the language's limits, whose analyses once held a shard's thread for minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeRulesTest extends Scenarios {
  private static final String EVENT =
      "event write(file: key, token: int) event pay(file: key, shop: key)";

  @Test
  void aHundredDistinctValues() {
    check("expect pay at most 100 distinct shop in any 1h");
  }

  @Test
  void aThousandStatesWithAPast() {
    StringBuilder states = new StringBuilder();
    for (int state = 0; state < Rule.MAX_STATES; state++) {
      states.append(
          "state s%d { on write if token > %1$d -> s%d %s }\n"
              .formatted(
                  state,
                  (state + 1) % Rule.MAX_STATES,
                  state == 0 ? "" : "after 1h fail \"stuck\" -> done"));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    check(states.toString());

    // Unlike time, this shows on any machine whether work is repeated for each pair of states.
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(300L << 20);
  }

  private void check(String body) {
    RuleSet rules =
        RuleSet.compile(
            EVENT
                + " rule large per file { "
                + body
                + " }"
                + " rule small per file { state s { on write if token == 7 fail \"seven\" } }");
    program = Program.of(AppliedRules.startingAt(rules, Tallyfin.at(0), true), 0);
    write(1, 7);

    assertThat(run())
        .filteredOn(Verdict::isViolation)
        .extracting(verdict -> verdict.rule().name())
        .containsExactly("small");
  }
}
