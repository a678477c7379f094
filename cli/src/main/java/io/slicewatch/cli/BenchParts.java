package io.slicewatch.cli;

import io.slicewatch.bench.PartTally;
import io.slicewatch.emitter.host.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs the parts of a benchmark as child processes. Each prints a line once its sources are
 * connected, reads the moment to start, and prints its tally.
 */
final class BenchParts implements AutoCloseable {
  static final String CONNECTED = "connected";

  private final List<Process> children = new ArrayList<>();

  /** Starts each part with these arguments and its number. */
  BenchParts(int parts, List<String> arguments) throws IOException {
    for (int part = 0; part < parts; part++) {
      List<String> command = JavaCommand.of("batch.options");
      command.addAll(arguments);
      command.add("--part=" + part);
      ProcessBuilder child = new ProcessBuilder(command);
      child.environment().remove(Credentials.VARIABLE);
      children.add(child.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
  }

  PartTally play(Supplier<Instant> start) throws IOException {
    for (Process child : children) {
      readLine(child);
    }
    Instant moment = start.get();
    for (Process child : children) {
      Writer input = child.outputWriter(StandardCharsets.UTF_8);
      input.write(moment + "\n");
      input.flush();
    }
    PartTally tally = new PartTally();
    for (Process child : children) {
      tally.addLine(readLine(child));
    }
    return tally;
  }

  /**
   * In a child: says that it is connected, and waits for the start. It ends when its input does.
   */
  static Instant awaitStart() {
    System.out.println(CONNECTED);
    String line = IO.readln();
    if (line == null) {
      throw CommandFailure.badInput("--part needs --start-at, or the start on standard input");
    }
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          IO.readln();
          System.exit(CommandFailure.UNFINISHED);
        });
    return Instant.parse(line);
  }

  @Override
  public void close() {
    children.forEach(Process::destroy);
  }

  private static String readLine(Process child) throws IOException {
    BufferedReader output = child.inputReader(StandardCharsets.UTF_8);
    String line = output.readLine();
    if (line == null) {
      throw CommandFailure.unfinished("a load process ended early");
    }
    return line;
  }
}
