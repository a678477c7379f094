package io.slicewatch.server.api;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpRoute;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the rules in force, and the changes that led to them. */
final class RuleListRoutes {
  /**
   * A rule in force.
   *
   * @param suspended why it is suspended, if it is
   * @param mutes those that last
   * @param partial whether its counts leave out some range of keys
   */
  record ListedRule(
      String name,
      String file,
      boolean shadow,
      @Nullable String suspended,
      List<MuteRoutes.Shown> mutes,
      long instances,
      long stepsPerSecond,
      boolean partial) {}

  /**
   * A change of rules.
   *
   * @param by who asked for it, if that is known
   */
  record ListedChange(
      int change,
      @Nullable String effective,
      @Nullable String by,
      List<String> files,
      String summary) {}

  private final ClusterAccess cluster;

  RuleListRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/rules/list", cluster.whenCurrent(this::list)),
        HttpRoute.read("/v1/rules/history", cluster.whenCurrent(this::history)));
  }

  private Answer list(Call call) {
    TeamScope scope = TeamScope.toRead(call);
    RulesInForce rules = RulesInForce.of(cluster.viewWithRules());
    Survey survey = Survey.take(cluster, _ -> true);
    Map<String, List<MuteRoutes.Shown>> mutes =
        MuteRoutes.lasting(survey.map().settings(), survey.nowNs())
            .collect(Collectors.groupingBy(MuteRoutes.Shown::rule));
    Iterator<Rule> texts = rules.ruleSet().rules().iterator();
    List<ListedRule> listed = new ArrayList<>();
    for (RuleView rule : RuleView.of(survey, rules)) {
      String file = texts.next().place().file();
      if (scope.includes(rule.name())) {
        listed.add(
            new ListedRule(
                rule.name(),
                file,
                rule.shadow(),
                rule.suspended(),
                mutes.getOrDefault(rule.name(), List.of()),
                rule.instances(),
                rule.stepsPerSecond(),
                rule.partial()));
      }
    }
    return Answer.json(Map.of("rules", listed));
  }

  private Answer history(Call call) {
    TeamScope scope = TeamScope.toRead(call);
    long limit = call.number("limit", 100, 10_000);
    ClusterMap map = cluster.map();
    List<ListedChange> listed = new ArrayList<>();
    for (int number = map.inForce().number(); number > 0 && listed.size() < limit; number--) {
      ListedChange change =
          describe(map.changes().get(number - 1), map.changes().get(number), scope);
      if (change != null) {
        listed.add(change);
      }
    }
    return Answer.json(Map.of("changes", listed));
  }

  /** Gives null for another team's change, and for one that only adds lanes or tidies up. */
  private static @Nullable ListedChange describe(Change before, Change change, TeamScope scope) {
    List<String> stopped = suspendedOnlyIn(change, before, scope);
    String effective = AnswerText.time(change.effectiveNs());
    Revision revision = change.revision();
    if (revision != null) {
      List<String> files =
          revision.undos().stream()
              .map(Revision.Undo::file)
              .filter(
                  file -> scope.team().isEmpty() || TeamNames.teamOfFile(file).equals(scope.team()))
              .toList();
      String by = revision.author().name();
      return files.isEmpty()
              && stopped.isEmpty()
              && suspendedOnlyIn(before, change, scope).isEmpty()
          ? null
          : new ListedChange(
              change.number(), effective, by.isEmpty() ? null : by, files, revision.summary());
    } else if (!stopped.isEmpty()) {
      String summary =
          Revision.summaryOf("suspended", stopped)
              + ": "
              + change.suspended().get(stopped.getFirst());
      return new ListedChange(change.number(), effective, "the cluster", List.of(), summary);
    }
    return scope.team().isEmpty() && !RuleEdit.NONE.equals(change.edit())
        ? new ListedChange(
            change.number(), effective, null, List.of(), "made under an earlier release")
        : null;
  }

  private static List<String> suspendedOnlyIn(Change one, Change other, TeamScope scope) {
    return one.suspended().keySet().stream()
        .filter(rule -> scope.includes(rule) && !other.suspended().containsKey(rule))
        .toList();
  }
}
