package io.slicewatch.cluster.map;

import java.util.List;

/**
 * A stretch of a log that one pair of nodes wrote. It ends where the next one starts.
 *
 * @param holders the nodes with a copy; while it is open, the primary and then the backup
 */
public record Segment(long epoch, long firstOffset, List<Integer> holders) {}
