package io.slicewatch.engine.rows;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A block's matches, to be taken rule by rule. A match is a long: the number of a plan, the cell of
 * the binding that it steps, and the {@linkplain DecodedEvents record} of the event.
 */
final class Matches {

  /** The arrays for these, and for one event's more, take 5 MiB. */
  private static final int ENOUGH = 220_000;

  private static final int CELL_BITS = 20;
  private static final int CELL_MASK = (1 << CELL_BITS) - 1;

  /** The matches, once they are sorted. */
  long[] byRule = new long[64];

  /** Where the matches of wanted rules end. */
  int wantedCount;

  private int[] starts = {};
  private long[] inOrder = new long[64];
  private int[] rules = new int[64];

  /** For each rule: how many matches it has, and once they are sorted where they end. */
  private int[] ends = {};

  private int size;

  /** Returns the match that a plan would make with record 0. */
  static long of(int plan, int bindingCell) {
    return ((long) plan << CELL_BITS | bindingCell) << CELL_BITS;
  }

  static int plan(long match) {
    return (int) (match >>> (2 * CELL_BITS));
  }

  static int cell(long match) {
    return (int) (match >>> CELL_BITS) & CELL_MASK;
  }

  static int record(long match) {
    return (int) match & CELL_MASK;
  }

  void clear(int ruleCount) {
    size = 0;
    if (ends.length == ruleCount) {
      Arrays.fill(ends, 0);
    } else {
      ends = new int[ruleCount];
      starts = new int[ruleCount];
    }
  }

  /** Whether no more events should be added, since each may match thousands of rules. */
  boolean isFull() {
    return size >= ENOUGH;
  }

  /** Adds the match of a record with what {@link #of} gave. */
  void add(long plan, int record, int rule) {
    if (size == inOrder.length) {
      grow();
    }
    inOrder[size] = plan + record * (CELL_MASK + 2L);
    rules[size++] = rule;
    ends[rule]++;
  }

  /** Sorts by rule and otherwise keeps the order. The wanted rules come first. */
  void sort(BitSet wanted) {
    int front = 0;
    int back = size;
    for (int rule = 0; rule < ends.length; rule++) {
      int count = ends[rule];
      if (count == 0 || wanted.get(rule)) {
        starts[rule] = front;
        front += count;
      } else {
        back -= count;
        starts[rule] = back;
      }
    }
    wantedCount = front;
    int[] next = ends;
    System.arraycopy(starts, 0, next, 0, next.length);
    for (int i = 0; i < size; i++) {
      byRule[next[rules[i]]++] = inOrder[i];
    }
  }

  /** Returns the index after a rule's last match. */
  int endOf(int rule) {
    return ends[rule];
  }

  private void grow() {
    inOrder = Arrays.copyOf(inOrder, 2 * size);
    rules = Arrays.copyOf(rules, 2 * size);
    byRule = new long[2 * size];
  }
}
