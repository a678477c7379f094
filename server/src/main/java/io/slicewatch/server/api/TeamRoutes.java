package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.teams.EventOwners;
import io.slicewatch.cluster.teams.Quota;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, lists and removes teams, and sets their quotas. */
final class TeamRoutes {
  record SetTeam(@Nullable String name, @Nullable Map<String, Long> quotas) {}

  record RemoveTeam(@Nullable String name) {}

  /**
   * A team, with its quotas and its use of each.
   *
   * @param events the event types that it owns
   * @param partial whether its instances and steps leave out some range of keys
   */
  record ListedTeam(
      String name,
      Map<String, Long> quotas,
      Map<String, Long> used,
      List<String> events,
      boolean partial) {}

  private static final long MOST_OF_A_QUOTA = 1_000_000_000_000_000L;

  private final ClusterAccess cluster;

  TeamRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/teams", cluster.whenCurrent(_ -> list())),
        HttpRoute.admin("/v1/teams/set", call -> set(call.json(SetTeam.class))),
        HttpRoute.admin("/v1/teams/remove", call -> remove(call.json(RemoveTeam.class))));
  }

  /** Warns of each team that is near a quota at which its rules are suspended. */
  static List<String> warnings(ClusterMap map, List<RuleView> rules) {
    List<String> warnings = new ArrayList<>();
    Map<String, List<RuleView>> rulesByTeam = byTeam(rules);
    for (TeamSettings team : TeamSettings.allIn(map.settings())) {
      for (Quota quota : List.of(Quota.INSTANCES, Quota.STEPS)) {
        long used = used(team.name(), quota, map, rulesByTeam);
        if (!team.allows(quota, used + used / 4)) {
          warnings.add(
              "over 80% of "
                  + team.describe(quota)
                  + ", is in use. Beyond it rules are suspended; see 'slicewatch teams list'");
        }
      }
    }
    return warnings;
  }

  private Answer list() {
    RulesInForce rules = RulesInForce.of(cluster.viewWithRules());
    Survey survey = Survey.take(cluster, _ -> true);
    ClusterMap map = survey.map();
    Map<String, List<RuleView>> rulesByTeam = byTeam(RuleView.of(survey, rules));
    Map<String, List<String>> typesByTeam = new HashMap<>();
    EventOwners.declaringFiles(map.inForce().ruleFiles())
        .forEach((type, file) ->
            typesByTeam
                .computeIfAbsent(TeamNames.teamOfFile(file), _ -> new ArrayList<>())
                .add(type));
    List<ListedTeam> listed = new ArrayList<>();
    for (TeamSettings team : TeamSettings.allIn(map.settings())) {
      Map<String, Long> quotas = new LinkedHashMap<>();
      Map<String, Long> used = new LinkedHashMap<>();
      for (Quota quota : Quota.values()) {
        quotas.put(quota.word(), team.limit(quota));
        used.put(quota.word(), used(team.name(), quota, map, rulesByTeam));
      }
      boolean partial =
          rulesByTeam.getOrDefault(team.name(), List.of()).stream().anyMatch(RuleView::partial);
      listed.add(
          new ListedTeam(
              team.name(),
              quotas,
              used,
              typesByTeam.getOrDefault(team.name(), List.of()),
              partial));
    }
    return Answer.json(Map.of("teams", listed));
  }

  private static Map<String, List<RuleView>> byTeam(List<RuleView> rules) {
    return rules.stream().collect(Collectors.groupingBy(rule -> TeamNames.teamOf(rule.name())));
  }

  private static long used(
      String team, Quota quota, ClusterMap map, Map<String, List<RuleView>> rulesByTeam) {
    List<RuleView> rules = rulesByTeam.getOrDefault(team, List.of());
    return switch (quota) {
      case RULES -> rules.size();
      case TEXT -> Change.chars(TeamNames.filesOf(team, map.changes().getLast().ruleFiles()));
      case DESTINATIONS ->
          map.settings().values().keySet().stream()
              .filter(
                  key -> key.startsWith(DeliveryProgress.KEY_PREFIX + TeamNames.fullName(team, "")))
              .count();
      case INSTANCES -> StatusReport.sum(rules, rule -> rule.instances() + rule.rememberedKeys());
      case STEPS -> StatusReport.sum(rules, RuleView::stepsPerSecond);
    };
  }

  /** Quotas that are not given stay as they were. */
  private Answer set(SetTeam set) {
    String name = Call.required(set.name(), "name");
    if (!TeamNames.isTeam(name)) {
      throw HttpFailure.badRequest(TeamNames.FORM);
    }
    boolean isNew = TeamSettings.find(cluster.newestMap().settings(), name) == null;
    Map<Quota, Long> given = new HashMap<>();
    Objects.requireNonNullElse(set.quotas(), Map.<String, Long>of())
        .forEach((word, limit) -> {
          if (Call.required(limit, word) < 0 || limit > MOST_OF_A_QUOTA) {
            throw HttpFailure.badRequest(
                "a quota is a whole number up to 10^15, or 0 for no limit");
          }
          given.put(quotaNamed(word), limit);
        });
    cluster.changeValue(map -> {
      TeamSettings old = TeamSettings.find(map.settings(), name);
      Map<Quota, Long> quotas = new HashMap<>(old == null ? Map.of() : old.quotas());
      quotas.putAll(given);
      return OperatorRequest.SetValue.of(
          TeamSettings.key(name), new TeamSettings(name, quotas).value());
    });
    return Answer.json(Map.of("message", (isNew ? "Added" : "Updated") + " team " + name + "."));
  }

  private static Quota quotaNamed(String word) {
    List<String> words = Stream.of(Quota.values()).map(Quota::word).toList();
    if (!words.contains(word)) {
      throw HttpFailure.badRequest("there is no quota '" + word + "'. The quotas are " + words);
    }
    return Quota.values()[words.indexOf(word)];
  }

  private Answer remove(RemoveTeam remove) {
    String name = Call.required(remove.name(), "name");
    cluster.changeValue(map -> removal(name, map));
    return Answer.json(
        Map.of(
            "message", "Removed team " + name + ". Its tokens can read until they are revoked."));
  }

  private static OperatorRequest.SetValue removal(String name, ClusterMap map) {
    if (TeamSettings.find(map.settings(), name) == null) {
      throw HttpFailure.badRequest("the cluster has no team " + name);
    } else if (used(name, Quota.TEXT, map, Map.of()) + used(name, Quota.DESTINATIONS, map, Map.of())
        > 0) {
      throw HttpFailure.badRequest(
          "remove the rule files and the destinations of team " + name + " first");
    }
    return OperatorRequest.SetValue.of(TeamSettings.key(name), null);
  }
}
