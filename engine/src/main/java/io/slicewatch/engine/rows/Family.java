package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import org.jspecify.annotations.Nullable;

/** The many rows that share one partial binding, such as an account's holds, in groups. */
final class Family {
  /** What a family takes on the heap, if its rule has few states. */
  static final int HEAP_BYTES = 160;

  final int id;
  final PartialIndex partial;
  final Binding binding;
  final int hash;

  /** Lists of groups: a slot for each state, and a last one for rows that take no more steps. */
  final @Nullable Group[] groups;

  int size;

  Family(int id, PartialIndex partial, Binding binding, int hash, int states) {
    this.id = id;
    this.partial = partial;
    this.binding = binding;
    this.hash = hash;
    this.groups = new Group[states + 1];
  }

  int idleSlot() {
    return groups.length - 1;
  }

  /** Puts a group in a slot, behind that slot's loose group if it has one. */
  void attach(Group group, int slot) {
    Group first = groups[slot];
    Group previous = first != null && !first.moved ? first : null;
    group.slot = slot;
    group.previous = previous;
    group.next = previous == null ? first : previous.next;
    if (group.next != null) {
      group.next.previous = group;
    }
    if (previous == null) {
      groups[slot] = group;
    } else {
      previous.next = group;
    }
  }

  void detach(Group group) {
    if (group.previous == null) {
      groups[group.slot] = group.next;
    } else {
      group.previous.next = group.next;
    }
    if (group.next != null) {
      group.next.previous = group.previous;
    }
  }
}
