package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each rule's name, the stretches by which steps with large error bounds may truly have come
 * after their stamps. A late event in one may have averted a violation from the stretch's start on.
 * The oldest are joined, which only withdraws more.
 */
final class Overhangs {
  private static final int MOST_STRETCHES = 128;

  private final Map<String, NavigableMap<Long, Long>> untilByFromNs = new TreeMap<>();

  void add(String rule, long stampNs, long latestNs) {
    NavigableMap<Long, Long> stretches = untilByFromNs.computeIfAbsent(rule, _ -> new TreeMap<>());
    long fromNs = stampNs;
    long untilNs = latestNs;
    for (Map.Entry<Long, Long> met = stretches.floorEntry(untilNs);
        met != null && met.getValue() >= fromNs;
        met = stretches.floorEntry(untilNs)) {
      fromNs = Math.min(fromNs, met.getKey());
      untilNs = Math.max(untilNs, met.getValue());
      stretches.remove(met.getKey());
    }
    stretches.put(fromNs, untilNs);
    if (stretches.size() > MOST_STRETCHES) {
      stretches.put(stretches.pollFirstEntry().getKey(), stretches.pollFirstEntry().getValue());
    }
  }

  /** Returns the earliest stamp of a step that may have come at or after a time. */
  long earliestStampNs(String rule, long timeNs) {
    Map.Entry<Long, Long> over =
        untilByFromNs.getOrDefault(rule, new TreeMap<>()).floorEntry(timeNs);
    return over != null && over.getValue() >= timeNs ? over.getKey() : timeNs;
  }

  void write(ByteWriter out) {
    out.writeVarint(untilByFromNs.size());
    untilByFromNs.forEach((rule, stretches) -> {
      out.writeString(rule);
      out.writeVarint(stretches.size());
      stretches.forEach((fromNs, untilNs) -> {
        out.writeLong(fromNs);
        out.writeLong(untilNs);
      });
    });
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in) {
    for (int rules = in.readCount(); rules > 0; rules--) {
      String rule = in.readString();
      for (int left = in.readCount(); left > 0; left--) {
        add(rule, in.readLong(), in.readLong());
      }
    }
  }
}
