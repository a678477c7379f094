package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a parent's event, or a group's timer, to many rows: it moves whole {@link Groups} where a
 * line treats all members alike, and has the {@link Stepper} step the others one by one.
 */
final class ParentSteps {
  /**
   * Where a parent's event was interrupted: at a place in the listed members of a partial index.
   *
   * @param unlisted the first rows of the lists that are still to be added to those
   * @param mover if those are another partial index's moved rows, which are being rewritten first,
   *     that index
   */
  record Unfinished(
      int partial,
      IntStack members,
      int next,
      Deque<Integer> unlisted,
      @Nullable PartialIndex mover) {}

  /** What reading a page from disk costs, in steps. */
  private static final int STEPS_PER_READ = 128;

  private final Stepper stepper;
  private final Interruptions interruptions;
  private final RowStore store;
  private final Spiller spiller;

  /** The stepper's, which holds the event or the timer. */
  private final Frame frame;

  private final Row row = new Row();
  private final BoundKeys rowKeys = new BoundKeys();
  private final List<Group> moving = new ArrayList<>();
  private final IntStack targets = new IntStack();

  private IntStack members = new IntStack();
  private Deque<Integer> unlisted = new ArrayDeque<>();
  private long timeNs;
  private long cause;

  ParentSteps(
      Stepper stepper, RowStore store, Spiller spiller, Interruptions interruptions, Frame frame) {
    this.interruptions = interruptions;
    this.stepper = stepper;
    this.store = store;
    this.spiller = spiller;
    this.frame = frame;
  }

  /** Steps an event's children, or goes on with them if it is {@link RuleRun#unfinished}. */
  void applyEvent(
      PartialIndex[] partials, Route route, BoundKeys keys, long eventNs, long eventCause) {
    timeNs = eventNs;
    cause = eventCause;
    RuleRun run = partials[0].table.run;
    Unfinished before = run.unfinished;
    int partial = 0;
    if (before != null) {
      run.unfinished = null;
      members = before.members;
      unlisted = before.unlisted;
      partial = visitListed(partials, before.partial, before.next, route, before.mover);
    }
    while (partial < partials.length && run.unfinished == null) {
      PartialIndex mover = stepPartial(partials[partial], keys, route);
      partial =
          unlisted.isEmpty() && mover == null
              ? partial + 1
              : visitListed(partials, partial, 0, route, mover);
    }
  }

  /**
   * Steps the listed children, or rewrites a mover's rows, and returns the partial index to go on
   * with.
   */
  private int visitListed(
      PartialIndex[] partials, int partial, int from, Route route, @Nullable PartialIndex mover) {
    Table table = partials[partial].table;
    IntConsumer step =
        mover == null ? ref -> stepMember(table, ref, route) : ref -> writeOutMove(table, ref);
    for (int next = from; next < members.size() || !unlisted.isEmpty(); ) {
      if (interruptions.isDue(table.run)) {
        table.run.unfinished = new Unfinished(partial, members, next, unlisted, mover);
        members = new IntStack();
        unlisted = new ArrayDeque<>();
        return partial;
      } else if (!unlisted.isEmpty()) {
        listSome(mover == null ? partials[partial] : mover);
        continue;
      }
      int end = Math.min(members.size(), next + interruptions.sliceRows());
      next = visitMembers(table, next, end, step, () -> table.run.hasMetOverflow);
    }
    members.clear();
    return mover == null ? partial + 1 : partial;
  }

  /** Lists a slice of members. All are listed before any is stepped, which changes the lists. */
  private void listSome(PartialIndex partial) {
    int ref = unlisted.removeFirst();
    for (int left = interruptions.sliceRows(); left > 0 && ref != NONE; left--) {
      boolean reads = countRead(partial.table, ref);
      int listed = ref;
      long address = store.address(ref);
      partial.groups.widenRanges(partial.groups.root(partial.mark(address)), address);
      ref = partial.next(address);
      addMember(listed);
      if (reads && interruptions.isDue(partial.table.run)) {
        break;
      }
    }
    if (ref != NONE) {
      unlisted.addFirst(ref);
    }
  }

  /** Tells whether a row is on disk, and counts that against the rule's turn. */
  private boolean countRead(Table table, int ref) {
    boolean isCold = store.pages.isCold(RowStore.pageOf(ref));
    table.run.stepsInTurn += isCold ? STEPS_PER_READ : 0;
    return isCold;
  }

  private void listSlotLater(@Nullable Group first) {
    for (Group group = first; group != null; group = group.next) {
      listLater(group);
    }
  }

  /** Listing a group also finds its ranges anew, without those of the members that have left. */
  private void listLater(Group group) {
    group.emptyRanges();
    unlisted.add(group.head);
  }

  /**
   * The gap hooks may want to have {@code watched} each member's timer. A member that is stepped
   * leaves the group, which stays due for the rest.
   */
  void fireGroup(Group group, boolean watched, long timerCause) {
    PartialIndex partial = group.family.partial;
    long dueNs = group.dueNs;
    Line[] lines = partial.table.run.rule.timer(group.slot).lines();
    Line line = treatAllAlike(lines) && !watched ? frame.step(lines) : null;
    if (line != null && !line.isReported()) {
      partial.groups.withdraw(group);
      partial.groups.move(group, line.target(), frame.deadlineNs(), dueNs, timerCause);
    } else {
      int most = interruptions.sliceRows();
      for (int ref = group.head;
          ref != NONE && members.size() < most;
          ref = partial.next(store.address(ref))) {
        addMember(ref);
      }
      Table table = partial.table;
      IntConsumer step = ref -> stepMember(table, ref, null);
      visitMembers(table, 0, members.size(), step, () -> table.run.hasMetOverflow);
      members.clear();
    }
  }

