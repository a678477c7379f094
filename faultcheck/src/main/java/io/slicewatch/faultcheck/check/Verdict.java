package io.slicewatch.faultcheck.check;

import io.slicewatch.faultcheck.history.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A verdict as a client reads it.
 *
 * @param key the binding's values in the order of their names, with a space between
 */
record Verdict(String id, boolean violation, String rule, String key, long timeNs, JsonNode json) {
  static Verdict parse(String line) {
    JsonNode json = JsonMapper.shared().readTree(line);
    JsonNode binding = json.path("binding");
    return new Verdict(
        json.path("id").asString(),
        json.path("verdict").asString().equals("violation"),
        json.path("rule").asString(),
        String.join(
            " ",
            binding.propertyNames().stream()
                .sorted()
                .map(p -> binding.path(p).asString())
                .toList()),
        Times.parse(json.path("time").asString()),
        json);
  }

  String message() {
    return json.path("message").asString("");
  }

  Oracle.Slice slice() {
    return new Oracle.Slice(rule, key);
  }

  @Override
  public String toString() {
    return "%s %s(%s) \"%s\" at %s, id %s %s"
        .formatted(
            violation ? "violation" : "inconclusive",
            rule,
            key,
            message(),
            Times.format(timeNs),
            id,
            json.path("gaps"));
  }
}
