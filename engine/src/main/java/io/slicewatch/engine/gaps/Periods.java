package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of times, as a bounded number of stretches. The oldest are joined, which only adds. */
final class Periods {
  private static final int MOST_STRETCHES = 128;

  private final NavigableMap<Long, Long> untilByFromNs = new TreeMap<>();

  /** Adds a stretch, ends included. */
  void add(long firstNs, long lastNs) {
    long fromNs = firstNs;
    long untilNs = lastNs;
    for (Map.Entry<Long, Long> met = untilByFromNs.floorEntry(untilNs);
        met != null && met.getValue() >= fromNs;
        met = untilByFromNs.floorEntry(untilNs)) {
      fromNs = Math.min(fromNs, met.getKey());
      untilNs = Math.max(untilNs, met.getValue());
      untilByFromNs.remove(met.getKey());
    }
    untilByFromNs.put(fromNs, untilNs);
    if (untilByFromNs.size() > MOST_STRETCHES) {
      untilByFromNs.put(
          untilByFromNs.pollFirstEntry().getKey(), untilByFromNs.pollFirstEntry().getValue());
    }
  }

  /** Returns the start of the stretch that has a time, or else that time. */
  long startOf(long timeNs) {
    Map.Entry<Long, Long> over = untilByFromNs.floorEntry(timeNs);
    return over != null && over.getValue() >= timeNs ? over.getKey() : timeNs;
  }

  void write(ByteWriter out) {
    out.writeVarint(untilByFromNs.size());
    untilByFromNs.forEach((fromNs, untilNs) -> {
      out.writeLong(fromNs);
      out.writeLong(untilNs);
    });
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      add(in.readLong(), in.readLong());
    }
  }
}
