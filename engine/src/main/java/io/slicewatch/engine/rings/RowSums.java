package io.slicewatch.engine.rings;

/**
 * Sums over some of a ring's rows, from which each rule's share of the digest follows. Each term is
 * the weight of a row's keys, times 1 or a timed stamp's time, times 1 or a number. So the work for
 * a row does not grow with the rules that share it.
 */
final class RowSums {
  private final RowRing ring;
  private final long[] sums;
  private final int width;

  /** Whether rows have at most one timed stamp and one number. */
  private final boolean isSimple;

  /** What such a row lacks is taken from its first word, into sums that nobody asks for. */
  private final int timedStamp;

  private final int numberWord;

  RowSums(RowRing ring) {
    int times = ring.timedStamps.length;
    this.ring = ring;
    this.width = 1 + Math.max(1, ring.numbers);
    this.sums = new long[(1 + Math.max(1, times)) * width];
    this.isSimple = times <= 1 && ring.numbers <= 1;
    this.timedStamp = times == 0 ? 0 : ring.timedStamps[0];
    this.numberWord = ring.numbers == 0 ? 0 : 2 * ring.stamps;
  }

  /** Adds a row, or with a negated weight takes it away. */
  void add(long row, long weight) {
    if (isSimple) {
      add(weight, ring.timeNs(row, timedStamp), numberWord == 0 ? 0 : ring.number(row, 0));
    } else {
      addAny(row, weight);
    }
  }

  /** Does the same for a row that has just been written, which is slow to read. */
  void add(long row, long[] words, long weight) {
    if (isSimple) {
      add(weight, words[2 * timedStamp], words[numberWord]);
    } else {
      addAny(row, weight);
    }
  }

  private void add(long weight, long timeNs, long number) {
    long timed = weight * timeNs;
    long[] all = sums;
    all[3] += timed * number;
    all[2] += timed;
    all[1] += weight * number;
    all[0] += weight;
  }

  private void addAny(long row, long weight) {
    for (int timed = -1; timed < ring.timedStamps.length; timed++) {
      long term = timed < 0 ? weight : weight * ring.timeNs(row, ring.timedStamps[timed]);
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
