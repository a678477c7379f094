package io.slicewatch.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Saves a running cluster's rules and settings, and gives them to a new cluster. */
final class BackupCommands {
  static final String PATH = "/v1/backup";

  private BackupCommands() {}

  @Command(
      name = "backup",
      description = {
        "Save the rules, destinations, revocations and settings of a running cluster.",
        "The file has the destinations' secrets, and only you can read it. Instances and verdicts are not in it."
      })
  static final class Save implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "FILE", description = "Where to write. An older backup is replaced.")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
      if (Files.exists(file) && !read(file).has("slicewatch_backup")) {
        throw notABackup(file);
      }
      JsonNode backup = cluster.client().call("GET", PATH, null);
      Path folder = file.toAbsolutePath().resolveSibling("");
      // A temporary file is private to its owner, and the move keeps an older backup whole.
      Path partial = Files.createTempFile(folder, ".backup-", "");
      try {
        Files.writeString(partial, backup.toPrettyString() + "\n");
        try (FileChannel written = FileChannel.open(partial, StandardOpenOption.WRITE)) {
          written.force(true);
        }
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
      Terminal.println(
          "Saved the settings and %d rule files.".formatted(backup.path("rule_files").size()));
      if (backup.has("delays_unknown")) {
        System.err.println("warning: no lane told senders' delays, so the backup lacks them");
      }
      return 0;
    }
  }

  @Command(
      name = "restore",
      description = {
        "Give a new cluster the rules and settings of a backup.",
        "All time until now is a gap for every rule."
      })
  static final class Restore implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "FILE", description = "What 'slicewatch backup' wrote.")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
      JsonNode backup = read(file);
      if (!backup.has("slicewatch_backup")) {
        throw notABackup(file);
      }
      Terminal.println(Terminal.text(cluster.client().call("PUT", PATH, backup).path("message")));
      return 0;
    }
  }

  private static JsonNode read(Path file) throws IOException {
    try {
      return JsonMapper.shared().readTree(Files.readAllBytes(file));
    } catch (JacksonException damaged) {
      throw notABackup(file);
    }
  }

  private static CommandFailure notABackup(Path file) {
    return CommandFailure.badInput(file + " is not a backup of Slicewatch, and is left as it is");
  }
}
