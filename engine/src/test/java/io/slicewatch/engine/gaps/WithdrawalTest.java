package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which violations are taken back by news of a stretch that has been judged. */
class WithdrawalTest extends Scenarios {
  @Test
  void aLateEventWithdrawsTheLaterViolationsOfItsKeyOnly() {
    trace.close(1, "a").close(1, "b").hold(2, "a", "h1").reopen(3, "a").arrivingAt(900);
    trace.hold(4, "a", "h2").hold(4, "b", "h3").hold(5, "a", "h4");

    assertThat(withdrawn(CLOSED)).containsExactly("a 4", "a 5");
  }

  @Test
  void anEventThatCannotHelpWithdrawsNothing() {
    trace.reopen(0, "a").arrivingAt(50).close(1, "a").close(2, "a").arrivingAt(50);
    trace.hold(3, "a", "h1").arrivingAt(50).hold(4, "a", "h2");

    assertThat(verdicts(CLOSED)).contains("a 4 new hold on a closed account");
    assertThat(withdrawn(CLOSED)).isEmpty();
  }

  @Test
  void aLateSettlementWithdrawsATimeoutOnlyIfItCameInTime() {
    String rule =
        """
        event hold(account: key, hold: key, amount: int)
        event capture(hold: key, amount: int)
        rule settled per hold {
          state start { on hold -> open }
          state open  { on capture -> done  after 30s fail "unsettled" -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    trace.hold(10, "a", "timely").hold(10, "a", "early").hold(10, "a", "tardy");
    trace.capture(9, "early", 1).arrivingAt(500).capture(40, "timely", 1).arrivingAt(500);
    trace.capture(41, "tardy", 1).arrivingAt(500);

    assertThat(withdrawn("settled")).containsExactly("timely 40");
  }

  @Test
  void anEventThatLacksAKeyReachesEverySliceThatItIsIn() {
    trace.hold(0, "a", "h1").hold(0, "a", "h2").close(1, "a").release(2, "h1").arrivingAt(60);

    assertThat(withdrawn(ENDS)).containsExactly("a,h1 11");
  }

  @Test
  void aGapThatIsAnnouncedLateWithdrawsWhatItsTypesCouldHaveAverted() {
    trace.close(1, "a").hold(2, "a", "h1").hold(6, "a", "h2").close(20, "b").hold(21, "b", "h3");
    trace.notice(new Stretch(at(60), silent(5, "reopen"), at(10)));

    assertThat(withdrawn(CLOSED)).containsExactly("a 6");
    assertThat(withdrawn(SETTLED)).isEmpty();
  }

  /** No further event could have averted these, but the two holds may have been further apart. */
  @ParameterizedTest
  @CsvSource({"cluster time, CLOCK, 1", "app, CLOCK, 1", "other, CLOCK, 0", "app, SILENT, 0"})
  void wrongTimesThatAreToldLateWithdrawWhatRestsOnThem(
      String source, Gap.Reason reason, int count) {
    String rule =
        """
        event hold(account: key, hold: key, amount: int)
        rule spaced per account {
          state start { on hold -> recent }
          state recent { on hold fail "too soon"  after 10s -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    trace.hold(1, "a", "h1").hold(6, "a", "h2");
    trace.notice(new Stretch(at(60), new Gap(GAP, source, List.of("hold"), at(5), reason), at(10)));

    assertThat(withdrawn("spaced")).hasSize(count);
  }

  /** A lane that meets dozens of gaps at once joins them, and the joint one names no source. */
  @Test
  void soDoThoseOfSeveralSources() {
    wrongTimesThatAreToldLateWithdrawWhatRestsOnThem(Gap.SEVERAL_SOURCES, Gap.Reason.CLOCK, 1);
  }

  /** Only the second hold may have a wrong time. It counts, but no evidence lists it. */
  @ParameterizedTest
  @CsvSource({"CLOCK, 9, 1", "SILENT, 9, 0", "CLOCK, 30, 0"})
  void andThoseOfEventsThatAWindowCounted(Gap.Reason reason, int lastS, int count) {
    useRule(
        """
        window held = count(hold) in any 10s
        state start { on hold if held > 2 fail "too many" }
        """);
    trace.hold(lastS - 8, "a", "h1").hold(lastS - 5, "a", "h2").hold(lastS, "a", "h3");
    trace.notice(new Stretch(at(60), new Gap(GAP, "app", List.of("hold"), at(3), reason), at(5)));

    assertThat(withdrawn("r")).hasSize(count);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app", Gap.SEVERAL_SOURCES})
  void butNotAFailureThatItsOwnEventDecides(String source) {
    useRule("state start { on hold if amount >= 0 fail \"wrong\" }");
    trace.hold(6, "a", "h");
    Gap gap = new Gap(GAP, source, List.of("hold"), at(5), Gap.Reason.CLOCK);
    trace.notice(new Stretch(at(60), gap, at(10)));

    assertThat(verdicts("r")).contains("a 6 wrong");
    assertThat(withdrawn("r")).isEmpty();
  }

  private void useRule(String body) {
    String event = "event hold(account: key, hold: key, amount: int)";
    program = Program.of(RuleSet.compile(event + " rule r per account { " + body + " }"));
  }

  @Test
  void aViolationThatAllowedForTheSilentSourceStands() {
    program = Program.of(RuleSet.compile(TOKENS));
    trace.notice(new Opened(at(0), silent(0, "write")));
    write(1, 0).trace.arrivingAt(50);
    write(2, 10).write(3, 5);

    assertThat(verdicts("tokens")).contains("f 3 went down");
    assertThat(withdrawn("tokens")).isEmpty();
  }

  @Test
  void aViolationThatAWrongDismissalReleasedIsWithdrawn() {
    trace.notice(new Opened(at(0), silent(0, "capture"))).notice(new Dismissed(at(40), GAP));
    trace.hold(1, "a", "h").capture(2, "h", 1).arrivingAt(50);

    assertThat(withdrawn(SETTLED)).containsExactly("h 31");
  }

  @Test
  void aLateEventWithdrawsAlsoAfterAFreshEdit() {
    String text =
        """
        event hold(account: key, hold: key, amount: int)
        event capture(hold: key, amount: int)
        rule settled per hold { expect hold followed by capture within 30s }
        """;
    program =
        Program.of(
            List.of(
                Program.of(RuleSet.compile(text)).history().getFirst(),
                new AppliedRules(RuleSet.compile(text.replace("30s", "40s")), at(100), Set.of()),
                new AppliedRules(
                    RuleSet.compile(text.replace("30s", "40s")),
                    at(200),
                    Set.of(),
                    Set.of(0),
                    null,
                    true)),
            0);
    trace.hold(0, "a", "h").capture(2, "h", 1).arrivingAt(500);

    assertThat(withdrawn("settled")).containsExactly("h 30");
  }

  @Test
  void lateNewsWithdrawsTheViolationsOfARuleThatHasBeenRemoved() {
    removeAt(100);
    trace.hold(0, "a", "late").hold(0, "a", "true").hold(40, "a", "gap").hold(90, "a", "cut short");
    trace.capture(2, "late", 1).arrivingAt(500).capture(150, "true", 1).arrivingAt(500);
    trace.notice(new Stretch(at(600), silent(45, "capture"), at(50)));

    assertThat(withdrawn("settled")).containsExactly("late 30", "gap 70");
    assertThat(verdicts("settled")).hasSize(3);
  }

  /** The new text has the same triggers, but hears nothing of the event that was looked up. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andThoseOfAStoppedTextWhoseLookUpTheNewOneLacks(boolean hasKeys) {
    String text =
        """
        event opened(user: key, login: key) event asked(user: key) event used%s
        rule r per user { expect asked followed by used within 30s }
        """;
    RuleSet old =
        RuleSet.compile(
            text.formatted("(login: key) with user from last opened by login within 1h"));
    RuleSet edited = RuleSet.compile(text.formatted("(login: key, user: key)"));
    replaceAt100AndStopAt200(old, edited);
    Map<String, Object> ann = Map.of("user", "ann", "login", "s");
    trace.event(10, "asked", Map.of("user", "bob")).event(90, "asked", ann);
    lateFrom105("opened", ann, hasKeys);
    trace.event(110, "used", ann);

    assertThat(verdicts("r")).anyMatch(verdict -> verdict.startsWith("bob 40"));
    assertThat(withdrawn("r")).containsExactly("ann 120");
  }

  /** Each new text has the same triggers, but the late event matters less to it. */
  @ParameterizedTest
  @CsvSource({
    "'', 'expect no used after asked for 1s', true",
    "'', 'expect no used after asked for 1s', false",
    "'if n > 5', 'expect asked followed by used within 30s', true",
    "'if n > 5', 'expect asked followed by used within 30s', false"
  })
  void andThoseOfAStoppedTextToWhichTheEventMattersMore(
      String condition, String body, boolean hasKeys) {
    String text = "event asked(k: key) event used(k: key, n: int) %s rule r per k { %s }";
    RuleSet old = RuleSet.compile(text.formatted("", "expect asked followed by used within 30s"));
    replaceAt100AndStopAt200(old, RuleSet.compile(text.formatted(condition, body)));
    trace.event(90, "asked", Map.of("k", "ann"));
    lateFrom105("used", Map.of("k", "ann", "n", 1L), hasKeys);

    assertThat(withdrawn("r")).containsExactly("ann 120");
  }

  private void replaceAt100AndStopAt200(RuleSet old, RuleSet edited) {
    program =
        Program.of(
            List.of(
                AppliedRules.always(old),
                new AppliedRules(edited, at(100), Set.of()),
                new AppliedRules(edited, at(200), Set.of(), Set.of(0), null, true)),
            0);
  }

  private void lateFrom105(String type, Map<String, Object> fields, boolean hasKeys) {
    if (hasKeys) {
      trace.event(105, type, fields).arrivingAt(500);
    } else {
      trace.notice(new Stretch(at(500), silent(105, type), at(106)));
    }
  }

  private void removeAt(int second) {
    String events =
        "event hold(account: key, hold: key, amount: int) event capture(hold: key, amount: int)";
    String rule = " rule settled per hold { expect hold followed by capture within 30s }";
    AppliedRules renamed =
        new AppliedRules(
            RuleSet.compile(events + rule.replace("settled", "other")), at(second), Set.of());
    program = Program.of(List.of(AppliedRules.always(RuleSet.compile(events + rule)), renamed), 0);
  }

  /** The dropped event's instance ended at 8, so the late one began another, with a 2. */
  @Test
  void aLateEventWithdrawsWhatItAvertsAfterADrop() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event a(k: key, n: int) event d(k: key)
                rule r per k {
                  var v: int = 0
                  state start { on a set v = n -> open }
                  state open  { on d if v < 2 fail "low"  after 8s -> done }
                }
                """));
    trace.event(0, "a", Map.of("k", "k", "n", 0L)).lost();
    trace.event(5, "a", Map.of("k", "k", "n", 0L));
    trace.event(10, "a", Map.of("k", "k", "n", 2L)).arrivingAt(20);
    trace.event(12, "a", Map.of("k", "k", "n", 0L)).event(13, "d", Map.of("k", "k"));

    assertThat(withdrawn("r")).containsExactly("k 13");
  }

  /** After an x, a y leads to safety. Without the y, both ways meet again at the b. */
  private void twoWays() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event a(k: key) event b(k: key) event c(k: key) event x(k: key) event y(k: key)
                rule r per k {
                  state start { on a -> one  on x -> other }
                  state one   { on b -> two }
                  state other { on b -> two  on y -> done }
                  state two   { on c fail "c" }
                }
                """));
  }

