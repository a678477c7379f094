package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Instance;
import io.slicewatch.engine.gaps.Marks.Mark;
import org.jspecify.annotations.Nullable;

/**
 * How gaps with unknown keys bear on one binding at one time, as far as can be told in a few
 * look-ups.
 *
 * @param openedNs when its row opened, or that time if it has none
 * @param fromNs when its doubt began, or a later time than that if it has none
 * @param mark its mark, if that counts
 * @param isMarkedInLife whether its present row made the mark
 * @param mayBeUnseen whether it may have had an instance, before its row, of which no mark tells
 */
record Standing(
    long openedNs,
    long fromNs,
    @Nullable Mark mark,
    boolean isMarkedInLife,
    boolean mayBeUnseen,
    Deviations deviations) {

  static long openedNs(@Nullable Instance row, long timeNs) {
    return row == null ? timeNs : row.story().openedNs();
  }

  static long earlier(long fromNs, long byNs) {
    return fromNs == Presumption.NOT_YET ? fromNs : Math.max(Math.min(0, fromNs), fromNs - byNs);
  }

  /**
   * Finds the standing of a binding with a row, if it is whole and has one, and a mark.
   *
   * @param marginNs how far the times of its steps may be off
   */
  static Standing of(
      RuleShape shape,
      Presumption presumption,
      @Nullable Instance row,
      @Nullable Mark mark,
      long timeNs,
      long marginNs) {
    long openedNs = openedNs(row, timeNs);
    long fromNs = earlier(presumption.doubtFromNs(openedNs - marginNs), marginNs);
    Deviations unmarked = presumption.unmarked(timeNs);
    if (mark == null && row != null && openedNs < fromNs && fromNs <= timeNs) {
      return ofRowOpenedBefore(presumption, row, fromNs, timeNs);
    } else if (mark == null) {
      return new Standing(openedNs, fromNs, null, false, true, unmarked);
    }
    boolean hadRow = mark.rowState() != World.ABSENT;
    boolean isInLife = hadRow && mark.timeNs() > openedNs;
    boolean mayBeUnseen = !isInLife && (hadRow || !shape.marksEveryEnd);
    long unseen = mayBeUnseen && fromNs <= openedNs ? unmarked.at(World.ABSENT) : 0;
    Deviations deviations;
    if (isInLife) {
      deviations =
          presumption.since(mark.timeNs() - marginNs, mark.rowState(), mark.states(), timeNs);
    } else if (hadRow && mark.timeNs() == openedNs) {
      // Nothing says whether this row made the mark, or one that ended in the same instant.
      deviations = presumption.widest(timeNs);
    } else {
      deviations =
          presumption.since(mark.timeNs() - marginNs, World.ABSENT, mark.states() | unseen, timeNs);
    }
    return new Standing(
        openedNs, Math.min(fromNs, mark.fromNs()), mark, isInLife, mayBeUnseen, deviations);
  }

  /** The standing of a binding without a mark, whose row was exact until a time. */
  static Standing ofRowOpenedBefore(
      Presumption presumption, Instance row, long fromNs, long timeNs) {
    Deviations own = presumption.since(fromNs, stateKnownBefore(row, fromNs), 0, timeNs);
    return new Standing(
        row.story().openedNs(),
        own.isNone() ? Presumption.NOT_YET : fromNs,
        null,
        false,
        false,
        own);
  }

  /** Returns the last state that a row is known to have been in before a time. */
  static int stateKnownBefore(Instance row, long timeNs) {
    return row.story().enteredNs() < timeNs ? row.state() : row.story().openedState();
  }
}
