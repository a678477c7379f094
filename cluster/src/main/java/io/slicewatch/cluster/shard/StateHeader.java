package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.runtime.Codec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first chunk of a copy's saved state. Batches of unpublished verdicts follow it, and then an
 * engine's snapshot, which has each rule's cut.
 *
 * @param change the newest change that the copy knew to be in force
 * @param offsets by lane, the first entry with something that some rule had not applied
 * @param inputBytesPerSecond what the copy was receiving, which says how long a replay would take
 * @param upgrade names the last upgrade from another release that the state stems from, or is 0
 * @param clusterId 0 in what earlier releases stored
 * @param frontiers by lane, that of the entry before its offset, where that is known
 * @param tileBytes the size of the tiles that the state names
 * @param writersLevel the highest level of the release that wrote it, or 0 before 0.5.0
 */
public record StateHeader(
    int version,
    long firstPosition,
    long lastPosition,
    int change,
    Map<Integer, Long> offsets,
    long leastCutNs,
    int verdictBatches,
    long inputBytesPerSecond,
    long upgrade,
    long clusterId,
    @Nullable Map<Integer, LaneFrontier> frontiers,
    long tileBytes,
    int writersLevel) {
  static final int VERSION = 1;

  /**
   * The cluster that wrote a file in a copy's folder, or null if the file does not say.
   *
   * @param start enough of its first bytes to hold a header
   */
  public static @Nullable Long clusterOf(String folderName, String fileName, byte[] start) {
    byte[] chunk = CheckpointFile.firstChunk(folderName, fileName, start);
    long clusterId = chunk == null ? 0 : Codec.decode(chunk, StateHeader.class).clusterId;
    return clusterId == 0 ? null : clusterId;
  }
}
