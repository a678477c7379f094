package io.slicewatch.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.invariants.Invariant;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the simulator can fail: each planted bug breaks the invariant that guards against it.
 */
class PlantedBugsTest {
  private static final int MOST_SEEDS = 60;
  private static final ClassLoader PATCHED = new PatchingLoader();

  @ParameterizedTest
  @CsvSource({
    "DISCARDS_KEYED_VERDICTS_AFTER_A_DROP, NO_SILENT_MISS",
    "CALLS_EVERY_FAILURE_A_SUSPECT, NO_NEEDLESS_DOUBT",
    "ACCUSES_WHAT_A_GAP_COULD_HAVE_SAVED, NO_FALSE_VIOLATION",
    "NEVER_RELEASES_WHAT_A_GAP_HELD_BACK, HELD_BACK_IS_RELEASED",
    "KEEPS_QUIET_ABOUT_GAPS, NO_SILENT_MISS",
    "IGNORES_RACES, NO_FALSE_VIOLATION",
    "TAKES_STAMPS_AS_EXACT, NO_FALSE_VIOLATION",
    "FORGETS_WHAT_TAGS_PROVE, NO_NEEDLESS_DOUBT",
    "APPLIES_A_RETRY_TWICE, EXACTLY_ONCE",
    "STARTS_A_GAP_A_MINUTE_EARLY, WITHDRAWALS_HAVE_EVIDENCE",
    "RUNS_THE_FRONTIER_AHEAD, EXACTLY_ONCE",
    "LOSES_TIMERS_ON_RESTORE, TRACE_ORDER",
  })
  void aSeedThatPassesFailsWithTheBug(PlantedBug bug, Invariant guard) throws Exception {
    assertIsCaught(bug, " broke " + guard, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "LEAVES_A_DEAD_CLAIM_AT_A_NEW_MAP, 16000000007, is stalled",
    "COPIES_LANES_UNTIL_THE_DISK_IS_FULL, 16000000004, disks still hold",
    "BLAMES_A_RULE_FOR_THE_BACKLOG, 16000000002, suspended .ballast_bucket",
  })
  void soDoesAStrainedOne(PlantedBug bug, long firstSeed, String symptom) throws Exception {
    String breach = " broke " + Invariant.BEING_BEHIND_COSTS_ONLY_TIME + ".*" + symptom;
    assertIsCaught(bug, breach, firstSeed);
  }

  private static void assertIsCaught(PlantedBug bug, String pattern, long firstSeed)
      throws Exception {
    Pattern breach = Pattern.compile(pattern);
    Method run =
        PATCHED
            .loadClass(PlantedBug.class.getName())
            .getMethod("run", String.class, long.class, boolean.class);
    long seed = firstSeed;
    String report = (String) run.invoke(null, bug.name(), seed, true);
    while (!breach.matcher(report).find() && ++seed < firstSeed + MOST_SEEDS) {
      report = (String) run.invoke(null, bug.name(), seed, true);
    }
    System.out.println(bug + ": " + report.lines().findFirst().orElseThrow());

    assertThat(report).containsPattern(breach);
    assertThat((String) run.invoke(null, bug.name(), seed, false)).contains(" passed ");
  }
}
