package io.slicewatch.engine.order;

import io.slicewatch.engine.Sources;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the events of a stretch of time from batches, and puts them in the trace's order. Only
 * times and references move: the events stay in their batches.
 */
final class Window {
  private final Sources sources;
  private final List<Batch> batches = new ArrayList<>();

  /** A reference has the index in {@link #batches} in its high half, and the event's in its low. */
  private final TimeSort events = new TimeSort(this::compareTie);

  Window(Sources sources) {
    this.sources = sources;
  }

  /**
   * Takes a batch's events that are after {@code afterNs}, up to and including {@code untilNs}.
   *
   * @param afterNsByType if given, a further lower bound for the events of each type
   */
  void pick(Batch batch, long afterNs, long untilNs, long @Nullable [] afterNsByType) {
    if (batch.maxNs <= afterNs || batch.minNs > untilNs) {
      return;
    }
    long ref = (long) batches.size() << 32;
    batches.add(batch);
    int first = batch.firstAfter(afterNs);
    int event = first;
    for (long timeNs; event < batch.count && (timeNs = batch.timeNs(event)) <= untilNs; event++) {
      if (afterNsByType == null || timeNs > afterNsByType[batch.type(event)]) {
        events.add(timeNs, ref | event);
      }
    }
    batch.willRead(first, event);
  }

  void sort() {
    events.sort();
  }

  int size() {
    return events.size();
  }

  long timeNs(int rank) {
    return events.timeNs(rank);
  }

  Batch batch(int rank) {
    return batchOf(events.ref(rank));
  }

  /** The event's index in its {@link #batch}. */
  int event(int rank) {
    return (int) events.ref(rank);
  }

  void clear() {
    batches.clear();
    events.clear();
  }

  private Batch batchOf(long ref) {
    return batches.get((int) (ref >>> 32));
  }

  private int compareTie(long ref, long other) {
    Batch batch = batchOf(ref);
    Batch otherBatch = batchOf(other);
    int bySource = sources.compare(batch.source((int) ref), otherBatch.source((int) other));
    return bySource != 0
        ? bySource
        : Long.compare(batch.sequence((int) ref), otherBatch.sequence((int) other));
  }
}
