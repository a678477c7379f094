package io.slicewatch.engine.rows;

import io.slicewatch.engine.gaps.Value;
import java.util.Arrays;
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

  /**
   * For each variable that is a number, no member has less than the one entry or more than the
   * next. A member that leaves narrows neither.
   */
  private final long[] ranges;

  Group(int id, Family family, int numbers) {
    this.id = id;
    this.family = family;
    this.ranges = new long[2 * numbers];
    emptyRanges();
  }

  /** What a group takes on the heap. */
  static int heapBytes(int numbers) {
    return 184 + 2 * Long.BYTES * numbers;
  }

  /** Each member's numbers must then be {@linkplain #widen added} again. */
  void emptyRanges() {
    Arrays.setAll(ranges, at -> at % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  void widen(int number, long least, long greatest) {
    ranges[2 * number] = Math.min(ranges[2 * number], least);
    ranges[2 * number + 1] = Math.max(ranges[2 * number + 1], greatest);
  }

  void widen(Group joining) {
    for (int at = 0; at < ranges.length; at += 2) {
      widen(at / 2, joining.ranges[at], joining.ranges[at + 1]);
    }
  }

  Value range(int number) {
    return Value.between(ranges[2 * number], ranges[2 * number + 1]);
  }

  Group root() {
    Group root = this;
    while (root.parent != null) {
      root = root.parent;
    }
    return root;
  }
}
