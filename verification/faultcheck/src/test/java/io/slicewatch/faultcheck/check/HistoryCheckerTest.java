package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.Question;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one mistake at a time in a right history, and requires the checker to name it. */
class HistoryCheckerTest {
  @Test
  void aRightHistoryTestsAndKeepsEveryPromiseAlsoFromAFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("history.jsonl");
    try (History written = new History(file)) {
      new Story().history().forEach(written::add);
    }
    PromiseResults findings = HistoryChecker.check(History.read(file));
    assertThat(findings.broken()).as(findings::toString).isEmpty();
    assertThat(findings.tested()).containsExactlyInAnyOrder(Promise.values());
  }

  @Test
  void aCaptureTooCloseToCallMayCountEitherWay() {
    Story story = new Story();
    story.sent("hold", "r-c", "r-close", 0, 1000);
    TimeSpan around = new TimeSpan(6000 * MILLISECOND - 1, 6000 * MILLISECOND + 1);
    story.entries.add(new Entry.Sent("capture", "", "r-close", 0, around, false));
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
    story.violation("close", "settled", "r-close", "not captured", 6000);
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
  }

  @Test
  void aMassLossOfLateEventsStandsOnlyForTheRequestsThatWereOpenInIt() {
    Story story = new Story();
    story.entries.add(new Entry.Stalled(20_000 * MILLISECOND, 60_000 * MILLISECOND, true));
    story.entries.add(new Entry.Closed("r-straggler", 2000, 800, 1200, "WITH_GAPS"));
    story.sent("ask", "", "r-within", 0, 55_000);
    story.massLoss("answered", 1200, 55_500, 60_000);
    assertThat(HistoryChecker.check(story.history()).broken())
        .containsExactly(Promise.NO_LOST_ALERT);
    story.doubt("suspect", "answered", "r-within", 56_000, "late");
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();

    story.massLoss("answered", 1201, 55_500, 60_000);
    assertThat(HistoryChecker.check(story.history()).broken())
        .containsExactly(Promise.DROPS_ARE_REPORTED);
    story.massLoss("answered", 1200, 56_001, 60_000);
    assertThat(HistoryChecker.check(story.history()).broken())
        .containsExactly(Promise.NO_LOST_ALERT);
  }

  /** The rule's past ends at 4,500 ms, and an event's bound there is 50 ms and a little drift. */
  @Test
  void aFailureWithinItsBoundOfTheEndOfThePastMayBeASuspect() {
    Story story = withPassAt(4549);
    story.doubt("edge", "badged", "r-edge", 4549, "past");
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
    story.violation("edge", "badged", "r-edge", "no badge in revision 2", 4549);
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
  }

  @Test
  void aFailureWithinItsBoundOfTheEndOfThePastStillNeedsAVerdict() {
    assertThat(HistoryChecker.check(withPassAt(4549).history()).broken()).isNotEmpty();
  }

  @Test
  void aFailureJustBeyondItsBoundOfTheEndOfThePastMustBeAViolation() {
    Story story = withPassAt(4555);
    story.doubt("edge", "badged", "r-edge", 4555, "past");
    assertThat(HistoryChecker.check(story.history()).broken()).contains(Promise.NO_NEEDLESS_DOUBT);
    story.violation("edge", "badged", "r-edge", "no badge in revision 2", 4555);
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
  }

  @Test
  void aPostThatCouldReachNoNodeHappensWhenItDoes() {
    Story story = new Story();
    story.violation("ship", "shipped", "r-delayed", "not shipped", 6500);
    story.entries.add(new Entry.ClientsCutOff(8001, 9000));
    assertThat(HistoryChecker.check(story.history()).broken())
        .contains(Promise.DELAYS_BLAME_NOBODY);
    story.entries.add(new Entry.ClientsCutOff(3000, 7000));
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "shipped, r-first, 600, late",
    "shipped, '', 0, late",
    "shipped, r-first, 600, silent",
    "shipped, r-second, 650, late",
    "shipped, '', 2000, late",
    "quoted, r-first, 600, late"
  })
  void aFaultThatMeetsAFirstPostExcusesNoDoubt(String rule, String key, long timeMs, String cause) {
    Story story = withFirstShipment();
    story.entries.add(new Entry.Fault("kill", 550, 700, false));
    story.doubt("x", rule, key, timeMs, cause);
    assertThat(HistoryChecker.check(story.history()).broken())
        .containsExactly(Promise.NO_NEEDLESS_DOUBT);
  }

  private static Story withFirstShipment() {
    Story story = new Story();
    story.entries.add(new Entry.Arrived("ship", "r-second", Story.span(550, 650)));
    story.entries.add(new Entry.Arrived("ship", "r-first", Story.span(500, 600)));
    return story;
  }

  @Test
  void onlyASuspensionExplainsAClockGapOfPosts() {
    Story story = new Story();
    story.doubt("x", "quoted", "", 8000, "clock");
    story.entries.add(new Entry.Suspended(1000, 6000));
    assertThat(HistoryChecker.check(story.history()).broken())
        .containsExactly(Promise.NO_NEEDLESS_DOUBT);
    story.entries.add(new Entry.Suspended(8000, 9000));
    assertThat(HistoryChecker.check(story.history()).broken()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Question.class)
  void eachQuestionHasAWrongAnswer(Question question) {
    Story story = new Story();
    story.entries.add(
        new Entry.Asked(question, question.name().contains("_TOKEN") ? "200 200" : "true"));
    assertThat(HistoryChecker.check(story.history()).broken()).hasSize(1);
  }

  private static Story withPassAt(long timeMs) {
    Story story = new Story();
    story.sent("pass", "", "r-edge", 0, timeMs);
    return story;
  }

  @Test
  void waitsCountAgainstTheFaultThatCaughtThem() {
    assertThat(Timings.report(new Story().history()).lines())
        .anySatisfy(line -> assertThat(line).contains("2300 ms", "9800 ms", "pause"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource({
    "wrongVerdicts",
    "wrongAboutGaps",
    "wrongAboutRaces",
    "wrongReads",
    "wrongAnswers",
    "wrongAboutRequests",
    "wrongProgress"
  })
  void aPlantedMistakeBreaksItsPromise(String mistake, Promise promise, Consumer<Story> plant) {
    Story story = new Story();
    plant.accept(story);
    assertThat(HistoryChecker.check(story.history()).broken()).as(mistake).contains(promise);
  }

  static Stream<Arguments> wrongVerdicts() {
    return Stream.of(
        plant(
            "a lost last tick",
            Promise.EXACTLY_ONCE_IN_ORDER,
            s -> s.violation("count", "counts", "r-c", "counted 6", 100)),
        plant(
            "a repeated tick",
            Promise.EXACTLY_ONCE_IN_ORDER,
            s -> s.violation("x", "counts", "r-c", "got 3 after 3", 50)),
        plant(
            "an effect before its cause",
            Promise.CAUSAL_ORDER,
            s -> s.violation("x", "counts", "r-relay", "got 2 after 0", 50)),
        plant(
            "a spool sent twice",
            Promise.SOURCES_RESTART_SAFELY,
            s -> s.violation("x", "counts_restarts", "r-killed", "got 1 after 100", 50)),
        plant(
            "an alert on a clean hold",
            Promise.NO_FALSE_ALERT,
            s -> s.violation("x", "settled", "r-unlisted", "not captured", 6000)),
        plant(
            "a capture at the deadline taken for late",
            Promise.NO_FALSE_ALERT,
            s -> s.violation("x", "ends_with_account", "r-a r-just", "open after the close", 3000)),
        plant(
            "a lost capture taken for none",
            Promise.NO_FALSE_ALERT,
            s -> s.violation("x", "settled", "r-lost", "not captured", 9000)),
        plant(
            "a straggler not waited for",
            Promise.NO_FALSE_ALERT,
            s -> s.violation("x", "answered", "r-q", "not answered", 2000)),
        plant("a timer that never fires", Promise.NO_LOST_ALERT, s -> s.verdicts.remove("timeout")),
        plant(
            "a close that misses a hold", Promise.NO_LOST_ALERT, s -> s.verdicts.remove("closed")),
        plant(
            "a restarted deadline",
            Promise.EXACT_TIMES,
            s -> s.violation("timeout", "settled", "r-open", "not captured", 6001)),
        plant(
            "a repeat under a new ID",
            Promise.STABLE_IDS,
            s -> s.violation("x", "settled", "r-open", "not captured", 6000)),
        plant("a silent drop", Promise.DROPS_ARE_REPORTED, s -> s.verdicts.remove("lost")),
        plant("a gap with no report", Promise.DROPS_ARE_REPORTED, s -> s.verdicts.remove("gap")),
        plant(
            "a gap from an outage",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "counts", "", 8000)),
        plant(
            "doubt about another key",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "settled", "r-just", 4200)),
        plant(
            "a short stall taken for silence",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "answered", "r-q", 2000)),
        plant(
            "a live instance under the new text",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            s -> s.violation("old", "edited", "r-old", "edition 2", 3000)));
  }

  static Stream<Arguments> wrongAboutGaps() {
    return Stream.of(
        plant(
            "a new rule that blames the past",
            Promise.THE_PAST_IS_A_GAP,
            s -> s.violation("x", "badged", "r-across", "no badge in revision 2", 2000)),
        plant(
            "a past that never ends",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("bare", "badged", "r-bare", 5000)),
        plant(
            "a delayed post that misses its deadline",
            Promise.DELAYS_BLAME_NOBODY,
            s -> s.violation("ship", "shipped", "r-delayed", "not shipped", 6500)),
        plant(
            "a delayed post that is overtaken",
            Promise.DELAYS_BLAME_NOBODY,
            s -> s.violation("quote", "quoted", "r-delayed", "not quoted", 3500)),
        plant(
            "a timely post that is lost behind a gap",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "quoted", "r-unshipped", 2500)),
        plant(
            "a post that never came, and no verdict",
            Promise.NO_LOST_ALERT,
            s -> s.verdicts.remove("unshipped")),
        plant(
            "a client without times taken for silent",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "shipped", "", 1000)),
        plant(
            "a retired source taken for harmless",
            Promise.GAPS_END_AS_TOLD,
            s -> s.violation("x", "repaid", "r-retired", "not repaid", 2000)),
        plant(
            "a dismissal that releases nothing",
            Promise.NO_LOST_ALERT,
            s -> s.verdicts.remove("dismissed")),
        plant(
            "a silence with no report",
            Promise.DROPS_ARE_REPORTED,
            s -> s.verdicts.remove("silence")),
        plant(
            "a drop with unknown keys taken for none",
            Promise.NO_FALSE_ALERT,
            s -> s.violation("dropped", "delivered", "r-dropped", "not delivered", 3100)),
        plant(
            "doubt that outlasts an overflow",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("undelivered", "delivered", "r-undelivered", 3400)));
  }

  static Stream<Arguments> wrongAboutRaces() {
    String open = "open after the close";
    return Stream.of(
        plant(
            "stamps in the wrong order taken for the truth",
            Promise.RACES_BLAME_NOBODY,
            s -> s.violation("swapped too", "handed", "r-swapped", "not taken", 6005)),
        plant(
            "a false failure that vanishes",
            Promise.RACES_ARE_REPORTED,
            s -> s.verdicts.remove("swapped")),
        plant(
            "a true failure that vanishes in a race",
            Promise.RACES_ARE_REPORTED,
            s -> s.verdicts.remove("racing")),
        plant(
            "a race within one source",
            Promise.NO_LOST_ALERT,
            s -> s.race("own", "ends_with_account", "r-d r-own", open, 3000)),
        plant(
            "a race in spite of a tag",
            Promise.NO_LOST_ALERT,
            s -> s.race("tagged", "ends_with_account", "r-d r-tagged", open, 3000)),
        plant(
            "a race of events a second apart",
            Promise.NO_LOST_ALERT,
            s -> s.race("closed", "ends_with_account", "r-a r-open", open, 3000)),
        plant(
            "a race of exact times",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.race("x", "answered", "r-q", "not answered", 2000)),
        plant(
            "a suspect that did not fail",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.race("x", "ends_with_account", "r-a r-just", open, 3000)));
  }

  static Stream<Arguments> wrongReads() {
    return Stream.of(
        plant(
            "one ID for two verdicts",
            Promise.STABLE_IDS,
            s ->
                s.lister =
                    lines -> lines.replaceAll(line -> line.replace("counted 7", "counted 8"))),
        plant("a verdict that vanishes", Promise.NEVER_WITHDRAWN, s -> s.lister = List::removeLast),
        plant(
            "a follower that skips",
            Promise.SAME_LOG_EVERYWHERE,
            s -> s.follower = List::removeFirst),
        plant(
            "a follower in another order",
            Promise.SAME_LOG_EVERYWHERE,
            s -> s.follower = Collections::reverse),
        plant(
            "a follower ahead that skips",
            Promise.SAME_LOG_EVERYWHERE,
            s -> {
              s.followerName = Entry.Seen.AHEAD;
              s.follower = List::removeFirst;
            }),
        plant(
            "a follower ahead that repeats",
            Promise.SAME_LOG_EVERYWHERE,
            s -> {
              s.followerName = Entry.Seen.AHEAD;
              s.follower = lines -> lines.add(lines.getFirst());
            }),
        plant(
            "a verdict listed twice",
            Promise.SAME_LOG_EVERYWHERE,
            s -> s.lister = lines -> lines.add(lines.getFirst())),
        plant(
            "a webhook that hears nothing",
            Promise.WEBHOOKS_ARE_NOTIFIED,
            s -> s.entries.removeIf(Entry.Notified.class::isInstance)),
        added(
            "another owner's alert",
            Promise.WEBHOOKS_ARE_NOTIFIED,
            new Entry.Notified(List.of("count"))),
        added("a list cut short", Promise.COMPLETE_LISTS, new Entry.LogEnd("a", 10, 5, 4)));
  }

  static Stream<Arguments> wrongAnswers() {
    return Stream.of(
        added(
            "events left behind",
            Promise.EVERYTHING_IS_ACCEPTED,
            new Entry.Closed("r-t", 50, 49, 0, "ACCEPTED")),
        added(
            "good events refused",
            Promise.EVERYTHING_IS_ACCEPTED,
            new Entry.Closed("r-straggler", 50, 40, 10, "WITH_GAPS")),
        added(
            "a retry taken as new",
            Promise.RETRIES_ARE_SAFE,
            new Entry.Posted(0, 1, 5, true, 200, false, "{\"repeated\":0}")),
        added(
            "acknowledged events forgotten",
            Promise.RETRIES_ARE_SAFE,
            new Entry.Posted(0, 1, 5, false, 409, false, "")),
        added(
            "a refusal with no time to retry",
            Promise.REFUSALS_ARE_EXPLICIT,
            new Entry.Posted(0, 1, 5, false, 429, false, "")),
        added(
            "an acknowledgement from one node",
            Promise.TWO_NODES_TO_ACCEPT,
            new Entry.Acknowledged("r-s", 7100, 7200)),
        added(
            "a bad file that is applied",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            new Entry.RulesEdited(0, 200)),
        added("twins that differ", Promise.TWINS_AGREE, new Entry.Digests("a", 10, 1)),
        added("a cluster that stays down", Promise.RECOVERS_UNAIDED, new Entry.Stuck("waits")),
        plant("a history with no end", Promise.RECOVERS_UNAIDED, s -> s.entries.removeLast()));
  }

  static Stream<Arguments> wrongAboutRequests() {
    return Stream.of(
        plant(
            "a line that is taken beside a bad one",
            Promise.BAD_POSTS_ARE_REFUSED,
            s -> s.violation("x", "alarmed", "r-beside-a-bad-line", "alarm", 1000)),
        plant(
            "a line that is lost beside a wild tag",
            Promise.BAD_POSTS_ARE_REFUSED,
            s -> s.verdicts.remove("alarm")),
        plant(
            "a refusal that is no gap",
            Promise.DROPS_ARE_REPORTED,
            s -> s.verdicts.remove("refusal")),
        plant(
            "a suspect that no destination hears of",
            Promise.WEBHOOKS_ARE_NOTIFIED,
            s -> s.entries.removeIf(Entry.NotifiedOfSuspects.class::isInstance)),
        plant(
            "a knock that an edit loses", Promise.NO_LOST_ALERT, s -> s.verdicts.remove("knock 2")),
        plant(
            "a new wording that makes doubt",
            Promise.NO_NEEDLESS_DOUBT,
            s -> s.doubt("x", "reworded", "", 3000)),
        plant(
            "a wording before its edit",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            s -> s.violation("knock 1", "reworded", "r-k1", "wording 1", 1500)),
        plant(
            "a wording after the next is in force",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            s -> s.entries.add(new Entry.Reworded(2, Story.span(3100, 3200)))),
        plant(
            "wordings that interleave",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            s -> s.violation("knock 4", "reworded", "r-k4", "wording 0", 2600)),
        plant(
            "an old text that does not say so",
            Promise.RULES_CHANGE_AT_ONE_TIME,
            s -> s.mark("old", "old_text", false)),
        plant(
            "a withdrawal of another slice's violation",
            Promise.STABLE_IDS,
            s -> s.mark("lost", "withdraws", "timeout")),
        plant(
            "a withdrawal for a gap that reaches back before its fault",
            Promise.WITHDRAWALS_HAVE_EVIDENCE,
            s -> s.withdrawFor("may have emitted ship", 0, 60_000)),
        plant(
            "one for a gap of another rule's types",
            Promise.WITHDRAWALS_HAVE_EVIDENCE,
            s -> s.withdrawFor("may have emitted quote", 4000, 9000)),
        plant(
            "one for a late event of another key",
            Promise.WITHDRAWALS_HAVE_EVIDENCE,
            s -> s.withdrawFor("was late (ship", 4000, 9000)));
  }

  static Stream<Arguments> wrongProgress() {
    return Stream.of(
        added(
            "cluster time that loses 20 ms",
            Promise.TIME_RUNS_TRUE,
            new Entry.Clocked(Story.span(9000, 9000), Story.span(9491, 9493))),
        added(
            "a stall that status does not explain",
            Promise.STATUS_IS_TRUE,
            new Entry.Lagged(4000, 21_000, false)),
        plant(
            "alerts that wait until a lone fault ends",
            Promise.ALERTS_GO_ON,
            s -> {
              s.seenMs = 27_000;
              s.entries.add(new Entry.Survivable("a cut", 0, 26_000));
            }));
  }

  private static Arguments added(String mistake, Promise promise, Entry entry) {
    return plant(mistake, promise, story -> story.entries.add(entry));
  }

  private static Arguments plant(String mistake, Promise promise, Consumer<Story> plant) {
    return Arguments.of(mistake, promise, plant);
  }
}
