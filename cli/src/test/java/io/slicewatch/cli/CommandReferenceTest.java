package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/**
 * Keeps the reference part of {@code docs/reference/commands.md} equal to what the commands' help
 * says.
 */
class CommandReferenceTest {
  private static final Path PAGE = Path.of("../docs/reference/commands.md");
  private static final String MARK =
      "<!-- CommandReferenceTest writes the rest of this page. -->\n";
  private static final int WIDTH = 100;

  @Test
  void thePageMatchesTheHelp() throws IOException {
    String page = Files.readString(PAGE);
    StringBuilder expected = new StringBuilder(page.substring(0, page.indexOf(MARK)) + MARK);
    Main.commandLine().getSubcommands().values().forEach(command -> describe(command, expected));

    // Rewrites the page. It is off because the test could then never fail. Use it after changing a
    // command's help. See journal/switches.md.
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(PAGE, expected);
    }

    assertThat(Files.readString(PAGE))
        .as("update it with: mvn -pl cli -am test -Dtest=CommandReferenceTest -DupdateDocs")
        .isEqualTo(expected.toString());
  }

  private static void describe(CommandLine command, StringBuilder page) {
    CommandLine.Model.CommandSpec spec = command.getCommandSpec();
    if (spec.usageMessage().hidden()) {
      return;
    }
    if (spec.subcommands().isEmpty() || spec.userObject() instanceof Callable<?>) {
      spec.usageMessage().autoWidth(false).width(WIDTH);
      String help =
          command
              .getUsageMessage(CommandLine.Help.Ansi.OFF)
              .replaceAll("(?m)^  -h, --help .*\n", "")
              .replaceAll("(?m) +$", "");
      page.append("\n## ")
          .append(spec.qualifiedName().replace("slicewatch ", ""))
          .append("\n\n```\n")
          .append(help)
          .append("```\n");
    }
    command.getSubcommands().values().forEach(subcommand -> describe(subcommand, page));
  }
}
