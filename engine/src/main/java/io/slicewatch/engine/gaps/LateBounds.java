package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each rule's name, the stretches by which steps with large error bounds may truly have come
 * after their stamps. A late event in one may have averted a violation from the stretch's start on.
 * The oldest are joined, which only withdraws more.
 */
final class LateBounds {
  private final Map<String, Periods> byRule = new TreeMap<>();

  void add(String rule, long stampNs, long latestNs) {
    of(rule).add(stampNs, latestNs);
  }

  private Periods of(String rule) {
    return byRule.computeIfAbsent(rule, _ -> new Periods());
  }

  /** Returns the earliest stamp of a step that may have come at or after a time. */
  long earliestStampNs(String rule, long timeNs) {
    return byRule.getOrDefault(rule, new Periods()).startOf(timeNs);
  }

  void write(ByteWriter out) {
    out.writeVarint(byRule.size());
    byRule.forEach((rule, stretches) -> {
      out.writeString(rule);
      stretches.write(out);
    });
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in) {
    for (int rules = in.readCount(); rules > 0; rules--) {
      of(in.readString()).read(in);
    }
  }
}
