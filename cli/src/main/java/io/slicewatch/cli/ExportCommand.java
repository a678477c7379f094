package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.traces.ruletest.AlertExport;
import io.slicewatch.traces.ruletest.ScriptParser;
import io.slicewatch.traces.ruletest.ScriptRunner;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns an alert into a test. */
@Command(name = "export", description = "Print a violation as a test for 'rules test'.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The violation's ID, or its first digits.")
  String id = "";

  @Mixin ClusterOption cluster;

  @Option(
      names = "--verdicts",
      paramLabel = "FILE",
      description = "Look in this output of --json, and not in a cluster. - is standard input.")
  @Nullable String verdicts;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "Take the rule from here. Default: the cluster's rules.")
  @Nullable List<Path> ruleFiles;

  private final List<JsonNode> matches = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    RuleSet rules = ruleFiles == null ? RuleFiles.inForce(cluster) : RuleFiles.compile(ruleFiles);
    String test;
    try {
      test = AlertExport.toTest(find(), rules);
    } catch (JacksonException | IllegalArgumentException | DateTimeException e) {
      throw CommandFailure.badInput(
          "cannot export: " + Terminal.safe(String.valueOf(e.getMessage())));
    }
    Terminal.print(test);
    String team = TeamNames.teamOf(matches.getFirst().path("rule").asString(""));
    List<Rule> inScope =
        rules.rules().stream()
            .filter(rule -> ruleFiles != null || TeamNames.teamOf(rule.name()).equals(team))
            .toList();
    if (!passes(test, rules.withRules(inScope))) {
      System.err.println(
          "note: this test does not pass yet. Evidence has only an instance's first and last"
              + " steps, and not always their fields, so add what is missing.");
    }
    return 0;
  }

  private JsonNode find() throws IOException {
    if (verdicts == null) {
      new VerdictFeed(cluster.client(), 0, null)
          .readStored(page -> search(new String(page.lines(), UTF_8).lines()));
    } else {
      try (var reader =
          new BufferedReader(new InputStreamReader(TraceFileOptions.open(verdicts), UTF_8))) {
        search(reader.lines());
      }
    }
    if (matches.size() != 1) {
      String count = matches.isEmpty() ? "no verdict" : "more than one verdict";
      throw CommandFailure.badInput(count + " has an ID that starts with '" + id + "'");
    }
    return matches.getFirst();
  }

  private void search(Stream<String> lines) {
    lines
        .filter(line -> matches.size() < 2 && line.contains(id))
        .map(JsonMapper.shared()::readTree)
        .filter(verdict -> verdict.path("id").asString("").startsWith(id))
        .forEach(matches::add);
  }

  private static boolean passes(String test, RuleSet rules) {
    try {
      var script = ScriptParser.parse(new RuleFile("test", test), rules).getFirst();
      return ScriptRunner.differences(script, rules).isEmpty();
    } catch (RuleException e) {
      return false;
    }
  }
}
