package io.slicewatch.server.api;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.server.http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Keeps some of a rule's verdicts from all destinations. They are stored as ever.
 *
 * <p>It goes by a verdict's own time, so a destination that is behind, or whose delivery fails
 * over, is spared the same verdicts as any other. Each is kept, as JSON, among the settings'
 * values.
 *
 * @param key the values that a verdict's binding must have, or none for the whole rule
 * @param by who asked for it, or empty
 */
public record Mute(
    String rule, Map<String, String> key, long fromNs, long untilNs, String by, String reason) {
  private static final String PREFIX = "mute/";

  /** Those that last, and those that have ended lately. */
  public static List<Mute> allIn(Settings settings) {
    return settings.values().entrySet().stream()
        .filter(value -> value.getKey().startsWith(PREFIX))
        .map(value -> Answer.JSON.readValue(value.getValue(), Mute.class))
        .toList();
  }

  /** Whether it holds for a verdict of its rule. */
  public boolean covers(long timeNs, Supplier<Map<String, String>> binding) {
    return timeNs >= fromNs
        && timeNs < untilNs
        && (key.isEmpty() || binding.get().entrySet().containsAll(key.entrySet()));
  }

  /** Its key in the settings, which is the same for each mute of one rule and key. */
  String settingsKey() {
    return PREFIX
        + rule
        + "/"
        + UUID.nameUUIDFromBytes(Answer.JSON.writeValueAsBytes(new TreeMap<>(key)));
  }
}
