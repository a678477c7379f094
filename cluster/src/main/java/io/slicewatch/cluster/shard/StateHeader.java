package io.slicewatch.cluster.shard;

import java.util.Map;
import java.util.Objects;

/**
 * The first chunk of a copy's saved state. Batches of unpublished verdicts follow it, and then an
 * engine's snapshot, which has each rule's cut.
 *
 * @param change the newest change that the copy knew to be in force
 * @param offsets by lane, the first entry with something that some rule had not applied
 * @param inputBytesPerSecond what the copy was receiving, which says how long a replay would take
 * @param doubtfulEnds by lane, the last loss of entries that the state allows for. See {@link
 *     Restores}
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
    Map<Integer, Long> doubtfulEnds) {
  static final int VERSION = 1;

  /** Earlier releases stored no losses. */
  public StateHeader {
    doubtfulEnds = Objects.requireNonNullElse(doubtfulEnds, Map.of());
  }
}
