package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.Question;
import io.slicewatch.faultcheck.history.TimeSpan;
import io.slicewatch.faultcheck.history.Timestamps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A right history, in which times are milliseconds and verdicts are named by their IDs. */
final class Story {
  final List<Entry> entries = new ArrayList<>();
  final Map<String, String> verdicts = new LinkedHashMap<>();
  Consumer<List<String>> follower = _ -> {};
  String followerName = "f";
  long seenMs = 9900;
  Consumer<List<String>> lister = _ -> {};

  Story() {
    entries.add(new Entry.Began(History.VERSION, "r", 0, 0, false));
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
    entries.add(new Entry.Sent("capture", "", "r-lost", 0, TimeSpan.at(4200 * MILLISECOND), true));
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
    mark("old", "old_text", true);
    violation("new", "edited", "r-new", "edition 2", 3000);
    entries.add(new Entry.Notified(List.of("audit")));
    tellOfGaps();
    tellOfRaces();
    tellOfRequests();
    tellOfProgress();
    entries.add(new Entry.Digests("a", 10, 0));
    entries.add(new Entry.Fault("pause", 7000, 9000, true));
    entries.add(new Entry.Acknowledged("r-s", 7500, 9800));
    entries.add(new Entry.Posted(0, 10, 5, true, 200, false, "{\"repeated\":5}"));
    entries.add(new Entry.Posted(0, 10, 5, false, 503, true, ""));
    entries.add(new Entry.LogEnd("a", 10, 4, 4));
    entries.add(new Entry.Closed("r-s", 50, 50, 0, "ACCEPTED"));
    entries.add(new Entry.Ended(10_000));
  }

  private void tellOfGaps() {
    sent("badge", "", "r-across", 0, 1000);
    entries.add(new Entry.RuleRevised(1500 * MILLISECOND));
    sent("pass", "", "r-across", 0, 2000);
    sent("pass", "", "r-bare", 0, 5000);
    doubt("past", "badged", "", 1500, "past");
    doubt("across", "badged", "r-across", 2000);
    violation("bare", "badged", "r-bare", "no badge in revision 2", 5000);

    posted("quote", "r-delayed", 1000, 8000);
    sent("order", "", "r-delayed", 0, 3500);
    posted("ship", "r-delayed", 4000, 8000);
    doubt("delay", "shipped", "", 1000, "delayed");
    doubt("quote", "quoted", "r-delayed", 3500);
    doubt("ship", "shipped", "r-delayed", 6500);
    posted("quote", "r-unshipped", 0, 0);
    sent("order", "", "r-unshipped", 0, 2500);
    violation("unshipped", "shipped", "r-unshipped", "not shipped", 5500);
    posted("quote", "r-withdrawn", 0, 0);
    sent("order", "", "r-withdrawn", 0, 2500);
    violation("withdrawn", "shipped", "r-withdrawn", "not shipped", 5500);
    doubt("withdrawal", "shipped", "r-withdrawn", 5500);
    mark("withdrawal", "withdraws", "withdrawn");
    withdrawFor("may have emitted quote or ship", 4000, 60_000);

    sent("lend", "", "r-retired", 0, 1000);
    entries.add(new Entry.Vanished(span(1500, 3000), false));
    doubt("silence", "repaid", "", 1500);
    doubt("retired", "repaid", "r-retired", 2000);
    sent("lend", "", "r-dismissed", 0, 5000);
    entries.add(new Entry.Vanished(span(5500, 7000), true));
    doubt("silence too", "repaid", "", 5500);
    doubt("held back", "repaid", "r-dismissed", 6000);
    violation("dismissed", "repaid", "r-dismissed", "not repaid", 6000);

    sent("dispatch", "", "r-dropped", 0, 2100);
    entries.add(new Entry.Sent("deliver", "", "r-dropped", 0, span(2200, 2200), true));
    entries.add(new Entry.Overflowed(span(2200, 2300)));
    doubt("overflow", "delivered", "", 2000);
    doubt("dropped", "delivered", "r-dropped", 3100);
    sent("dispatch", "", "r-undelivered", 0, 2400);
    violation("undelivered", "delivered", "r-undelivered", "not delivered", 3400);
  }

  private void tellOfRaces() {
    sent("give", "", "r-swapped", 1, 1005);
    sent("take", "", "r-swapped", 2, 1000);
    race("swapped", "handed", "r-swapped", "taken before it was given", 1000);
    race("swapped too", "handed", "r-swapped", "not taken", 6005);
    sent("give", "", "r-kept", 1, 1000);
    violation("kept", "handed", "r-kept", "not taken", 6000);

    hold("r-racing", "other", 1990);
    hold("r-own", "closer", 1995);
    hold("r-tagged", "other", 1999);
    entries.add(
        new Entry.Sent(
            "close", "r-d", "", 0, span(2000, 2000), false, "closer", 1999 * MILLISECOND));
    race("racing", "ends_with_account", "r-d r-racing", "open after the close", 3000);
    violation("own", "ends_with_account", "r-d r-own", "open after the close", 3000);
    violation("tagged", "ends_with_account", "r-d r-tagged", "open after the close", 3000);
  }

