package io.slicewatch.engine.order;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Rules with the same cut, stop and frontier, that have had as much of the next instant. */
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
