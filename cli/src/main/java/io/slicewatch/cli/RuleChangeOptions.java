package io.slicewatch.cli;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What the commands that change a cluster's rules share: their options, and the report. */
final class RuleChangeOptions {
  @Mixin ClusterOption cluster;
  @Mixin TeamOption team;

  @Option(
      names = "--dry-run",
      description = "Say what would happen to each rule, and change nothing.")
  boolean dryRun;

  @Option(names = "--json", description = "Print the outcome as one line of JSON.")
  boolean json;

  /** Sends the members of a {@code PUT /v1/rules}, and prints what came of it. */
  void make(Map<String, Object> members) {
    Map<String, Object> request = new HashMap<>(members);
    request.put("dry_run", dryRun);
    JsonNode result = cluster.client().call("PUT", team.on("/v1/rules"), request);
    result.path("warnings").forEach(warning -> System.err.println(Terminal.text(warning)));
    if (json) {
      Terminal.println(result.toString());
      return;
    }
    TextTable table = new TextTable();
    for (JsonNode rule : result.path("rules")) {
      table.add(
          Terminal.text(rule.path("action")), Terminal.text(rule.path("rule")), consequence(rule));
    }
    Terminal.print(table.render(""));
    for (JsonNode file : result.path("removed_files")) {
      Terminal.println("The file " + Terminal.text(file) + " is removed.");
    }
    result.path("source_notes").forEach(note -> Terminal.println(Terminal.text(note)));
    String since =
        result.has("effective") ? " since " + Terminal.text(result.path("effective")) : "";
    Terminal.println(
        dryRun
            ? "This was a dry run, and changed nothing."
            : "The rules are in force" + since + ".");
  }

  static String consequence(JsonNode rule) {
    String instances =
        switch (rule.path("action").asString()) {
          case "unchanged" -> "It keeps its instances. ";
          case "adjusted" -> "It keeps its instances, which follow the new text at once. ";
          case "changed" ->
              "Its live instances finish under the old text, or may linger and give suspects by it"
                  + " (see --fresh). ";
          case "removed" -> "It stops, and its instances are forgotten. ";
          default -> "";
        };
    return instances
        + (rule.path("past_is_gap").asBoolean()
            ? "Its past is a gap, so verdicts that hang on it are inconclusive (see --fresh)."
            : "");
  }
}
