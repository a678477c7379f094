package io.slicewatch.cli;

import picocli.CommandLine.Command;

/** The commands about rules. */
@Command(
    name = "rules",
    description = "Apply, test and explain rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ApplyCommand.class,
      TestCommand.class,
      ExplainCommand.class,
      ExportCommand.class
    })
final class RulesCommand {}
