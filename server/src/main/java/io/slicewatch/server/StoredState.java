package io.slicewatch.server;

import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.lane.UnloggedPosts;
import io.slicewatch.cluster.lane.UnreadyPosts;
import io.slicewatch.cluster.log.Opening;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.shard.StateHeader;
import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose files a node's {@code state} folder holds. Those of another cluster would pass for this
 * one's, since maps, logs and shards are numbered alike in all.
 *
 * @param clusterId null if there are no files, or none that says
 */
public record StoredState(Path path, boolean isEmpty, @Nullable Long clusterId) {
  private static final int CHECKPOINT_START_BYTES = 1 << 16;

  /** Also refuses the small files of a newer release, before the node writes anything. */
  public static StoredState of(DataFolder folder) throws IOException {
    Path state = folder.state();
    for (String name : List.of(ClockMemory.PATH, UnloggedPosts.PATH, UnreadyPosts.PATH)) {
      if (Files.isRegularFile(state.resolve(name))) {
        StoredRecords.checkFormat(Files.readAllBytes(state.resolve(name)));
      }
    }
    Long clusterId = null;
    for (String part : List.of(Consensus.FOLDER, "log", "shard")) {
      for (Path file : filesUnder(state.resolve(part), Long.MAX_VALUE)) {
        Long ofFile = clusterOf(part, file);
        if (clusterId == null) {
          clusterId = ofFile;
        } else if (ofFile != null && !ofFile.equals(clusterId)) {
          throw new StoredState(state, false, null)
              .refusal("files of more than one cluster, such as " + file);
        }
      }
    }
    return new StoredState(state, filesUnder(state, 1).isEmpty(), clusterId);
  }

  private static @Nullable Long clusterOf(String part, Path file) throws IOException {
    String name = file.getFileName().toString();
    if (part.equals(Consensus.FOLDER)) {
      return Consensus.clusterOf(Files.readAllBytes(file));
    } else if (part.equals("log")) {
      return name.equals(Opening.FILE) ? Opening.clusterOf(Files.readAllBytes(file)) : null;
    }
    try (InputStream in = Files.newInputStream(file)) {
      String copy = file.getName(file.getNameCount() - 2).toString();
      return StateHeader.clusterOf(copy, name, in.readNBytes(CHECKPOINT_START_BYTES));
    }
  }

  private static List<Path> filesUnder(Path folder, long most) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return files.filter(Files::isRegularFile).limit(most).toList();
    }
  }

  /** Refuses files that are known to be another cluster's. */
  public void requireNoOtherThan(long expected) throws DataFolder.Unusable {
    if (clusterId != null && clusterId != expected) {
      throw refusal(
          "files of cluster " + HexFormat.of().toHexDigits(clusterId) + ", which is another");
    }
  }

  /** Refuses any files, for a node that is about to found a cluster. */
  public void requireEmpty() throws DataFolder.Unusable {
    if (!isEmpty) {
      throw refusal("files of an earlier cluster");
    }
  }

  /** Refuses files of unknown origin, for a node that is about to join a cluster. */
  public void requireKnown() throws DataFolder.Unusable {
    if (!isEmpty && clusterId == null) {
      throw refusal("files that do not say which cluster they are of");
    }
  }

  private DataFolder.Unusable refusal(String what) {
    return new DataFolder.Unusable(path + " holds " + what + ". Move it away, and start again");
  }
}
