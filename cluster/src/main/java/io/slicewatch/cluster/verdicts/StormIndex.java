package io.slicewatch.cluster.verdicts;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Tells which of a storm's runs may hold an ID, in about five bytes for each.
 *
 * <p>The verdicts of a parent's event share one time, so every run of their storm spans it, and
 * searching them all costs by the square of the storm. A slot here holds 24 bits of an ID and the
 * number of its run. A match is only a reason to search that run.
 */
final class StormIndex {
  private static final int RUN_BITS = 8;
  private static final int RUN_MASK = (1 << RUN_BITS) - 1;

  private final int[] slots;

  /** By first offset. Numbers start at 1, so that no slot in use is 0. */
  private final Map<Long, Integer> numberByRun = new HashMap<>();

  private int size;

  StormIndex(long bytes) {
    slots = new int[Math.toIntExact(bytes / Integer.BYTES)];
  }

  /** Adds all the IDs of a closed run, or none if they do not fit. */
  void add(long firstOffset, IdSet ids) {
    int number = numberByRun.size() + 1;
    if (number > RUN_MASK
        || size + ids.size() > slots.length / 4 * 3
        || numberByRun.putIfAbsent(firstOffset, number) != null) {
      return;
    }
    size += ids.size();
    ids.forEach((high, low) -> {
      int at = home(low);
      while (slots[at] != 0) {
        at = after(at);
      }
      slots[at] = (mark(high, low) << RUN_BITS) | number;
    });
  }

  /** Tells of a run, by its first offset, whether it may hold one of a batch's IDs. */
  LongPredicate runsToSearch(byte[] batch) {
    BitSet matched = new BitSet();
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      int mark = mark(verdict.idHigh(), verdict.idLow());
      for (int at = home(verdict.idLow()); slots[at] != 0; at = after(at)) {
        if (slots[at] >>> RUN_BITS == mark) {
          matched.set(slots[at] & RUN_MASK);
        }
      }
    }
    return firstOffset -> {
      Integer number = numberByRun.get(firstOffset);
      return number == null || matched.get(number);
    };
  }

  long sizeBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  private int home(long low) {
    return (int) Math.unsignedMultiplyHigh(low, slots.length);
  }

  private int after(int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static int mark(long high, long low) {
    return (int) (high ^ low) >>> RUN_BITS;
  }
}
