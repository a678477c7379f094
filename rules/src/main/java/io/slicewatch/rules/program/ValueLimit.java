package io.slicewatch.rules.program;

import org.jspecify.annotations.Nullable;

/**
 * One of a list of {@linkplain TotalLimits limits} on the values of a step.
 *
 * @param size what the value must be under, in millionths for a decimal
 * @param isAmount whether that is shared among all the events that race
 * @param unit what the value must be a multiple of
 */
record ValueLimit(
    ExprNode value, double size, boolean isAmount, long unit, @Nullable ValueLimit next) {
  /** Whether the step that a frame has just taken passes this limit or a later one. */
  boolean isPassed(Frame frame, long racers) {
    boolean isPassed = false;
    for (ValueLimit limit = this; limit != null; limit = limit.next) {
      isPassed |= limit.isPassedBy(limit.value.number(frame), racers);
    }
    return isPassed;
  }

  boolean isPassedBy(long number, long racers) {
    return Math.abs((double) number) * (double) (isAmount ? racers : 1) >= size
        || (unit != 1 && number % unit != 0);
  }

  boolean limitsPlaces() {
    return unit != 1 || (next != null && next.limitsPlaces());
  }
}
