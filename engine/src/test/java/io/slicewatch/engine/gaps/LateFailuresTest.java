package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late event that may have led to a failure is a suspect, whatever has been forgotten since. */
class LateFailuresTest extends Scenarios {
  private static final String DOOR =
      "state start { on lock -> shut } state shut { on hold fail \"shut\" on unlock -> done }";

  @Test
  void aSilentSourcesEventIsASuspectIfItsInstanceHasEndedSince() {
    trace.close(1, "once").close(1, "twice").close(1, "other").hold(10, "other", "h");
    silence(5, 60);
    for (String account : List.of("once", "twice")) {
      trace.hold(10, account, "h").arrivingAt(60);
    }
    trace.reopen(20, "once").reopen(20, "twice").close(21, "twice").reopen(22, "twice");

    assertThat(suspects(CLOSED))
        .containsExactlyInAnyOrder(
            "once: new hold on a closed account", "twice: new hold on a closed account");
    assertThat(verdicts(CLOSED)).contains("other 10 new hold on a closed account");
  }

  @Test
  void alsoAfterALongSilenceInWhichNothingIsKept() {
    program = door(DOOR);
    silence(5, 400);
    step(1, "lock").hold(10, "a", "h").arrivingAt(400);
    step(20, "unlock");
    Fleet early = Fleet.plain(program);
    early.run(trace.inputs().stream().filter(input -> input.placeNs() < at(30)).toList(), at(30));

    assertThat(early.doubtBytesAtEnd()).isZero();
    assertThat(suspects("r")).containsExactly("a: shut");
  }

