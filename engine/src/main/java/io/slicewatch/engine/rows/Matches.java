package io.slicewatch.engine.rows;

import java.util.Arrays;

/** Pairs of a decoded event and the number of a plan to apply it by, to be taken rule by rule. */
final class Matches {
  private long[] inOrder = new long[64];
  private int[] rules = new int[64];
  private long[] byRule = new long[64];
  private int[] countByRule = {};
  private int size;

  void clear(int ruleCount) {
    size = 0;
    if (countByRule.length == ruleCount) {
      Arrays.fill(countByRule, 0);
    } else {
      countByRule = new int[ruleCount];
    }
  }

  void add(int record, int plan, int rule) {
    if (size == inOrder.length) {
      inOrder = Arrays.copyOf(inOrder, 2 * size);
      rules = Arrays.copyOf(rules, 2 * size);
      byRule = new long[2 * size];
    }
    inOrder[size] = (long) plan << Integer.SIZE | record;
    rules[size++] = rule;
    countByRule[rule]++;
  }

  /** Sorts by rule, and otherwise keeps the order. Call it once, after the last {@link #add}. */
  void sort() {
    int[] next = countByRule;
    for (int rule = 0, start = 0; rule < next.length; rule++) {
      int count = next[rule];
      next[rule] = start;
      start += count;
    }
    for (int i = 0; i < size; i++) {
      byRule[next[rules[i]]++] = inOrder[i];
    }
  }

  int size() {
    return size;
  }

  int record(int match) {
    return (int) byRule[match];
  }

  int plan(int match) {
    return (int) (byRule[match] >>> Integer.SIZE);
  }
}
