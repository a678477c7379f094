package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The long-running processes of a test, each with its output in a file. Closing kills them. */
final class Children implements AutoCloseable {
  private final Path folder;
  private final Map<Process, Path> outputs = new LinkedHashMap<>();

  Children(Path folder) {
    this.folder = folder;
  }

  Process start(ProcessBuilder builder) throws IOException {
    Path output = Files.createTempFile(folder, "output", ".txt");
    Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    outputs.put(process, output);
    return process;
  }

  /** Waits until a process has printed a text, and gives all that it has printed. */
  String awaitOutput(Process process, String text) {
    return eventually(() -> outputOf(process), output -> output.contains(text));
  }

  String outputOf(Process process) {
    try {
      return Files.readString(outputs.getOrDefault(process, folder));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void kill(Process process) {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    outputs.keySet().forEach(Children::kill);
  }
}