  private void thenALateY() {
    Map<String, Object> key = Map.of("k", "k");
    trace.event(1, "a", key).event(2, "y", key).arrivingAt(900);
    trace.event(3, "b", key).event(400, "c", key);
  }

  @Test
  void aLateEventWithdrawsWhatItAvertsAfterADropWhoseEffectHadEnded() {
    twoWays();
    trace.event(0, "x", Map.of("k", "k")).lost();
    thenALateY();

    assertThat(withdrawn("r")).containsExactly("k 400");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2000, 1"})
  void aDropOfAnotherKeyCountsOnlyOnceItsKeyIsForgotten(int drops, int withdrawals) {
    twoWays();
    for (int i = 0; i < drops; i++) {
      trace.event(0, "x", Map.of("k", "other" + i)).lost();
    }
    thenALateY();

    assertThat(withdrawn("r")).hasSize(withdrawals);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "500, 0"})
  void aLateEventWithdrawsWhatItAvertsAfterAGap(int gapSecond, int withdrawals) {
    twoWays();
    trace.notice(new Stretch(at(gapSecond), silent(gapSecond, "x"), at(gapSecond)));
    thenALateY();

    assertThat(withdrawn("r")).hasSize(withdrawals);
  }

  private List<String> withdrawn(String rule) {
    Fleet fleet = Fleet.plain(program);
    return Tallyfin.summaries(fleet.withdrawals(fleet.run(trace.inputs(), at(1_000)))).stream()
        .filter(summary -> summary.startsWith(rule + " "))
        .map(summary -> summary.substring(rule.length() + 1).replace(" inconclusive", ""))
        .toList();
  }
}
