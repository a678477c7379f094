package io.slicewatch.faultcheck.check;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.TimeSpan;
import io.slicewatch.faultcheck.history.Timestamps;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A verdict as a client reads it.
 *
 * @param key the binding's values in the order of their names, with a space between
 */
record ReceivedVerdict(
    String id,
    boolean violation,
    String rule,
    String key,
    long timeNs,
    String message,
    boolean hasReason,
    String json) {
  /** The verdicts that a history's readers got, by the numbers of their lines. */
  static List<ReceivedVerdict> byLine(List<Entry> history) {
    return History.only(Entry.Line.class, history).stream().map(l -> parse(l.json())).toList();
  }

  private static ReceivedVerdict parse(String line) {
    JsonNode json = JsonMapper.shared().readTree(line);
    JsonNode binding = json.path("binding");
    return new ReceivedVerdict(
        json.path("id").asString(),
        json.path("verdict").asString().equals("violation"),
        json.path("rule").asString(),
        String.join(
            " ",
            binding.propertyNames().stream()
                .sorted()
                .map(p -> binding.path(p).asString())
                .toList()),
        Timestamps.parse(json.path("time").asString()),
        json.path("message").asString(""),
        !json.path("reason").asString("").isEmpty(),
        line);
  }

  boolean sameAs(ReceivedVerdict other) {
    return json.equals(other.json) || tree().equals(other.tree());
  }

  /** Whether it hangs on a gap with this cause. */
  boolean blames(String cause) {
    return tree().path("gaps").findValuesAsString("cause").contains(cause);
  }

  boolean isSuspect() {
    return !violation && tree().path("suspect").asBoolean(false);
  }

  String reason() {
    return tree().path("reason").asString("");
  }

  boolean isOfOldText() {
    return tree().path("old_text").asBoolean(false);
  }

  /** The ID of the violation that it takes back, or nothing. */
  String withdraws() {
    return violation ? "" : tree().path("withdraws").asString("");
  }

  /** Whether it is a failure that a race, and no gap, could have averted. */
  boolean isRace() {
    JsonNode tree = tree();
    return isSuspect()
        && tree.path("reason").asString("").startsWith("race")
        && tree.path("gaps").isEmpty();
  }

  /** The size of the mass loss that it stands for, or 0. */
  long lostEvents() {
    return tree().path("lost_events").asLong(0);
  }

  String gapSource() {
    return tree().path("gaps").path(0).path("source").asString("");
  }

  /** The stretch of the gap that it reports. */
  TimeSpan stretch() {
    return new TimeSpan(
        timeNs, Timestamps.parse(tree().path("gaps").path(0).path("until").asString()));
  }

  private JsonNode tree() {
    return JsonMapper.shared().readTree(json);
  }

  VerdictOracle.Slice slice() {
    return new VerdictOracle.Slice(rule, key);
  }

  @Override
  public String toString() {
    return "%s %s(%s) \"%s\" at %s, id %s %s"
        .formatted(
            violation ? "violation" : "inconclusive",
            rule,
            key,
            message,
            Timestamps.format(timeNs),
            id,
            tree().path("gaps"));
  }
}
