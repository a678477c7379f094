package io.slicewatch.cli;

import io.slicewatch.rules.syntax.RuleFile;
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

/** Adds or replaces rule files. The cluster compiles them, since they may use its other files. */
@Command(
    name = "apply",
    description = {
      "Add these files to the cluster's rules, or replace those with the same base names, and return"
          + " once they are in force.",
      "The cluster's other files stay. Without --prune, a file that shares no rule with the one it"
          + " would replace is refused if that one can have live instances."
    })
final class ApplyCommand implements Callable<Integer> {
  @Mixin RuleChangeOptions change;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The rule files.")
  List<Path> paths = List.of();

  // Makes the cluster's files exactly these. It is off because it would remove other teams' rules
  // and their instances. Use it when one repository holds all the rules, or to rename a file. See
  // journal/switches.md.
  @Option(
      names = "--prune",
      description =
          "Remove the other files, and their rules: the team's, or else those of no team.")
  boolean prune;

  // Makes a new rule exact at once. It is off because an earlier event that does matter would then
  // give a false violation. Use it when every key that the rule will see is new. See
  // journal/switches.md.
  @Option(
      names = "--fresh",
      description =
          "Declare that no earlier event matters to the new and changed rules. Otherwise their past is a gap.")
  boolean fresh;

  @Override
  public Integer call() throws IOException {
    Map<String, String> texts = new TreeMap<>();
    for (RuleFile file : RuleFiles.read(paths)) {
      texts.put(file.name(), file.text());
    }
    change.make(Map.of("files", texts, "prune", prune, "fresh", fresh));
    return 0;
  }
}