  private void tellOfRequests() {
    entries.add(new Entry.Asked(Question.A_BAD_LINE, "400 2"));
    entries.add(new Entry.Asked(Question.A_NODE_OUTLIVES_A_FAILED_SYNC, "false"));
    entries.add(new Entry.Asked(Question.A_READ_TOKEN, "200 403"));
    sent("alarm", "", "r-beside-a-bad-line", 0, 1000);
    sent("alarm", "", "r-taken", 1, 2000);
    sent("alarm", "", "r-wild", 0, 2000);
    sent("alarm", "", "r-unanswered", -1, 3000);
    violation("alarm", "alarmed", "r-taken", "alarm", 2000);
    doubt("refusal", "alarmed", "", 2000);
    doubt("wild", "alarmed", "r-wild", 2000);
    mark("wild", "suspect", true);
    entries.add(new Entry.Notified(List.of("alarm")));
    entries.add(new Entry.NotifiedOfSuspects(List.of("wild")));

    entries.add(new Entry.Reworded(1, span(2000, 3000)));
    for (int second : List.of(1, 2, 3)) {
      sent("knock", "", "r-k" + second, 0, second * 1000L + 500);
      violation(
          "knock " + second,
          "reworded",
          "r-k" + second,
          "wording " + second / 2,
          second * 1000L + 500);
    }
    sent("knock", "", "r-k4", 0, 2600);
    violation("knock 4", "reworded", "r-k4", "wording 1", 2600);
  }

  private void tellOfProgress() {
    entries.add(new Entry.Clocked(span(0, 0), span(500, 502)));
    entries.add(new Entry.Clocked(span(8000, 8000), span(8511, 8513)));
    entries.add(new Entry.Lagged(1000, 40_000, true));
    entries.add(new Entry.Lagged(2000, 41_000, false));
    entries.add(new Entry.Lagged(3000, 100, false));
    entries.add(new Entry.Survivable("a cut", -20_000, 10_000));
  }

  /** Says what the cluster has learned, which made it withdraw its one violation. */
  void withdrawFor(String what, long fromMs, long untilMs) {
    String from = Timestamps.format(fromMs * MILLISECOND);
    String until = Timestamps.format(untilMs * MILLISECOND);
    mark("withdrawal", "reason", "a source %s between %s and %s.".formatted(what, from, until));
  }

  /** Adds a member to a verdict. */
  void mark(String id, String member, Object value) {
    ObjectNode json = (ObjectNode) JsonMapper.shared().readTree(verdicts.get(id));
    verdicts.put(id, json.putPOJO(member, value).toString());
  }

  private void hold(String key, String source, long timeMs) {
    entries.add(new Entry.Sent("hold", "r-d", key, 0, span(timeMs, timeMs), false, source, 0));
    sent("capture", "", key, 0, 4000);
  }

  private void posted(String type, String key, long happenedMs, long arrivedMs) {
    sent(type, "", key, 0, happenedMs);
    entries.add(new Entry.Arrived(type, key, span(arrivedMs, arrivedMs)));
  }

  static TimeSpan span(long fromMs, long untilMs) {
    return new TimeSpan(fromMs * MILLISECOND, untilMs * MILLISECOND);
  }

  void sent(String type, String account, String key, long n, long timeMs) {
    entries.add(new Entry.Sent(type, account, key, n, TimeSpan.at(timeMs * MILLISECOND), false));
  }

  void violation(String id, String rule, String key, String message, long timeMs) {
    verdicts.put(id, json(id, "violation", rule, key, message, timeMs, ""));
  }

  void massLoss(String rule, long size, long fromMs, long untilMs) {
    ObjectNode json =
        (ObjectNode)
            JsonMapper.shared()
                .readTree(json("mass " + rule, "inconclusive", rule, "", "", fromMs, "late"));
    json.put("lost_events", size);
    ((ObjectNode) json.path("gaps").path(0))
        .put("source", "r-cramped")
        .put("until", Timestamps.format(untilMs * MILLISECOND));
    verdicts.put("mass " + rule, json.toString());
  }

  void race(String id, String rule, String key, String message, long timeMs) {
    ObjectNode json =
        (ObjectNode)
            JsonMapper.shared().readTree(json(id, "inconclusive", rule, key, message, timeMs, ""));
    json.put("suspect", true).put("reason", "race: too close to order").remove("gaps");
    verdicts.put(id, json.toString());
  }

  void suspectOfOverflow(String id, String rule, String key, String message, long timeMs) {
    verdicts.put(id, json(id, "inconclusive", rule, key, message, timeMs, "overflow"));
    mark(id, "suspect", true);
  }

  void doubt(String id, String rule, String key, long timeMs) {
    doubt(id, rule, key, timeMs, "silent");
  }

  void doubt(String id, String rule, String key, long timeMs, String cause) {
    verdicts.put(id, json(id, "inconclusive", rule, key, "", timeMs, cause));
  }

  List<Entry> history() {
    List<Entry> history = new ArrayList<>(entries);
    List<String> seen = new ArrayList<>(verdicts.values());
    follower.accept(seen);
    List<String> listed = new ArrayList<>(verdicts.values());
    lister.accept(listed);
    List<String> lines = Stream.concat(seen.stream(), listed.stream()).distinct().toList();
    lines.forEach(json -> history.add(new Entry.Line(lines.indexOf(json), json)));
    seen.forEach(json ->
        history.add(
            new Entry.Seen(followerName, seenMs, seenMs * MILLISECOND, lines.indexOf(json))));
    history.add(new Entry.Listed("a", listed.stream().map(lines::indexOf).toList()));
    return history;
  }

  private static String json(
      String id, String kind, String rule, String key, String message, long timeMs, String cause) {
    Map<String, String> binding = new LinkedHashMap<>();
    for (String value : key.isEmpty() ? new String[0] : key.split(" ", -1)) {
      binding.put("p" + binding.size(), value);
    }
    String time = Timestamps.format(timeMs * MILLISECOND);
    return JsonMapper.shared()
        .writeValueAsString(
            Map.of(
                "id",
                id,
                "verdict",
                kind,
                "rule",
                rule,
                "binding",
                binding,
                "message",
                message,
                "time",
                time,
                "reason",
                "a gap",
                "gaps",
                List.of(Map.of("cause", cause))));
  }
}
