package io.slicewatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code slicewatch} command. */
@Command(
    name = "slicewatch",
    version = "Slicewatch 0.1.0",
    description = "Watches running applications, and alerts when a written rule is broken.",
    footer = {
      "",
      "Exit status 2 means bad input or usage, and 3 that the command could not finish."
    },
    synopsisSubcommandLabel = "COMMAND",
    usageHelpAutoWidth = true)
public final class Main {
  /** Every command, in the order of the help. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          // Trying rules.
          DemoCommand.class,
          CheckCommand.class,

          // Running a cluster.
          UpCommand.class,
          NodeCommand.class,
          CredentialsCommand.class,

          // Feeding a cluster.
          SendCommand.class,
          AgentCommand.class,

          // Measuring.
          BenchCommand.class,

          // Using a cluster.
          AlertsCommand.class,
          StatusCommand.class,
          InspectCommand.class,
          SourcesCommand.class,
          GapsCommand.class,
          DestinationsCommand.class,
          RulesCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // Left alone, an Error would exit with 1, which says that there was a violation.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, error) -> {
          error.printStackTrace();
          System.exit(CommandFailure.UNFINISHED);
        });
    System.exit(commandLine(args).execute(args));
  }

  /** The parser. Reading a command's options takes time, so it holds only what the words need. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    CommandLine line = new CommandLine(new Main());
    for (Class<?> type : named.isEmpty() ? COMMANDS : named) {
      line.addSubcommand(type);
    }
    return line.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Main::report);
  }

  private static int report(Exception thrown, CommandLine line, ParseResult parsed) {
    Throwable cause = thrown instanceof UncheckedIOException io ? io.getCause() : thrown;
    CommandFailure failure =
        switch (cause) {
          case CommandFailure known -> known;
          case NoSuchFileException e -> CommandFailure.badInput(e.getFile() + ": no such file");
          case AccessDeniedException e ->
              CommandFailure.badInput(e.getFile() + ": permission denied");
          case IOException e -> CommandFailure.unfinished(String.valueOf(e.getMessage()));
          case null, default -> {
            thrown.printStackTrace(line.getErr());
            yield CommandFailure.unfinished("this is a bug in Slicewatch: " + thrown);
          }
        };
    line.getErr().println("slicewatch: " + failure.getMessage());
    line.getErr().flush();
    return failure.exitStatus();
  }
}
