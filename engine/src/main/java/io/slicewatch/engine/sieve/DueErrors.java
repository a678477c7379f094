package io.slicewatch.engine.sieve;

import static io.slicewatch.engine.rings.RingStore.MOST_ERROR_NS;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.rings.RingStore;
import java.util.BitSet;

/**
 * How far off the deadlines are that the rings have in a pass. A row may expire unread only if the
 * pass sees that far past its deadline, and otherwise goes to the engine.
 *
 * @param worstNs none is further off
 * @param usualNs it is worth staying this far short of the horizon. That is more than {@link
 *     RingStore#MOST_ERROR_NS} only for many rows, as those from an outage are
 */
record DueErrors(int worstNs, int usualNs) {
  static final DueErrors NONE = new DueErrors(0, 0);

  /** The engine takes about half a millisecond to be handed so many rows, and to end them. */
  private static final int MANY_ROWS = 512;

  static DueErrors of(RingStore rings, BitSet rules, long cutNs, long stopNs) {
    int[] counts = new int[1 << ErrorGrade.BITS];
    for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
      rings.countGrades(rule, cutNs, stopNs, MANY_ROWS, counts);
    }
    int worstNs = 0;
    int manyNs = 0;
    for (int grade = 0; grade < counts.length; grade++) {
      worstNs = counts[grade] > 0 ? ErrorGrade.errorNs(grade) : worstNs;
      manyNs = counts[grade] >= MANY_ROWS ? worstNs : manyNs;
    }
    return new DueErrors(worstNs, Math.max(manyNs, Math.min(worstNs, MOST_ERROR_NS)));
  }

  boolean areManyWide() {
    return usualNs > MOST_ERROR_NS;
  }
}
