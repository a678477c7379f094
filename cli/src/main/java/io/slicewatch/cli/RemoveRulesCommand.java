package io.slicewatch.cli;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Takes rule files out of a cluster. */
@Command(
    name = "remove",
    description =
        "Remove rule files from the cluster. Their rules stop, and forget their instances.")
final class RemoveRulesCommand implements Callable<Integer> {
  @Mixin RuleChangeOptions change;

  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The files' names in the cluster.")
  List<String> names = List.of();

  @Override
  public Integer call() {
    change.make(Map.of("files", Map.of(), "remove", names));
    return 0;
  }
}
