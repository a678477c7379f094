package io.slicewatch.engine.order;

import io.slicewatch.engine.Sources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the events of a stretch of time from batches, and puts them in the trace's order. Only
 * times and references move: the events stay in their batches.
 *
 * <p>Two counting passes sort by the top bits of the time, with enough bits that few events share
 * them, so the cost does not depend on how many batches or sources there are. Events that do share
 * them are sorted again among themselves. Only equal times need the slow comparison, by source and
 * sequence number.
 */
final class Window {
  private static final int INSERTION_SORT_EVENTS = 24;
  private static final int MAX_DIGIT_BITS = 12;

  private final Sources sources;
  private final List<Batch> batches = new ArrayList<>();
  private long[] timesNs = new long[64];

  /** The index in {@link #batches} in the high half, and the event's index there in the low. */
  private long[] refs = new long[64];

  private long[] spareTimesNs = new long[64];
  private long[] spareRefs = new long[64];
  private int[] counts = new int[0];
  private int size;

  Window(Sources sources) {
    this.sources = sources;
  }

  /**
   * Takes a batch's events that are after {@code afterNs}, up to and including {@code untilNs}.
   *
   * @param afterNsByType if given, a further lower bound for the events of each type
   */
  void pick(Batch batch, long afterNs, long untilNs, long @Nullable [] afterNsByType) {
    if (batch.maxNs <= afterNs || batch.minNs > untilNs) {
      return;
    }
    reserve(batch.count);
    long ref = (long) batches.size() << 32;
    batches.add(batch);
    long[] times = timesNs;
    long[] picked = refs;
    int next = size;
    for (int event = 0; event < batch.count; event++) {
      long timeNs = batch.timeNs(event);
      long boundNs =
          afterNsByType == null ? afterNs : Math.max(afterNs, afterNsByType[batch.type(event)]);
      // Writing every event and keeping some avoids a branch that no processor could predict.
      times[next] = timeNs;
      picked[next] = ref | event;
      next += (timeNs > boundNs ? 1 : 0) & (timeNs <= untilNs ? 1 : 0);
    }
    size = next;
  }

  private void reserve(int more) {
    if (size + more > refs.length) {
      int capacity = Math.max(size + more, refs.length * 2);
      timesNs = Arrays.copyOf(timesNs, capacity);
      refs = Arrays.copyOf(refs, capacity);
      spareTimesNs = new long[capacity];
      spareRefs = new long[capacity];
    }
  }

  void sort() {
    sort(0, size);
  }

  int size() {
    return size;
  }

  long timeNs(int rank) {
    return timesNs[rank];
  }

  Batch batch(int rank) {
    return batchOf(refs[rank]);
  }

  /** The event's index in its {@link #batch}. */
  int event(int rank) {
    return (int) refs[rank];
  }

  void clear() {
    batches.clear();
    size = 0;
  }

  private Batch batchOf(long ref) {
    return batches.get((int) (ref >>> 32));
  }

  private void sort(int from, int to) {
    if (to - from <= INSERTION_SORT_EVENTS) {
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
    return timesNs[rank] > timeNs || (timesNs[rank] == timeNs && compareTie(refs[rank], ref) > 0);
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
    if (compareTie(refs[middle - 1], refs[middle]) <= 0) {
      return;
    }
    System.arraycopy(refs, from, spareRefs, from, middle - from);
    for (int left = from, right = middle, place = from; left < middle; place++) {
      boolean takeLeft = right == to || compareTie(spareRefs[left], refs[right]) <= 0;
      refs[place] = takeLeft ? spareRefs[left++] : refs[right++];
    }
  }

  private int compareTie(long ref, long other) {
    Batch batch = batchOf(ref);
    Batch otherBatch = batchOf(other);
    int bySource = sources.compare(batch.source((int) ref), otherBatch.source((int) other));
    return bySource != 0
        ? bySource
        : Long.compare(batch.sequence((int) ref), otherBatch.sequence((int) other));
  }
}
