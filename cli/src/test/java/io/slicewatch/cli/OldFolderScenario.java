package io.slicewatch.cli;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.AtOneMoment;
import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.server.runtime.MachineUptime;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Starts a cluster on the data folders that an earlier release wrote. */
abstract class OldFolderScenario {
  static final Path ARCHIVES = Path.of("src/test/data-folders");
  static final int NODES = 2;
  static final String LIMIT =
      "event swipe(badge: key) rule limit per badge { expect swipe at most %d times }";

  @TempDir Path folder;

  /** Opens it as if its nodes had only just stopped, since a reboot in between would be a gap. */
  LocalCluster open(Path archive) throws IOException {
    return open(archive, Long::sum);
  }

  /** Takes the cluster's time from a function of the wall clock and of a node's lead over it. */
  LocalCluster open(Path archive, LongBinaryOperator time) throws IOException {
    record Stored(long aheadOfWallNs) {}
    record Clock(long clusterNs, long aheadOfWallNs, @Nullable Uptime uptime, long monotonicNs) {}
    record Now(@Nullable Uptime uptime, long monotonicNs, Instant wall) {}
    unpack(archive);
    // Clocks that disagreed would make the cluster guess its time, and doubt every timer.
    Now now =
        AtOneMoment.read(
            System::nanoTime,
            () -> new Now(MachineUptime.read(), System.nanoTime(), Instant.now()));
    long wallNs = Instant.EPOCH.until(now.wall, ChronoUnit.NANOS);
    for (int node = 0; node < NODES; node++) {
      Path file = folder.resolve("node-" + node + "/state/" + ClockMemory.PATH);
      long aheadNs =
          StoredRecords.read(Files.readAllBytes(file), Stored.class).getFirst().aheadOfWallNs;
      long clusterNs = time.applyAsLong(wallNs, aheadNs);
      Files.write(
          file,
          StoredRecords.frame(
              new Clock(clusterNs, clusterNs - wallNs, now.uptime, now.monotonicNs)));
    }
    return LocalCluster.start(folder, NODES, LocalCluster.freePorts(NODES));
  }

  void unpack(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copy(zip.getPath("/"), folder);
    }
  }

  static void audit(ClusterClient client, int sequence) {
    post(client, sequence, Map.of("event", "audit", "account", "ä-1"));
  }

  static JsonNode post(ClusterClient client, int sequence, Map<String, Object> event) {
    return client.call(
        "POST", "/v1/events?on_arrival=true&source=bank&incarnation=1&sequence=" + sequence, event);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String name = from.relativize(file).toString();
        if (!name.startsWith("logs/")) {
          Files.createDirectories(requireNonNull(to.resolve(name).getParent()));
          Files.copy(file, to.resolve(name));
        }
      }
    }
  }
}
