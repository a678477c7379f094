package io.slicewatch.cli;

import picocli.CommandLine.Command;

/** The commands about rules. */
@Command(
    name = "rules",
    description = "Apply, list, roll back, mute, suspend, test and explain rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ApplyCommand.class,
      RemoveRulesCommand.class,
      RuleListCommands.InForce.class,
      RuleTextCommands.Show.class,
      RuleListCommands.History.class,
      RuleTextCommands.Diff.class,
      RollbackCommand.class,
      MuteCommands.Start.class,
      MuteCommands.End.class,
      SuspensionCommands.Suspend.class,
      SuspensionCommands.Resume.class,
      TestCommand.class,
      BacktestCommand.class,
      ExplainCommand.class,
      ExportCommand.class
    })
final class RulesCommand {}
