package io.slicewatch.server.api;

import io.slicewatch.cluster.control.Reply;
import io.slicewatch.cluster.control.Request;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.rules.RuleFile;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.Route;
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
      @Nullable Integer ifChange) {}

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

  record Rules(int change, Map<String, String> files) {}

  private final ClusterAccess cluster;

  RuleRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<Route> routes() {
    return List.of(
        Route.read("/v1/rules", _ -> current()),
        Route.admin("/v1/rules/suspend", call -> suspend(call, false)),
        Route.admin("/v1/rules/resume", call -> suspend(call, true)),
        new Route("PUT", "/v1/rules", Role.ADMIN, 2 * RuleFile.MAX_BYTES, this::apply));
  }

  private Answer current() {
    Change change = cluster.map().inForce();
    return Answer.json(new Rules(change.number(), new TreeMap<>(change.ruleFiles())));
  }

  private Answer suspend(Call call, boolean resume) {
    List<String> names = Call.required(call.json(Names.class).rules(), "rules");
    // A node whose map is behind might not know of a rule that has just been applied.
    cluster.control(new Request.CatchUp(), Reply.Done.class);
    RuleSet rules = RulesInForce.ruleSetOf(cluster.view());
    if (names.isEmpty()) {
      throw HttpFailure.badRequest("rules must name at least one rule");
    }
    for (String name : names) {
      if (rules.rule(Call.required(name, "rules")).isEmpty()) {
        throw HttpFailure.badRequest("the cluster has no rule named " + name);
      }
    }
    return Answer.json(cluster.control(new Request.SuspendRules(names, resume), Reply.Done.class));
  }

  private Answer apply(Call call) {
    Apply apply = call.json(Apply.class);
    Map<String, String> files = new TreeMap<>(Call.required(apply.files(), "files"));
    files.forEach((name, text) -> Call.required(text, name));
    List<String> remove = Objects.requireNonNullElse(apply.remove(), List.of());
    remove.forEach(name -> Call.required(name, "remove"));
    Reply.Applied applied =
        cluster.control(
            new Request.ApplyRules(
                files, remove, apply.prune(), apply.fresh(), apply.dryRun(), apply.ifChange()),
            Reply.Applied.class);
    List<Outcome> outcomes =
        applied.rules().stream()
            .map(rule -> new Outcome(rule.rule(), Words.of(rule.kind()), rule.pastIsGap()))
            .toList();
    String effective = apply.dryRun() ? null : Words.time(applied.effectiveNs());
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
