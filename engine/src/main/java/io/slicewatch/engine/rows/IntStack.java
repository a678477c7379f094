package io.slicewatch.engine.rows;

import java.util.Arrays;

/** A growing stack of ints, which gives back its memory when it has been large and is emptied. */
final class IntStack {
  private static final int[] EMPTY = {};
  private static final int KEPT = 4096;

  private int[] values = EMPTY;
  private int size;

  void push(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size + 8);
    }
    values[size++] = value;
  }

  int pop() {
    return values[--size];
  }

  int get(int index) {
    return values[index];
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
    if (values.length > KEPT) {
      values = EMPTY;
    }
  }
}
