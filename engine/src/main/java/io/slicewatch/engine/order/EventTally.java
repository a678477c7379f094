package io.slicewatch.engine.order;

import java.util.ArrayList;
import java.util.List;

/** Counts the routed events of a stretch of time, whose end is known only when it is reached. */
public final class EventTally {
  private final long fromNs;
  private final long latestNs;
  private final List<Batch> uncounted = new ArrayList<>();

  /** The stretch includes both times, and may end before the second. */
  public EventTally(long fromNs, long latestNs) {
    this.fromNs = fromNs;
    this.latestNs = latestNs;
  }

  public void add(byte[] batch) {
    uncounted.add(new Batch(batch, null));
  }

  /**
   * Gives some of the events that it has not given yet, up to a time that the stretch reaches, or
   * all of them if it ends there.
   */
  public long take(long reachedNs, boolean isEnd) {
    long untilNs = Math.min(reachedNs, latestNs);
    long events = 0;
    for (var batches = uncounted.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (isEnd || Math.min(batch.maxNs, latestNs) <= reachedNs) {
        events += Math.max(0, batch.firstAfter(untilNs) - batch.firstAfter(fromNs - 1));
        batches.remove();
      }
    }
    return events;
  }
}
