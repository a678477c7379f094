package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Doubt lasts as long as what a gap hid could, and no longer. Times are in seconds. */
class DoubtLifetimeTest {
  private static final int MONTH = 30 * 86_400;
  private static final String LEASED =
      """
      event grant(k: key, j: key) event beat(k: key) event write(k: key, j: key)
      rule leased per k, j {
        state start { on grant -> held  on write fail "no lease" }
        state held  { on beat -> held  after 30s -> done }
      }
      """;
  private static final String SESSIONS =
      """
      event login(k: key) event renew(k: key) event pay(k: key)
      rule r per k {
        state start  { on login -> active  on pay fail "no session" }
        state active { on renew -> active  after 30s -> done }
      }
      """;

  private final Tallyfin trace = new Tallyfin(0);

  /** A hidden login would have lasted until 30, and the login at 40 would have begun a session. */
  @Test
  void aChildsDoubtOutlastsItsRowsTimer() {
    gap(Gap.Reason.OVERFLOW, 0, 1, 0, "login");
    event(20, "login");
    event(40, "login");
    event(55, "use");

    assertThat(
            failures(
                """
                event login(k: key, j: key) event renew(k: key, j: key) event use(k: key, j: key)
                event ban(k: key)
                rule in_session per k, j {
                  state start  { on login -> active  on ban -> banned  on use fail "no session" }
                  state active { on renew -> active  after 30s -> done }
                  state banned { after 10s -> done }
                }
                """))
        .containsExactly("suspect 55");
  }

  /** After a hidden logout, the login at 600 would have begun a session. */
  @ParameterizedTest
  @CsvSource({"OVERFLOW, 60", "OVERFLOW, 180", "DELAYED, 60", "CLOCK, 60"})
  void aParentsDoubtOutlastsItsRow(Gap.Reason reason, int announced) {
    event(0, "login");
    gap(reason, 60, 120, announced, "logout");
    event(600, "login");
    event(2100, "pay");

    assertThat(
            failures(
                """
                event login(k: key) event logout(k: key) event pay(k: key, j: key)
                rule in_session per k, j {
                  state start  { on login -> active  on pay fail "no session" }
                  state active { on logout -> done  after 30m -> done }
                }
                """))
        .containsExactly("suspect 2100");
  }

  @Test
  void aRuleThatRoundsIsExactAgainOnceItsPastHasTimedOut() {
    event(MONTH, "charged");
    event(MONTH + 1, "fee");

    assertThat(
            failures(
                addedAtZero(
                    """
                    event charged(k: key, n: int) event fee(k: key, n: int)
                    rule right_fee per k {
                      var due: int = 0
                      state start { on charged set due = round(n * 29 / 1000) -> open }
                      state open  { on fee if n != due fail "wrong" -> done  after 1h -> done }
                    }
                    """)))
        .containsExactly("violation " + (MONTH + 1));
  }

  @Test
  void aDropLeavesNoDoubtInARuleThatOnlyRoundsAndTests() {
    event(0, "charged").lost();
    event(MONTH, "charged");

    assertThat(
            failures(
                """
                event charged(k: key, n: int)
                rule r per k { state s { on charged if n != round(n / 3) fail "wrong fee" } }
                """))
        .containsExactly("violation " + MONTH);
  }

  @Test
  void aPastThatHasTimedOutDoesNotSwallowWhatASilentSourceHeldBack() {
    silentFor(1000, 1100);
    event(1050, "pay");

    assertThat(failures(addedAtZero(SESSIONS))).containsExactly("suspect 1050", "violation 1050");
  }

  /** A login in the past makes the one at 10 idle, and the renewals keep either session alive. */
  @Test
  void doubtFromThePastOutlivesALaterGapThatProvesEmpty() {
    String rules =
        """
        event login(k: key) event renew(k: key) event logout(k: key) event pay(k: key)
        rule r per k {
          state start  { on login -> active  on pay fail "no session" }
          state active { on login -> double  on renew -> active  on logout -> done
                         after 30s -> done }
          state double { on renew -> double  on logout -> active  after 30s -> done }
        }
        """;
    event(10, "login");
    for (int second = 30; second < 1050; second += 20) {
      event(second, "renew");
    }
    silentFor(1000, 1060);
    event(1050, "logout");
    event(1070, "pay");

    assertThat(failures(addedAtZero(rules))).containsExactly("suspect 1070");
  }

