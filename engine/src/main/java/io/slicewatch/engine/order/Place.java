package io.slicewatch.engine.order;

import io.slicewatch.engine.Sources;
import java.util.Comparator;

/** Where an event is in the trace's order. */
record Place(long timeNs, int source, long sequence) {
  static Place of(Unpacked events, int event) {
    return new Place(events.timesNs[event], events.source(event), events.sequences[event]);
  }

  static Comparator<Place> order(Sources sources) {
    return Comparator.comparingLong(Place::timeNs)
        .thenComparing((one, other) -> sources.compare(one.source, other.source))
        .thenComparingLong(Place::sequence);
  }
}
