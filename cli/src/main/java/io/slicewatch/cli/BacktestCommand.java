package io.slicewatch.cli;

import io.slicewatch.cluster.kept.Backtest;
import io.slicewatch.cluster.kept.KeptCatalog;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.RuleWarnings;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Tries rules on the events that a cluster has kept. */
@Command(
    name = "backtest",
    sortOptions = false,
    description = {
      "Run rules on the events that the cluster has kept. Nobody is notified.",
      "Exit status 1 means that there was a violation, or with --diff a difference."
    })
final class BacktestCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description = "Rule files, which may use the cluster's events. Default: the rules in force.")
  List<Path> paths = List.of();

  @Mixin KeptEventOptions kept;

  @Option(
      names = "--diff",
      description = "Print only the violations that these rules add to those in force, or remove.")
  boolean diff;

  // This makes more of a backtest conclusive. It is off because it gives false violations if it is
  // untrue. Use it if every key is new after the start. See journal/switches.md.
  @Option(
      names = "--fresh",
      description =
          "Take it that nothing happened before the start. This can give false violations.")
  boolean fresh;

  @Option(names = "--json", description = "Print verdicts only, one line of JSON each.")
  boolean json;

  @Mixin ClusterOption cluster;
  @Mixin TeamOption team;

  private long violations;
  private long inconclusive;

  @Override
  public Integer call() throws IOException {
    if (diff && paths.isEmpty()) {
      throw CommandFailure.badInput("--diff needs files to compare with the rules in force");
    }
    ClusterClient client = cluster.client();
    JsonNode answer = client.call("GET", team.on("/v1/rules"), null);
    String owner = RuleTextCommands.OfFiles.teamIn(answer);
    RuleSet inForce = RuleFiles.compile(answer);
    RuleSet tried =
        paths.isEmpty()
            ? only(
                inForce,
                rule -> owner.equals(TeamNames.NONE) || TeamNames.teamOf(rule.name()).equals(owner))
            : compile(owner, inForce);
    if (tried.rules().isEmpty()) {
      throw CommandFailure.badInput(
          "there are no rules " + (paths.isEmpty() ? "in force" : "in these files"));
    }
    KeptCatalog catalog = KeptEventOptions.catalog(client);
    SortedOutput output = new SortedOutput(json);
    ViolationDiff difference = new ViolationDiff();
    List<Backtest> runs = new ArrayList<>();
    runs.add(
        new Backtest(
            tried,
            verdict -> {
              violations += verdict.isViolation() ? 1 : verdict.withdraws() == null ? 0 : -1;
              inconclusive += verdict.isViolation() ? 0 : 1;
              if (diff) {
                difference.take(ViolationDiff.Side.ADDED, verdict);
              } else {
                output.add(verdict);
              }
            }));
    RuleSet replaced = only(inForce, rule -> isReplaced(rule, tried));
    if (diff && !replaced.rules().isEmpty()) {
      runs.add(
          new Backtest(replaced, verdict -> difference.take(ViolationDiff.Side.REMOVED, verdict)));
    }
    KeptEventOptions.Past past =
        fresh ? KeptEventOptions.Past.EMPTY_AS_STATED : KeptEventOptions.Past.UNKNOWN;
    KeptEventOptions.Played played = kept.play(client, catalog, inForce, past, runs);
    difference.printTo(output);
    output.flush();
    String summary =
        "%s and %s in %s, against %s, %s."
            .formatted(
                CheckCommand.count(violations, "violation"),
                CheckCommand.count(inconclusive, "inconclusive verdict"),
                CheckCommand.count(played.events(), "event"),
                CheckCommand.count(tried.rules().size(), "rule"),
                played.times());
    summary += diff ? "\n" + difference.summary() : "";
    if (json) {
      System.err.println(summary);
    } else {
      Terminal.println(summary);
    }
    if (!played.isWhole()) {
      return CommandFailure.UNFINISHED;
    }
    return (diff ? difference.isEmpty() : violations == 0) ? 0 : 1;
  }

  /**
   * Compiles the files as a team's, with those of the cluster's events that they do not declare.
   */
  private RuleSet compile(String owner, RuleSet inForce) throws IOException {
    List<RuleFile> files = new ArrayList<>();
    Map<String, EventDeclaration> others = new LinkedHashMap<>(inForce.declarations());
    for (RuleFile file : RuleFiles.read(paths)) {
      files.add(
          new RuleFile(TeamNames.storedName(TeamNames.fileOf(owner, file.name())), file.text()));
      RuleCompiler.eventsIn(file).forEach(others::remove);
    }
    String events =
        others.values().stream()
            .map(event -> "event " + event + "\n")
            .collect(Collectors.joining());
    files.add(new RuleFile("the cluster's events", events));
    RuleSet rules = RuleFiles.compileTexts(files);
    rules.rules().forEach(rule -> RuleWarnings.ofFalseAlerts(rule).forEach(System.err::println));
    return rules;
  }

  private static RuleSet only(RuleSet rules, Predicate<Rule> wanted) {
    return rules.withRules(rules.rules().stream().filter(wanted).toList());
  }

  private static boolean isReplaced(Rule rule, RuleSet tried) {
    return tried.rule(rule.name()).isPresent()
        || tried.files().stream().anyMatch(file -> file.name().equals(rule.place().file()));
  }
}
