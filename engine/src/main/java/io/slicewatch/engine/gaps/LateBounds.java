package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For each rule's name, the stretches from a failure's stamp to the latest that it may truly have
 * happened. This tells how far before a late event the verdict log must be searched, and stands for
 * the bound of a violation that has none of its own.
 *
 * <p>Overlapping stretches are joined, and so are the oldest. So that many short ones do not pass
 * for a long one, they are kept by <em>grade</em> of length, each with all the longer ones.
 */
final class LateBounds {
  /** The first grade is up to 2^21 ns, about 2 ms, and each other twice the one before. */
  private static final int LEAST_BITS = 21;

  private static final int GRADES = 12;

  /** Releases before 0.4.0 know only the grades from this one on. */
  private static final int SHORT_GRADES = 5;

  private final Map<String, List<Periods>> byRule = new TreeMap<>();

  /** Adds failures that are stamped from one time on, and each up to {@code byNs} later. */
  void add(String rule, long stampNs, long latestNs, long byNs) {
    for (int i = 0; i < GRADES && byNs > (i == 0 ? 0 : longestNs(i - 1)); i++) {
      of(rule).get(i).add(stampNs, latestNs);
    }
  }

  private static long longestNs(int grade) {
    return 1L << (LEAST_BITS + grade);
  }

  private List<Periods> of(String rule) {
    return byRule.computeIfAbsent(rule, _ -> Stream.generate(Periods::new).limit(GRADES).toList());
  }

  /** Returns the earliest stamp of a failure that may have come at or after a time. */
  long earliestStampNs(String rule, long timeNs) {
    List<Periods> byGrade = byRule.getOrDefault(rule, List.of());
    return IntStream.range(0, byGrade.size())
        .mapToLong(i -> Math.max(byGrade.get(i).startOf(timeNs), timeNs - longestNs(i)))
        .reduce(timeNs, Math::min);
  }

  void write(ByteWriter out) {
    write(out, SHORT_GRADES, GRADES);
  }

  void writeShort(ByteWriter out) {
    write(out, 0, SHORT_GRADES);
  }

  private void write(ByteWriter out, int fromGrade, int toGrade) {
    out.writeVarint((long) byRule.size() * (toGrade - fromGrade));
    byRule.forEach((rule, byGrade) -> {
      for (Periods stretches : byGrade.subList(fromGrade, toGrade).reversed()) {
        out.writeString(rule);
        stretches.write(out);
      }
    });
  }

  /** Adds what {@link #write} wrote. Earlier releases wrote only the longest grade. */
  void read(ByteReader in) {
    read(in, GRADES);
  }

  void readShort(ByteReader in) {
    read(in, SHORT_GRADES);
  }

  private void read(ByteReader in, int toGrade) {
    Map<String, Integer> seen = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      String rule = in.readString();
      of(rule).get(toGrade - seen.merge(rule, 1, Integer::sum)).read(in);
    }
  }
}
