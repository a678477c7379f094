package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import java.util.List;

/**
 * What a copy tells its node's agent every two seconds, for the balancer. Positions are unsigned.
 *
 * <p>A split at position p makes the ranges [first, p] and [p + 1, last].
 *
 * @param cores the share of one core that the copy used since its last report
 * @param bytes the size of its state, idle rows on disk included
 * @param lagNs how far the copy is behind the lanes, apart from waiting for sources
 * @param loadSplit the split that halves the steps, or the last position if none would help
 * @param loadCuts up to seven splits, in order, that share the steps out evenly
 * @param rowSplit the split that about halves the rows, or the last position if none would help
 * @param hotPosition the one position with the most steps, which no split can spread
 * @param hotPositionShare its share of the steps, from 0 to 1
 * @param drainedRules the indexes of replaced rule versions that have nothing left in this copy
 */
public record ShardLoad(
    long copy,
    double cores,
    double eventsPerSecond,
    long rows,
    long bytes,
    long lagNs,
    long loadSplit,
    List<Long> loadCuts,
    long rowSplit,
    long hotPosition,
    double hotPositionShare,
    List<HotKey> hotKeys,
    List<Integer> drainedRules)
    implements Message {

  /** A value of a rule's leading parameter that has a large share of this copy's events. */
  public record HotKey(String parameter, String key, double eventsPerSecond) {}
}
