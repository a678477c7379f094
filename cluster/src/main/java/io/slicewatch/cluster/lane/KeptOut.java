package io.slicewatch.cluster.lane;

import org.jspecify.annotations.Nullable;

/**
 * A stretch in which a node turned posts without times away, or kept their clients waiting.
 *
 * @param fromNs the earliest arrival of such a post
 * @param untilNs the last answer to one
 * @param wereOnlySlow whether all were answered in the end, after over a second, and need no retry
 */
public record KeptOut(long fromNs, long untilNs, boolean wereOnlySlow) {
  /** For posts that were turned away. */
  public KeptOut(long fromNs, long untilNs) {
    this(fromNs, untilNs, false);
  }

  /** The stretch that covers both. It compares by differences, as monotonic times need. */
  public KeptOut and(@Nullable KeptOut other) {
    return other == null
        ? this
        : new KeptOut(
            fromNs - other.fromNs < 0 ? fromNs : other.fromNs,
            untilNs - other.untilNs > 0 ? untilNs : other.untilNs,
            wereOnlySlow && other.wereOnlySlow);
  }
}
