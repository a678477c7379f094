package io.slicewatch.cli;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.NewerFormatException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code slicewatch} command. */
@Command(
    name = "slicewatch",
    versionProvider = Main.ReleaseText.class,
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
          UpgradeCommand.class,
          CredentialsCommand.class,

          // Feeding a cluster.
          SendCommand.class,
          KafkaCommand.class,
          OtlpCommand.class,
          AgentCommand.class,
          ReaperCommand.class,

          // Measuring.
          BenchCommand.class,

          // Using a cluster.
          AlertsCommand.class,
          KafkaAlertsCommand.class,
          StatusCommand.class,
          InspectCommand.class,
          EventsCommand.class,
          SourcesCommand.class,
          GapsCommand.class,
          DestinationsCommand.class,
          TeamsCommand.class,
          RetentionCommand.class,
          BackupCommands.Save.class,
          BackupCommands.Restore.class,
          RulesCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  /** What {@code --version} prints. */
  static final class ReleaseText implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Slicewatch " + Release.name() + ", level " + Release.highestLevel()};
    }
  }

  private Main() {}

  public static void main(String[] args) {
    // A pod's name may not resolve yet, and gets a new address at each start.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Left alone, an Error would exit with 1, which says that there was a violation.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, error) -> {
          error.printStackTrace();
          System.exit(CommandFailure.UNFINISHED);
        });
    System.exit(run(args));
  }

  /** Runs a command, and returns its exit status. */
  static int run(String... args) {
    if (args.length > 0 && args[0].equals("help")) {
      return run(
          Stream.concat(Stream.of(args).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    CheckCommand plain = CheckCommand.ofPlainWords(args);
    if (plain == null) {
      return commandLine(args).execute(args);
    }
    try {
      return plain.call();
    } catch (IOException | RuntimeException e) {
      return report(e, new PrintWriter(System.err, false, System.err.charset()));
    }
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
        .setParameterExceptionHandler((mistake, _) -> reportUsage(mistake))
        .setExecutionExceptionHandler((thrown, failed, _) -> report(thrown, failed.getErr()));
  }

  /** A command's whole help would push the mistake off the screen. */
  private static int reportUsage(ParameterException mistake) {
    CommandLine line = mistake.getCommandLine();
    PrintWriter errors = line.getErr();
    errors.println(mistake.getMessage());
    if (mistake instanceof UnmatchedArgumentException extra
        && !extra.printSuggestions(errors)
        && line.getParseResult().hasMatchedOption("--tail")) {
      errors.println("Quote the pattern of --tail, so that the shell leaves it alone.");
    }
    if (line.getSubcommands().isEmpty()
        || line.getCommand() instanceof Callable
        || mistake instanceof UnmatchedArgumentException) {
      errors.printf("See '%s --help'.%n", line.getCommandSpec().qualifiedName());
    } else {
      line.usage(errors);
    }
    errors.flush();
    return CommandLine.ExitCode.USAGE;
  }

  private static int report(Exception thrown, PrintWriter errors) {
    Throwable cause = thrown instanceof UncheckedIOException io ? io.getCause() : thrown;
    CommandFailure failure =
        switch (cause) {
          case CommandFailure known -> known;
          case NewerFormatException e -> CommandFailure.badInput(String.valueOf(e.getMessage()));
          case NoSuchFileException e -> CommandFailure.badInput(e.getFile() + ": no such file");
          case AccessDeniedException e ->
              CommandFailure.badInput(e.getFile() + ": permission denied");
          case IOException e -> CommandFailure.unfinished(String.valueOf(e.getMessage()));
          case null, default -> {
            thrown.printStackTrace(errors);
            yield CommandFailure.unfinished("this is a bug in Slicewatch: " + thrown);
          }
        };
    errors.println("slicewatch: " + failure.getMessage());
    errors.flush();
    return failure.exitStatus();
  }
}
