package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Memory;

/**
 * Sums over some of a ring's rows, from which each rule's share of the digest follows. Each term is
 * the weight of a row's keys, times 1 or a timed stamp's time, times 1 or a number. So the work for
 * a row does not grow with the rules that share it.
 */
final class RowSums {
  private final RowRing ring;
  private final long[] sums;
  private final int width;

  /** Whether rows have at most one timed stamp and one number, and where those are. */
  private final boolean isSimple;

  private final int timeAt;
  private final int numberAt;

  RowSums(RowRing ring) {
    int times = ring.timedStamps.length;
    this.ring = ring;
    this.width = 1 + Math.max(1, ring.numbers);
    this.sums = new long[(1 + Math.max(1, times)) * width];
    this.isSimple = times <= 1 && ring.numbers <= 1;
    // What a row lacks is read from its first word, into sums that nobody asks for.
    this.timeAt = times == 0 ? 0 : ring.timedStamps[0] * RowRing.STAMP_BYTES;
    this.numberAt = ring.numbers == 0 ? 0 : ring.numbersAt;
  }

  /** Adds a row that has not ended, or with a negated weight takes it away. */
  void add(long row, long weight) {
    if (!isSimple) {
      addAny(row, weight);
      return;
    }
    long timed = weight * Memory.getLong(row + timeAt);
    long number = Memory.getLong(row + numberAt);
    long[] all = sums;
    all[3] += timed * number;
    all[2] += timed;
    all[1] += weight * number;
    all[0] += weight;
  }

  private void addAny(long row, long weight) {
    for (int timed = -1; timed < ring.timedStamps.length; timed++) {
      long term = timed < 0 ? weight : weight * RowRing.timeNs(row, ring.timedStamps[timed]);
      sums[(1 + timed) * width] += term;
      for (int number = 0; number < ring.numbers; number++) {
        sums[(1 + timed) * width + 1 + number] += term * ring.number(row, number);
      }
    }
  }

  /** Returns one sum. Either index is -1 for a factor of 1. */
  long of(int timed, int number) {
    return sums[(1 + timed) * width + 1 + number];
  }
}
