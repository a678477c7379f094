package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps whose error bounds reach a gap, a dropped event or a late one. */
final class GapsInRacesTest extends StampedScenarios {
  private static final String DOOR =
      """
      event lock(k: key) event unlock(k: key) event open(k: key)
      rule locked per k { expect no open after lock until unlock }
      """;
  private static final String SHIPPED =
      """
      event order(k: key) event ship(k: key)
      rule shipped per k { expect order followed by ship within 10s }
      """;
  private static final String SEALED =
      """
      event seal(k: key) event knock(k: key) event open(k: key)
      rule sealed per k {
        state start   { on seal -> sealed  on knock or open -> visited }
        state visited { after 1s -> done }
        state sealed  { on open fail "opened" }
      }
      """;

  @Test
  void aGapOfEventsThatAStateIgnoresSparesNoFailureThere() {
    emit(0, 1, "guard", "seal");
    gap("knock", 1000, 9000);
    emit(4000, 5, "guard", "knock");
    emit(5000, 5, "visitor", "open");

    assertThat(failures(SEALED)).containsExactly("violation 5000");
  }

  @Test
  void norDoesItIfTheFailureRacesWithAnEventThatTheStateIgnores() {
    emit(0, 1, "guard", "seal");
    gap("knock", 1000, 9000);
    emit(4999, 5, "guard", "knock");
    emit(5000, 5, "visitor", "open");

    assertThat(failures(SEALED)).containsExactly("violation 5000");
  }

  @Test
  void evenIfBothWouldChangeAStateThatTheInstanceMayComeTo() {
    emit(0, 1, "guard", "seal");
    gap("knock", 1000, 9000);
    emit(4999, 5, "guard", "seal");
    emit(5000, 5, "visitor", "open");

    assertThat(
            failures(
                """
                event seal(k: key) event knock(k: key) event open(k: key) event lift(k: key)
                rule r per k {
                  var v: int = 0
                  state start  { on seal -> sealed  on knock set v = 1  on open -> done }
                  state sealed { on open fail "x"  on lift -> free  after 300ms -> sealed }
                  state free   { on open -> free }
                }
                """))
        .containsExactly("violation 5000");
  }

  @Test
  void aGapThatStartsWithinAFailingEventsBoundMayHaveSparedIt() {
    emit(0, 1, "guard", "lock");
    emit(5000, 400, "visitor", "open");
    gap("unlock", 5100, 5200);

    assertThat(failures(DOOR)).containsExactly("suspect 5000");
  }

  @Test
  void ifThatGapProvesEmptyTheViolationFollows() {
    emit(0, 1, "guard", "lock");
    emit(5000, 400, "visitor", "open");
    for (int id = 1; id <= 2; id++) {
      long fromNs = at(id == 1 ? 4000 : 5100);
      notice(
          new GapNotice.Opened(
              fromNs, new Gap(id, "s" + id, List.of("unlock"), fromNs, Gap.Reason.SILENT)));
    }
    notice(new GapNotice.Ended(at(5050), 1, at(5050), true));
    assertThat(failures(DOOR)).containsExactly("suspect 5000");

    notice(new GapNotice.Ended(at(9000), 2, at(9000), true));

    assertThat(failures(DOOR)).containsExactly("suspect 5000", "violation 5000");
  }

  @Test
  void aGapThatProvesEmptyReleasesNoRacingFailureThoughItsShardsHaveMerged() {
    notice(
        new GapNotice.Opened(
            at(1000), new Gap(1, "s", List.of("unlock"), at(1000), Gap.Reason.SILENT)));
    emit(5000, 50, "guard", "lock");
    for (int ms = 5001; ms <= 5020; ms++) {
      emit(ms, 50, "visitor", "open");
    }
    emit(7000, 0, "guard", "lock");
    emit(8500, 0, "guard", "lock");
    notice(new GapNotice.Ended(at(9000), 1, at(9000), true));

    assertThat(failuresAcrossMerge(DOOR)).hasSize(20).allMatch(each -> each.startsWith("suspect"));
  }

