package io.slicewatch.cli;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.Warnings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Replaces the cluster's rules. */
@Command(
    name = "apply",
    description = {
      "Make these files the cluster's rules, and return once they are in force.",
      "Rules that are in none of the files are removed."
    })
final class ApplyCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The rule files.")
  List<Path> files = List.of();

  @Option(
      names = "--dry-run",
      description = "Say what would happen to each rule, and change nothing.")
  boolean dryRun;

  @Option(
      names = "--fresh",
      description =
          "Declare that no earlier event matters to the new and changed rules. Otherwise their past is a gap.")
  boolean fresh;

  @Option(names = "--json", description = "Print the outcome as one line of JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Map<String, String> texts = new TreeMap<>();
    RuleSet rules = RuleFiles.compile(files);
    Warnings.of(rules).forEach(System.err::println);
    rules.files().forEach(file -> texts.put(file.name(), file.text()));
    JsonNode result = cluster.client().applyRules(texts, fresh, dryRun);
    if (json) {
      Terminal.println(result.toString());
      return 0;
    }
    TextTable table = new TextTable();
    for (JsonNode rule : result.path("rules")) {
      table.add(
          Terminal.text(rule.path("action")), Terminal.text(rule.path("rule")), consequence(rule));
    }
    Terminal.print(table.render(""));
    String since =
        result.has("effective") ? " since " + Terminal.text(result.path("effective")) : "";
    Terminal.println(
        dryRun
            ? "This was a dry run, and changed nothing."
            : "The rules are in force" + since + ".");
    return 0;
  }

  private static String consequence(JsonNode rule) {
    String instances =
        switch (rule.path("action").asString()) {
          case "unchanged" -> "It keeps its instances. ";
          case "changed" -> "Its live instances finish under the old text. ";
          case "removed" -> "Its instances are forgotten. ";
          default -> "";
        };
    return instances
        + (rule.path("past_is_gap").asBoolean()
            ? "Its past is a gap, so verdicts that hang on it are inconclusive (see --fresh)."
            : "");
  }
}
