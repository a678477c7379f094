package io.slicewatch.engine.order;

import io.slicewatch.engine.Sources;
import java.util.Comparator;

/** Where an event is in the trace's order. */
record TracePlace(long timeNs, int source, long sequence) {
  static TracePlace of(Unpacked events, int event) {
    return new TracePlace(events.timesNs[event], events.source(event), events.sequences[event]);
  }

  static Comparator<TracePlace> order(Sources sources) {
    return Comparator.comparingLong(TracePlace::timeNs)
        .thenComparing((one, other) -> sources.compare(one.source, other.source))
        .thenComparingLong(TracePlace::sequence);
  }
}
