package io.slicewatch.server.delivery;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.api.DeliveryProgress;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where some notifications go. Each is kept, as JSON, among the values of the cluster's settings.
 *
 * @param name with a team's name in it, the destination hears only of that team's rules
 * @param urls one, or one for each replica of an Alertmanager
 * @param owners the rules' owners that it takes, or none for all
 * @param severities likewise
 * @param secret signs a webhook's requests, or is PagerDuty's integration key
 * @param authorization the value of that header, if the receiver needs one
 * @param from the cursor of the first verdict that it gets
 * @param violationsOnly whether it has opted out of suspects and mass loss
 * @param revision how often it has been replaced
 * @param confined true if a team has chosen its URLs, which then may not reach {@link
 *     LocalAddresses}
 * @param endings true if it has asked for resolutions and acknowledgements, and otherwise null
 */
public record Destination(
    String name,
    Kind kind,
    Topic topic,
    List<URI> urls,
    List<String> owners,
    List<String> severities,
    @Nullable String secret,
    @Nullable String authorization,
    long from,
    boolean violationsOnly,
    int revision,
    @Nullable Boolean confined,
    @Nullable Boolean endings) {
  private static final String PREFIX = DeliveryProgress.KEY_PREFIX;

  /** What is at the other end. */
  public enum Kind {
    @JsonProperty("webhook")
    WEBHOOK,
    @JsonProperty("alertmanager")
    ALERTMANAGER,
    @JsonProperty("slack")
    SLACK,
    @JsonProperty("pagerduty")
    PAGERDUTY;

    void requireLevel(int level) {
      if ((this == SLACK || this == PAGERDUTY) && level < Release.FOURTH_LEVEL) {
        throw HttpFailure.badRequest(
            "a destination for Slack or PagerDuty " + Release.NEEDS_FOURTH_LEVEL);
      }
    }

    boolean needsSecret() {
      return this == WEBHOOK || this == PAGERDUTY;
    }
  }

  /** What it is told about. */
  public enum Topic {
    @JsonProperty("violations")
    VIOLATIONS,
    @JsonProperty("inconclusive")
    INCONCLUSIVE,
    @JsonProperty("troubles")
    TROUBLES
  }

  /** The key of a destination in the settings, and of its progress in the verdict log. */
  public static String key(String name) {
    return PREFIX + name;
  }

  public static List<Destination> allIn(Settings settings) {
    return settings.values().entrySet().stream()
        .filter(value -> value.getKey().startsWith(PREFIX))
        .map(value -> parse(value.getValue()))
        .sorted(Comparator.comparing(Destination::name))
        .toList();
  }

  /** The settings' values for the topic of troubles, by their keys. */
  public static Map<String, String> forTroubles(Settings settings) {
    return allIn(settings).stream()
        .filter(destination -> destination.topic == Topic.TROUBLES)
        .collect(Collectors.toMap(one -> key(one.name), Answer.JSON::writeValueAsString));
  }

  /** The same settings for a cluster whose verdict log is new, so that cursors start again. */
  public static Settings withCursorsReset(Settings settings) {
    Map<String, String> values = new TreeMap<>(settings.values());
    for (Destination one : allIn(settings)) {
      Destination reset =
          new Destination(
              one.name,
              one.kind,
              one.topic,
              one.urls,
              one.owners,
              one.severities,
              one.secret,
              one.authorization,
              0,
              one.violationsOnly,
              one.revision,
              one.confined,
              one.endings);
      values.put(key(one.name), Answer.JSON.writeValueAsString(reset));
    }
    return settings.withValues(values);
  }

  /** Refuses settings that have a destination to which no node could deliver. */
  public static void requireWhole(Settings settings, int level) {
    settings
        .values()
        .forEach((key, value) -> {
          if (key.startsWith(PREFIX)) {
            Destination one = Call.required(parse(value), key);
            if (Stream.of(one.kind, one.topic, one.urls, one.owners, one.severities)
                    .anyMatch(Objects::isNull)
                || !key.equals(key(one.name))
                || one.urls.isEmpty()
                || (one.kind.needsSecret() && one.secret == null)) {
              throw HttpFailure.badRequest(key + " is damaged");
            }
            one.kind.requireLevel(level);
            one.urls.forEach(url -> DestinationRoutes.parse(String.valueOf(url)));
          }
        });
  }

  static Destination parse(String stored) {
    return Answer.JSON.readValue(stored, Destination.class);
  }

  boolean isConfined() {
    return Boolean.TRUE.equals(confined);
  }

  boolean wantsEndings() {
    return Boolean.TRUE.equals(endings);
  }

  /** The subject that it was added for. */
  Subject subject() {
    return topic == Topic.INCONCLUSIVE ? Subject.INCONCLUSIVE : Subject.VIOLATIONS;
  }

  boolean takes(String rule, String owner, String severity) {
    String team = TeamNames.teamOf(name);
    return (team.isEmpty() || team.equals(TeamNames.teamOf(rule)))
        && (owners.isEmpty() || owners.contains(owner))
        && (severities.isEmpty() || severities.contains(severity));
  }

  /** Under which subject it hears of a verdict, or null if it does not. */
  @Nullable Subject subjectOf(Verdict verdict) {
    Verdict.Rule rule = verdict.rule();
    if (rule.shadow() || !takes(rule.name(), rule.owner(), rule.severity())) {
      return null;
    } else if (verdict.isEnding()) {
      return wantsEndings() ? Subject.ENDINGS : null;
    } else if (topic == Topic.INCONCLUSIVE) {
      return verdict.isViolation() ? null : Subject.INCONCLUSIVE;
    } else if (verdict.isViolation()) {
      return Subject.VIOLATIONS;
    } else if (verdict.withdraws() != null) {
      return Subject.WITHDRAWALS;
    } else if (violationsOnly) {
      return null;
    } else if (verdict.lostEvents() > 0) {
      return Subject.MASS_LOSS;
    }
    return verdict.suspect() ? Subject.SUSPECTS : null;
  }

  /** Reads how far its delivery has got. */
  DeliveryProgress progress(VerdictLog log) {
    DeliveryProgress found = DeliveryProgress.fromBytes(log.get(key(name)));
    return new DeliveryProgress(
        Math.max(found.cursor(), from),
        found.told(),
        found.problem(),
        found.undelivered(),
        found.revision());
  }

  /** A URL without its path and query, which may be secret. */
  public static String shown(URI url) {
    return url.getScheme() + "://" + url.getAuthority();
  }

  /** Only the name, so that no secret can reach a log. */
  @Override
  public String toString() {
    return name;
  }
}
