package io.slicewatch.cluster.verdicts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * How much of the verdict log each rule has. A {@link VerdictRun} names only a few rules, since
 * there are thousands of runs. This names them all, in a few long stretches.
 *
 * <p>A rule loses its verdicts oldest first. So its size is exact, but for the one stretch in which
 * it has lost some, where it is too great.
 */
public final class RuleSizes {
  private static final int MAX_STRETCHES = 16;

  /** What each rule stored after the stretch before, and below the offset {@code end}. */
  public record Tally(long end, Map<String, Long> bytesByRule) {
    private long bytes() {
      return bytesByRule.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final List<Tally> tallies = new ArrayList<>();

  /** Begins a stretch. */
  void open(long end, Map<String, Long> bytesByRule) {
    tallies.add(new Tally(end, new TreeMap<>(bytesByRule)));
    if (tallies.size() > MAX_STRETCHES) {
      List<Long> bytes = tallies.stream().map(Tally::bytes).toList();
      int first =
          IntStream.range(0, MAX_STRETCHES - 1)
              .boxed()
              .min(Comparator.comparingLong(i -> bytes.get(i) + bytes.get(i + 1)))
              .orElseThrow();
      Tally second = tallies.remove(first + 1);
      extend(first, second.end, second.bytesByRule);
    }
  }

  /** Adds to the newest stretch. */
  void add(long end, Map<String, Long> bytesByRule) {
    extend(tallies.size() - 1, end, bytesByRule);
  }

  private void extend(int index, long end, Map<String, Long> more) {
    Map<String, Long> sums = tallies.get(index).bytesByRule;
    more.forEach((rule, bytes) -> sums.merge(rule, bytes, Long::sum));
    tallies.set(index, new Tally(end, sums));
  }

  /** Forgets what each rule had below the offset up to which it has lost its verdicts. */
  void expire(ToLongFunction<String> expiredEnd) {
    for (Tally tally : tallies) {
      tally.bytesByRule.keySet().removeIf(rule -> tally.end <= expiredEnd.applyAsLong(rule));
    }
  }

  Map<String, Long> bytesByRule() {
    Map<String, Long> sums = new TreeMap<>();
    for (Tally tally : tallies) {
      tally.bytesByRule.forEach((rule, bytes) -> sums.merge(rule, bytes, Long::sum));
    }
    return sums;
  }

  List<Tally> tallies() {
    return Collections.unmodifiableList(tallies);
  }
}
