package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Picks the events of a stretch of time from batches, and puts them in the trace's order. Only
 * times and references move: the events stay in their batches.
 */
final class Window {
  private final Sources sources;
  private Batch[] batches = new Batch[16];
  private int batchCount;

  /** A reference has the index in {@link #batches} in its high half, and the event's in its low. */
  private final TimeSort events = new TimeSort(this::compareTie);

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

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
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, batchCount * 2);
    }
    long ref = (long) batchCount << 32;
    batches[batchCount++] = batch;
    int event = batch.firstAfter(afterNs);
    for (long timeNs; event < batch.count && (timeNs = batch.timeNs(event)) <= untilNs; event++) {
      if (afterNsByType == null || timeNs > afterNsByType[batch.type(event)]) {
        events.add(timeNs, ref | event);
      }
    }
    batch.endedAt(event);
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

  /**
   * Appends the events from one rank up to another to a block. They arrived long ago, so a first
   * loop with nothing else in it lets their cache misses overlap.
   */
  void fill(EventBlock block, int from, int to) {
    int sum = 0;
    for (int rank = from; rank < to; rank++) {
      sum += batch(rank).touch(event(rank));
    }
    touched = sum;
    for (int rank = from; rank < to; rank++) {
      batch(rank).addTo(block, event(rank), timeNs(rank));
    }
  }

  /** The rank of the first event after a time, searching from a rank. */
  int firstAfter(long timeNs, int from) {
    if (from == size() || timeNs(size() - 1) <= timeNs) {
      return size();
    }
    int rank = from;
    while (timeNs(rank) <= timeNs) {
      rank++;
    }
    return rank;
  }

  void clear() {
    Arrays.fill(batches, 0, batchCount, null);
    batchCount = 0;
    events.clear();
  }

  private Batch batchOf(long ref) {
    return batches[(int) (ref >>> 32)];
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
