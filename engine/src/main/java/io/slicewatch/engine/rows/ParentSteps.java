package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a parent's event, or a group's timer, to many rows: it moves whole {@link Groups} where a
 * line treats all members alike, and has the {@link Stepper} step the others one by one.
 */
final class ParentSteps {
  private final Stepper stepper;
  private final RowStore store;
  private final Spiller spiller;

  /** The stepper's, which holds the event or the timer. */
  private final Frame frame;

  private final Row row = new Row();
  private final BoundKeys rowKeys = new BoundKeys();
  private final IntStack members = new IntStack();
  private final IntConsumer addMember = this::addMember;
  private final List<Group> moving = new ArrayList<>();
  private final IntStack targets = new IntStack();

  private long timeNs;
  private long cause;

  ParentSteps(Stepper stepper, RowStore store, Spiller spiller, Frame frame) {
    this.stepper = stepper;
    this.store = store;
    this.spiller = spiller;
    this.frame = frame;
  }

  void applyEvent(Kin[] kins, Route route, BoundKeys keys, long eventNs, long eventCause) {
    timeNs = eventNs;
    cause = eventCause;
    for (Kin kin : kins) {
      stepKin(kin, keys, route);
    }
  }

  /** The gap hooks may want to have {@code watched} each member's timer. */
  void fireGroup(Group group, boolean watched, long timerCause) {
    Kin kin = group.family.kin;
    long dueNs = group.dueNs;
    Line[] lines = kin.table.run.rule.timer(group.slot).lines();
    Line line = treatAllAlike(lines) && !watched ? frame.step(lines) : null;
    if (line != null && !line.fails()) {
      kin.groups.withdraw(group);
      kin.groups.move(group, line.target(), frame.deadlineNs(), dueNs, timerCause);
    } else {
      kin.forEachFrom(group.head, addMember);
      stepMembers(kin.table, null);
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
        stepper.stepRow(kin.table, ref, route);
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
          table.readHead(address, row);
          if (row.state == Line.DONE) {
            table.remove(ref, address, rowKeys, row);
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
      forEachMember(table, ref -> stepper.stepRow(table, ref, route));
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