  /**
   * Steps or moves the rows of one table that contain the event's binding, or lists them. If
   * another partial index's moved rows must be rewritten first, it lists those and returns that
   * index.
   */
  private @Nullable PartialIndex stepPartial(PartialIndex partial, BoundKeys keys, Route route) {
    int found = partial.find(keys);
    if (found != NONE && !RowStore.isTag(found)) {
      found = partial.promoteIfLong(found, keys);
    }
    if (!RowStore.isTag(found)) {
      // A step keeps its row's place in a plain list, and leaves the other rows where they are.
      for (int ref = found, next; ref != NONE; ref = next) {
        next = partial.next(store.address(ref));
        stepper.stepRow(partial.table, ref, route);
      }
      return null;
    }
    PartialIndex mover = partial.table.movedPartial;
    if (mover != null
        && !partial.groups.areCurrent()
        && partial.groups.shouldDisplace(mover, partial.family(found))) {
      mover.groups.forEachMovedList(unlisted::add);
      return mover;
    }
    if (partial.groups.areCurrent()) {
      moveGroups(partial.family(found), route);
    } else {
      Arrays.stream(partial.family(found).groups).forEach(this::listSlotLater);
    }
    return null;
  }

  /** Moves the groups that the event treats alike, and lists the members that it does not. */
  private void moveGroups(Family family, Route route) {
    PartialIndex partial = family.partial;
    for (int state = 0; state < family.idleSlot(); state++) {
      Group first = family.groups[state];
      if (first == null) {
        continue;
      }
      Line[] lines = route.lines(state);
      if (!treatAllAlike(lines)) {
        weighByRanges(first, route, lines);
        continue;
      }
      Line line = frame.step(lines);
      if (line != null) {
        takeTogether(first, line);
      } else if (frame.overflowed()) {
        listSlotLater(first);
      }
    }
    // No group arrives in a state until all that are leaving it have left.
    while (!moving.isEmpty()) {
      int target = targets.pop();
      long deadlineNs =
          target == Line.DONE ? Timer.NEVER : route.rule().timer(target).fixedDeadlineNs(timeNs);
      partial.groups.move(moving.removeLast(), target, deadlineNs, timeNs, cause);
    }
  }

  /**
   * Where lines read or set variables, the members of a slot may yet all take one that does not.
   */
  private void weighByRanges(Group first, Route route, Line[] lines) {
    GroupGuards guards = stepper.groupGuards(route);
    int taken = guards.lineOfAll(first, lines);
    for (Group group = first.next;
        group != null && taken != GroupGuards.UNDECIDED;
        group = group.next) {
      taken = guards.lineOfAll(group, lines) == taken ? taken : GroupGuards.UNDECIDED;
    }
    if (taken == lines.length) {
      return;
    }
    Line line = taken == GroupGuards.UNDECIDED ? null : lines[taken];
    if (line == null
        || line.sets()
        || (line.target() >= 0 && route.rule().timer(line.target()).isComputed())) {
      listSlotLater(first);
    } else {
      takeTogether(first, line);
    }
  }

  /** Has all the members of a slot take a line that sets nothing and computes no deadline. */
  private void takeTogether(Group first, Line line) {
    PartialIndex partial = first.family.partial;
    boolean moves = line.target() != Line.STAY;
    if (line.isReported() || (moves && !isWorthMoving(first, partial.leastMovedRows()))) {
      listSlotLater(first);
    } else if (moves) {
      moving.add(partial.groups.gather(first));
      targets.push(line.target());
    }
  }

  /** Groups that have moved before take no more of the heap by moving again. */
  private static boolean isWorthMoving(Group first, long rows) {
    long counted = 0;
    for (Group group = first; group != null && counted < rows; group = group.next) {
      counted += group.moved ? rows : group.size;
    }
    return counted >= rows;
  }

  /** Gives a row of a moved group its true state, so that no group overrules it. */
  private void writeOutMove(Table table, int ref) {
    table.run.stepsInTurn++;
    countRead(table, ref);
    long address = store.address(ref);
    table.loadKeys(address, rowKeys);
    table.readHead(address, row);
    if (row.state == Line.DONE) {
      table.remove(ref, address, rowKeys, row);
    } else {
      table.layout.readVariables(address, frame);
      table.update(ref, address, rowKeys, row, frame);
    }
  }

  private void addMember(int ref) {
    members.push(ref);
    spiller.relieve();
  }

  private void stepMember(Table table, int ref, @Nullable Route route) {
    table.run.stepsInTurn++;
    countRead(table, ref);
    stepper.stepRow(table, ref, route);
  }

  /** Returns where it stopped, which is after one member at least. */
  private int visitMembers(
      Table table, int from, int to, IntConsumer action, BooleanSupplier isEnough) {
    for (int i = from, fetched = from; i < to; i++) {
      if (i == fetched) {
        fetched = store.prefetch.fetchListed(table, members, i);
      }
      action.accept(members.get(i));
      spiller.relieve();
      if (isEnough.getAsBoolean()) {
        return i + 1;
      }
    }
    return to;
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
