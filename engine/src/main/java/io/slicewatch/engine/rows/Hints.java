package io.slicewatch.engine.rows;

import java.util.Arrays;

/**
 * What fetching ahead found in the index for each of the next steps. A step must check it, because
 * those before it may have changed things, but that costs less than looking again.
 */
final class Hints {
  private static final int ADDED_WORDS = 128;

  /** The steps' look-ups, as {@link Prefetch} lays them out. */
  final long[] lookups = new long[Prefetch.LOOKUP * Prefetch.STEPS];

  /** A bit for the hash and rule of each row that has been added since. */
  private final long[] added = new long[ADDED_WORDS];

  /** Returns the slot in the index where {@link #ref} was. */
  long slot(int step) {
    return lookups[Prefetch.LOOKUP * step];
  }

  /** Returns a row that had the step's hash, or NONE if none had. */
  int ref(int step) {
    return (int) (lookups[Prefetch.LOOKUP * step + 1] >>> Integer.SIZE);
  }

  int hash(int step) {
    return (int) lookups[Prefetch.LOOKUP * step + 1];
  }

  void forgetAdded() {
    Arrays.fill(added, 0);
  }

  void noteAdded(Table table, int hash) {
    int bit = hash + table.run.index;
    added[(bit >>> 6) & (ADDED_WORDS - 1)] |= 1L << bit;
  }

  boolean mayHaveAdded(Table table, int hash) {
    int bit = hash + table.run.index;
    return (added[(bit >>> 6) & (ADDED_WORDS - 1)] & (1L << bit)) != 0;
  }
}
