package io.slicewatch.cli;

import picocli.CommandLine.Command;

/** The commands about rules. */
@Command(
    name = "rules",
    description = "Apply, remove, test and explain rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ApplyCommand.class,
      RemoveRulesCommand.class,
      TestCommand.class,
      ExplainCommand.class,
      ExportCommand.class
    })
final class RulesCommand {}
