package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures that neither missing events nor another order spare alone, but both together do. */
final class GapsAndOtherOrdersTest extends StampedScenarios {
  private static final String EVENTS =
      "event a(k: key) event b(k: key) event c(k: key) event h(k: key) event use(k: key)\n";

  /** Only b, then a, then h spares a use. After c it fails whatever came before. */
  private static final String SEQUENCE =
      EVENTS
          + """
          rule r per k {
            state start  { on a or c -> wrong  on b -> first }
            state first  { on a -> second  on c -> wrong  on use fail "early" }
            state second { on h -> ready   on c -> wrong  on use fail "early"  on b -> wrong }
            state ready  { on c -> wrong }
            state wrong  { on use fail "early" }
          }
          """;

  private void race(int apartMs) {
    emit(1000, 2, "one", "a");
    emit(1000 + apartMs, 2, "two", "b");
  }

  @ParameterizedTest
  @CsvSource({"1, suspect", "10, violation"})
  void aGapMayHaveActedOnWhatAnotherOrderLeft(int apartMs, String kind) {
    race(apartMs);
    gap("h", 3000, 4000);
    emit(9000, 2, "one", "use");

    assertThat(failures(SEQUENCE)).containsExactly(kind + " 9000");
  }

  /** A hidden refund may have come before the second charge, only if the gap is in its bound. */
  @ParameterizedTest
  @CsvSource({"2001, suspect", "2010, violation"})
  void aSumAtTheStartOfAGapOfSums(int gapMs, String kind) {
    emit(1000, 2, "one", "charge", 6);
    emit(2000, 2, "one", "charge", 6);
    gap("refund", gapMs, 3000);
    emit(9000, 2, "one", "charge", 6);

    String rules =
        """
        event charge(k: key, n: int) event refund(k: key, n: int)
        rule r per k {
          var total: int = 0
          state start { on charge if total + n > 10 set total = total + n fail "over"
                        on charge set total = total + n
                        on refund set total = total - n }
        }
        """;
    assertThat(failures(rules)).containsExactly(kind + " 2000", "suspect 9000");
    assertTwinsAgree(rules);
  }

  @Test
  void alsoIfTheOrdersHaveComeToAgreeSince() {
    race(1);
    gap("h", 3000, 4000);
    emit(6000, 2, "two", "b");
    emit(9000, 2, "one", "use");

    assertThat(failures(SEQUENCE)).containsExactly("suspect 9000");
  }

  @Test
  void butNotAfterAStepThatLeavesOnlyOneState() {
    race(1);
    gap("h", 3000, 4000);
    emit(6000, 2, "two", "c");
    emit(9000, 2, "one", "use");

    assertThat(failures(SEQUENCE)).containsExactly("violation 9000");
  }

  @Test
  void norIfTheyAgreedBeforeTheGap() {
    race(1);
    emit(2000, 2, "two", "b");
    gap("h", 3000, 4000);
    emit(9000, 2, "one", "use");

    assertThat(failures(SEQUENCE)).containsExactly("violation 9000");
  }

  /** Only some engines know of the second gap when the first ends. */
  @Test
  void aRacedViolationThatAGapLetsGoDoesNotWaitForALaterGap() {
    notice(
        new GapNotice.Opened(at(500), new Gap(1, "s", List.of("h"), at(500), Gap.Reason.SILENT)));
    race(1);
    emit(2000, 2, "one", "use");
    emit(2001, 2, "two", "a");
    notice(new GapNotice.Ended(at(2200), 1, at(2200), true));
    emit(2500, 2, "two", "c");
    emit(2600, 2, "two", "c");
    gap("h", 4000, 4100);

    assertThat(failures(SEQUENCE)).containsExactly("suspect 2000", "violation 2000");
  }

  @Test
  void ifTheGapProvesEmptyTheViolationsFollow() {
    race(1);
    notice(
        new GapNotice.Opened(at(3000), new Gap(1, "s", List.of("h"), at(3000), Gap.Reason.SILENT)));
    emit(5000, 2, "one", "use");
    emit(6000, 2, "two", "b");
    emit(9000, 2, "one", "use");
    notice(new GapNotice.Ended(at(12_000), 1, at(12_000), true));
    emit(15_000, 2, "one", "use");

    assertThat(failures(SEQUENCE))
        .containsExactly(
            "suspect 5000", "suspect 9000", "violation 5000", "violation 9000", "violation 15000");
  }

