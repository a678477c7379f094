package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageMistakesTest {
  private static String errorsOf(String... words) {
    StringWriter errors = new StringWriter();
    assertThat(Main.commandLine(words).setErr(new PrintWriter(errors)).execute(words)).isEqualTo(2);
    return errors.toString();
  }

  @ParameterizedTest
  @CsvSource({
    "check a.rules, --events",
    "node --memory 1024, at least 256m",
    "alerts --folow, --follow",
    "agent --tail a.log b.log, Quote the pattern"
  })
  void theMistakeIsNotPushedOffTheScreen(String command, String advice) {
    assertThat(errorsOf(command.split(" ", -1))).contains(advice).doesNotContain("Usage:");
  }

  @Test
  void aMissingCommandListsThem() {
    assertThat(errorsOf("gaps")).contains("dismiss", "list");
    assertThat(Processes.slicewatch("help", "rules", "apply").outIfOk()).contains("--dry-run");
  }

  @Test
  void theFolderOfCredentialsIsNotTheirFile(@TempDir Path folder) {
    String file = folder.resolve("new").toString();
    assertThat(errorsOf("credentials", "issue", "emit", file, "--key", folder.toString()))
        .contains("Name the node.credentials in it");
  }
}
