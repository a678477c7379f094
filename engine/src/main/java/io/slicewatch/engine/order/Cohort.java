package io.slicewatch.engine.order;

import java.util.Comparator;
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
}