  @ParameterizedTest
  @CsvSource({"2000, violation", "2501, suspect"})
  void aFailingEventsBoundMovesNoGapPastAnEarlierStep(int gapEndMs, String kind) {
    gap("unlock", 1000, gapEndMs);
    emit(2500, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");
    lifted(900);

    assertThat(failures(DOOR)).containsExactly(kind + " 5000");
  }

  /** Whatever the gap held, the door was locked again after it. */
  @Test
  void norDoesItForABindingThatTheGapHasTouched() {
    emit(500, 1, "guard", "lock");
    gap("unlock", 1000, 2000);
    emit(2500, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");
    lifted(900);

    assertThat(failures(DOOR)).containsExactly("violation 5000");
  }

  @Test
  void norInARuleThatStoresTheTime() {
    assertOpeningFails("");
  }

  @Test
  void norInOneThatTestsIt() {
    assertOpeningFails("if time > since");
  }

  @Test
  @KnownBug("N137")
  void norInOneWhoseParentsHaveInstances() {
    emit(500, 1, "guard", "lock");
    gap("unlock", 1000, 2000);
    emit(2500, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");
    lifted(900);

    assertThat(
            failures(
                """
                event lock(k: key, j: key) event unlock(k: key, j: key) event open(k: key, j: key)
                event seal(k: key)
                rule r per k, j {
                  state start  { on lock -> locked  on seal -> locked }
                  state locked { on open fail "open"  on unlock -> done }
                }
                """))
        .containsExactly("violation 5000");
  }

  private void assertOpeningFails(String guard) {
    emit(500, 1, "guard", "lock");
    gap("unlock", 1000, 2000);
    emit(2500, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");
    lifted(900);

    assertThat(
            failures(
                """
                event lock(k: key) event unlock(k: key) event open(k: key)
                rule r per k {
                  var since: int = 0
                  state start  { on lock set since = time -> locked }
                  state locked { on open %s fail "open"  on unlock -> done }
                }
                """
                    .formatted(guard)))
        .containsExactly("violation 5000");
  }

  @Test
  void thatBindingsFailureIsAViolationWithNoLift() {
    emit(500, 1, "guard", "lock");
    gap("unlock", 1000, 2000);
    emit(2500, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("violation 5000");
  }

  @ParameterizedTest
  @CsvSource({"order, violation", "ship, suspect"})
  void aGapInADeadlinesBoundSparesItOnlyIfItsTypesMatterInThatState(String type, String kind) {
    emit(0, 400, "shop", "order");
    gap(type, 10_100, 10_200);

    assertThat(
            failures(
                """
                event order(k: key) event ship(k: key)
                rule r per k {
                  state start   { on order -> waiting  on ship fail "no order" }
                  state waiting { on ship -> done  after 10s fail "late" -> done }
                }
                """))
        .containsExactly(kind + " 10000");
  }

  @Test
  void aGapThatStartsWithinADeadlinesBoundMayHaveMetIt() {
    emit(0, 400, "shop", "order");
    gap("ship", 10_100, 10_200);

    assertThat(failures(SHIPPED)).containsExactly("suspect 10000");
  }

  @Test
  void aGapThatEndsWithinTheBoundOfTheEventThatItCouldUndoMayHaveSparedIt() {
    gap("unlock", 4700, 4900);
    emit(5000, 400, "guard", "lock");
    emit(9000, 1, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("suspect 9000");
  }

  @Test
  void soMayOneThatEndsWithinTheBoundOfAParentsEvent() {
    gap("unlock", 4700, 4900);
    emit(5000, 400, "guard", "lock");
    emit(9000, 1, "visitor", "open");

    assertThat(
            failures(
                """
                event lock(k: key) event unlock(k: key) event open(k: key, j: key)
                rule locked per k, j { expect no open after lock until unlock }
                """))
        .containsExactly("suspect 9000");
  }

  @Test
  void aHiddenEventsTimerMayHaveRunUntilAFailingEvent() {
    gap("login", 0, 1000);
    emit(6100, 400, "shop", "pay");
    emit(9000, 400, "shop", "pay");

    assertThat(
            failures(
                """
                event login(k: key) event pay(k: key)
                rule r per k { expect pay only after login within 5s }
                """))
        .containsExactly("suspect 6100", "violation 9000");
  }

  @Test
  void gapsThatAreClearOfTheBoundsSpareNothing() {
    gap("unlock", 0, 900);
    emit(2000, 400, "guard", "lock");
    emit(5000, 400, "visitor", "open");
    gap("unlock", 6100, 6200);

    assertThat(failures(DOOR)).containsExactly("violation 5000");
  }

  @Test
  void aGapAndARaceMaySpareABindingTogether() {
    emit(0, 1, "desk", "request");
    gap("approve", 1000, 2000);
    emit(5000, 2, "bank", "pay");
    emit(5001, 2, "clerk", "sign");

    assertThat(
            failures(
                """
                event request(k: key) event approve(k: key) event sign(k: key) event pay(k: key)
                rule four_eyes per k {
                  state start    { on request -> asked }
                  state asked    { on approve -> approved  on pay fail "early" -> done }
                  state approved { on sign -> done         on pay fail "early" -> done }
                }
                """))
        .containsExactly("suspect 5000");
  }

  @Test
  void alsoIfThatRaceWasBeforeTheFailure() {
    emit(0, 1, "desk", "request");
    gap("approve", 1000, 2000);
    emit(5000, 2, "bank", "countersign");
    emit(5001, 2, "clerk", "sign");
    emit(9000, 1, "bank", "pay");

    assertThat(
            failures(
                """
                event request(k: key) event approve(k: key) event pay(k: key)
                event sign(k: key) event countersign(k: key)
                rule four_eyes per k {
                  state start    { on request -> asked }
                  state asked    { on approve -> approved  on pay fail "early" -> done }
                  state approved { on sign -> signed       on pay fail "early" -> done }
                  state signed   { on countersign -> done  on pay fail "early" -> done }
                }
                """))
        .containsExactly("suspect 9000");
  }

  @Test
  void anEventThatRacesWithTheOneThatEndsAGapsDoubtIsStillInIt() {
    emit(0, 1, "guard", "lock");
    gap("unlock", 1000, 2000);
    emit(5000, 2, "guard", "lock");
    emit(5001, 2, "visitor", "open");
    emit(6000, 2, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("suspect 5001", "violation 6000");
  }

  @Test
  void soIsOneThatRacesWithTheEndOfADropsDoubt() {
    emit(0, 1, "guard", "lock");
    emit(1000, 1, "guard", "unlock");
    lost();
    emit(5000, 2, "guard", "lock");
    emit(5001, 2, "visitor", "open");
    emit(5100, 2, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("suspect 5001", "violation 5100");
  }

  @Test
  void aDroppedEventJustAfterAFailureMayHaveComeFirst() {
    emit(0, 1, "guard", "lock");
    emit(1000, 2, "visitor", "open");
    emit(1001, 2, "guard", "unlock");
    lost();

    assertThat(failures(DOOR)).containsExactly("suspect 1000");
  }

  @Test
  void aLateEventMayHaveFollowedOneThatIsStampedAfterIt() {
    emit(1020, 1, "bank", "unlock");
    lateFrom(1000);
    emit(1050, 100, "guard", "lock");
    emit(5000, 1, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("suspect 5000");
  }

  @Test
  void aDroppedLockLongBeforeAnOpenIsAViolationAlsoWithErrorBounds() {
    emit(0, 1, "guard", "lock");
    lost();
    emit(5000, 1, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("violation 5000");
  }

  @Test
  void andStillAfterItsCaseHasBeenReviewed() {
    endMs = 200_000;
    emit(0, 20, "guard", "lock");
    lost();
    emit(190_000, 20, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("violation 190000");
  }

  @Test
  void butNotIfTheyRace() {
    emit(0, 2, "guard", "lock");
    lost();
    emit(1, 2, "visitor", "open");

    assertThat(failures(DOOR)).containsExactly("suspect 1");
  }

  @Test
  void norIfTheDroppedEventsTimerMayHaveFired() {
    emit(0, 50, "guard", "lock");
    lost();
    emit(4990, 1, "visitor", "open");

    assertThat(
            failures(
                "event lock(k: key) event open(k: key) rule r per k { expect no open after lock for 5s }"))
        .containsExactly("suspect 4990");
  }

  @ParameterizedTest
  @CsvSource({"4990, suspect", "2000, violation"})
  void alsoWhereTheFailingEventEndsThatTimer(int ms, String kind) {
    emit(0, 20, "a", "send");
    lost();
    emit(ms, 20, "b", "send");

    assertThat(failures("event send(k: key) rule r per k { expect send at most once in any 5s }"))
        .containsExactly(kind + " " + ms);
  }

  @ParameterizedTest
  @CsvSource({"5010, suspect", "8000, violation"})
  void norIfThatTimerMayNotHaveFiredYet(int ms, String kind) {
    emit(0, 20, "a", "login");
    lost();
    emit(ms, 20, "b", "pay");

    assertThat(
            failures(
                "event login(k: key) event pay(k: key) rule r per k { expect pay only after login within 5s }"))
        .containsExactly(kind + " " + ms);
  }

  @Test
  void aDroppedOrLateEventThatBreaksTheRuleIsASuspect() {
    emit(0, 0, "guard", "lock");
    emit(5000, 0, "visitor", "open");
    lost();
    emit(7000, 0, "visitor", "open");
    lateFrom(6000);

    assertThat(failures(DOOR)).containsExactly("suspect 5000", "suspect 6000");
  }

  /**
   * Only after a hidden capture did the release start a timer, which ends as the source returns.
   */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLateEventMayComeWithinTheBoundsOfADeadlineThatOnlyItsGapStarted() {
    emit(0, 20, "pay", "hold");
    Gap silence = new Gap(1, "slow", List.of("capture"), at(1000), Gap.Reason.SILENT);
    notice(new GapNotice.Opened(at(1000), silence));
    emit(1500, 20, "pay", "release");
    emit(4510, 20, "slow", "capture");
    lateFrom(1200);
    notice(new GapNotice.Ended(at(4510), 1, at(4510), true));
    emit(15_000, 20, "pay", "release");

    assertThat(
            failures(
                """
                event hold(k: key) event capture(k: key) event release(k: key)
                rule r per k {
                  state start    { on hold -> open }
                  state open     { on capture -> captured  on release -> released }
                  state captured { on release -> both }
                  state both     { after 3s -> done }
                  state released { on release fail "twice" }
                }
                """))
        .containsExactly("suspect 1200", "suspect 15000");
  }

  @Test
  void aLateEventIsNoViolationForAStateThatBeganAfterIt() {
    emit(5000, 0, "guard", "lock");
    emit(7000, 0, "visitor", "open");
    lateFrom(1000);

    assertThat(failures(DOOR)).containsExactly("suspect 1000");
  }

  @Test
  void aLateEventIsASuspectThoughNobodyKnewThatItsSourceWasSilent() {
    emit(0, 0, "guard", "lock");
    emit(5000, 0, "guard", "unlock");
    emit(7000, 0, "visitor", "open");
    lateFrom(1000);

    assertThat(failures(DOOR)).containsExactly("suspect 1000");
  }

  @Test
  void neverBothIsBrokenWhenTheFirstOffenderWasDropped() {
    emit(0, 1, "a", "capture");
    emit(1000, 1, "b", "release");
    lost();
    emit(2000, 1, "b", "release");

    assertThat(
            failures(
                """
                event capture(k: key) event release(k: key)
                rule r per k { expect never both capture and release }
                """))
        .containsExactly("suspect 1000", "violation 2000");
  }

  /** The gap ended before the hold began, and no dismissal could make this a violation. */
  @Test
  void aFailureThatARaceAloneLeavesOpenIsNotBlamedOnAGap() {
    gap("capture", 1000, 1005);
    emit(3900, 5, "x", "hold");
    emit(3901, 5, "y", "close");
    String rules =
        """
        event hold(k: key, j: key) event capture(j: key) event close(k: key)
        rule ends_with_account per k, j {
          state start   { on hold -> open }
          state open    { on capture -> done  on close -> closing  after 3s -> done }
          state closing { on capture -> done  after 1s fail "open after the close" -> done }
        }
        """;

    assertThat(verdicts(rules))
        .filteredOn(Verdict::suspect)
        .extracting(Verdict::reason)
        .containsExactly(Races.REASON);
  }
}
