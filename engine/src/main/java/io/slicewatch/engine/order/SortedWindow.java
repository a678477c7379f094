package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Picks the events of a stretch of time from batches, and puts them in the trace's order. */
final class SortedWindow {
  final Unpacked events = new Unpacked();
  private final Sources sources;
  private final TimeSort order = new TimeSort(this::compareTie);

  SortedWindow(Sources sources) {
    this.sources = sources;
  }

  /** Takes a batch's events that are after {@code afterNs}, up to and including {@code untilNs}. */
  void pick(Batch batch, long afterNs, long untilNs) {
    if (batch.maxNs > afterNs && batch.minNs <= untilNs) {
      int to = batch.maxNs <= untilNs ? batch.count : batch.firstAfter(untilNs);
      batch.unpack(batch.firstAfter(afterNs), to, events);
    }
  }

  /** Does the same for the events of some types, where null stands for all. */
  void pick(Batch batch, long afterNs, long untilNs, @Nullable BitSet types) {
    int from = events.size();
    pick(batch, afterNs, untilNs);
    if (types != null) {
      events.keep(from, event -> types.get(events.type(event)));
    }
  }

  /**
   * Ranks the picked events.
   *
   * @param afterNsByType if given, events at or before their type's time here are left out
   */
  void sort(long @Nullable [] afterNsByType) {
    long[] timesNs = events.timesNs;
    int[] indexes = order.start(events.size());
    int kept = 0;
    for (int event = 0; event < events.size(); event++) {
      indexes[kept] = event;
      kept += afterNsByType == null || timesNs[event] > afterNsByType[events.type(event)] ? 1 : 0;
    }
    order.sort(timesNs, kept);
  }

  int size() {
    return order.size();
  }

  /** The index in {@link #events} of the event with a rank. */
  int event(int rank) {
    return order.index(rank);
  }

  /** Appends the events from one rank up to another to a block. */
  void fill(EventBlock block, int from, int to) {
    for (int rank = from; rank < to; rank++) {
      events.addTo(block, event(rank));
    }
  }

  /** The rank of the first event after a time, searching from a rank. */
  int firstAfter(long timeNs, int from) {
    if (from == size() || events.timesNs[event(size() - 1)] <= timeNs) {
      return size();
    }
    int low = from;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (events.timesNs[event(middle)] <= timeNs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void clear() {
    events.clear();
    order.sort(events.timesNs, 0);
  }

  private int compareTie(int event, int other) {
    int bySource = sources.compare(events.source(event), events.source(other));
    return bySource != 0
        ? bySource
        : Long.compare(events.sequences[event], events.sequences[other]);
  }
}
