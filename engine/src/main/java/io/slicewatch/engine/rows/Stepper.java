package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.StepState;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Timer;
import org.jspecify.annotations.Nullable;

/**
 * What an event or a timer does to rows: slicing, copies and steps. A frame runs each line.
 *
 * <p>An event with binding b steps b's own instance or a copy, and then the instances that contain
 * b. The two never touch the same row, and a copy's parent is inside b and so is not stepped, so
 * both see the instances as they were before the event. A step's route is null for a timer.
 */
final class Stepper {
  private final RowStore store;
  private final Reporter reporter;
  private final ParentSteps parents;
  private final Frame frame = new Frame();
  private final Row row = new Row();
  private final BoundKeys eventKeys = new BoundKeys();
  private final BoundKeys rowKeys = new BoundKeys();

  private EventBlock block = new EventBlock(0);
  private int event;

  /** Whether the gap hooks may want to hear what the event does to its own row. */
  private boolean isWatched;

  private long timeNs;
  private long cause;

  Stepper(RowStore store, Reporter reporter, Spiller spiller, Interruptions interruptions) {
    this.store = store;
    this.reporter = reporter;
    this.parents = new ParentSteps(this, store, spiller, interruptions, frame);
  }

  void startBlock(EventBlock events, int mostRacers) {
    frame.setRacers(mostRacers);
    block = events;
  }

  /** For the event that is being applied. */
  GroupGuards groupGuards(Route route) {
    return new GroupGuards(route, block, event);
  }

  /** Applies an event that the gap hooks have an interest in. Earlier timers must have fired. */
  void applyWatched(RoutePlan plan, DecodedEvents events, long match) {
    isWatched = true;
    applyEvent(plan, events, match);
    isWatched = false;
  }

  /**
   * Applies an event through one route. Earlier timers must have fired, unless the plan touches one
   * row: then this does nothing, and returns false, if that row's own timer is overdue. A parent's
   * event that is left {@link RuleRun#unfinished} goes on when it is applied again.
   */
  boolean applyEvent(RoutePlan plan, DecodedEvents events, long match) {
    if (store.wokenPage != 0) {
      store.thawWokenPage();
    }
    int record = Matches.record(match);
    timeNs = events.timeNs(record);
    cause = ChangeCause.of(events.origin(record), plan.trigger, 0);
    event = events.event(record);
    eventKeys.view(events, record, Matches.cell(match), plan.mask);
    if (plan.route.hasWindows()) {
      frame.event(plan.route.stepType(), block.stepBytes(event, plan.route), 0, timeNs);
    } else {
      frame.event(
          events.bytes, events.offset(record), events.cells, record + DecodedEvents.FIELDS, timeNs);
    }
    Table table = plan.table;
    if (table != null && plan.run.unfinished == null) {
      int ref = table.find(eventKeys);
      long address = ref == NONE ? 0 : store.address(ref);
      if (ref != NONE && readLive(table, ref, address)) {
        if (row.deadlineNs < timeNs) {
          return false;
        }
        step(table, ref, address, eventKeys, plan.route, plan.firstLines[row.state]);
      } else if (!stepCopy(table, plan)) {
        untraced(table, plan.route, StepState.ABSENT, false, timeNs);
      }
    }
    if (plan.partials != null) {
      isWatched = false;
      parents.applyEvent(plan.partials, plan.route, eventKeys, timeNs, cause);
    }
    return true;
  }

  /** Fires the timer of one row. */
  void fireRow(Table table, int ref, long deadlineNs) {
    startTimer(deadlineNs);
    table.run.stepsInTurn++;
    stepRow(table, ref, null);
  }

  /** Fires the timer that a moved group holds, for all of its members or the first few. */
  void fireGroup(Group group) {
    startTimer(group.dueNs);
    boolean watched = reporter.watchesTimer(group.family.partial.table.run, group.slot);
    parents.fireGroup(group, watched, cause);
  }

  private void startTimer(long deadlineNs) {
    timeNs = deadlineNs;
    cause = ChangeCause.of(ChangeCause.TIMER, 0, 0);
    frame.timer(deadlineNs);
  }

  /** Tells whether a state's timer only ends the instance, with nobody watching. */
  boolean endsSilently(RuleRun run, int state) {
    Line line = run.timerLines[state];
    return line != null && line.onlyEnds() && !reporter.watchesTimer(run, state);
  }

  /** Reads a row that was found. One whose group has ended is in the way, and is removed. */
  private boolean readLive(Table table, int ref, long address) {
    table.readHead(address, row);
    if (row.state == Line.DONE) {
      table.loadKeys(address, rowKeys);
      table.remove(ref, address, rowKeys, row);
    }
    return row.state != Line.DONE;
  }

  /** Steps a stored instance for a timer, or for an event that binds only some of its keys. */
  void stepRow(Table table, int ref, @Nullable Route route) {
    long address = store.address(ref);
    table.readHead(address, row);
    if (row.state == Line.DONE || row.overflowed) {
      return;
    }
    Line first = (route == null ? table.run.timerLines : route.firstLines())[row.state];
    if (first != null) {
      table.loadKeys(address, rowKeys);
      if (route == null && reporter.watchesTimer(table.run, row.state)) {
        reporter.beforeTimer(table, ref, RowLayout.openedNs(address), rowKeys.hash);
      }
      step(table, ref, address, rowKeys, route, first);
    }
  }

