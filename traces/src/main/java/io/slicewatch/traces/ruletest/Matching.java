package io.slicewatch.traces.ruletest;

import io.slicewatch.engine.Verdict;
import io.slicewatch.traces.ruletest.Script.Expectation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives as many expectations as possible a verdict each. One that has a verdict gives it up to a
 * newcomer if it can take another, as in Kuhn's algorithm.
 */
final class Matching {
  private final List<Verdict> verdicts;
  private final Map<Integer, Expectation> takerByVerdict = new HashMap<>();

  Matching(List<Verdict> verdicts) {
    this.verdicts = verdicts;
  }

  /** Tells whether this can be met too, besides all that have been. */
  boolean add(Expectation expected) {
    return place(expected, new BitSet());
  }

  List<Verdict> unexpected() {
    return IntStream.range(0, verdicts.size())
        .filter(index -> !takerByVerdict.containsKey(index))
        .mapToObj(verdicts::get)
        .toList();
  }

  private boolean place(Expectation expected, BitSet tried) {
    int[] fitting =
        IntStream.range(0, verdicts.size()).filter(i -> fits(expected, verdicts.get(i))).toArray();
    for (int index : fitting) {
      if (takerByVerdict.putIfAbsent(index, expected) == null) {
        return true;
      }
    }
    for (int index : fitting) {
      Expectation taker = takerByVerdict.get(index);
      if (taker != null && !taker.equals(expected) && !tried.get(index)) {
        tried.set(index);
        if (place(taker, tried)) {
          takerByVerdict.put(index, expected);
          return true;
        }
      }
    }
    return false;
  }

  private static boolean fits(Expectation expected, Verdict verdict) {
    return verdict.decidedNs() >= expected.fromNs()
        && verdict.decidedNs() <= expected.untilNs()
        && verdict.isViolation() == expected.violation()
        && verdict.rule().name().equals(expected.rule())
        && verdict.binding().equals(expected.binding())
        && (expected.message() == null || expected.message().equals(verdict.message()));
  }
}
