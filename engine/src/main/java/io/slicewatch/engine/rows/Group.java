package io.slicewatch.engine.rows;

import org.jspecify.annotations.Nullable;

/**
 * Members of one family that are in one state, as a linked list of rows.
 *
 * <p>In a <em>loose</em> group each row has its own state and deadline. Once the group has
 * <em>moved</em>, {@link #move} overrules them all, and the group waits in the timer queue on their
 * behalf. Groups that move together are joined by union-find: a row names the group that it first
 * joined, and only the root's fields count.
 */
final class Group extends Due {
  /** What a group takes on the heap. */
  static final int HEAP_BYTES = 160;

  final int id;
  final Family family;
  final Row move = new Row();
  boolean moved;

  /** Its place in {@link Family#groups}. */
  int slot;

  int head;
  int tail;
  int size;

  /** The sum of the members' weights. */
  long weight;

  /** The members' share of the table's digest. */
  long digest;

  @Nullable Group parent;
  int rank;

  /** How many rows and groups name this one. It is freed at 0. */
  int holders;

  /** The other groups in the same slot. A loose group is always the first. */
  @Nullable Group previous;

  @Nullable Group next;

  Group(int id, Family family) {
    this.id = id;
    this.family = family;
  }

  Group root() {
    Group root = this;
    while (root.parent != null) {
      root = root.parent;
    }
    return root;
  }
}
