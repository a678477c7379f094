package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.Span;
import io.slicewatch.faultcheck.history.Times;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/** Plants one mistake at a time in a right history, and requires the checker to name it. */
class CheckerTest {
  /** A right history, in which times are milliseconds and verdicts are named by their IDs. */
  static final class Story {
    final List<Entry> entries = new ArrayList<>();
    final Map<String, String> verdicts = new LinkedHashMap<>();
    Consumer<List<String>> follower = _ -> {};
    Consumer<List<String>> lister = _ -> {};

    Story() {
      entries.add(new Entry.Began(History.VERSION, "r", 0, 0));
      sent("probe", "", "r-c", 7, 100);
      violation("count", "counts", "r-c", "counted 7", 100);
      sent("probe", "", "r-relay", 3, 100);
      violation("relay", "counts", "r-relay", "counted 3", 100);
      sent("audit", "", "r-killed", 100, 100);
      violation("audit", "counts_restarts", "r-killed", "counted 100", 100);
      sent("hold", "r-a", "r-open", 0, 1000);
      sent("hold", "r-a", "r-just", 0, 1100);
      sent("close", "r-a", "", 0, 2000);
      sent("capture", "", "r-just", 0, 3000);
      violation("closed", "ends_with_account", "r-a r-open", "open after the close", 3000);
      violation("timeout", "settled", "r-open", "not captured", 6000);
      sent("hold", "r-b", "r-both", 0, 1000);
      sent("capture", "", "r-both", 0, 6000);
      sent("release", "", "r-both", 0, 6001);
      violation("both", "settled", "r-both", "released after capture", 6001);
      sent("hold", "r-b", "r-lost", 0, 4000);
      entries.add(new Entry.Sent("capture", "", "r-lost", 0, Span.at(4200 * MILLISECOND), true));
      doubt("lost", "settled", "r-lost", 4200);
      doubt("lost too", "ends_with_account", "r-b r-lost", 4200);
      doubt("gap", "settled", "", 4000);
      doubt("gap too", "ends_with_account", "", 4000);
      sent("ask", "", "r-q", 0, 1000);
      sent("answer", "", "r-q", 0, 2000);
      entries.add(new Entry.Stalled(0, 3000 * MILLISECOND, false));
      sent("lock", "", "r-old", 0, 1000);
      entries.add(new Entry.RulesEdited(1500 * MILLISECOND, 400));
      sent("lock", "", "r-new", 0, 2000);
      sent("enter", "", "r-old", 0, 3000);
      sent("enter", "", "r-new", 0, 3000);
      violation("old", "edited", "r-old", "edition 1", 3000);
      violation("new", "edited", "r-new", "edition 2", 3000);
      entries.add(new Entry.Fault("pause", 7000, 9000, true));
      entries.add(new Entry.Acknowledged("r-s", 7500, 9800));
      entries.add(new Entry.Posted(0, 10, 5, true, 200, false, "{\"repeated\":5}"));
      entries.add(new Entry.Posted(0, 10, 5, false, 503, true, ""));
      entries.add(new Entry.LogEnd("a", 10, 4, 4));
      entries.add(new Entry.Closed("r-s", 50, 50, 0, "ACCEPTED"));
      entries.add(new Entry.Ended(10_000));
    }

    void sent(String type, String account, String key, long n, long timeMs) {
      entries.add(new Entry.Sent(type, account, key, n, Span.at(timeMs * MILLISECOND), false));
    }

    void violation(String id, String rule, String key, String message, long timeMs) {
      verdicts.put(id, json(id, "violation", rule, key, message, timeMs));
    }

    void doubt(String id, String rule, String key, long timeMs) {
      verdicts.put(id, json(id, "inconclusive", rule, key, "", timeMs));
    }

    List<Entry> history() {
      List<Entry> history = new ArrayList<>(entries);
      List<String> seen = new ArrayList<>(verdicts.values());
      follower.accept(seen);
      seen.forEach(line -> history.add(new Entry.Seen("f", 9900, 9900 * MILLISECOND, line)));
      List<String> listed = new ArrayList<>(verdicts.values());
      lister.accept(listed);
      history.add(new Entry.Listed("a", listed));
      return history;
    }

    private static String json(
        String id, String kind, String rule, String key, String message, long timeMs) {
      Map<String, String> binding = new LinkedHashMap<>();
      for (String value : key.isEmpty() ? new String[0] : key.split(" ", -1)) {
        binding.put("p" + binding.size(), value);
      }
      String time = Times.format(timeMs * MILLISECOND);
      return JsonMapper.shared()
          .writeValueAsString(
              Map.of(
                  "id", id, "verdict", kind, "rule", rule, "binding", binding, "message", message,
                  "time", time, "reason", "a gap"));
    }
  }

  @Test
  void aRightHistoryTestsAndKeepsEveryPromiseAlsoFromAFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("history.jsonl");
    try (History written = new History(file)) {
      new Story().history().forEach(written::add);
    }
    Findings findings = Checker.check(History.read(file));
    assertThat(findings.broken()).as(findings::toString).isEmpty();
    assertThat(findings.tested()).containsExactlyInAnyOrder(Promise.values());
  }

  @Test
  void aCaptureTooCloseToCallMayCountEitherWay() {
    Story story = new Story();
    story.sent("hold", "r-c", "r-close", 0, 1000);
    Span around = new Span(6000 * MILLISECOND - 1, 6000 * MILLISECOND + 1);
    story.entries.add(new Entry.Sent("capture", "", "r-close", 0, around, false));
    assertThat(Checker.check(story.history()).broken()).isEmpty();
    story.violation("close", "settled", "r-close", "not captured", 6000);
    assertThat(Checker.check(story.history()).broken()).isEmpty();
  }

  @Test
  void waitsCountAgainstTheFaultThatCaughtThem() {
    assertThat(Timings.report(new Story().history()).lines())
        .anySatisfy(line -> assertThat(line).contains("2300 ms", "9800 ms", "pause"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource({"wrongVerdicts", "wrongReads", "wrongAnswers"})
  void aPlantedMistakeBreaksItsPromise(String mistake, Promise promise, Consumer<Story> plant) {
    Story story = new Story();
    plant.accept(story);
    assertThat(Checker.check(story.history()).broken()).as(mistake).contains(promise);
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
            "a verdict listed twice",
            Promise.SAME_LOG_EVERYWHERE,
            s -> s.lister = lines -> lines.add(lines.getFirst())),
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
        added("a cluster that stays down", Promise.RECOVERS_UNAIDED, new Entry.Stuck("waits")),
        plant("a history with no end", Promise.RECOVERS_UNAIDED, s -> s.entries.removeLast()));
  }

  private static Arguments added(String mistake, Promise promise, Entry entry) {
    return plant(mistake, promise, story -> story.entries.add(entry));
  }

  private static Arguments plant(String mistake, Promise promise, Consumer<Story> plant) {
    return Arguments.of(mistake, promise, plant);
  }
}
