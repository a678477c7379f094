package io.slicewatch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.Expectations.Identity;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExpectationsTest {
  private static final Identity PLANTED = new Identity("rule", "hold=a", "broken");

  private static final long LOSS_NS = 20 * Workload.SECOND_NS;

  private final Expectations expectations = new Expectations(0, Stalls.NONE, List.of(LOSS_NS));

  private List<String> failures() {
    return failures(Long.MAX_VALUE);
  }

  private List<String> failures(long judgedNs) {
    PartTally part = new PartTally();
    part.add(PartTally.Count.PARTS, 1);
    expectations.addTo(part, judgedNs);
    if (judgedNs < Long.MAX_VALUE) {
      part.add(PartTally.Count.GAVE_UP, 1);
      part.add(PartTally.Count.MAX_BEHIND_MS, 27_000);
    }
    PartTally merged = new PartTally();
    merged.addLine(part.toLine());
    return new Result(new Workload(1, 1, 1, 0, 0, Set.of(), 1), merged).failures();
  }

  @BeforeEach
  void plant() {
    expectations.expect(PLANTED, new EffectiveTime(10, 20), Alert.EVENT, 0, 0);
  }

  @Test
  void oneLaterViolationOfItsSliceMayStandForAPlantedOneWhoseEventWasDropped() {
    Identity later = new Identity("rule", "hold=a", "too late");
    expectations.violation("1", later, 30, 100);
    assertThat(failures()).as("with no drop").contains("1 alerts were false");

    expectations.expect(PLANTED, new EffectiveTime(40, 50), Alert.EVENT, 0, 0).excuse();
    assertThat(failures()).as("before the planted one").contains("1 alerts were false");

    expectations.expect(PLANTED, new EffectiveTime(10, 20), Alert.EVENT, 0, 0).excuse();
    assertThat(failures()).isEmpty();

    expectations.violation("2", PLANTED, 15, 100);
    assertThat(failures()).as("beside the planted one").contains("1 alerts were false");
  }

  @Test
  void repeatUnderTheSameIdIsRight() {
    expectations.violation("1", PLANTED, 15, 100);
    expectations.violation("1", PLANTED, 15, 200);
    assertThat(failures()).isEmpty();
  }

  @Test
  void racesBetweenHealthyStepsAccountOnlyForSuspectsThatWereNotPlanted() {
    expectations.allowRaces();
    expectations.inconclusive(new Identity("rule", "hold=b", "broken"), 15, true, "a race");
    expectations.inconclusive(new Identity("rule", "", ""), 15, false, "look-up: a race, or so");
    assertThat(failures()).containsExactly("1 alerts never came");

    expectations.inconclusive(PLANTED, 15, true, "a race");
    expectations.inconclusive(new Identity("rule", "", ""), 15, false, "a gap");
    assertThat(failures()).containsExactly("2 verdicts were inconclusive though nothing was lost");
  }

  @Test
  void repeatUnderAnotherIdIsFalse() {
    expectations.violation("1", PLANTED, 15, 100);
    expectations.violation("2", PLANTED, 15, 200);
    assertThat(failures()).containsExactly("1 alerts were false");
  }

  @Test
  void rightCountWithTheWrongKeyIsFalseAndMissing() {
    Identity other = new Identity("rule", "hold=b", "broken");
    expectations.violation("1", other, 15, 100);
    expectations.keepIfUnexpected(other, () -> "its evidence");
    assertThat(expectations.examples(0)).contains("false, in full: its evidence");
    assertThat(failures()).containsExactly("1 alerts were false", "1 alerts never came");
  }

  @Test
  void anAlertIsLostOnlyOnceTheClusterHasJudgedPastIt() {
    assertThat(failures(19))
        .containsExactly(
            "gave up waiting for the cluster, which was 27000 ms behind; 1 alerts were still to come");
    assertThat(failures(20)).contains("1 alerts never came");
  }

  @Test
  void aLossOfUnderAMillionEventsExcusesNothing() {
    expectations.massLoss("rule", 5, 999_999);

    assertThat(failures()).containsExactly("1 alerts never came");
  }

  @Test
  void massLossExcusesOnlyLaterAlertsOfItsRule() {
    expectations.massLoss("rule", 21, 1_000_000);
    expectations.massLoss("other", 0, 1_000_000);
    assertThat(failures()).containsExactly("1 alerts never came");
    expectations.massLoss("rule", 5, 1_000_000);
    assertThat(failures()).isEmpty();
  }

  @Test
  void wrongTimeIsFalse() {
    expectations.violation("1", PLANTED, 21, 100);
    assertThat(failures()).containsExactly("1 alerts were false");
  }

  @Test
  void inconclusiveFailsARunThatLostNothing() {
    expectations.inconclusive(PLANTED, 15, true, "a gap");
    assertThat(failures()).containsExactly("1 verdicts were inconclusive though nothing was lost");
  }

  @Test
  void afterAHostIsLostAPlantedViolationMustStillBeASuspect() {
    expectations.inconclusive(new Identity("rule", "", ""), LOSS_NS, false, "a gap");
    assertThat(failures()).containsExactly("1 alerts never came");
    expectations.inconclusive(PLANTED, LOSS_NS, true, "a gap");
    assertThat(failures()).isEmpty();
  }

  @Test
  void aLostHostAccountsOnlyForTheKeysOfItsUnansweredEvents() {
    expectations.lostWithHost(0, List.of("hold=a", "hold=b"));
    expectations.inconclusive(new Identity("rule", "hold=b", "broken"), LOSS_NS, true, "a gap");
    assertThat(failures()).isEmpty();
    expectations.inconclusive(new Identity("rule", "hold=c", "broken"), LOSS_NS, true, "a gap");
    assertThat(failures()).containsExactly("1 verdicts were inconclusive though nothing was lost");
  }
}
