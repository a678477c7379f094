package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.server.NodeSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line that runs this program again, with the JVM options that the launcher gives. */
final class JavaCommand {
  private JavaCommand() {}

  /** The words before {@code node}, for a node that must stay inside this much memory. */
  static List<String> forNode(long memoryBytes) {
    return of("node.options", "-XX:MaxRAM=" + (memoryBytes + NodeSettings.ADDED_RAM_BYTES));
  }

  /** The words before a command, with one of the option files in {@code conf}. */
  static List<String> of(String optionsFile, String... moreOptions) {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(optionsIn("common.options"));
    words.addAll(optionsIn(optionsFile));
    words.addAll(List.of(moreOptions));
    words.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    String extra = System.getenv().getOrDefault("SLICEWATCH_JAVA_OPTS", "").strip();
    if (!extra.isEmpty()) {
      words.addAll(List.of(extra.split("\\s+", -1)));
    }
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    return words;
  }

  private static List<String> optionsIn(String file) {
    try (InputStream in = requireNonNull(JavaCommand.class.getResourceAsStream(file), file)) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
