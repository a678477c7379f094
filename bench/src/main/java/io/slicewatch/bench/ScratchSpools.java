package io.slicewatch.bench;

import io.slicewatch.emitter.host.ClusterEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives a load process a folder for its spools that ends with it. Spools that outlived a run would
 * keep gigabytes of shared memory, since no emitter adopts those of a cluster that is gone.
 */
final class ScratchSpools {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** A container often has only 64 MiB of shared memory. */
  private static final long LEAST_FREE_BYTES = 1L << 30;

  /**
   * Removes a folder once its input ends, which is when this process does, however it dies. Job
   * control puts the removal beyond the reach of a signal to this process's group.
   */
  private static final String REMOVER =
      "trap '' HUP INT TERM; set -m; (cat; rm -rf -- \"$0\") & wait";

  private ScratchSpools() {}

  /** Returns the same cluster, with spools in a new folder inside the one that it names, if any. */
  static ClusterEndpoint of(ClusterEndpoint cluster) {
    Path parent = cluster.spoolDirectory();
    if (parent == null) {
      boolean roomy = SHARED_MEMORY.toFile().getUsableSpace() >= LEAST_FREE_BYTES;
      parent = roomy ? SHARED_MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
    }
    try {
      Path folder = Files.createTempDirectory(Files.createDirectories(parent), "slicewatch-bench");
      new ProcessBuilder("bash", "-c", REMOVER, folder.toString())
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start();
      return new ClusterEndpoint(cluster.seeds(), cluster.credentials(), folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make a folder for spools in " + parent, e);
    }
  }
}
