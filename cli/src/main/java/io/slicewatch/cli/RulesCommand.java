package io.slicewatch.cli;

import picocli.CommandLine.Command;

/** The commands about rules. */
@Command(
    name = "rules",
    description = "Apply, remove, suspend, test and explain rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ApplyCommand.class,
      RemoveRulesCommand.class,
      SuspensionCommands.Suspend.class,
      SuspensionCommands.Resume.class,
      TestCommand.class,
      ExplainCommand.class,
      ExportCommand.class
    })
final class RulesCommand {}