  @ParameterizedTest
  @CsvSource({"1, suspect", "10, violation"})
  void aGapMayHaveRenewedALeaseThatOnlyAnotherOrderHad(int apartMs, String kind) {
    race(apartMs);
    gap("h", 3000, 4000);
    emit(7000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start  { on b -> asked  on use fail "no lease" }
                      state asked  { on a -> leased  on use fail "no lease"  after 1s -> done }
                      state leased { on h -> leased  after 4s -> done }
                    }
                    """))
        .containsExactly(kind + " 7000");
  }

  @ParameterizedTest
  @CsvSource({"7020, suspect", "7500, violation"})
  void aTimerThatOnlyRunsAfterAGapMayHaveFiredLate(int ms, String kind) {
    emit(0, 20, "one", "a");
    gap("h", 1000, 2000);
    emit(5000, 20, "one", "b");
    emit(ms, 20, "two", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start   { on a -> asked }
                      state asked   { on h -> granted  on b -> shut }
                      state granted { on b -> open }
                      state open    { after 2s -> shut }
                      state shut    { on use fail "shut" }
                    }
                    """))
        .containsExactly(kind + " " + ms);
  }

  @ParameterizedTest
  @CsvSource({"7010, suspect", "7500, violation"})
  void andThenHaveEndedAnInstanceThatIgnoredTheEvent(int ms, String kind) {
    gap("a", 2000, 2100);
    emit(3950, 50, "one", "c");
    emit(ms, 50, "one", "a");
    emit(9000, 50, "two", "use");

    assertThat(
            failures(
                """
                event a(k: key) event c(k: key) event use(k: key, j: key)
                rule r per k, j {
                  state start { on a -> shut }
                  state shut  { on c -> shut  on use fail "shut"  after 3s -> done }
                }
                """))
        .containsExactly(kind + " 9000");
  }

  @Test
  void anIgnoredEventsBoundCountsForTheTimerThatItStartsAfterAGap() {
    emit(0, 1, "one", "a");
    gap("h", 1000, 2000);
    emit(5000, 400, "two", "b");
    emit(7200, 1, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start   { on a -> shut }
                      state shut    { on h -> granted  on use fail "shut" }
                      state granted { on b -> open     on use fail "shut" }
                      state open    { after 2s -> shut }
                    }
                    """))
        .containsExactly("suspect 7200");
  }

  /** Only an h before the b, which leaves no row, spares the use. */
  @ParameterizedTest
  @CsvSource({"4990, suspect", "4900, violation"})
  void aGapThatSoonFollowsAnotherMayHaveHeldAnEarlierEventToo(int ms, String kind) {
    gap("h", 3000, 3100);
    emit(4000, 1, "one", "a");
    emit(ms, 50, "two", "b");
    gap("h", 5000, 5100);
    emit(6000, 1, "one", "a");
    emit(9000, 1, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start   { on a -> shut }
                      state shut    { on h -> granted  on b -> done  on use fail "shut" }
                      state granted { on b -> open }
                      state open    { }
                    }
                    """))
        .containsExactly(kind + " 9000");
  }

  @ParameterizedTest
  @CsvSource({"a, violation", "h, suspect"})
  void aGapInAnEventsBoundCountsOnlyIfItsTypesMatterThere(String type, String kind) {
    emit(0, 1, "one", "a");
    emit(4990, 50, "two", "b");
    gap(type, 5000, 5100);
    emit(9000, 1, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a -> asked }
                      state asked { on h -> open  on b -> shut }
                      state shut  { on use fail "shut" }
                      state open  { }
                    }
                    """))
        .containsExactly(kind + " 9000");
  }

  private void wrongClock(String type, long fromMs, long untilMs) {
    Gap gap = new Gap(99, "wrong", List.of(type), at(fromMs), Gap.Reason.CLOCK);
    notice(new GapNotice.Stretch(at(fromMs), gap, at(untilMs)));
  }

  @ParameterizedTest
  @CsvSource({"4000", "8500"})
  void aMovedEventThatCanChangeNothingSavesNothingThoughItRaces(int ms) {
    emit(0, 1, "one", "a");
    wrongClock("h", 2000, 10_000);
    emit(4100, 1, "one", "c");
    emit(ms, 1000, "wrong", "h");
    emit(9000, 1, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a -> shut  on h -> open }
                      state shut  { on use fail "shut"  on c -> shut }
                      state open  { }
                    }
                    """))
        .containsExactly("violation 9000");
  }

  /** If b came first the instance had ended, and the h may have come before the c. */
  @ParameterizedTest
  @CsvSource({"1, suspect", "10, violation"})
  void butItMayHaveMetWhatOtherEventsLeftInAnotherOrder(int apartMs, String kind) {
    emit(0, 1, "one", "a");
    wrongClock("h", 2000, 6000);
    emit(4000, 2, "one", "c");
    emit(4000 + apartMs, 2, "two", "b");
    emit(9000, 1, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a -> shut  on c -> held  on h -> open }
                      state shut  { on use fail "shut"  on b -> done  on c -> held }
                      state held  { on use fail "shut" }
                      state open  { }
                    }
                    """))
        .containsExactly(kind + " 9000");
  }

  @Test
  void norDoesARaceCountWhereOnlyEventsThatReadWereMoved() {
    wrongClock("use", 2000, 6000);
    emit(4000, 2, "one", "a");
    emit(4001, 2, "two", "b");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a fail "a" -> left  on b -> right  on use fail "use" }
                      state left  { }
                      state right { on a fail "a" }
                    }
                    """))
        .containsExactly("violation 4000");
  }

  /** With the dropped h, the order of a and b decides. Without it, both lead to one state. */
  @ParameterizedTest
  @CsvSource({"1, suspect", "10, violation"})
  void eventsMayHaveRacedInWhatADroppedOneLeft(int apartMs, String kind) {
    emit(0, 2, "one", "h");
    lost();
    race(apartMs);
    emit(9000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on h -> armed  on a or b -> wrong }
                      state armed { on a -> wrong  on b -> ready }
                      state ready { }
                      state wrong { on use fail "early" }
                    }
                    """))
        .containsExactly(kind + " 9000");
  }

  @ParameterizedTest
  @CsvSource({"3020, suspect", "3500, violation"})
  void anEventMayHaveBeatenADroppedOnesTimer(int ms, String kind) {
    emit(0, 20, "one", "h");
    lost();
    emit(ms, 20, "two", "a");
    emit(9000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on h -> armed  on a -> wrong }
                      state armed { on a -> ready  after 3s -> done }
                      state ready { }
                      state wrong { on use fail "early" }
                    }
                    """))
        .containsExactly(kind + " 9000");
  }

  @Test
  void aDroppedEventAndALaterOneMayBothHaveComeBeforeAFailure() {
    emit(0, 0, "one", "a");
    emit(3000, 5, "two", "use");
    emit(3003, 0, "one", "h");
    lost();
    emit(3009, 5, "three", "c");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a -> shut  on c -> open  on use fail "shut" }
                      state shut  { on h -> done  on use fail "shut" }
                      state open  { }
                    }
                    """))
        .containsExactly("suspect 3000");
  }

  @Test
  void aGapThatStartsJustAfterALeaseEndedMayHaveRenewedIt() {
    emit(0, 50, "one", "a");
    gap("h", 4020, 4100);
    emit(7000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start  { on a -> leased  on use fail "no lease" }
                      state leased { on h -> leased  after 4s -> done }
                    }
                    """))
        .containsExactly("suspect 7000");
  }

  @ParameterizedTest
  @CsvSource({"4020, suspect", "4200, violation"})
  void orHaveComeBeforeAnEventThatWasIgnored(int gapMs, String kind) {
    emit(0, 2, "one", "a");
    emit(4000, 50, "two", "b");
    gap("h", gapMs, 4300);
    emit(7000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start    { on a -> asked }
                      state asked    { on h -> approved  on use fail "early" }
                      state approved { on b -> done      on use fail "early" }
                    }
                    """))
        .containsExactly(kind + " 7000");
  }

  @Test
  void orBeforeOneThatWasDropped() {
    emit(1000, 50, "one", "a");
    lost();
    gap("h", 1020, 1030);
    emit(7000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS
                    + """
                    rule r per k {
                      state start { on a -> shut  on h -> open }
                      state shut  { on use fail "shut" }
                      state open  { }
                    }
                    """))
        .containsExactly("suspect 7000");
  }

  @Test
  void aKeyThatWasMintedAfterAGapOwesItNothingThoughItRaces() {
    gap("h", 0, 500);
    emit(2000, 2, "one", "c");
    emit(3000, 2, "one", "a");
    emit(3001, 2, "two", "b");
    emit(9000, 2, "one", "use");

    assertThat(
            failures(
                EVENTS.replace("c(k: key)", "c(k: new key)")
                    + """
                    rule r per k {
                      state start { on c -> open }
                      state open  { on a -> left  on b -> right }
                      state left  { on h -> done  on use fail "used" }
                      state right { on h -> done  on use fail "used" }
                    }
                    """))
        .containsExactly("violation 9000");
  }
}
