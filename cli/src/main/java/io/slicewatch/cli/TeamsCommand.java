package io.slicewatch.cli;

import io.slicewatch.cluster.teams.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands about the teams that share a cluster. */
@Command(
    name = "teams",
    description = "Add teams, and set their quotas.",
    synopsisSubcommandLabel = "COMMAND")
final class TeamsCommand {
  @Command(name = "set", description = "Add a team, or change some of its quotas.")
  void set(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "TEAM", description = "The team's name.") String name,
      @Option(
              names = "--quota",
              paramLabel = "NAME=N",
              split = ",",
              description =
                  "The most rules, text, destinations, instances or steps. 0 is no limit.")
          @Nullable Map<String, Long> quotas) {
    cluster
        .client()
        .order("/v1/teams/set", Map.of("name", name, "quotas", quotas == null ? Map.of() : quotas));
  }

  @Command(
      name = "list",
      description = "Show what each team uses of its quotas, and the event types that it owns.")
  void list(
      @Mixin ClusterOption cluster,
      @Option(names = "--json", description = "Print JSON.") boolean json) {
    JsonNode answer = cluster.client().call("GET", "/v1/teams", null);
    TextTable table =
        new TextTable().add(row("TEAM", quota -> quota.toUpperCase(Locale.ROOT), "EVENTS"));
    for (JsonNode team : answer.path("teams")) {
      String name =
          Terminal.text(team.path("name"))
              + (team.path("partial").asBoolean() ? " (partly counted)" : "");
      table.add(row(name, quota -> use(team, quota), Terminal.text(team.path("events"))));
    }
    Terminal.print(json ? answer + "\n" : table.render(""));
  }

  @Command(
      name = "remove",
      description = "Remove a team that has no rule files and no destinations.")
  void remove(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "TEAM", description = "The team's name.") String name) {
    cluster.client().order("/v1/teams/remove", Map.of("name", name));
  }

  private static String[] row(String first, UnaryOperator<String> ofQuota, String last) {
    List<String> cells = new ArrayList<>(List.of(first));
    Stream.of(Quota.values()).map(Quota::word).map(ofQuota).forEach(cells::add);
    cells.add(last);
    return cells.toArray(String[]::new);
  }

  private static String use(JsonNode team, String quota) {
    JsonNode limit = team.path("quotas").path(quota);
    return Terminal.count(team.path("used").path(quota))
        + (limit.asLong() == Quota.UNLIMITED ? "" : " of " + Terminal.count(limit));
  }
}
