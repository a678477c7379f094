package io.slicewatch.engine.order;

import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The heap that some rules need for each event of a pass, beyond what all rules share. A rule with
 * windows or look-ups keeps objects of its own for every event and key until the pass ends.
 */
final class StepWeights {
  static final StepWeights NONE = new StepWeights(new BitSet(), new long[0], false);

  private static final int STEP_BYTES = 768;
  private static final int WINDOW_BYTES = 512;
  private static final int LOOKUP_BYTES = 512;

  /** Rules that need more than this for one event are worth sorting a stretch twice for. */
  private static final int HEAVY_BYTES = 4096;

  /** The rules that need anything. */
  private final BitSet weighty;

  private final long[] bytesByType;
  private final long mostBytes;
  private final boolean hasOthers;

  private StepWeights(BitSet weighty, long[] bytesByType, boolean hasOthers) {
    this.hasOthers = hasOthers;
    this.weighty = weighty;
    this.bytesByType = bytesByType;
    this.mostBytes = Arrays.stream(bytesByType).max().orElse(0);
  }

  /** The weights for some rules' steps after a cut. */
  static StepWeights of(Program program, BitSet rules, long cutNs) {
    BitSet weighty = new BitSet();
    for (int index = rules.nextSetBit(0); index >= 0; index = rules.nextSetBit(index + 1)) {
      RuleVersion rule = program.rule(index);
      if (rule.untilNs() > cutNs && rule.hasWindowsOrLookups()) {
        weighty.set(index);
      }
    }
    if (weighty.isEmpty()) {
      return NONE;
    }
    long[] bytesByType = new long[program.types().size()];
    for (RuleVersion rule : weighty.stream().mapToObj(program::rule).toList()) {
      for (Route route : rule.arrivals()) {
        bytesByType[route.type().index()] +=
            STEP_BYTES
                + (long) WINDOW_BYTES * rule.written().windows().size()
                + (long) LOOKUP_BYTES * rule.written().lookups().size();
      }
    }
    return new StepWeights(weighty, bytesByType, !weighty.equals(rules));
  }

  long ofType(int type) {
    return bytesByType[type];
  }

  /** The weight of the heaviest type. */
  long mostBytes() {
    return mostBytes;
  }

  /** Whether one of the {@link #halves} would need less. */
  boolean isDivisible() {
    return hasOthers || weighty.cardinality() > 1;
  }

  boolean isWorthDividing() {
    return weighty.cardinality() > 1 && mostBytes > HEAVY_BYTES;
  }

  /** Parts the rules in two, each with half of those that need anything. */
  List<BitSet> halves(BitSet rules) {
    BitSet second = new BitSet();
    weighty.stream().skip(weighty.cardinality() / 2).forEach(second::set);
    second.and(rules);
    BitSet first = (BitSet) rules.clone();
    first.andNot(second);
    return Stream.of(first, second).filter(half -> !half.isEmpty()).toList();
  }
}
