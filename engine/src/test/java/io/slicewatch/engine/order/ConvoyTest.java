package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each cohort has one rule, and would go 100 ms in its turn. */
class ConvoyTest {
  private static final long MS = 1_000_000;

  private final Map<Cohort, BitSet> cohorts = new TreeMap<>(Cohort.LEADERS_FIRST);

  @Test
  void rulesAtOneCutShareAPassThatKnowsOnlyTheEarlierFrontier() {
    add(0, 1000, 4000);
    add(1, 1000, 2000);

    Convoy convoy = requireNonNull(Convoy.among(cohorts, _ -> true));

    assertThat(convoy.rules().stream()).containsExactly(0, 1);
    assertThat(convoy.pass()).isEqualTo(new Cohort(1000 * MS, 1100 * MS, 2000 * MS, null));
  }

  @Test
  void aRuleWithABacklogWaitsForOneJustBehindUnlessThatIsInAStorm() {
    add(0, 1050, 4000);
    add(1, 1000, 4000);

    Convoy convoy = requireNonNull(Convoy.among(cohorts, _ -> true));

    assertThat(convoy.rules().stream()).containsExactly(1);
    assertThat(convoy.pass().stopNs()).isEqualTo(1050 * MS);
    assertThat(Convoy.among(cohorts, rule -> rule == 0)).isNull();
  }

  @Test
  void aPromptRuleWaitsForNone() {
    add(0, 3500, 4000);
    add(1, 3400, 4000);

    assertThat(Convoy.among(cohorts, _ -> true)).isNull();
  }

  @Test
  void norDoesAnyWaitForLongerThanItsOwnBacklog() {
    add(0, 4000, 5500);
    add(1, 1000, 5500);

    assertThat(Convoy.among(cohorts, _ -> true)).isNull();
  }

  private void add(int rule, long cutMs, long frontierMs) {
    Cohort cohort = new Cohort(cutMs * MS, (cutMs + 100) * MS, frontierMs * MS, null);
    cohorts.computeIfAbsent(cohort, _ -> new BitSet()).set(rule);
  }
}
