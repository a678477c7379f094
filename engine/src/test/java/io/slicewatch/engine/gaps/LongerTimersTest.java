package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An edit lengthens a timer that fails. Times are in seconds. */
class LongerTimersTest extends Scenarios {
  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int) event capture(hold: key, amount: int)
      event release(hold: key) event close(account: key)
      """;

  private static final String SETTLES =
      "rule r per hold { expect hold followed by capture within 30s }";

  /** A hold that a gap hides spares a capture its failure, for as long as its timer runs. */
  private static final String HELD =
      """
      rule r per hold {
        state start { on hold -> held  on capture fail "no hold" }
        state held  { on capture -> done  after 30s fail "ran out" -> done }
      }
      """;

  /** Starts with a rule, and at 100 s and in each next second puts another duration for 30s. */
  private void lengthen(String rule, int... seconds) {
    List<AppliedRules> history =
        new ArrayList<>(List.of(AppliedRules.always(RuleSet.compile(EVENTS + rule))));
    for (int duration : seconds) {
      RuleSet edited = RuleSet.compile(EVENTS + rule.replace("30s", duration + "s"));
      history.add(
          new AppliedRules(edited, at(99 + history.size()), edited.events().keySet())
              .lengthening());
    }
    program = Program.of(history, 0);
  }

  @Test
  void liveDeadlinesCountFromTheSameEntryAndThereIsNoGap() {
    lengthen(SETTLES, 60, 200);
    trace
        .hold(69, "a", "before")
        .hold(70, "a", "at")
        .hold(90, "a", "paid")
        .hold(100, "a", "between");
    trace.hold(110, "a", "after").capture(290, "paid", 1);

    assertThat(verdicts("r"))
        .containsExactly(
            "before 99 no capture within 30s of hold",
            "at 270 no capture within 200s of hold",
            "between 300 no capture within 200s of hold",
            "after 310 no capture within 200s of hold");
  }

  @Test
  void doubtLastsAsLongAsAHiddenInstanceNowMay() {
    lengthen(HELD, 300);
    retire(80, 90, "hold");
    trace.capture(390, "maybe", 1).capture(391, "never", 1);

    assertThat(verdicts("r"))
        .containsExactly("* 80 inconclusive", "maybe 390 inconclusive", "never 391 no hold");
  }

  @Test
  void soDoesTheDoubtFromADrop() {
    lengthen(HELD, 300);
    trace.hold(60, "a", "over").lost().hold(90, "a", "alive").lost();
    trace.capture(300, "over", 1).capture(390, "alive", 1);

    assertThat(verdicts("r")).endsWith("over 300 no hold", "alive 390 inconclusive");
  }

  /** The row ignores the release, so only a mark tells that it may have moved a hidden instance. */
  @Test
  void soDoesTheMemoryOfAStepThatNoRowTook() {
    lengthen(
        """
        rule r per hold {
          state start { on hold -> held  on capture fail "not released" }
          state held  { on release -> freed  after 5s -> done }
          state freed { after 30s fail "ran out" -> done }
        }
        """,
        300);
    retire(80, 85, "hold");
    trace.release(88, "alive").capture(388, "alive", 1).capture(389, "alive", 1);

    assertThat(verdicts("r")).endsWith("alive 388 inconclusive", "alive 389 not released");
  }

  @Test
  void aKeyMustBeQuietForTheNewDurationToLoseItsDoubt() {
    lengthen(
        """
        rule r per account, hold {
          state start { on hold if amount > 100 -> held  on hold fail "no large hold" }
          state held  { on close -> held  after 30s fail "ran out" -> done }
        }
        """,
        300);
    retire(50, 55, "hold");
    trace.close(75, "a").close(95, "a").hold(395, "a", "alive").hold(400, "b", "over");

    assertThat(verdicts("r")).endsWith("a,alive 395 inconclusive", "b,over 400 no large hold");
  }

  @Test
  void soDoesTheDoubtFromAMatchThatIsOpen() {
    lengthen(
        """
        event grant(account: key) with hold from last hold by account within 1m
        rule r per hold {
          state start { on grant -> held  on capture fail "no hold" }
          state held  { after 30s fail "ran out" -> done }
        }
        """,
        300);
    trace.hold(80, "a", "alive").lost().event(90, "grant", Map.of("account", "a"));
    trace.capture(390, "alive", 1).capture(400, "alive", 1);

    assertThat(verdicts("r")).endsWith("alive 390 inconclusive", "alive 400 no hold");
  }

  @Test
  void soDoesTheDoubtFromAWindow() {
    lengthen(
        """
        rule r per hold {
          window releases = count(release) in any 10s
          state start { on hold if releases > 0 -> held  on capture fail "no hold" }
          state held  { after 30s fail "ran out" -> done }
        }
        """,
        300);
    retire(80, 85, "release");
    trace.hold(90, "a", "alive").capture(390, "alive", 1).capture(900, "alive", 1);

    assertThat(verdicts("r")).endsWith("alive 390 inconclusive", "alive 900 no hold");
  }

  @Test
  void aTimeoutThatNoHiddenEventCouldAvertIsStillAViolation() {
    lengthen(SETTLES, 60);
    retire(200, 400, "hold");
    trace.hold(300, "a", "h");

    assertThat(verdicts("r")).endsWith("h 360 no capture within 1m of hold");
  }

  @Test
  void aShorterTimerOrOneThatDoesNotFailMakesANewVersion() {
    lengthen(SETTLES, 29);
    assertThat(program.rules()).hasSize(2);
    lengthen(NEEDS_HOLD, 60);
    assertThat(program.rules()).hasSize(2);
  }

  @Test
  void theNinthLengtheningOfATimerMakesANewVersionAndIsSaidTo() {
    RuleSet ninth = RuleSet.compile(EVENTS + SETTLES.replace("30s", "39s"));
    lengthen(SETTLES, IntStream.rangeClosed(31, 38).toArray());
    assertThat(program.rules()).hasSize(1);
    assertThat(program.changes(program.latest(), ninth))
        .containsExactly(new RuleChange("r", RuleChange.Kind.CHANGED));

    lengthen(SETTLES, IntStream.rangeClosed(31, 39).toArray());
    assertThat(program.rules()).hasSize(2);
  }

  @Test
  void aChangeThatAnEarlierReleaseStoredStillLinksToANewVersion() {
    RuleSet longer = RuleSet.compile(EVENTS + SETTLES.replace("30s", "1m"));
    List<AppliedRules> history =
        List.of(
            AppliedRules.always(RuleSet.compile(EVENTS + SETTLES)),
            new AppliedRules(longer, at(100), Set.of()));

    assertThat(Program.of(history, 0).rules()).hasSize(2);
  }
}
