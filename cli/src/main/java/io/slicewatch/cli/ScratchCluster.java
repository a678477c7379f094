package io.slicewatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster in a temporary folder. Both go when it is closed, or when the program ends. */
final class ScratchCluster implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("slicewatch");
  private final LocalCluster cluster;

  /** Starts the nodes, and returns once they accept events. */
  ScratchCluster(int nodes, int port, String... founding) throws IOException {
    cluster =
        new LocalCluster(new LocalCluster.Plan(folder, nodes, port, null, null, List.of(founding)));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    cluster.start();
  }

  LocalCluster cluster() {
    return cluster;
  }

  Path folder() {
    return folder;
  }

  /** The nodes go first, or they would write into the folder as it is emptied. */
  @Override
  public synchronized void close() {
    if (!Files.exists(folder)) {
      return;
    }
    cluster.close();
    remove(folder);
  }

  /** Removes a folder with all that it holds, if it exists. */
  static void remove(Path folder) {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException | UncheckedIOException e) {
      System.err.println("Could not remove " + folder);
    }
  }
}
