package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaExportTest {
  private static final String RECIPE = "slicewatch check payments.rules --events payments.jsonl";

  @Test
  void theRecipeOfTheDocsFindsTheViolationsOfEveryPartition(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("payments.rules"),
        """
        event hold(id: key) event capture(id: key)
        rule settled per id { expect hold followed by capture within 3s }
        """);
    String line = "{\"type\":\"%s\",\"id\":\"%s\",\"source\":\"shop\",\"time\":\"%s\"}";
    Files.write(
        folder.resolve("payments.jsonl"),
        List.of(
            line.formatted("hold", "first", "2027-01-01T00:00:01Z"),
            line.formatted("capture", "first", "2027-01-01T00:00:09Z"),
            line.formatted("hold", "second", "2027-01-01T00:00:02Z"),
            line.formatted("capture", "second", "2027-01-01T00:00:08Z")));
    String recipe =
        Files.readAllLines(Path.of("../docs/kafka.md")).stream()
            .filter(text -> text.startsWith(RECIPE))
            .findFirst()
            .orElseThrow();
    String words = recipe.replaceFirst(" *#.*", "").replace("slicewatch ", "") + " --json";

    ProcessBuilder check = Processes.command(words.split(" +", -1)).directory(folder.toFile());

    assertThat(Processes.run(check, "").out().lines())
        .hasSize(2)
        .allMatch(verdict -> verdict.contains("\"violation\""));
  }
}