  @Test
  void alsoIfItsInstanceHasTimedOutAndItsFieldsDecide() {
    trace.hold(1, "a", "h").capture(2, "h", 1).arrivingAt(60);

    assertThat(suspects(WITHIN)).containsExactly("h: captured more than was held");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60})
  void oneThatStartedADeadlineIsASuspectWhetherOrNotThatHasPassed(int arrival) {
    trace.hold(1, "a", "h").arrivingAt(arrival);

    assertThat(suspects(SETTLED)).containsExactly("h: neither captured nor released");
  }

  @Test
  void aValueThatIsForgottenShowsAsAQuestionMark() {
    program =
        door(
            """
            var n: int = 0
            state start { on lock set n = n + 1  on unlock if n > 1 fail f"locked {n} times" -> done }
            """);
    step(1, "lock").arrivingAt(60);

    assertThat(suspects("r")).containsExactly("a: locked ? times");
  }

  @Test
  void oneThatCanOnlyHaveSparedAFailureIsNoSuspect() {
    trace.close(1, "a").reopen(2, "a").arrivingAt(60);

    assertThat(suspects(CLOSED)).isEmpty();
    assertThat(verdicts(CLOSED)).contains("a 2 inconclusive");
  }

  @Test
  void aTimeoutThatANewcomersEndOnlyPutOffIsLeftASuspect() {
    program = door("expect lock followed by unlock within 20s");
    step(0, "lock");
    step(3, "unlock").arrivingAt(60);
    step(8, "lock");

    assertThat(standingFailures()).containsExactly("suspect 20");
  }

  @Test
  void soIsAFailureWhoseInstanceAnIgnoredEventBeganAgain() {
    program = door(DOOR);
    step(1, "lock");
    step(2, "unlock").arrivingAt(60);
    step(3, "lock").hold(4, "a", "h");

    assertThat(standingFailures()).containsExactly("suspect 4");
  }

  @Test
  void andOneThatAGapWithdrawsWhileAnEarlierOneStands() {
    program = door(DOOR);
    step(1, "lock").hold(2, "a", "h").hold(8, "a", "h");
    trace.notice(new GapNotice.Stretch(at(60), silent(5, "unlock"), at(6)));

    assertThat(standingFailures()).containsExactly("violation 2", "suspect 8");
  }

  private List<String> standingFailures() {
    Fleet fleet = Fleet.plain(program);
    return fleet.standing(fleet.run(trace.inputs(), at(1_000))).stream()
        .filter(v -> v.isViolation() || v.suspect())
        .map(
            v -> (v.suspect() ? "suspect " : "violation ") + (v.timeNs() - at(0)) / (at(1) - at(0)))
        .toList();
  }

  @Test
  void anEndIsASuspectWhereHavingNoInstanceFails() {
    program =
        door(
            "state start { on lock -> shut on hold fail \"open\" } state shut { on unlock -> done }");
    step(1, "lock");
    step(2, "unlock").arrivingAt(60).hold(3, "a", "h");

    assertThat(suspects("r")).containsExactly("a: open");
  }

  @Test
  void aTextThatHasBeenReplacedAndHasStoppedStillSuspectsIt() {
    RuleSet edited = door(DOOR.replace("on unlock", "after 9s")).history().getFirst().rules();
    program =
        Program.of(
            List.of(
                door(DOOR).history().getFirst(),
                new AppliedRules(edited, at(100), Set.of()),
                new AppliedRules(edited, at(110), Set.of(), Set.of(0), null, true)),
            0);
    step(1, "lock").hold(2, "a", "h").arrivingAt(200);
    step(3, "unlock");

    assertThat(suspects("r")).containsExactly("a: shut");
  }

  @Test
  void anEventThatWouldHaveBegunAnEarlierInstanceIsASuspect() {
    trace.notice(new Opened(at(0), silent(0, "close")));
    trace.close(1, "a").arrivingAt(60).hold(2, "a", "h").reopen(3, "a").close(4, "a");
    trace.notice(new Ended(at(60), GAP, at(60), true));

    assertThat(suspects(CLOSED)).containsExactly("a: new hold on a closed account");
  }

  @Test
  void aChildThatHasEndedIsNotTakenForACopyOfItsParent() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event found(account: key) event lock(account: key, hold: key)
                event unlock(account: key, hold: key)
                event hold(account: key, hold: key, amount: int)
                rule r per account, hold {
                  state start { on found -> open  on lock -> shut }
                  state open  { on lock -> shut }
                  state shut  { on hold fail "shut"  on unlock -> done }
                }
                """));
    step(1, "found").event(2, "lock", Map.of("account", "a", "hold", "h"));
    silence(5, 60);
    trace.hold(10, "a", "h").arrivingAt(60);
    trace.event(20, "unlock", Map.of("account", "a", "hold", "h"));

    assertThat(suspects("r")).containsExactly("a: shut");
  }

  @Test
  void anEventThatLacksAKeyIsReportedUnderThoseThatItHas() {
    trace.hold(1, "a", "h").close(2, "a").capture(3, "h", 1).arrivingAt(60).release(4, "h");

    assertThat(suspects(ENDS)).containsExactly("h: captured after the account closed");
  }

  @Test
  void alsoIfItOnlyFailsAndAnotherLacksADifferentKey() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event hold(account: key, hold: key, amount: int) event close(account: key)
                event capture(hold: key, amount: int) event reopen(account: key)
                rule r per account, hold {
                  state start  { on hold -> open }
                  state open   { on close -> closed }
                  state closed { on capture fail "closed"  on reopen -> done }
                }
                """));
    trace.hold(1, "a", "h").close(2, "a").capture(3, "h", 1).arrivingAt(60).reopen(4, "a");

    assertThat(suspects("r")).containsExactly("h: closed");
  }

  @Test
  void aLateEventMayMeetAnInstanceThatOverflowedInAGap() {
    program =
        door(
            """
            var total: int = 0
            state start { on hold set total = amount -> open }
            state open  { on hold set total = total + amount }
            """);
    silence(5, 60);
    for (int second = 6; second <= 7; second++) {
      trace.event(second, "hold", Map.of("account", "a", "hold", "h", "amount", Long.MAX_VALUE));
    }
    trace.hold(10, "a", "h").arrivingAt(60);

    assertThat(run())
        .flatMap(Verdict::gaps)
        .extracting(Verdict.Gap::cause)
        .containsOnly("silent", "late");
  }

  private static Program door(String states) {
    return Program.of(
        RuleSet.compile(
            """
            event lock(account: key) event unlock(account: key)
            event hold(account: key, hold: key, amount: int)
            rule r per account { %s }
            """
                .formatted(states)));
  }

  private Tallyfin step(int second, String type) {
    return trace.event(second, type, Map.of("account", "a"));
  }

  private void silence(int from, int until) {
    trace.notice(new Opened(at(from), silent(from, "hold")));
    trace.notice(new Ended(at(until), GAP, at(until), true));
  }

  private List<String> suspects(String rule) {
    List<Verdict> all = run();
    for (int seed = 0; seed < 10; seed++) {
      Fleet restless = Fleet.restless(program, new SplittableRandom(seed));
      assertThat(restless.run(trace.inputs(), at(1_000))).isEqualTo(all);
    }
    return all.stream()
        .filter(verdict -> verdict.suspect() && verdict.rule().name().equals(rule))
        .map(verdict -> verdict.binding().values().iterator().next() + ": " + verdict.message())
        .toList();
  }
}
