package io.slicewatch.engine.order;

import java.util.Arrays;

/**
 * Sorts indexes of events by their times.
 *
 * <p>Two counting passes sort by the top bits of the time, with enough bits that few events share
 * them, so the cost does not depend on how many sources there are. Events that do share them are
 * sorted again among themselves. Only equal times need a comparison.
 */
public final class TimeSort {
  private static final int INSERTION_SORT_EVENTS = 24;
  private static final int MAX_DIGIT_BITS = 12;

  /** Orders two events with the same time. */
  public interface Ties {
    int compare(int event, int other);
  }

  private final Ties ties;
  private int[] indexes = new int[64];

  /** While they move, the top bits of an event's time are above its index. */
  private long[] keyed = new long[64];

  private long[] spare = new long[64];
  private int[] counts = new int[0];
  private int size;

  public TimeSort(Ties ties) {
    this.ties = ties;
  }

  /** Returns the array in which to put up to this many indexes. */
  public int[] start(int most) {
    if (indexes.length < most) {
      int capacity = Math.max(most, 2 * indexes.length);
      indexes = new int[capacity];
      keyed = new long[capacity];
      spare = new long[capacity];
    }
    return indexes;
  }

  public void sort(long[] timesNs, int count) {
    size = count;
    sort(timesNs, 0, count);
  }

  int size() {
    return size;
  }

  int index(int rank) {
    return indexes[rank];
  }

  private void sort(long[] timesNs, int from, int to) {
    if (to - from <= INSERTION_SORT_EVENTS) {
      insertionSort(timesNs, from, to);
      return;
    }
    if (isRising(timesNs, from, to)) {
      return;
    }
    long minNs = Long.MAX_VALUE;
    long maxNs = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      minNs = Math.min(minNs, timesNs[indexes[i]]);
      maxNs = Math.max(maxNs, timesNs[indexes[i]]);
    }
    if (minNs == maxNs) {
      mergeSortTies(timesNs, from, to);
      return;
    }
    int digitBits = Math.min(MAX_DIGIT_BITS, (bits(to - from) + 7) / 2);
    int shift = Math.max(0, bits(maxNs - minNs) - 2 * digitBits);
    for (int i = from; i < to; i++) {
      keyed[i] = (timesNs[indexes[i]] - minNs) >>> shift << 32 | indexes[i];
    }
    radixSort(from, to, digitBits);
    for (int i = from; i < to; i++) {
      indexes[i] = (int) keyed[i];
    }
    sortEqualKeys(timesNs, from, to);
  }

  private void sortEqualKeys(long[] timesNs, int from, int to) {
    for (int next = from + 1; next < to; next++) {
      long key = keyed[next] >>> 32;
      if (key == keyed[next - 1] >>> 32) {
        int start = next - 1;
        while (next < to && keyed[next] >>> 32 == key) {
          next++;
        }
        sort(timesNs, start, next);
      }
    }
  }

  private boolean isRising(long[] timesNs, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (timesNs[indexes[i - 1]] >= timesNs[indexes[i]]) {
        return false;
      }
    }
    return true;
  }

  private static int bits(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  private void radixSort(int from, int to, int digitBits) {
    int radix = 1 << digitBits;
    int mask = radix - 1;
    if (counts.length < 2 * radix) {
      counts = new int[2 * radix];
    }
    int[] next = counts;
    long[] keys = keyed;
    long[] between = spare;
    Arrays.fill(next, 0, 2 * radix, 0);
    for (int i = from; i < to; i++) {
      int digits = (int) (keys[i] >>> 32);
      next[digits & mask]++;
      next[radix + (digits >>> digitBits)]++;
    }
    for (int digit = 0, low = from, high = from; digit < radix; digit++) {
      int lowCount = next[digit];
      int highCount = next[radix + digit];
      next[digit] = low;
      next[radix + digit] = high;
      low += lowCount;
      high += highCount;
    }
    for (int i = from; i < to; i++) {
      between[next[(int) (keys[i] >>> 32) & mask]++] = keys[i];
    }
    for (int i = from; i < to; i++) {
      keys[next[radix + (int) (between[i] >>> (32 + digitBits))]++] = between[i];
    }
  }

  private void insertionSort(long[] timesNs, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int event = indexes[i];
      int j = i;
      for (; j > from && isAfter(timesNs, indexes[j - 1], event); j--) {
        indexes[j] = indexes[j - 1];
      }
      indexes[j] = event;
    }
  }

  private boolean isAfter(long[] timesNs, int event, int other) {
    return timesNs[event] > timesNs[other]
        || (timesNs[event] == timesNs[other] && ties.compare(event, other) > 0);
  }

  /** Sorts events that all have one time. */
  private void mergeSortTies(long[] timesNs, int from, int to) {
    if (to - from <= INSERTION_SORT_EVENTS) {
      insertionSort(timesNs, from, to);
      return;
    }
    int middle = (from + to) >>> 1;
    mergeSortTies(timesNs, from, middle);
    mergeSortTies(timesNs, middle, to);
    if (ties.compare(indexes[middle - 1], indexes[middle]) <= 0) {
      return;
    }
    for (int i = from; i < middle; i++) {
      spare[i] = indexes[i];
    }
    for (int left = from, right = middle, place = from; left < middle; place++) {
      boolean takeLeft = right == to || ties.compare((int) spare[left], indexes[right]) <= 0;
      indexes[place] = takeLeft ? (int) spare[left++] : indexes[right++];
    }
  }
}
