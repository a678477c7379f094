package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.FileHistory;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.Role;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and changes the cluster's rules. */
final class RuleRoutes {
  record Apply(
      @Nullable Map<String, String> files,
      @Nullable List<String> remove,
      // As `rules apply --prune`: off because it removes other teams' rules. Set it to make the
      // cluster's files exactly these. See journal/switches.md.
      boolean prune,
      // As `rules apply --fresh`: it makes new rules exact at once, and is off because it risks
      // false violations. Set it when no earlier event matters. See journal/switches.md.
      boolean fresh,
      boolean dryRun,
      @Nullable Integer ifChange,
      @Nullable Integer rollbackTo) {}

  record Outcome(String rule, String action, boolean pastIsGap) {}

  record Applied(
      int change,
      @Nullable String effective,
      boolean dryRun,
      List<Outcome> rules,
      List<String> removedFiles,
      List<String> sourceNotes,
      List<String> warnings) {}

  record Names(@Nullable List<String> rules) {}

  /** {@code team} is the one that the request was about, if any. */
  record Rules(int change, Map<String, String> files, @Nullable String team) {}

  private final ClusterAccess cluster;

  RuleRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        // A sender of events must be able to start without the controller.
        HttpRoute.read(
            "/v1/rules",
            call ->
                "true".equals(call.parameter("unconfirmed"))
                    ? files(call)
                    : cluster.whenCurrent(this::files).handle(call)),
        HttpRoute.team("/v1/rules/suspend", call -> suspend(call, false)),
        HttpRoute.team("/v1/rules/resume", call -> suspend(call, true)),
        new HttpRoute("PUT", "/v1/rules", Role.TEAM, 2 * RuleFile.MAX_BYTES, this::apply));
  }

  /** The files in force are those of all teams, since one team's use another's events. */
  private Answer files(Call call) {
    String team = TeamScope.toRead(call).team();
    Change inForce = cluster.map().inForce();
    int number = (int) call.number("change", inForce.number(), Integer.MAX_VALUE);
    Map<String, String> files =
        call.parameter("change") == null ? inForce.ruleFiles() : filesAt(team, number);
    return Answer.json(new Rules(number, new TreeMap<>(files), team.isEmpty() ? null : team));
  }

  private Map<String, String> filesAt(String team, int number) {
    ClusterMap map =
        number <= cluster.map().inForce().number() ? cluster.map() : cluster.newestMap();
    if (number < 0 || number > map.inForce().number()) {
      throw HttpFailure.badRequest(
          "there is no change " + number + "; see 'slicewatch rules history'");
    }
    Map<String, String> files = FileHistory.filesAt(map, team, number);
    if (files == null) {
      throw new HttpFailure(410, "the files of change " + number + " are no longer kept");
    }
    return files;
  }

  private Answer suspend(Call call, boolean resume) {
    TeamScope scope = TeamScope.toChange(call, cluster);
    List<String> names =
        Call.required(call.json(Names.class).rules(), "rules").stream()
            .map(name -> scope.own(Call.required(name, "rules")))
            .toList();
    // A node whose map is behind might not know of a rule that has just been applied.
    cluster.control(new OperatorRequest.CatchUp(), OperatorReply.Done.class);
    RuleSet rules = RulesInForce.ruleSetOf(cluster.view());
    if (names.isEmpty()) {
      throw HttpFailure.badRequest("rules must name at least one rule");
    }
    for (String name : names) {
      if (rules.rule(name).isEmpty()) {
        throw HttpFailure.badRequest("the cluster has no rule named " + name);
      }
    }
    // An operator who names a team is an operator all the same.
    AccessToken token = call.token();
    Author author = token == null ? scope.author() : new Author(token.team(), token.holder());
    return Answer.json(
        cluster.control(
            new OperatorRequest.SuspendRules(names, resume, author), OperatorReply.Done.class));
  }

  private OperatorRequest.ApplyRules requestFor(Apply apply, TeamScope scope) {
    Integer rollbackTo = apply.rollbackTo();
    if (rollbackTo != null && (apply.files() != null || apply.remove() != null)) {
      throw HttpFailure.badRequest("rollback_to goes with neither files nor remove");
    }
    Map<String, String> given =
        rollbackTo == null
            ? Call.required(apply.files(), "files")
            : filesAt(scope.team(), rollbackTo);
    Map<String, String> files = new TreeMap<>();
    given.forEach((path, text) -> {
      TeamScope.requireTeam(TeamNames.teamOfFile(scope.ownFile(path)), cluster);
      if (files.put(scope.ownFile(path), Call.required(text, path)) != null) {
        throw HttpFailure.badRequest(
            "two of the files are named " + RuleFile.baseName(path) + ". Rename one");
      }
    });
    List<String> remove =
        Objects.requireNonNullElse(apply.remove(), List.<String>of()).stream()
            .map(name -> scope.ownFile(Call.required(name, "remove")))
            .toList();
    boolean prune = apply.prune() || rollbackTo != null;
    return new OperatorRequest.ApplyRules(
        files, remove, prune, apply.fresh(), apply.dryRun(), apply.ifChange(), scope.author());
  }

  private Answer apply(Call call) {
    Apply apply = call.json(Apply.class);
    TeamScope scope = TeamScope.toChange(call, cluster);
    OperatorReply.Applied applied =
        cluster.control(requestFor(apply, scope), OperatorReply.Applied.class);
    List<Outcome> outcomes =
        applied.rules().stream()
            .filter(rule -> scope.includes(rule.rule()))
            .map(rule -> new Outcome(rule.rule(), AnswerText.of(rule.kind()), rule.pastIsGap()))
            .toList();
    String effective = apply.dryRun() ? null : AnswerText.time(applied.effectiveNs());
    return Answer.json(
        new Applied(
            applied.change(),
            effective,
            apply.dryRun(),
            outcomes,
            applied.removedFiles(),
            applied.sourceNotes(),
            applied.warnings()));
  }
}
