package io.slicewatch.server;

import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.lane.UnloggedPosts;
import io.slicewatch.cluster.lane.UnreadyPosts;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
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
  /** Also refuses the small files of a newer release, before the node writes anything. */
  public static StoredState of(DataFolder folder) throws IOException {
    Path state = folder.state();
    for (String name : List.of(ClockMemory.PATH, UnloggedPosts.PATH, UnreadyPosts.PATH)) {
      if (Files.isRegularFile(state.resolve(name))) {
        StoredRecords.checkFormat(Files.readAllBytes(state.resolve(name)));
      }
    }
    List<Path> maps = filesUnder(state.resolve(Consensus.FOLDER), Long.MAX_VALUE);
    Long clusterId = null;
    for (Path file : maps) {
      Long ofFile = Consensus.clusterOf(Files.readAllBytes(file));
      if (clusterId == null) {
        clusterId = ofFile;
      } else if (ofFile != null && !ofFile.equals(clusterId)) {
        throw new StoredState(state, false, null).refusal("files of more than one cluster");
      }
    }
    return new StoredState(state, filesUnder(state, 1).isEmpty(), clusterId);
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
