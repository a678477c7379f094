package io.slicewatch.engine.sieve;

import java.util.Arrays;

/** A growing list of ints, equal to another with the same contents. */
final class IntList {
  private int[] values = new int[8];
  private int size;

  void add(int value) {
    values = size < values.length ? values : Arrays.copyOf(values, 2 * size);
    values[size++] = value;
  }

  void clear() {
    size = 0;
  }

  int get(int index) {
    return values[index];
  }

  int size() {
    return size;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IntList that
        && Arrays.equals(values, 0, size, that.values, 0, that.size);
  }

  @Override
  public int hashCode() {
    int hash = size;
    for (int i = 0; i < size; i++) {
      hash = 31 * hash + values[i];
    }
    return hash;
  }
}
