package io.slicewatch.cli;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Applies the files of an earlier change again. */
@Command(
    name = "rollback",
    description = {
      "Make a team's files what they were after an earlier change. With no team, do that for the files of no team.",
      "This is a new change, like any edit: forgotten instances do not come back."
    })
final class RollbackCommand implements Runnable {
  @Mixin RuleChangeOptions change;

  @Parameters(
      paramLabel = "CHANGE",
      description = "The change to go back to, as 'rules history' numbers it.")
  int number;

  // Off for the same reason as in `rules apply`. See journal/switches.md.
  @Option(names = "--fresh", description = "As for 'rules apply'.")
  boolean fresh;

  @Override
  public void run() {
    change.make(Map.of("rollback_to", number, "fresh", fresh));
  }
}