  @Test
  void whatOnlyAnOldDeclarationMissesIsNoGapForTheOtherRules() {
    String needsHold = "rule needs per k { expect pay only after hold within 10s }";
    String rules =
        "event hold(%sk: key) event pay(k: key) rule few per %s { expect hold at most once } ";
    Program program =
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(rules.formatted("j: key, ", "j") + needsHold)),
                new AppliedRules(
                    RuleSet.compile(rules.formatted("", "k") + needsHold), at(0), Set.of())),
            0);
    gap(Gap.Reason.MALFORMED, 5, 6, 5, Gap.ofDeclaration(program.rule(0).route(0).type()));
    event(7, "pay");

    assertThat(run(program))
        .extracting(verdict -> verdict.rule().name() + " " + verdict.kind())
        .containsExactly("few INCONCLUSIVE", "needs VIOLATION");
  }

  /** A hidden lease lasts for as long as beats, or grants that rows take otherwise, renew it. */
  @ParameterizedTest
  @CsvSource({
    "beat, 0, 0, violation",
    "beat, 100, 200, violation",
    "beat, 20, 200, suspect",
    "grant, 100, 140, violation",
    "grant, 20, 60, violation",
    "grant, 20, 161, suspect"
  })
  void doubtEndsWhereOnlyAParentsEventCouldHaveKeptAnInstanceAlive(
      String type, int from, int until, String kind) {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    for (int second = from; second < until; second += 20) {
      event(second, type);
    }
    event(185, "write");

    assertThat(failures(LEASED)).containsExactly(kind + " 185");
  }

  @Test
  void andWhereTheBeatsHaveLongStopped() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(20, "beat");
    event(MONTH, "write");

    assertThat(failures(LEASED)).containsExactly("violation " + MONTH);
  }

  /**
   * Only a hidden lease ignores the first grant, and so takes the second. The beats go on with it.
   */
  @Test
  void butNotWhereItsOwnEventsTakeOverFromTheBeats() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(20, "beat");
    event(45, "grant");
    event(60, "grant");
    for (int second = 85; second < 185; second += 20) {
      event(second, "beat");
    }
    event(185, "write");

    assertThat(failures(LEASED)).containsExactly("suspect 185");
  }

  @Test
  void andIfTheKeyHadADroppedEvent() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(20, "grant").lost();
    event(MONTH, "write");

    assertThat(failures(LEASED)).containsExactly("violation " + MONTH);
  }

  @Test
  void andIfTheParentIsFirstSeenLongAfterTheGap() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(MONTH - 5, "beat");
    event(MONTH, "write");
    String rules =
        LEASED
            .replace("state start { on", "state start { on beat -> up  on")
            .replace(
                "state held", "state up { on write fail \"x\"  after 30s -> done } state held");

    assertThat(failures(rules)).containsExactly("violation " + MONTH);
  }

  @Test
  @KnownBug("V22")
  void andIfTwoKindsOfParentRenewIt() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(20, "beat");
    event(MONTH, "write");

    assertThat(failures("event ping(j: key) " + LEASED.replace("on beat", "on beat or ping")))
        .containsExactly("violation " + MONTH);
  }

  @Test
  void andIfTheParentHasAnInstance() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(MONTH, "write");

    assertThat(failures(LEASED.replace("start { on", "start { on beat -> held  on")))
        .containsExactly("violation " + MONTH);
  }

  /** Only a hidden lease has run out by the second grant, which the beats then keep alive. */
  @Test
  void butNotWhereThatTakesOverFromItsOwnEvents() {
    gap(Gap.Reason.DIED, 0, 1, 0, "grant");
    event(20, "grant");
    event(40, "grant");
    for (int second = 60; second < 185; second += 20) {
      event(second, "beat");
    }
    event(185, "write");

    assertThat(failures(LEASED)).containsExactly("suspect 185");
  }

  @Test
  @KnownBug("V25")
  void aKeyMintedAfterAGapStaysExactWhenItsInstanceHasEnded() {
    gap(Gap.Reason.DIED, 0, 1, 0, "hold");
    event(6000, "hold");
    event(6060, "void");
    event(6300, "capture");

    assertThat(
            failures(
                """
                event hold(k: new key) event void(k: key) event capture(k: key)
                rule r per k { expect capture only after hold until void }
                """))
        .containsExactly("violation 6300");
  }

  /** A hidden hold that was not settled would have timed out first. */
  @ParameterizedTest
  @ValueSource(strings = {"within 30m", "or release within 30m, never both"})
  void aTimeoutThatAnEarlierGapCanOnlyHaveBroughtForwardIsAViolation(String rest) {
    Gap gap = new Gap(7, "web", List.of("hold", "capture"), at(0), Gap.Reason.DIED);
    trace.notice(new GapNotice.Stretch(at(0), gap, at(1)));
    event(2, "hold");

    assertThat(
            failures(
                """
                event hold(k: key) event capture(k: key) event release(k: key)
                rule r per k { expect hold followed by capture %s }
                """
                    .formatted(rest)))
        .containsExactly("violation 1802");
  }

  @Test
  void butNotIfAnOldTextHasReportedThat() {
    String rules =
        """
        event hold(k: key) event capture(k: key) event release(k: key)
        rule r per k { expect hold followed by capture or release within 10s, never both for %dm }
        """;
    RuleSet edited = RuleSet.compile(rules.formatted(2));
    event(0, "hold");
    event(7, "hold");

    assertThat(
            failures(
                Program.of(
                    List.of(
                        AppliedRules.always(RuleSet.compile(rules.formatted(1))),
                        new AppliedRules(edited, at(2), edited.events().keySet())),
                    0)))
        .containsExactly("suspect 17", "violation 10");
  }

  @Test
  void twoDistinctValuesAreTooManyWhateverWasDroppedBetweenThem() {
    trace.event(0, "pay", Map.of("k", "k1", "card", "a"));
    trace.event(1, "pay", Map.of("k", "k1", "card", "b")).lost();
    trace.event(2, "pay", Map.of("k", "k1", "card", "c"));

    assertThat(
            failures(
                "event pay(k: key, card: text) rule r per k { expect pay at most 1 distinct card }"))
        .containsExactly("violation 2");
  }

  /** A review each second would be 700 million. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDeadlineThatMayLieAnywhereInDecadesIsPassed() {
    int day = 86_400;
    event(0, "activity");
    event(8000 * day, "activity").lost();
    Program program =
        Program.of(
            RuleSet.compile(
                """
                event activity(k: key, n: int)
                rule dormant per k {
                  state start  { on activity -> active }
                  state active { on activity if n > 0 -> active  after 9000d fail "x" -> done }
                }
                """));

    assertThat(Fleet.plain(program).run(trace.inputs(), at(20_000 * day)))
        .noneMatch(Verdict::isViolation)
        .anyMatch(Verdict::suspect);
  }

  private static Program addedAtZero(String text) {
    RuleSet rules = RuleSet.compile(text);
    return Program.of(List.of(new AppliedRules(rules, at(0), rules.events().keySet())), 0);
  }

  private void gap(Gap.Reason reason, int from, int until, int announced, String type) {
    Gap gap = new Gap(7, "web", List.of(type), at(from), reason);
    trace.notice(new GapNotice.Stretch(at(announced), gap, at(until)));
  }

  /** A source of logins goes silent, and returns with nothing to send. */
  private void silentFor(int from, int until) {
    Gap gap = new Gap(7, "web", List.of("login"), at(from), Gap.Reason.SILENT);
    trace.notice(new GapNotice.Opened(at(from), gap));
    trace.notice(new GapNotice.Ended(at(until), 7, at(until), true));
  }

  private Tallyfin event(int second, String type) {
    return trace.event(second, type, Map.of("k", "k1", "j", "j1", "n", 100L));
  }

  private List<Verdict> run(Program program) {
    List<Verdict> whole = Fleet.plain(program).run(trace.inputs(), at(2 * MONTH));
    Fleet restless = Fleet.restless(program, new SplittableRandom(1));
    assertThat(restless.run(trace.inputs(), at(2 * MONTH))).isEqualTo(whole);
    return whole;
  }

  private List<String> failures(String rules) {
    return failures(Program.of(RuleSet.compile(rules)));
  }

  private List<String> failures(Program program) {
    return run(program).stream()
        .filter(verdict -> verdict.isViolation() || verdict.suspect())
        .map(v ->
            (v.isViolation() ? "violation " : "suspect ") + (v.timeNs() - at(0)) / Tallyfin.SECOND)
        .sorted()
        .toList();
  }
}
