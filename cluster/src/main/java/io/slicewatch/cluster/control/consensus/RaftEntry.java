package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.map.MapDelta;
import org.jspecify.annotations.Nullable;

/**
 * An entry of one generation's Raft log.
 *
 * @param index counts from 1
 * @param delta null for the entry with which a leader opens its term
 */
public record RaftEntry(long index, int term, @Nullable MapDelta delta) {}