  /** Steps the stored instance that has been read into {@link #row}. */
  private void step(
      Table table,
      int ref,
      long address,
      BoundKeys keys,
      @Nullable Route route,
      @Nullable Line first) {
    if (row.overflowed) {
      return;
    }
    int state = row.state;
    table.layout.readVariables(address, frame);
    Line line = run(table, keys, route, first);
    if (line == null ? frame.overflowed() : line.isReported()) {
      table.layout.readRest(address, row);
    }
    if (line == null) {
      if (frame.overflowed()) {
        overflow(table, keys, route);
        table.layout.readVariables(address, frame);
        table.update(ref, address, keys, row, frame);
      } else {
        untraced(table, route, state, false, RowLayout.openedNs(address));
      }
      return;
    }
    conclude(table, keys, route, line);
    if (line.keepsCopy()) {
      table.update(ref, address, keys, row, frame);
      return;
    }
    untraced(table, route, state, line.target() == Line.DONE, RowLayout.openedNs(address));
    if (line.target() == Line.DONE) {
      table.run.failed += line.isReported() ? 1 : 0;
      table.remove(ref, address, keys, row);
    }
  }

  /**
   * Steps a copy of the largest instance inside a binding that has none, or a fresh one, and tells
   * whether the copy is kept.
   */
  private boolean stepCopy(Table table, RoutePlan plan) {
    if (!loadOriginal(table, eventKeys)) {
      return false;
    }
    Line line = run(table, eventKeys, plan.route, plan.firstLines[row.state]);
    if (line != null) {
      conclude(table, eventKeys, plan.route, line);
      if (!line.keepsCopy()) {
        return false;
      }
    } else if (frame.overflowed()) {
      // This copy is kept too, or it could not be told from one that may still step.
      loadOriginal(table, eventKeys);
      overflow(table, eventKeys, plan.route);
    } else {
      return false;
    }
    row.settingGrade = Math.max(row.settingGrade, ChangeCause.grade(row.openedCause));
    row.openedNs = timeNs;
    row.openedCause = ChangeCause.in(cause, row.state);
    table.insert(eventKeys, row, frame);
    table.run.opened++;
    return true;
  }

  private @Nullable Line run(
      Table table, BoundKeys keys, @Nullable Route route, @Nullable Line first) {
    Line line = frame.step(first);
    if (route != null && !frame.overflowed() && frame.isLarge(first)) {
      reporter.setEvent(block, event);
      reporter.largeNumbers(keys.toBinding(table.mask), route);
    }
    return line;
  }

  /** Loads what a copy starts as, and tells whether it may take a step. */
  private boolean loadOriginal(Table table, BoundKeys keys) {
    RuleRun run = table.run;
    for (int level = table.level - 1; level >= 0; level--) {
      Table above = run.tables[level];
      int ref = above.find(keys);
      if (ref != NONE && readLive(above, ref, store.address(ref))) {
        long address = store.address(ref);
        above.layout.readRest(address, row);
        above.layout.readVariables(address, frame);
        return !row.overflowed;
      }
    }
    row.makeFresh();
    table.layout.initialVariables(frame);
    return timeNs < run.drainFromNs;
  }

  private void untraced(
      Table table, @Nullable Route route, int state, boolean ends, long openedNs) {
    if (isWatched && route != null) {
      reporter.setEvent(block, event);
      reporter.untraced(table.run, route, state, ends, openedNs, eventKeys.hash);
    }
  }

  private void overflow(Table table, BoundKeys keys, @Nullable Route route) {
    reporter.setEvent(block, event);
    reporter.overflow(table, keys, row, route, timeNs);
    row.overflowed = true;
    row.deadlineNs = Timer.NEVER;
  }

  /** Reports what a line calls for, and applies it to {@link #row}. */
  private void conclude(Table table, BoundKeys keys, @Nullable Route route, Line line) {
    if (line.fails()) {
      reporter.setEvent(block, event);
      reporter.violation(table, keys, row, route, timeNs, line, frame);
    } else if (line.resolves()) {
      reporter.setEvent(block, event);
      reporter.resolution(table, keys, row, route, timeNs, line);
    }
    if (line.target() >= 0) {
      row.enter(line.target(), frame.deadlineNs(), timeNs, cause);
    } else if (line.sets()) {
      row.changedNs = timeNs;
      row.changedCause = ChangeCause.in(cause, row.state);
    }
    if (line.sets()) {
      int grade = ChangeCause.grade(line.target() >= 0 ? row.enteredCause : cause);
      row.settingGrade = Math.max(row.settingGrade, grade);
      if (table.run.rule.hasLookups()) {
        reporter.setEvent(block, event);
        reporter.variablesSet(table.run, route, frame);
      }
    }
  }
}
