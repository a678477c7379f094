package io.slicewatch.cluster.lane;

import io.slicewatch.wire.Protocol;

/**
 * The times of a post that has none of its own. They rise from line to line, across its sources, so
 * a line that a tag lifts takes the later ones with it.
 */
final class PostStamps {
  private final long firstNs;
  private final long earliestNs;
  private final long latestNs;
  private final boolean mayBeLate;
  private final long[] timesNs;

  /** Stamps a post that truly arrived between {@code earliestNs} and {@code latestNs}. */
  PostStamps(
      Post post, long firstNs, long earliestNs, long latestNs, boolean mayBeLate, long nowNs) {
    this.firstNs = firstNs;
    this.earliestNs = Math.min(earliestNs, firstNs);
    this.latestNs = latestNs;
    this.mayBeLate = mayBeLate || post.hasBatchedTimes();
    this.timesNs = new long[post.size()];
    post.parts()
        .forEach(part -> part.lines().forEach(line -> timesNs[line.number()] = line.tagNs() + 1));
    long nextNs = firstNs;
    for (int i = 0; i < timesNs.length; i++) {
      // A tag from the future is not adopted: its line will be refused, and moves no other.
      boolean isWild = timesNs[i] > nowNs + Protocol.MAX_AHEAD_NS;
      timesNs[i] = isWild ? nextNs : Math.max(timesNs[i], nextNs);
      nextNs = timesNs[i] + 1;
    }
  }

  long firstNs() {
    return firstNs;
  }

  /** Whether the bound may reach back to events that were judged. */
  boolean mayBeLate() {
    return mayBeLate;
  }

  /** A line's stamp, or the time that it has by {@link Post.Batching}. */
  long timeNs(Post.Line line) {
    return line.timeNs() != Post.ABSENT ? line.timeNs() : timesNs[line.number()];
  }

  /** The early bound of an event at {@link #firstNs}. */
  long earlyNs() {
    return firstNs - earliestNs;
  }

  long lateNs() {
    return Math.max(0, latestNs - firstNs);
  }
}
