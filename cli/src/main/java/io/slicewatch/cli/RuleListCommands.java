package io.slicewatch.cli;

import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The commands that list a cluster's rules, and their changes. */
final class RuleListCommands {
  private RuleListCommands() {}

  /** Gets a list, and prints it. */
  abstract static class Listing implements Runnable {
    @Mixin ClusterOption cluster;
    @Mixin TeamOption team;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    void print(String path, Function<JsonNode, String> toText) {
      JsonNode answer = cluster.client().call("GET", team.on(path), null);
      Terminal.print(json ? answer + "\n" : toText.apply(answer));
    }
  }

  @Command(
      name = "list",
      description = "List the rules in force, and their mutes: a team's, or else all.")
  static final class InForce extends Listing {
    @Override
    public void run() {
      print("/v1/rules/list", InForce::toText);
    }

    private static String toText(JsonNode answer) {
      TextTable rules = new TextTable().add("RULE", "FILE", "INSTANCES", "STEPS/S", "STATE");
      TextTable mutes = new TextTable().add("MUTED", "KEY", "UNTIL", "BY", "REASON");
      boolean hasMutes = false;
      for (JsonNode rule : answer.path("rules")) {
        String name = Terminal.text(rule.path("name"));
        String bound = rule.path("partial").asBoolean() ? "at least " : "";
        rules.add(
            name,
            Terminal.text(rule.path("file")),
            bound + Terminal.count(rule.path("instances")),
            bound + Terminal.count(rule.path("steps_per_second")),
            stateOf(rule));
        for (JsonNode mute : rule.path("mutes")) {
          hasMutes = true;
          mutes.add(
              name,
              mute.path("key").isEmpty() ? "any" : Terminal.pairs(mute.path("key")),
              Terminal.text(mute.path("until")),
              Terminal.text(mute.path("by")),
              Terminal.text(mute.path("reason")));
        }
      }
      return rules.render("") + (hasMutes ? "\n" + mutes.render("") : "");
    }

    private static String stateOf(JsonNode rule) {
      if (rule.has("suspended")) {
        return "suspended: " + Terminal.text(rule.path("suspended"));
      }
      return (rule.path("shadow").asBoolean() ? "shadow" : "running")
          + (rule.path("mutes").isEmpty() ? "" : ", with mutes");
    }
  }

  @Command(
      name = "history",
      description =
          "List who changed which rules and when, newest first: a team's changes, or else all.")
  static final class History extends Listing {
    private static final int MOST_FILES_NAMED = 3;

    @Option(names = "--limit", paramLabel = "N", description = "How many changes. Default: 100.")
    int limit = 100;

    @Override
    public void run() {
      print("/v1/rules/history?limit=" + limit, History::toText);
    }

    private static String toText(JsonNode answer) {
      TextTable table = new TextTable().add("CHANGE", "EFFECTIVE", "BY", "FILES", "RULES");
      for (JsonNode change : answer.path("changes")) {
        List<String> files = change.path("files").valueStream().map(Terminal::text).toList();
        table.add(
            Terminal.text(change.path("change")),
            Terminal.text(change.path("effective")),
            Terminal.text(change.path("by")),
            files.size() > MOST_FILES_NAMED ? files.size() + " files" : String.join(", ", files),
            Terminal.text(change.path("summary")));
      }
      return table.render("");
    }
  }
}
