package io.slicewatch.server.api;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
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
    return List.copyOf(bySettingsKey(settings).values());
  }

  static Map<String, Mute> bySettingsKey(Settings settings) {
    Map<String, Mute> mutes = new TreeMap<>();
    settings
        .values()
        .forEach((name, value) -> {
          if (name.startsWith(PREFIX)) {
            mutes.put(name, Call.required(Answer.JSON.readValue(value, Mute.class), name));
          }
        });
    return mutes;
  }

  /** Whether one of a rule's mutes holds for the verdict that a batch is at. */
  public static boolean anyCovers(List<Mute> mutes, VerdictBatch batch) {
    for (Mute mute : mutes) {
      if (mute.covers(batch.timeNs(), () -> batch.verdict().binding())) {
        return true;
      }
    }
    return false;
  }

  boolean holdsAt(long timeNs) {
    return timeNs >= fromNs && timeNs < untilNs;
  }

  private boolean covers(long timeNs, Supplier<Map<String, String>> binding) {
    return holdsAt(timeNs)
        && (key.isEmpty() || binding.get().entrySet().containsAll(key.entrySet()));
  }

  /** The key in the settings for a new mute. Those that release 0.2.0 stored lack the time. */
  String settingsKey() {
    return PREFIX
        + rule
        + "/"
        + UUID.nameUUIDFromBytes(Answer.JSON.writeValueAsBytes(new TreeMap<>(key)))
        + "/"
        + fromNs;
  }
}
