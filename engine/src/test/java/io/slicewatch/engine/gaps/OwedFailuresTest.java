package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps that a gap can spare only by making an earlier one fail. */
class OwedFailuresTest extends Scenarios {
  private static final String NEVER_BOTH =
      "expect hold followed by capture or release within 30s, never both for 3m";

  private void useRule(String body) {
    String events = "event hold(hold: key) event capture(hold: key) event release(hold: key)";
    program =
        Program.of(RuleSet.compile("%s rule %s per hold { %s }".formatted(events, SETTLED, body)));
  }

  private void overflow(int from, int until, String... types) {
    Gap gap = new Gap(from, "other", List.of(types), at(from), Gap.Reason.OVERFLOW);
    trace.notice(new Stretch(at(from), gap, at(until)));
  }

  private List<String> failures() {
    return run().stream()
        .filter(v -> v.rule().name().equals(SETTLED) && (v.isViolation() || v.suspect()))
        .map(
            v -> (v.suspect() ? "suspect " : "violation ") + (v.timeNs() - at(0)) / Tallyfin.SECOND)
        .sorted()
        .toList();
  }

  @Test
  void aReleaseAfterACaptureIsAViolationWhateverReleasesWereLostBetweenThem() {
    trace.hold(1, "a", "h").capture(2, "h", 1).release(9, "h");
    overflow(5, 5, "release");
    useRule(NEVER_BOTH);

    assertThat(failures()).containsExactly("violation 9");
    assertThat(run())
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::reason)
        .containsExactly(Verdicts.PERHAPS_EARLIER);
  }

  @ParameterizedTest
  @CsvSource({"capture, false", "release, false", "capture, true", "release, true"})
  void andWhileASourceOfEitherHasLongBeenSilent(String type, boolean isOneLine) {
    trace.notice(new Opened(at(0), silent(0, type)));
    trace.hold(500, "a", "h").capture(502, "h", 1).release(509, "h");
    if (isOneLine) {
      useRule(NEVER_BOTH);
    }

    assertThat(failures()).containsExactly("violation 509");
  }

  /** If a hidden release came first, only the capture failed. */
  @Test
  void oneEarlierFailureStandsForOneViolationOnly() {
    useRule(
        """
        state start    { on hold -> open }
        state open     { on capture -> captured  on release -> released }
        state captured { on release fail "released after capture" }
        state released { on capture fail "captured after release" }
        """);
    trace.notice(new Opened(at(0), silent(0, "release")));
    trace.hold(1, "a", "h").capture(2, "h", 1).release(9, "h").release(10, "h");

    assertThat(failures()).containsExactly("suspect 10", "violation 9");

    trace.notice(new Ended(at(20), GAP, at(20), true));
    assertThat(failures()).containsExactly("suspect 10", "violation 10", "violation 9");
  }

  @Test
  void aTimeoutIsAViolationIfAnEarlierGapCanOnlyHaveLeftAHoldThatTimesOutSooner() {
    trace.hold(10, "a", "h").capture(29, "h", 1).hold(40, "a", "h");
    overflow(20, 30, "hold", "capture");
    overflow(60, 69, "hold");
    useRule("expect hold followed by capture within 30s");

    assertThat(failures()).containsExactly("violation 70");
  }

  @Test
  void aGapThatOnlyHastensSavesNothingInARuleWithParents() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event hold(account: key, hold: key) event close(account: key)
                rule hold_settled_once per account, hold {
                  state start  { on hold -> open  on close -> closed }
                  state open   { after 30s fail "not settled" -> done }
                  state closed { }
                }
                """));
    trace.notice(new Opened(at(0), silent(0, "hold")));
    trace.hold(100, "a", "h");

    assertThat(failures()).containsExactly("violation 130");
  }

  /** The late capture changes only an instance that a hidden release had sent another way. */
  @Test
  void aLateEventThatCouldHaveAvertedTheEarlierFailureWithdrawsTheViolation() {
    useRule(
        """
        state start    { on hold -> open }
        state open     { on release -> released  on hold fail "twice" -> over }
        state released { on capture -> over  after 1s fail "released" -> over }
        state over     { }
        """);
    trace.hold(1, "a", "h").hold(31, "a", "h");
    overflow(5, 5, "release");
    trace.capture(6, "h", 1).arrivingAt(50);

    Fleet fleet = Fleet.plain(program);
    List<Verdict> verdicts = fleet.run(trace.inputs(), at(100));

    assertThat(failures()).contains("violation 31");
    assertThat(fleet.withdrawals(verdicts)).hasSize(1);
  }

  /** Of the ignored events only the last is remembered, with the states that it may have left. */
  @Test
  @KnownBug("V25")
  void aTimeoutIsAViolationThoughItsKeyHadEventsInDoubtBeforeItsInstance() {
    overflow(10, 10, "hold", "capture");
    trace.release(30, "h").capture(50, "h", 1).hold(160, "a", "h");

    assertThat(failures()).containsExactly("violation 190");
  }
}
