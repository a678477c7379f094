package io.slicewatch.cluster.map;

import io.slicewatch.rules.program.FormerDeclarations;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * What holds for the whole cluster.
 *
 * @param clusterId random, and fixed at the founding. It also seeds the hashes behind positions
 * @param sourceWaitNs how long a lane waits for a silent source
 * @param verdictRetentionNs how long verdicts are kept
 * @param values small texts that every node must agree on, such as where alerts are sent
 */
public record Settings(
    long clusterId, long sourceWaitNs, long verdictRetentionNs, Map<String, String> values) {

  /** Among the values: a name for the backup from which this cluster was restored. */
  public static final String RESTORED_FROM = "restored-from";

  /** Among the values: that backup's {@link FormerDeclarations}, as JSON. It never changes. */
  public static final String FORMER_DECLARATIONS = "restored-declarations";

  /** Among the values: the founder stated that no event came before this cluster. */
  public static final String NO_PAST = "no-past";

  /** Among the values: another {@link #crowd}, so that few sources make one, as in a rehearsal. */
  public static final String CROWD = "lane.crowd";

  public static Settings defaults(long clusterId) {
    return new Settings(
        clusterId, Duration.ofSeconds(30).toNanos(), Duration.ofDays(30).toNanos(), Map.of());
  }

  /**
   * With this many sources their frames are most of a lane's cost, so it asks for fewer. A large
   * cluster has many small lanes, whose nodes have packets enough from its shards.
   */
  public int crowd(boolean isLarge) {
    String value = values.getOrDefault(CROWD, "");
    return value.matches("\\d{1,6}") ? Integer.parseInt(value) : isLarge ? 25 : 200;
  }

  /** One of the values as a number. One that is missing or is no number stops no node. */
  public long number(String key, long otherwise) {
    try {
      String value = values.get(key);
      return value == null ? otherwise : Long.parseLong(value);
    } catch (NumberFormatException _) {
      return otherwise;
    }
  }

  /** What was declared before this cluster was restored. It is set before any rules are. */
  public FormerDeclarations formerDeclarations() {
    String json = values.get(FORMER_DECLARATIONS);
    return json == null
        ? FormerDeclarations.NONE
        : JsonMapper.shared().readValue(json, FormerDeclarations.class);
  }

  public Settings withFormerDeclarations(FormerDeclarations former) {
    Map<String, String> all = new TreeMap<>(values);
    all.remove(FORMER_DECLARATIONS);
    if (!former.equals(FormerDeclarations.NONE)) {
      all.put(FORMER_DECLARATIONS, JsonMapper.shared().writeValueAsString(former));
    }
    return withValues(all);
  }

  /** The size of the values that operators can change, with their keys. */
  public long valueChars() {
    return values.entrySet().stream()
        .filter(each -> !each.getKey().equals(FORMER_DECLARATIONS))
        .mapToLong(each -> each.getKey().length() + each.getValue().length())
        .sum();
  }

  public Settings withValues(Map<String, String> newValues) {
    Map<String, String> sorted = Collections.unmodifiableMap(new TreeMap<>(newValues));
    return new Settings(clusterId, sourceWaitNs, verdictRetentionNs, sorted);
  }
}
