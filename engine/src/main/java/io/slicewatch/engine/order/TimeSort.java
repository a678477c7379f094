package io.slicewatch.engine.order;

import java.util.Arrays;

/**
 * A list of references to events, which it sorts by their times.
 *
 * <p>Two counting passes sort by the top bits of the time, with enough bits that few events share
 * them, so the cost does not depend on how many sources there are. Events that do share them are
 * sorted again among themselves. Only equal times need a comparison.
 */
final class TimeSort {
  private static final int INSERTION_SORT_EVENTS = 24;
  private static final int MAX_DIGIT_BITS = 12;

  /** Orders two references with the same time. */
  interface Ties {
    int compare(long ref, long other);
  }

  private final Ties ties;
  private long[] timesNs = new long[64];
  private long[] refs = new long[64];
  private long[] spareTimesNs = new long[64];
  private long[] spareRefs = new long[64];
  private int[] counts = new int[0];
  private int size;

  TimeSort(Ties ties) {
    this.ties = ties;
  }

  void add(long timeNs, long ref) {
    if (size == refs.length) {
      grow();
    }
    timesNs[size] = timeNs;
    refs[size++] = ref;
  }

  private void grow() {
    timesNs = Arrays.copyOf(timesNs, size * 2);
    refs = Arrays.copyOf(refs, size * 2);
    spareTimesNs = new long[size * 2];
    spareRefs = new long[size * 2];
  }

  int size() {
    return size;
  }

  long timeNs(int rank) {
    return timesNs[rank];
  }

  long ref(int rank) {
    return refs[rank];
  }

  void clear() {
    size = 0;
  }

  void sort() {
    sort(0, size);
  }

  private void sort(int from, int to) {
    if (to - from <= INSERTION_SORT_EVENTS || isRising(from, to)) {
      insertionSort(from, to);
      return;
    }
    long minNs = Long.MAX_VALUE;
    long maxNs = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      minNs = Math.min(minNs, timesNs[i]);
      maxNs = Math.max(maxNs, timesNs[i]);
    }
    if (minNs == maxNs) {
      mergeSortTies(from, to);
      return;
    }
    int digitBits = Math.min(MAX_DIGIT_BITS, (bits(to - from) + 6) / 2);
    int shift = Math.max(0, bits(maxNs - minNs) - 2 * digitBits);
    radixSort(from, to, minNs, shift, digitBits);
    for (int start = from, end; start < to; start = end) {
      long prefix = (timesNs[start] - minNs) >>> shift;
      end = start + 1;
      while (end < to && (timesNs[end] - minNs) >>> shift == prefix) {
        end++;
      }
      if (end - start > 1) {
        sort(start, end);
      }
    }
  }

  private boolean isRising(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (timesNs[i - 1] >= timesNs[i]) {
        return false;
      }
    }
    return true;
  }

  private static int bits(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  /** Sorts by the two digits of {@code (time - minNs) >>> shift}. */
  private void radixSort(int from, int to, long minNs, int shift, int digitBits) {
    int radix = 1 << digitBits;
    int mask = radix - 1;
    if (counts.length < 2 * radix) {
      counts = new int[2 * radix];
    }
    int[] next = counts;
    Arrays.fill(next, 0, 2 * radix, 0);
    for (int i = from; i < to; i++) {
      int digits = (int) ((timesNs[i] - minNs) >>> shift);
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
      int place = next[(int) ((timesNs[i] - minNs) >>> shift) & mask]++;
      spareTimesNs[place] = timesNs[i];
      spareRefs[place] = refs[i];
    }
    for (int i = from; i < to; i++) {
      int place = next[radix + (int) ((spareTimesNs[i] - minNs) >>> shift >>> digitBits)]++;
      timesNs[place] = spareTimesNs[i];
      refs[place] = spareRefs[i];
    }
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long timeNs = timesNs[i];
      long ref = refs[i];
      int j = i;
      for (; j > from && isAfter(j - 1, timeNs, ref); j--) {
        timesNs[j] = timesNs[j - 1];
        refs[j] = refs[j - 1];
      }
      timesNs[j] = timeNs;
      refs[j] = ref;
    }
  }

  private boolean isAfter(int rank, long timeNs, long ref) {
    return timesNs[rank] > timeNs || (timesNs[rank] == timeNs && ties.compare(refs[rank], ref) > 0);
  }

  /** Sorts events that all have one time. */
  private void mergeSortTies(int from, int to) {
    if (to - from <= INSERTION_SORT_EVENTS) {
      insertionSort(from, to);
      return;
    }
    int middle = (from + to) >>> 1;
    mergeSortTies(from, middle);
    mergeSortTies(middle, to);
    if (ties.compare(refs[middle - 1], refs[middle]) <= 0) {
      return;
    }
    System.arraycopy(refs, from, spareRefs, from, middle - from);
    for (int left = from, right = middle, place = from; left < middle; place++) {
      boolean takeLeft = right == to || ties.compare(spareRefs[left], refs[right]) <= 0;
      refs[place] = takeLeft ? spareRefs[left++] : refs[right++];
    }
  }
}
