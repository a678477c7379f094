package io.slicewatch.cluster.teams;

import io.slicewatch.cluster.map.Settings;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A team. Each is one of the settings' values, such as {@code rules=50 steps=200000}.
 *
 * @param quotas those that an operator has set
 */
public record TeamSettings(String name, Map<Quota, Long> quotas) {
  private static final String PREFIX = "team/";
  private static final Pattern QUOTA = Pattern.compile("([a-z]+)=([0-9]{1,18})");

  public static String key(String name) {
    return PREFIX + name;
  }

  public static @Nullable TeamSettings find(Settings settings, String name) {
    String value = settings.values().get(key(name));
    return value == null ? null : parse(name, value);
  }

  /** The teams, in order of name. */
  public static List<TeamSettings> allIn(Settings settings) {
    return settings.values().entrySet().stream()
        .filter(value -> value.getKey().startsWith(PREFIX))
        .map(value -> parse(value.getKey().substring(PREFIX.length()), value.getValue()))
        .sorted(Comparator.comparing(TeamSettings::name))
        .toList();
  }

  private static TeamSettings parse(String name, String value) {
    Map<Quota, Long> quotas = new EnumMap<>(Quota.class);
    for (Matcher found = QUOTA.matcher(value); found.find(); ) {
      for (Quota quota : Quota.values()) {
        if (quota.word().equals(found.group(1))) {
          quotas.put(quota, Long.valueOf(found.group(2)));
        }
      }
    }
    return new TeamSettings(name, quotas);
  }

  /** Its value in the settings. */
  public String value() {
    return quotas.entrySet().stream()
        .map(quota -> quota.getKey().word() + "=" + quota.getValue())
        .sorted()
        .collect(Collectors.joining(" "));
  }

  /** The most that it may have, or {@link Quota#UNLIMITED}. */
  public long limit(Quota quota) {
    return quotas.getOrDefault(quota, quota.byDefault);
  }

  public boolean allows(Quota quota, long amount) {
    return limit(quota) == Quota.UNLIMITED || amount <= limit(quota);
  }

  /** Whether shards must report what its rules use. */
  public boolean isMetered() {
    return limit(Quota.INSTANCES) != Quota.UNLIMITED || limit(Quota.STEPS) != Quota.UNLIMITED;
  }

  /** A quota as a message names it. */
  public String describe(Quota quota) {
    return "team " + name + "'s quota of " + quota.word() + ", which is " + limit(quota);
  }
}
