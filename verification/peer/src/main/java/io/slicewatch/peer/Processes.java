package io.slicewatch.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The peer's server processes. Each logs to a file in one folder, and all end when this is closed.
 */
final class Processes implements AutoCloseable {
  private final Path folder;
  private final List<Process> running = new CopyOnWriteArrayList<>();

  Processes(Path folder) {
    this.folder = folder;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path folder() {
    return folder;
  }

  List<Process> running() {
    return running.stream().filter(Process::isAlive).toList();
  }

  /** Starts a JVM with this class path. The words are its options, main class and arguments. */
  Process java(String name, String... words) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(
        List.of(
            "-cp", System.getProperty("java.class.path"), "--enable-native-access=ALL-UNNAMED"));
    command.addAll(
        List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-XX:+UseTransparentHugePages"));
    command.addAll(List.of(words));
    running.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start());
    return running.getLast();
  }

  @Override
  public void close() {
    running.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
