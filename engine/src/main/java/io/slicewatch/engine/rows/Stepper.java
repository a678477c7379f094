package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Glimpse;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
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
  private final Spiller spiller;
  private final Frame frame = new Frame();
  private final Row row = new Row();
  private final BoundKeys rowKeys = new BoundKeys();
  private final IntStack members = new IntStack();
  private final IntConsumer addMember = this::addMember;
  private final List<Group> moving = new ArrayList<>();
  private final IntStack targets = new IntStack();

  /** The event of the current block that the frame holds, for all of its routes. */
  private int framedEvent = -1;

  /** Whether that event was lost, so that its steps report nothing. */
  private boolean isStandIn;

  private long timeNs;
  private long cause;

  Stepper(RowStore store, Reporter reporter, Spiller spiller) {
    this.store = store;
    this.reporter = reporter;
    this.spiller = spiller;
  }

  /**
   * Applies one event through one route. Earlier timers must have fired, unless the plan touches
   * one row: then this does nothing, and returns false, if that row's own timer is overdue.
   */
  boolean applyEvent(Plan plan, BoundKeys keys, EventBlock block, int event) {
    Route route = plan.route;
    timeNs = block.timeNs(event);
    cause = Cause.of(block.source(event), route.trigger(), 0);
    if (event != framedEvent) {
      framedEvent = event;
      isStandIn = false;
      frame.event(route.type(), block.bytes(event), block.offset(event), timeNs);
      reporter.setEvent(block, event);
    }
    if (route.isLevel()) {
      Table table = plan.run.tables[route.level()];
      int ref = findLive(table, keys);
      if (ref == NONE) {
        if (!stepCopy(table, keys, route)) {
          reporter.untraced(plan.run, route, Glimpse.ABSENT, false);
        }
      } else if (plan.touchesOneRow && table.layout.deadlineNs(store.address(ref)) < timeNs) {
        return false;
      } else {
        stepRow(table, ref, keys, route);
      }
    }
    for (Kin kin : plan.kins) {
      stepKin(kin, keys, route);
    }
    return true;
  }

  /** Gives a lost event fields, just before it is applied. */
  void standIn(Route route, EventBlock block, int event, byte[] fields) {
    framedEvent = event;
    isStandIn = true;
    frame.event(route.type(), fields, 0, block.timeNs(event));
    reporter.setEvent(block, event);
  }

  /** Call before the first event of a block. */
  void startBlock() {
    framedEvent = -1;
  }

  /** Fires the timer of one row. */
  void fireRow(Table table, int ref, long deadlineNs) {
    startTimer(deadlineNs);
    stepRow(table, ref, null, null);
  }

  /** Fires the timer that a moved group holds for all of its members. */
  void fireGroup(Group group) {
    Kin kin = group.family.kin;
    RuleRun run = kin.table.run;
    startTimer(group.dueNs);
    Line[] lines = run.rule.timer(group.slot).lines();
    Line line =
        treatAllAlike(lines) && !reporter.watchesTimer(run, group.slot) ? frame.step(lines) : null;
    if (line != null && !line.fails()) {
      kin.groups.withdraw(group);
      kin.groups.move(group, line.target(), frame.deadlineNs(), timeNs, cause);
    } else {
      kin.forEachFrom(group.head, addMember);
      stepMembers(kin.table, null);
    }
  }

  private void startTimer(long deadlineNs) {
    timeNs = deadlineNs;
    cause = Cause.of(Cause.TIMER, 0, 0);
    frame.timer(deadlineNs);
    isStandIn = false;
    framedEvent = -1;
  }

  /** Finds an instance. A row whose group has ended is in the way of a new one, and is removed. */
  private int findLive(Table table, BoundKeys keys) {
    int ref = table.find(keys);
    if (ref != NONE && table.movedKin != null && table.state(store.address(ref)) == Line.DONE) {
      table.remove(ref, store.address(ref), keys);
      return NONE;
    }
    return ref;
  }

  /** Steps a stored instance. Its keys are read from the row if they are needed and not given. */
  private void stepRow(Table table, int ref, @Nullable BoundKeys given, @Nullable Route route) {
    long address = store.address(ref);
    int state = table.state(address);
    if (state == Line.DONE || RowLayout.isOverflowed(address)) {
      return;
    }
    Line[] lines = route == null ? table.run.rule.timer(state).lines() : route.lines(state);
    if (route == null && reporter.watchesTimer(table.run, state)) {
      reporter.beforeTimer(table, ref);
    }
    Line line = null;
    if (lines.length > 0) {
      table.layout.readVariables(address, frame);
      line = frame.step(lines);
    }
    if (lines.length == 0 || (line == null && !frame.overflowed())) {
      if (given != null && route != null) {
        reporter.untraced(table.run, route, state, false);
      }
      return;
    }
    BoundKeys keys = given != null ? given : rowKeys;
    if (given == null) {
      table.loadKeys(address, rowKeys);
    }
    if (line == null || line.fails() || line.keepsCopy()) {
      table.read(address, row);
      conclude(table, keys, route, line);
    }
    if (line == null) {
      table.layout.readVariables(address, frame);
    }
    if (line == null || line.keepsCopy()) {
      table.update(ref, address, keys, row, frame);
      return;
    }
    if (given != null && route != null) {
      reporter.untraced(table.run, route, state, line.target() == Line.DONE);
    }
    if (line.target() == Line.DONE) {
      table.remove(ref, address, keys);
    }
  }

  /**
   * Steps a copy of the largest instance inside a binding that has none, or a fresh one, and tells
   * whether the copy is kept.
   */
  private boolean stepCopy(Table table, BoundKeys keys, Route route) {
    if (!loadOriginal(table, keys) || route.lines(row.state).length == 0) {
      return false;
    }
    Line line = frame.step(route.lines(row.state));
    if (line == null) {
      if (!frame.overflowed()) {
        return false;
      }
      loadOriginal(table, keys);
    }
    conclude(table, keys, route, line);
    // A copy that overflowed is kept too, or it could not be told from one that may still step.
    if (line == null || line.keepsCopy()) {
      row.openedNs = timeNs;
      row.openedCause = Cause.in(cause, row.state);
      table.insert(keys, row, frame);
      return true;
    }
    return false;
  }

  /** Loads what a copy starts as, and tells whether it may take a step. */
  private boolean loadOriginal(Table table, BoundKeys keys) {
    RuleRun run = table.run;
    for (int level = table.level - 1; level >= 0; level--) {
      Table parents = run.tables[level];
      int ref = findLive(parents, keys);
      if (ref != NONE) {
        long address = store.address(ref);
        parents.read(address, row);
        parents.layout.readVariables(address, frame);
        return !row.overflowed;
      }
    }
    row.makeFresh();
    table.layout.initialVariables(frame);
    return timeNs < run.drainFromNs;
  }

  /** Reports what the step calls for, and applies it to the row. A null line is an overflow. */
  private void conclude(Table table, BoundKeys keys, @Nullable Route route, @Nullable Line line) {
    if (line == null) {
      if (!isStandIn) {
        reporter.overflow(table, keys, row, route, timeNs);
      }
      row.overflowed = true;
      row.deadlineNs = Timer.NEVER;
      return;
    }
    if (line.fails() && !isStandIn) {
      reporter.violation(table, keys, row, route, timeNs, line.target(), frame.message());
    }
    if (line.target() >= 0) {
      row.enter(line.target(), frame.deadlineNs(), timeNs, cause);
    } else if (line.sets()) {
      row.changedNs = timeNs;
      row.changedCause = Cause.in(cause, row.state);
    }
  }

  /** Steps every row of one table that contains the event's binding. */
  private void stepKin(Kin kin, BoundKeys keys, Route route) {
    int found = kin.find(keys);
    if (found != NONE && !RowStore.isTag(found)) {
      found = kin.promoteIfLong(found, keys);
    }
    if (!RowStore.isTag(found)) {
      // A step keeps its row's place in a plain list, and leaves the other rows where they are.
      for (int ref = found, next; ref != NONE; ref = next) {
        next = kin.next(store.address(ref));
        stepRow(kin.table, ref, null, route);
      }
      return;
    }
    Kin mover = kin.table.movedKin;
    if (mover != null
        && !kin.groups.areCurrent()
        && kin.groups.shouldDisplace(mover, kin.family(found))) {
      writeOutMoves(mover);
      stepKin(kin, keys, route);
      return;
    }
    if (kin.groups.areCurrent()) {
      moveGroups(kin.family(found), route);
    } else {
      kin.forEachRow(found, addMember);
    }
    stepMembers(kin.table, route);
  }

  /** Moves the groups that the event treats alike, and lists the members that it does not. */
  private void moveGroups(Family family, Route route) {
    Kin kin = family.kin;
    for (int state = 0; state < family.idleSlot(); state++) {
      Group first = family.groups[state];
      if (first == null) {
        continue;
      }
      Line[] lines = route.lines(state);
      boolean alike = treatAllAlike(lines);
      Line line = alike ? frame.step(lines) : null;
      if (!alike || (line == null ? frame.overflowed() : line.fails())) {
        for (Group group = first; group != null; group = group.next) {
          kin.forEachFrom(group.head, addMember);
        }
      } else if (line != null && line.target() != Line.STAY) {
        moving.add(kin.groups.gather(first));
        targets.push(line.target());
      }
    }
    // No group arrives in a state until all that are leaving it have left.
    while (!moving.isEmpty()) {
      int target = targets.pop();
      long deadlineNs =
          target == Line.DONE ? Timer.NEVER : route.rule().timer(target).fixedDeadlineNs(timeNs);
      kin.groups.move(moving.removeLast(), target, deadlineNs, timeNs, cause);
    }
  }

  /** Gives every row of a moved group its true state, so that no group overrules it. */
  private void writeOutMoves(Kin mover) {
    Table table = mover.table;
    mover.groups.forEachMovedRow(addMember);
    forEachMember(
        table,
        ref -> {
          long address = store.address(ref);
          table.loadKeys(address, rowKeys);
          table.read(address, row);
          if (row.state == Line.DONE) {
            table.remove(ref, address, rowKeys);
          } else {
            table.layout.readVariables(address, frame);
            table.update(ref, address, rowKeys, row, frame);
          }
        });
  }

  private void addMember(int ref) {
    members.push(ref);
    spiller.relieve();
  }

  private void stepMembers(Table table, @Nullable Route route) {
    if (members.size() > 0) {
      forEachMember(table, ref -> stepRow(table, ref, null, route));
    }
  }

  private void forEachMember(Table table, IntConsumer action) {
    for (int i = 0, fetched = 0; i < members.size(); i++) {
      if (i == fetched) {
        fetched = store.prefetch.fetchListed(table, members, i);
      }
      action.accept(members.get(i));
      spiller.relieve();
    }
    members.clear();
  }

  private static boolean treatAllAlike(Line[] lines) {
    for (Line line : lines) {
      if (line.readsVariables() || line.sets()) {
        return false;
      }
    }
    return true;
  }
}
