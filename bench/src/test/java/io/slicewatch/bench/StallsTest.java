package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.Stalls.Cause;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final Stalls stalls =
      Stalls.of(new Workload(1000, 100, 600, 0, 1, Set.of(Profile.STRAGGLERS), 3));

  @Test
  void tenMinutesHaveTheStatedStalls() {
    assertThat(stalls.all().stream().collect(groupingBy(Stalls.Stall::cause, counting())))
        .isEqualTo(Map.of(Cause.PAUSE, 300L, Cause.CUT_OFF, 10L, Cause.KILL, 10L));
  }

  @Test
  void aCutOffSourceHoldsUpOnlyWhatItsEventsCouldChange() {
    // No pause is under way at these times. Holds are cut off from 20 s, and settlements from 80 s.
    long noHoldsNs = 61 * SECOND_NS / 2;
    long noSettlementsNs = 181 * SECOND_NS / 2;
    assertThat(stalls.heldUntilNs("hold_settled_once", 0, noHoldsNs)).isEqualTo(-1);
    assertThat(stalls.heldUntilNs("capture_within_hold", 15 * SECOND_NS, noHoldsNs)).isEqualTo(-1);
    assertThat(stalls.heldUntilNs("capture_within_hold", 25 * SECOND_NS, noHoldsNs))
        .isEqualTo(40 * SECOND_NS);
    assertThat(stalls.heldUntilNs("hold_settled_once", 0, noSettlementsNs))
        .isEqualTo(100 * SECOND_NS);
    assertThat(stalls.heldUntilNs("no_hold_on_closed_account", 0, noSettlementsNs)).isEqualTo(-1);
  }

  @Test
  void aStallCountsFromTheLastFrameThatThePlansLanesCouldHaveAskedFor() {
    Stalls crowded = Stalls.of(new Workload(1000, 200, 600, 0, 1, Set.of(Profile.STRAGGLERS), 3));
    long backNs = 100 * SECOND_NS;
    long plannedNs = 80 * SECOND_NS - SECOND_NS * 4 / 10;
    assertThat(crowded.heldUntilNs("hold_settled_once", 0, plannedNs)).isEqualTo(backNs);
    assertThat(stalls.heldUntilNs("hold_settled_once", 0, plannedNs)).isLessThan(backNs);
    assertThat(crowded.heldUntilNs("hold_settled_once", 0, plannedNs - SECOND_NS / 5))
        .isLessThan(backNs);
  }

  @Test
  void anAlertThatNoStallExcusesIsNotExcusedByComingLate() {
    Expectations expectations = new Expectations(0, stalls, List.of());
    Expectations.Identity planted =
        new Expectations.Identity("hold_settled_once", "hold=a", "late");
    // Settlements are cut off from 80 s to 100 s.
    long plannedNs = 80 * SECOND_NS - SECOND_NS * 4 / 10;
    expectations.expect(planted, new EffectiveTime(1, 1), Alert.EVENT, 0, plannedNs);
    expectations.violation("1", planted, 1, 100 * SECOND_NS);
    PartTally tally = new PartTally();
    expectations.addTo(tally, Long.MAX_VALUE);

    long slowestUs =
        Math.max(
            tally.latency(Alert.UNAFFECTED).getMaxValue(),
            tally.latency(Alert.AFTER_RETURN).getMaxValue());
    assertThat(slowestUs).isGreaterThan(19_000_000);
  }
}
