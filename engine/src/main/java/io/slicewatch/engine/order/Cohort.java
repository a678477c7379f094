package io.slicewatch.engine.order;

import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rules that are equally far, and so can go through an inbox's events together. They have the same
 * cut, stop and frontier, and have had the same events of the next instant.
 */
record Cohort(long cutNs, long stopNs, long frontierNs, @Nullable TracePlace reached) {
  static final Comparator<Cohort> LEADERS_FIRST =
      Comparator.comparingLong(Cohort::cutNs)
          .thenComparingLong(Cohort::stopNs)
          .thenComparingLong(Cohort::frontierNs)
          .reversed()
          .thenComparing(
              Cohort::reached,
              Comparator.nullsFirst(
                  Comparator.comparingInt(TracePlace::source)
                      .thenComparingLong(TracePlace::sequence)));

  /** For each event type, the least cut of the rules that use it. */
  static long[] afterNsByType(Program program, IntToLongFunction cutNs) {
    long[] afterNs = new long[program.types().size()];
    Arrays.fill(afterNs, Long.MAX_VALUE);
    for (int type = 0; type < afterNs.length; type++) {
      for (Route route : program.type(type).routes()) {
        afterNs[type] = Math.min(afterNs[type], cutNs.applyAsLong(route.rule().index()));
      }
    }
    return afterNs;
  }
}
