package io.slicewatch.engine.rows;

import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.rules.program.Timer;

/**
 * An instance's state and evidence, read out of its row or about to be written to one. Its keys are
 * in a {@link BoundKeys} and its variables in a frame.
 */
final class Row {
  /** The time of something that has not happened. */
  static final long NO_TIME = Long.MIN_VALUE;

  /** In place of the time of the last change: whatever the row already stores. */
  static final long AS_STORED = Long.MIN_VALUE + 1;

  int state;
  boolean overflowed;
  long deadlineNs;

  /** The step that made the instance, or the one that it is a copy of. The state is that after. */
  long openedNs;

  long openedCause;

  /** The last step with an arrow. The state is that before. */
  long enteredNs;

  long enteredCause;

  /** The last step since then that only set variables. */
  long changedNs;

  long changedCause;

  /**
   * The grade of a step that has set variables since the row was read, or of the row that it
   * copies.
   */
  int settingGrade;

  /** What the stored row had when it was read: its state, deadline, and factor in the digest. */
  int readState;

  long readDeadlineNs;
  long readFactor;

  /** Whether those came from a group that has moved. */
  boolean wasMoved;

  /** Call when a stored row has been read. */
  void noteRead(boolean moved) {
    readState = state;
    readDeadlineNs = deadlineNs;
    readFactor = digestFactor();
    wasMoved = moved;
    settingGrade = ErrorGrade.EXACT;
  }

  void makeFresh() {
    state = 0;
    overflowed = false;
    settingGrade = ErrorGrade.EXACT;
    deadlineNs = Timer.NEVER;
    openedNs = NO_TIME;
    openedCause = 0;
    enteredNs = NO_TIME;
    enteredCause = 0;
    changedNs = NO_TIME;
    changedCause = 0;
  }

  /** Takes an arrow. A timer's time is as far off as that of the step that started it. */
  void enter(int target, long newDeadlineNs, long timeNs, long cause) {
    enteredNs = timeNs;
    boolean byTimer = ChangeCause.source(cause) == ChangeCause.TIMER;
    enteredCause =
        ChangeCause.in(
            byTimer ? ChangeCause.graded(cause, ChangeCause.grade(enteredCause)) : cause, state);
    changedNs = NO_TIME;
    changedCause = 0;
    state = target;
    deadlineNs = newDeadlineNs;
  }

  /** Takes on the outcome of a move that the instance made as one of a group. */
  void follow(Row move) {
    state = move.state;
    deadlineNs = move.deadlineNs;
    enteredNs = move.enteredNs;
    enteredCause = move.enteredCause;
    changedNs = NO_TIME;
    changedCause = 0;
  }

  /** Returns what the state and deadline add to a digest, for each unit of a row's weight. */
  long digestFactor() {
    return digestFactor(overflowed ? ~state : state, deadlineNs);
  }

  static long digestFactor(int state, long deadlineNs) {
    return DigestTerms.factor(state, deadlineNs);
  }
}
