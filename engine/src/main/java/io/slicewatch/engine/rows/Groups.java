package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Timer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one partial index's families, and the moves that make a parent's event cost by
 * states.
 *
 * <p>When a line treats every member alike, the groups in a state are joined and given a new state,
 * deadline and evidence, and no row is touched. A row learns of it when it next takes a step of its
 * own. The timers that rows had before go stale, and are swept as their pages come due. Rows of a
 * group that ended are removed a few at a time.
 *
 * <p>A table may have several partial indexes, and a move in one leaves the others' groups out of
 * date. So only one partial index at a time may have moved groups, and the others step their
 * members one by one meanwhile. When that has cost as much as the moved rows number, those are
 * rewritten and the turn passes.
 */
final class Groups {
  /** Smaller groups are joined by marking their rows again, which frees the group at once. */
  private static final int REMARK_BELOW = 8;

  private final PartialIndex partial;
  private final Table table;
  private final RowStore store;
  private final Numbered<Group> groups = new Numbered<>();
  private long movedRows;

  /**
   * How many members have been stepped one by one because another partial index had moved groups.
   */
  private long steppedRows;

  Groups(PartialIndex partial) {
    this.partial = partial;
    this.table = partial.table;
    this.store = table.store;
  }

  Group root(int mark) {
    return groups.get(~mark).root();
  }

  /** Tells whether groups hold the true states of their members, and so may move. */
  boolean areCurrent() {
    return table.movedPartial == null || partial.equals(table.movedPartial);
  }

  /**
   * Notes that a family's groups cannot move for now, and tells whether that has come to cost as
   * much as it would to write the other partial index's moves into their rows.
   */
  boolean shouldDisplace(PartialIndex other, Family family) {
    steppedRows += family.size;
    if (steppedRows < other.groups.movedRows) {
      return false;
    }
    steppedRows = 0;
    return true;
  }

  /** Visits the first row of each moved group. */
  void forEachMovedList(IntConsumer visitor) {
    groups.forEach(group -> {
      if (group.moved) {
        visitor.accept(group.head);
      }
    });
  }

  /** Puts a row at the end of the loose group for the state that it stores. */
  void join(Family family, int ref, long address, long weight) {
    int slot = RowLayout.isOverflowed(address) ? family.idleSlot() : RowLayout.state(address);
    Group group = family.groups[slot];
    if (group == null || group.moved) {
      group = new Group(groups.reserve(), family, table.layout.numberCount());
      groups.put(group.id, group);
      family.attach(group, slot);
      store.partialBytes += Group.heapBytes(table.layout.numberCount());
      group.head = ref;
    } else {
      partial.setNext(store.address(group.tail), ref);
    }
    partial.setLinks(address, group.tail, NONE, ~group.id);
    group.tail = ref;
    group.size++;
    group.holders++;
    group.weight += weight;
    group.digest += weight * table.storedDigestFactor(address);
    family.size++;
    widenRanges(group, address);
  }

  void widenRanges(Group group, long address) {
    for (int number = 0; number < table.layout.numberCount(); number++) {
      long value = table.layout.number(address, number);
      group.widen(number, value, value);
    }
  }

  /** Takes a row out of its group, and returns its family, which may now be empty. */
  Family leave(long address, long weight) {
    Group named = groups.get(~partial.mark(address));
    Group root = named.root();
    if (partial.previous(address) == NONE) {
      root.head = partial.next(address);
    }
    if (partial.next(address) == NONE) {
      root.tail = partial.previous(address);
    }
    partial.unlink(address);
    root.weight -= weight;
    root.digest -= weight * (root.moved ? factor(root.move) : table.storedDigestFactor(address));
    root.family.size--;
    movedRows -= root.moved ? 1 : 0;
    if (--root.size == 0) {
      withdraw(root);
    }
    release(named);
    return root.family;
  }

  /** Joins all the groups in one slot, and returns the result for {@link #move}. */
  Group gather(Group first) {
    Group all = first;
    Group other = first.next;
    withdraw(first);
    while (other != null) {
      Group next = other.next;
      withdraw(other);
      all = unite(all, other);
      other = next;
    }
    return all;
  }

  /** Takes a group out of its family's slot and out of the timers, for {@link #move}. */
  void withdraw(Group group) {
    group.family.detach(group);
    table.run.timers.schedule(group, Timer.NEVER);
    if (group.moved) {
      movedRows -= group.size;
      table.movedPartial = movedRows == 0 ? null : partial;
    }
    group.moved = false;
  }

  /** Takes a withdrawn group from its state to another, or to {@link Line#DONE}. */
  void move(Group group, int target, long deadlineNs, long timeNs, long cause) {
    group.move.state = group.slot;
    group.move.enter(target, target == Line.DONE ? Timer.NEVER : deadlineNs, timeNs, cause);
    table.countByState[group.slot] -= group.size;
    table.digest -= group.digest;
    group.digest = group.weight * factor(group.move);
    table.digest += group.digest;
    group.moved = true;
    movedRows += group.size;
    table.movedPartial = partial;
    if (target == Line.DONE) {
      group.family.attach(group, group.family.idleSlot());
      store.endedGroups.add(group);
    } else {
      group.family.attach(group, target);
      table.countByState[target] += group.size;
      table.run.timers.schedule(group, deadlineNs);
    }
  }

  /** Returns, for each group's number, a copy of the move that now overrules its rows, if any. */
  @Nullable Row[] copyMoves() {
    @Nullable Row[] moves = new Row[groups.limit()];
    groups.forEach(group -> {
      Group root = group.root();
      if (root.moved) {
        Row copy = new Row();
        copy.follow(root.move);
        moves[group.id] = copy;
      }
    });
    return moves;
  }

  void clear() {
    store.endedGroups.removeIf(group -> partial.equals(group.family.partial));
    store.partialBytes -= (long) groups.size() * Group.heapBytes(table.layout.numberCount());
  }

  private Group unite(Group one, Group other) {
    boolean remark = Math.min(one.size, other.size) < REMARK_BELOW;
    boolean oneSurvives = remark ? one.size >= other.size : one.rank >= other.rank;
    Group root = oneSurvives ? one : other;
    Group child = oneSurvives ? other : one;
    if (remark) {
      for (int ref = child.head; ref != NONE; ref = partial.next(store.address(ref))) {
        store.beforeChange(RowStore.pageOf(ref));
        long address = store.address(ref);
        release(groups.get(~partial.mark(address)));
        partial.setMark(address, ~root.id);
      }
      root.holders += child.size;
    } else {
      child.parent = root;
      root.holders++;
      root.rank = Math.max(root.rank, child.rank + 1);
    }
    partial.setNext(store.address(root.tail), child.head);
    partial.setPrevious(store.address(child.head), root.tail);
    root.tail = child.tail;
    root.size += child.size;
    root.weight += child.weight;
    root.digest += child.digest;
    root.widen(child);
    return root;
  }

  private void release(Group named) {
    for (Group group = named; group != null && --group.holders == 0; group = group.parent) {
      groups.remove(group.id);
      store.partialBytes -= Group.heapBytes(table.layout.numberCount());
    }
  }

  private static long factor(Row move) {
    return move.state == Line.DONE ? 0 : move.digestFactor();
  }
}
