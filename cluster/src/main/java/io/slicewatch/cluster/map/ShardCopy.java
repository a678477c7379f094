package io.slicewatch.cluster.map;

/**
 * One running copy of a range of positions. Splitting, merging, moving and repairing all create new
 * copies and remove old ones: a copy's range and node never change.
 *
 * @param firstPosition unsigned, inclusive
 * @param lastPosition unsigned, inclusive
 * @param founding whether it starts empty at the start of the logs, not from other copies
 * @param live whether it has caught up and synced a checkpoint of its own
 */
public record ShardCopy(
    long id, int node, long firstPosition, long lastPosition, boolean founding, boolean live) {}
