package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import java.util.Map;

/**
 * A copy's answer to a {@link Query}. Only its own node asks.
 *
 * @param agesNs by rule and state, how long the oldest instance had been in that state when the
 *     last search ended. A state with no instance has 0
 * @param isFresh whether that search ended with this query, so that there is no need to ask again
 */
public record OldestInstances(Map<String, Map<String, Long>> agesNs, boolean isFresh)
    implements Message {
  /** Has the copy do a slice of a search, or start one. */
  public record Query() implements Message {}
}
