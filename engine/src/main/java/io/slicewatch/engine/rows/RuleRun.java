package io.slicewatch.engine.rows;

import io.slicewatch.engine.Chore;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import org.jspecify.annotations.Nullable;

/** What one engine holds for one rule version. It is made when the first event matches. */
final class RuleRun {
  final int index;
  final DueQueue timers = new DueQueue();

  /** By level, smallest first. */
  final Table[] tables;

  /** The first {@code after} line of each state. */
  final @Nullable Line[] timerLines;

  Program program;
  RuleVersion rule;
  long matches;

  /** How many instances steps have made here, and how many a reported line has ended. */
  long opened;

  long failed;

  /** The times in {@link #rule}, kept here to save a cache miss. */
  long drainFromNs;

  long untilNs;

  /** The work of the turn with this number. See {@link Interruptions}. */
  long turn;

  long stepsInTurn;
  long earlierSteps;

  /** How many times one of its bindings in doubt has been reviewed. */
  long reviews;

  boolean hasMetOverflow;

  /** The event of a block at which the rule was interrupted. It is 0 between blocks. */
  int stoppedAtEvent;

  /**
   * The trigger at which that event goes on, or -1. It may have several, and have finished some.
   */
  int stoppedAtTrigger = -1;

  /** The children that a parent's event has yet to step. */
  ParentSteps.@Nullable Unfinished unfinished;

  /** What the gap hooks have yet to do for a parent's event, before any row takes it. */
  @Nullable Chore doubts;

  /** Whether they have been shown the event at which the rule was interrupted. */
  boolean hasShownEvent;

  RuleRun(Program program, int index, RowStore store, int familySize) {
    this.index = index;
    this.program = program;
    this.rule = program.rule(index);
    this.timerLines = new Line[rule.mostStates()];
    this.tables = new Table[rule.levels().length];
    for (int level = 0; level < tables.length; level++) {
      tables[level] = new Table(this, level, store, familySize);
    }
    setProgram(program);
  }

  void setProgram(Program newProgram) {
    program = newProgram;
    rule = newProgram.rule(index);
    drainFromNs = rule.drainFromNs();
    untilNs = rule.untilNs();
    for (int state = 0; state < rule.stateCount(); state++) {
      timerLines[state] = rule.timer(state).exists() ? rule.timer(state).lines()[0] : null;
    }
    for (Table table : tables) {
      table.layout.follow(rule);
    }
  }

  /** Whether it has stopped among a parent's children. No row may be moved then. */
  boolean isInEvent() {
    return unfinished != null || doubts != null;
  }

  /** Uses up part of its turn, and leaves that out of its count of steps. */
  void spend(long steps) {
    stepsInTurn += steps;
    earlierSteps -= steps;
  }

  long[] countByState() {
    long[] counts = new long[rule.stateCount()];
    for (Table table : tables) {
      for (int state = 0; state < counts.length; state++) {
        counts[state] += table.countByState[state];
      }
    }
    return counts;
  }

  long digest() {
    long digest = 0;
    for (Table table : tables) {
      digest = digest * 31 + table.digest;
    }
    return digest;
  }

  /** Returns the event at which the rule was interrupted, and forgets it. */
  int takeStop() {
    int event = stoppedAtEvent;
    stoppedAtEvent = 0;
    return event;
  }
}
