package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late event races with other steps by its own bound and by theirs. */
class LateEventsInRacesTest extends StampedScenarios {
  private static final String DOOR =
      """
      event lock(k: key) event unlock(k: key) event open(k: key)
      rule locked per k { expect no open after lock until unlock }
      """;
  private static final String ORDERS = "event order(k: key) event pay(k: key) event ship(k: key) ";

  @ParameterizedTest
  @CsvSource({"1500, 1, suspect", "1500, 0, suspect", "2500, 1, violation"})
  void aLaterEventWithinItsBoundSettlesNothing(int lockMs, int boundMs, String kind) {
    emit(1400, 800, "newcomer", "unlock");
    lateFrom(1000);
    emit(lockMs, boundMs, "guard", "lock");
    emit(6000, 1, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly(kind + " 6000");
  }

  private void returnsWith(String type, int lateMs) {
    emit(9000, 1, "slow", type);
    lateFrom(lateMs);
    notice(new GapNotice.Ended(at(9000), 1, at(9000), true));
  }

  private void fallsSilent(String type) {
    notice(
        new GapNotice.Opened(
            at(500), new Gap(1, "slow", List.of(type), at(500), Gap.Reason.SILENT)));
  }

  @ParameterizedTest
  @CsvSource({"4500, 1", "6000, 2"})
  void itKeepsBackATimeoutWithinWhoseBoundItCame(int payMs, int verdicts) {
    fallsSilent("pay");
    emit(1000, 800, "shop", "order");
    returnsWith("pay", payMs);

    assertThat(failures(ORDERS + "rule r per k { expect order followed by pay within 3s }"))
        .isEqualTo(List.of("suspect 4000", "violation 4000").subList(0, verdicts));
  }

  @ParameterizedTest
  @CsvSource({"4500, 1", "6000, 2"})
  void andAFailingEvent(int unlockMs, int verdicts) {
    emit(0, 1, "guard", "lock");
    fallsSilent("unlock");
    emit(4000, 800, "visitor", "open");
    returnsWith("unlock", unlockMs);

    assertThat(failures(DOOR))
        .isEqualTo(List.of("suspect 4000", "violation 4000").subList(0, verdicts));
  }

  /** The first order's bound widens what the gap may have held, but not the failure's own time. */
  @ParameterizedTest
  @CsvSource({"2000, 3500, false", "2000, 4300, true", "3900, 4300, false", "3900, 5000, true"})
  void butNotAFailureThatWasSurelyBeforeIt(int firstMs, int payMs, boolean isReleased) {
    fallsSilent("pay");
    emit(firstMs, 800, "shop", "order", 3);
    emit(4000, 1, "kiosk", "order", 3);
    returnsWith("pay", payMs);
    String rule =
        """
        event order(k: key, n: int) event pay(k: key)
        rule r per k {
          var owed: int = 0
          state start {
            on order if owed + n > 5 set owed = owed + n fail "over"
            on order set owed = owed + n
            on pay set owed = 0
          }
        }
        """;

    assertThat(failures(rule))
        .filteredOn(failure -> failure.endsWith(" 4000"))
        .isEqualTo(List.of("suspect 4000", "violation 4000").subList(0, isReleased ? 2 : 1));
  }

  @ParameterizedTest
  @CsvSource({"open, 6500, 1", "open, 8500, 0", "expired, 5500, 1", "expired, 3500, 0"})
  void itMayHaveComeOnTheOtherSideOfADeadlineThatDidNotFail(String paid, int payMs, int count) {
    emit(1000, 800, "shop", "order");
    emit(2000, 1, "depot", "ship");
    emit(2100, 1, "depot", "ship");
    emit(10_000, 1, "depot", "ship");
    emit(15_000, 1, "newcomer", "pay");
    lateFrom(payMs);
    String rule =
        """
        rule r per k {
          state start   { on order -> open }
          state open    { %s after 5s -> expired }
          state expired { %s on ship fail "expired" }
        }
        """
            .formatted(
                paid.equals("open") ? "on pay -> done" : "",
                paid.equals("open") ? "" : "on pay -> done");

    assertThat(withdrawnMs(ORDERS + rule, 1)).hasSize(count);
  }

  @ParameterizedTest
  @CsvSource({"50, 0, 4030, 1", "50, 0, 4300, 0", "0, 0, 4030, 0", "800, 1, 4500, 1"})
  void itMayHaveComeBeforeAFailureThatIsStampedEarlier(
      int openBoundMs, int boundMs, int unlockMs, int count) {
    emit(0, 0, "guard", "lock");
    emit(4000, openBoundMs, "visitor", "open");
    emit(9000, boundMs, "newcomer", "unlock");
    lateFrom(unlockMs);

    assertThat(withdrawnMs(DOOR, 1)).hasSize(count);
    assertThat(withdrawnMs(DOOR, 3)).as("in one batch").hasSize(count);
  }

  /** The second order may have come before the payment, which then settled both. */
  @Test
  void aPartlyLateEventDoesMoreThanHastenAFailure() {
    emit(1000, 1, "shop", "order");
    emit(2000, 1, "bank", "pay");
    emit(2400, 1, "new", "order");
    lifted(600);
    partlyLateUntil(2100);

    assertThat(failures(ORDERS + "rule r per k { expect order followed by pay within 3s }", 1))
        .contains("suspect 5400")
        .doesNotContain("violation 5400");
  }

  /** The payment may have come before the order, and been ignored. */
  @Test
  void norIsItsOwnFailureCertain() {
    emit(2000, 1, "shop", "order");
    emit(2400, 1, "new", "pay");
    lifted(600);
    partlyLateUntil(2100);
    String rule =
        """
        rule r per k {
          state start { on order -> open }
          state open  { on pay fail "early" -> open  after 5s -> open }
        }
        """;

    assertThat(failures(ORDERS + rule, 1))
        .contains("suspect 2400")
        .doesNotContain("violation 2400");
  }

  @Test
  void butNoPlaceOfItsOwnSparesARepeat() {
    emit(2400, 1, "new", "order");
    lifted(600);
    partlyLateUntil(2100);
    emit(5000, 1, "shop", "order");

    assertThat(failures(ORDERS + "rule r per k { expect order at most once }", 1))
        .contains("violation 5000");
  }

  /** The order of another key has a wide bound, as a post that was held up does. */
  @ParameterizedTest
  @CsvSource({"1, 4001, 1", "1, 4010, 0", "30, 4020, 1", "30, 4040, 0"})
  void aGapThatIsToldLateWithdrawsOnlyTheTimeoutsThatMayLieInIt(int boundMs, int gapMs, int count) {
    emit(1000, boundMs, "shop", "order");
    emit(3990, 500, "slow", "order", Map.of("k", "k2"));
    Gap gap = new Gap(1, "posts", List.of("order", "pay"), at(gapMs), Gap.Reason.DELAYED);
    notice(new GapNotice.Stretch(at(4600), gap, at(9000)));

    assertThat(withdrawnMs(ORDERS + "rule r per k { expect order followed by pay within 3s }", 1))
        .hasSize(count);
  }

  /** The order may be earlier than its stamp, as after a stated wait, but hardly later. */
  @Test
  @KnownBug("N8900")
  void norOneWhoseTimerCanOnlyHaveStartedEarlier() {
    emit(1000, 1, "shop", "order");
    lifted(193);
    Gap gap = new Gap(1, "posts", List.of("order", "pay"), at(4200), Gap.Reason.DELAYED);
    notice(new GapNotice.Stretch(at(4600), gap, at(9000)));

    assertThat(withdrawnMs(ORDERS + "rule r per k { expect order followed by pay within 3s }", 1))
        .isEmpty();
  }

  /** Only the other key's timeout, which is stamped just before, may lie in the gap. */
  @Test
  void norOneBesideATimeoutWithAWideBound() {
    emit(990, 500, "slow", "order", Map.of("k", "k2"));
    emit(1000, 1, "shop", "order");
    Gap gap = new Gap(1, "posts", List.of("order", "pay"), at(4200), Gap.Reason.DELAYED);
    notice(new GapNotice.Stretch(at(4600), gap, at(9000)));

    assertThat(withdrawnMs(ORDERS + "rule r per k { expect order followed by pay within 3s }", 1))
        .doesNotContain(4000L);
  }

  /** Another key's wide bound widens the search, but is no part of what the cluster has learned. */
  @Test
  void aWithdrawalGivesTheLateEventsOwnTimes() {
    emit(0, 900, "slow", "lock", Map.of("k", "k2"));
    emit(100, 1, "guard", "lock");
    emit(4000, 1, "visitor", "open");
    emit(9000, 1, "newcomer", "unlock");
    lateFrom(3000);

    assertThat(reasonsOfWithdrawals(DOOR))
        .singleElement(STRING)
        .containsPattern("unlock between \\S+02\\.99\\d+Z and \\S+03\\.00\\d+Z");
  }

  /** The second order crosses the limit, unless the first truly came after it. */
  @ParameterizedTest
  @CsvSource({"1, 4010, 0", "30, 4010, 1", "30, 4040, 0", "800, 4500, 1"})
  void aFailureMayBeAsLateAsAnEventThatRacesWithIt(int firstBoundMs, int payMs, int count) {
    emit(3999, firstBoundMs, "shop", "order", 3);
    emit(4000, 1, "kiosk", "order", 3);
    emit(9000, 1, "newcomer", "pay");
    lateFrom(payMs);
    String rule =
        """
        event order(k: key, n: int) event pay(k: key)
        rule r per k {
          var owed: int = 0
          state start {
            on order if owed + n > 5 set owed = owed + n fail "over"
            on order set owed = owed + n
            on pay set owed = 0
          }
        }
        """;

    assertThat(failures(rule)).contains("violation 4000");
    assertThat(withdrawnMs(rule, 1)).hasSize(count);
  }

  /** Another key's wide bounds overlap without a break, from before the failure until the event. */
  @ParameterizedTest
  @CsvSource({"4100, 1", "4900, 0"})
  void butOnlyByOneBoundHoweverManyFollowEachOther(int unlockMs, int count) {
    emit(0, 0, "guard", "lock");
    emit(4000, 200, "visitor", "open");
    for (int ms = 4100; ms < 6000; ms += 100) {
      emit(ms, 200, "visitor", "open", Map.of("k", "k2"));
    }
    emit(9000, 1, "newcomer", "unlock");
    lateFrom(unlockMs);

    assertThat(withdrawnMs(DOOR, 1)).hasSize(count);
    assertThat(withdrawnMs(DOOR, 30)).as("in one batch").hasSize(count);
  }

  @ParameterizedTest
  @CsvSource({"500, 1", "50, 0"})
  void anotherSourcesGapStandsForItOnlyIfThatHoldsAllOfItsBound(int boundMs, int count) {
    emit(0, 0, "guard", "lock");
    emit(300, 0, "visitor", "open");
    fallsSilent("unlock");
    emit(9000, boundMs, "newcomer", "unlock");
    lateFrom(600);

    assertThat(withdrawnMs(DOOR, 1)).hasSize(count);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLateEventAvertsWhatALaterOneMadeCertain(boolean followsGap) {
    if (followsGap) {
      gap("unlock", 100, 200);
    }
    emit(4000, 1, "guard", "lock");
    emit(4500, 1, "visitor", "open");
    emit(9000, 1, "newcomer", "lock");
    lateFrom(1000);
    emit(9001, 1, "newcomer", "unlock");
    lateFrom(1100);

    assertThat(failures(DOOR)).containsExactly("violation 4500", "suspect 1000");
    assertThat(withdrawnMs(DOOR, 1)).isEmpty();
  }
}
