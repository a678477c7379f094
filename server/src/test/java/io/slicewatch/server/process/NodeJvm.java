package io.slicewatch.server.process;

import java.io.IOException;
import java.nio.file.Path;

/** Runs a test's {@code main} with a node's options, and a heap of 256 MiB. */
final class NodeJvm {
  private NodeJvm() {}

  static Process start(Class<?> main) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@../cli/src/main/dist/conf/common.options",
            "@../cli/src/main/dist/conf/node.options",
            "-XX:MaxRAM=1g",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
