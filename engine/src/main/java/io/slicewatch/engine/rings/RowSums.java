package io.slicewatch.engine.rings;

import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.paths.RowColumns;

/**
 * Sums over some of a ring's rows, from which each rule's share of the digest follows. Each term is
 * the weight of a row's keys, times 1 or a timed stamp's time, times 1 or a number. So the work for
 * a row does not grow with the rules that share it. Wide keys have a second set of sums.
 */
final class RowSums {
  private final RowRing ring;
  private final long[] sums;
  private final long[] four = new long[4];
  private final int width;
  private final int setSize;

  /** Whether rows have at most one timed stamp and one number. */
  private final boolean isSimple;

  /** What such a row lacks is taken from its first word, into sums that nobody asks for. */
  private final int timedStamp;

  private final int numberWord;

  RowSums(RowRing ring) {
    int times = ring.timedStamps.length;
    this.ring = ring;
    this.width = 1 + Math.max(1, ring.numbers);
    this.setSize = (1 + Math.max(1, times)) * width;
    this.sums = new long[ring.isWide ? 2 * setSize : setSize];
    this.isSimple = times <= 1 && ring.numbers <= 1;
    this.timedStamp = times == 0 ? 0 : ring.timedStamps[0];
    this.numberWord = ring.numbers == 0 ? 0 : 2 * ring.stamps;
  }

  /** Packs the hashes of a row's own keys and of its wide ones. */
  static long hashes(long rowHash, int wideHash) {
    return (long) wideHash << Integer.SIZE | Integer.toUnsignedLong((int) rowHash);
  }

  /** Returns one of those. */
  static int hash(long hashes, boolean isWide) {
    return (int) (isWide ? hashes >> Integer.SIZE : hashes);
  }

  /** Adds a row, or with a sign of -1 takes it away. */
  void add(long row, long hashes, int sign) {
    if (isSimple) {
      add(hashes, sign, ring.timeNs(row, timedStamp), numberWord == 0 ? 0 : ring.number(row, 0));
    } else {
      addAny(row, hashes, sign);
    }
  }

  /** Adds a row that has just been written, and so is slow to read. */
  void add(long row, long[] words, long hashes) {
    if (isSimple) {
      add(hashes, 1, words[2 * timedStamp], words[numberWord]);
    } else {
      addAny(row, hashes, 1);
    }
  }

  /** Adds some rows, or takes them away. */
  void add(RowColumns rows, long[] hashes, int sign) {
    for (int set = 0; set < sums.length; set += setSize) {
      for (int timed = 0; timed < Math.max(1, ring.timedStamps.length); timed++) {
        long[] timesNs = rows.words[2 * (timed == 0 ? timedStamp : ring.timedStamps[timed])];
        for (int number = 0; number < width - 1; number++) {
          sumFour(hashes, set > 0, timesNs, rows.words[numberWord + number], rows.count);
          int at = set + (1 + timed) * width;
          sums[set] += timed + number == 0 ? sign * four[0] : 0;
          sums[set + 1 + number] += timed == 0 ? sign * four[1] : 0;
          sums[at] += number == 0 ? sign * four[2] : 0;
          sums[at + 1 + number] += sign * four[3];
        }
      }
    }
  }

  private void add(long hashes, int sign, long timeNs, long number) {
    addFour(0, sign * weight(hashes, false), timeNs, number);
    if (sums.length > 4) {
      addFour(4, sign * weight(hashes, true), timeNs, number);
    }
  }

  /** Leaves in {@link #four} what {@link #addFour} would add for some rows. */
  private void sumFour(long[] hashes, boolean isWide, long[] timesNs, long[] numbers, int count) {
    long weights = 0;
    long byNumber = 0;
    long byTime = 0;
    long byBoth = 0;
    for (int i = 0; i < count; i++) {
      long weight = weight(hashes[i], isWide);
      long timed = weight * timesNs[i];
      weights += weight;
      byNumber += weight * numbers[i];
      byTime += timed;
      byBoth += timed * numbers[i];
    }
    four[0] = weights;
    four[1] = byNumber;
    four[2] = byTime;
    four[3] = byBoth;
  }

  private void addFour(int at, long weight, long timeNs, long number) {
    long timed = weight * timeNs;
    long[] all = sums;
    all[at + 3] += timed * number;
    all[at + 2] += timed;
    all[at + 1] += weight * number;
    all[at] += weight;
  }

  private void addAny(long row, long hashes, int sign) {
    for (int set = 0; set < sums.length; set += setSize) {
      long weight = sign * weight(hashes, set > 0);
      for (int timed = -1; timed < ring.timedStamps.length; timed++) {
        long term = timed < 0 ? weight : weight * ring.timeNs(row, ring.timedStamps[timed]);
        int at = set + (1 + timed) * width;
        sums[at] += term;
        for (int number = 0; number < ring.numbers; number++) {
          sums[at + 1 + number] += term * ring.number(row, number);
        }
      }
    }
  }

  private static long weight(long hashes, boolean isWide) {
    return DigestTerms.weight(hash(hashes, isWide), 0);
  }

  /** Returns one sum. Either index is -1 for a factor of 1. */
  long of(boolean isWide, int timed, int number) {
    return sums[(isWide ? setSize : 0) + (1 + timed) * width + 1 + number];
  }
}
