package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.Command;
import java.util.Map;

/**
 * A copy has synced a checkpoint. It repeats this every few seconds, so a late one may be older
 * than what the controller already has.
 *
 * @param offsets by lane, the first entry that a restart would read; 0 for a lane that is missing
 * @param leastCutNs every rule in the checkpoint has been applied up to this time
 * @param caughtUp whether the copy has reached the end of every lane, and so may be called live
 */
public record CopyCheckpointed(
    long copy, Map<Integer, Long> offsets, long leastCutNs, boolean caughtUp) implements Command {}
