package io.slicewatch.engine.paths;

import java.util.Arrays;
import java.util.Objects;

/**
 * One member's instance in a row, less what differs from row to row. The steps that it remembers
 * are indexes of the row's stamps, or {@link #NONE}.
 *
 * @param opened the step that made the instance
 * @param openedState the state after that
 * @param entered the last step with an arrow
 * @param enteredFrom the state before that, or 0 if there was none
 * @param changed the last step since then that only set variables
 * @param durationNs from {@code entered} to the deadline, or 0 if there is none
 * @param numberByVariable an index of the row's numbers, which parts may share, or {@link #NONE}
 *     for a variable that has its initial value. Nobody changes the array
 */
@SuppressWarnings("ArrayRecordComponent")
public record ShapePart(
    int member,
    int state,
    int opened,
    int openedState,
    int entered,
    int enteredFrom,
    int changed,
    long durationNs,
    int[] numberByVariable) {
  public static final int NONE = -1;

  /** Returns the stamp since which the instance has been in its state. */
  public int since() {
    return entered != NONE ? entered : opened;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShapePart that
        && member == that.member
        && state == that.state
        && opened == that.opened
        && openedState == that.openedState
        && entered == that.entered
        && enteredFrom == that.enteredFrom
        && changed == that.changed
        && durationNs == that.durationNs
        && Arrays.equals(numberByVariable, that.numberByVariable);
  }

  @Override
  public int hashCode() {
    int numbers = Arrays.hashCode(numberByVariable);
    return Objects.hash(member, state, opened, openedState, entered, enteredFrom, changed, numbers);
  }

  @Override
  public String toString() {
    return "member %d in %d, opened %d, entered %d, changed %d, numbers %s"
        .formatted(member, state, opened, entered, changed, Arrays.toString(numberByVariable));
  }
}
