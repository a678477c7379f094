package io.slicewatch.cli;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that stop and start single rules, and leave their files alone. */
final class SuspensionCommands {
  private SuspensionCommands() {}

  /** Sends the names, and prints the answer. */
  abstract static class OfRules implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin TeamOption team;

    @Parameters(paramLabel = "RULE", arity = "1..*", description = "The rules' names.")
    List<String> rules = List.of();

    int post(String path) {
      cluster.client().order(team.on(path), Map.of("rules", rules));
      return 0;
    }
  }

  @Command(
      name = "suspend",
      description =
          "Stop some rules until they are resumed or edited. They forget their instances, and"
              + " report a gap.")
  static final class Suspend extends OfRules {
    @Override
    public Integer call() {
      return post("/v1/rules/suspend");
    }
  }

  @Command(
      name = "resume",
      description = "Start suspended rules again. As for a new rule, their past is a gap.")
  static final class Resume extends OfRules {
    @Override
    public Integer call() {
      return post("/v1/rules/resume");
    }
  }
}
