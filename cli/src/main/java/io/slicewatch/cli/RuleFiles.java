package io.slicewatch.cli;

import io.slicewatch.rules.RuleException;
import io.slicewatch.rules.RuleFile;
import io.slicewatch.rules.RuleSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and compiles the rule files that a command names. */
final class RuleFiles {
  private RuleFiles() {}

  static RuleSet compile(List<Path> paths) throws IOException {
    try {
      List<RuleFile> files = new ArrayList<>();
      for (Path path : paths.stream().distinct().toList()) {
        if (Files.isDirectory(path)) {
          throw CommandFailure.badInput(
              path + " is a folder. Name the rule files, as " + path.resolve("*.rules"));
        }
        files.add(read(path));
      }
      return RuleSet.compile(files);
    } catch (RuleException e) {
      throw CommandFailure.badInput("the rules do not compile\n" + e.getMessage());
    }
  }

  static RuleFile read(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return RuleFile.decode(path.toString(), in.readNBytes(RuleFile.MAX_BYTES + 1));
    }
  }

  /** The rules that a cluster has in force. */
  static RuleSet inForce(ClusterOption cluster) {
    List<RuleFile> files = new ArrayList<>();
    cluster
        .client()
        .call("GET", "/v1/rules", null)
        .path("files")
        .forEachEntry((name, text) -> files.add(new RuleFile(name, text.asString())));
    return RuleSet.compile(files);
  }
}
