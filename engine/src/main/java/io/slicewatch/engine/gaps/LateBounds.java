package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.gaps.LateNews.GRADES;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For each rule's name, the stretches from a step's stamp to the latest that it may truly have
 * happened, where that is long. A late event in one may have averted a violation from its start on.
 * Overlapping stretches are joined, and so are the oldest. So that many short ones do not pass for
 * a long one, they are kept by {@linkplain LateNews#gradeOf length}, each with all the longer ones.
 */
final class LateBounds {
  private final Map<String, List<Periods>> byRule = new TreeMap<>();

  void add(String rule, long stampNs, long latestNs, long byNs) {
    for (int i = 0; byNs > LateNews.OTHERS_ERROR_NS && i <= LateNews.gradeOf(byNs); i++) {
      of(rule).get(i).add(stampNs, latestNs);
    }
  }

  private List<Periods> of(String rule) {
    return byRule.computeIfAbsent(rule, _ -> Stream.generate(Periods::new).limit(GRADES).toList());
  }

  /** Returns the earliest stamp of a step that may have come at or after a time. */
  long earliestStampNs(String rule, long timeNs) {
    List<Periods> byGrade = byRule.getOrDefault(rule, List.of());
    return IntStream.range(0, byGrade.size())
        .mapToLong(i -> Math.max(byGrade.get(i).startOf(timeNs), timeNs - LateNews.longestNs(i)))
        .reduce(timeNs, Math::min);
  }

  void write(ByteWriter out) {
    out.writeVarint((long) byRule.size() * GRADES);
    byRule.forEach((rule, byGrade) -> {
      for (Periods stretches : byGrade.reversed()) {
        out.writeString(rule);
        stretches.write(out);
      }
    });
  }

  /** Adds what {@link #write} wrote. Earlier releases wrote only the longest grade. */
  void read(ByteReader in) {
    Map<String, Integer> seen = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      String rule = in.readString();
      of(rule).get(GRADES - seen.merge(rule, 1, Integer::sum)).read(in);
    }
  }
}
