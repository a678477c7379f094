package io.slicewatch.cluster.shard;

import java.util.Map;

/**
 * The first chunk of a copy's saved state. Batches of unpublished verdicts follow it, and then an
 * engine's snapshot, which has each rule's cut.
 *
 * @param change the newest change that the copy knew to be in force
 * @param offsets by lane, the first entry with something that some rule had not applied
 * @param inputBytesPerSecond what the copy was receiving, which says how long a replay would take
 */
public record StateHeader(
    int version,
    long firstPosition,
    long lastPosition,
    int change,
    Map<Integer, Long> offsets,
    long leastCutNs,
    int verdictBatches,
    long inputBytesPerSecond) {
  static final int VERSION = 1;
}
