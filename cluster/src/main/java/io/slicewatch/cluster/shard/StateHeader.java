package io.slicewatch.cluster.shard;

import java.util.Map;

/**
 * The first chunk of a copy's saved state. Batches of unpublished verdicts follow it, and then an
 * engine's snapshot, which has each rule's cut.
 *
 * @param change the newest change that the copy knew to be in force
 * @param offsets by lane, the first entry with something that some rule had not applied
 * @param inputBytesPerSecond what the copy was receiving, which says how long a replay would take
 * @param upgrade names the last upgrade from an older format that the state stems from, or is 0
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
    long upgrade) {
  static final int VERSION = 1;
}
