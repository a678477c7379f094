package io.slicewatch.engine.sieve;

import io.slicewatch.engine.paths.MatchColumns;
import java.util.Arrays;

/**
 * Groups the positions of a pass by their hashes. A group is named by its <em>head</em>, which is
 * the last of its positions.
 *
 * <p>Most keys have one position, and a table of them all would not stay in the cache. So a filter
 * of two bits a slot first finds the slots that several positions have. Only those positions are
 * <em>candidates</em>, whose groups are numbered, from 0 and with no holes.
 */
final class KeyGroups {
  /** About one key in ten with one position is then a candidate. */
  private static final int SLOTS_PER_POSITION = 6;

  private static final long MIXER = 0x9E37_79B9_7F4A_7C15L;

  // The words of a numbered group.
  private static final int HASH = 0;
  private static final int SIZE_AND_SUMMARY = 1;
  private static final int WIDTH = 2;

  /** By position, how many its group has, or 0 if it is no head. */
  int[] sizes = {};

  /** By head, the bits that its group's entrances have. */
  int[] summaries = {};

  /** The candidates, in rising order, and the number of each one's group. */
  int[] candidates = {};

  int[] numbers = {};
  int candidateCount;

  /** By number, a group's head. */
  int[] heads = {};

  int numberCount;

  /** The positions of the numbered groups, one after another, and each in rising order. */
  int[] grouped = {};

  /** By head of a group with several positions, where it ends in {@link #grouped}. */
  int[] ends = {};

  /** The start and the end of each stretch of positions that is listed. */
  private final IntList stretches = new IntList();

  private int listed;

  /** Each word has 32 slots. Its low half says which were hit, and its high half which again. */
  private long[] filter = {};

  /** By hash, with linear probing: a group's number plus 1, or 0. It is at most half full. */
  private int[] table = {};

  private long[] groups = {};

  /** Starts a pass, in which no position is listed yet. */
  void start(MatchColumns matches) {
    int capacity = matches.hashes.length;
    if (sizes.length < capacity) {
      sizes = new int[capacity];
      ends = new int[capacity];
      grouped = new int[capacity];
      numbers = new int[capacity];
      candidates = new int[capacity];
      summaries = new int[capacity];
    }
    Arrays.fill(sizes, 0, matches.size, 0);
    stretches.clear();
    listed = 0;
  }

  /** Lists some positions, which follow all so far, with the bits that their entrance has. */
  void list(int from, int to, int summary) {
    Arrays.fill(summaries, from, to, summary);
    stretches.add(from);
    stretches.add(to);
    listed += to - from;
  }

  /** Groups the positions that have been listed. Any other has a size of 0. */
  void group(long[] hashes) {
    int words = 2 * Integer.highestOneBit(1 + listed / Integer.SIZE * SLOTS_PER_POSITION);
    filter = filter.length >= words ? filter : new long[words];
    Arrays.fill(filter, 0, words, 0);
    for (int i = 0; i < stretches.size(); i += 2) {
      fillFilter(hashes, stretches.get(i), stretches.get(i + 1), words - 1);
    }
    candidateCount = 0;
    for (int i = 0; i < stretches.size(); i += 2) {
      keepCandidates(hashes, stretches.get(i), stretches.get(i + 1), words - 1);
    }
    // Nearly every slot that was hit again has one group or two.
    int slots = Integer.highestOneBit(1 + slotsHitAgain(words)) << 3;
    while (!number(hashes, slots)) {
      slots *= 2;
    }
    describeHeads();
    place();
  }

  /** A range's hashes may share their top bits, so the filter goes by the lowest. */
  private void fillFilter(long[] hashes, int from, int to, int mask) {
    long[] words = filter;
    for (int position = from; position < to; position++) {
      int hash = (int) hashes[position];
      int at = hash >>> 5 & mask;
      long bit = 1L << (hash & (Integer.SIZE - 1));
      words[at] |= bit | (words[at] & bit) << Integer.SIZE;
    }
  }

  /** Takes each position for a group of its own, unless it is a candidate. */
  private void keepCandidates(long[] hashes, int from, int to, int mask) {
    long[] words = filter;
    int count = candidateCount;
    for (int position = from; position < to; position++) {
      int hash = (int) hashes[position];
      int isCandidate = (int) (words[hash >>> 5 & mask] >>> (hash | Integer.SIZE)) & 1;
      sizes[position] = 1 - isCandidate;
      candidates[count] = position;
      count += isCandidate;
    }
    candidateCount = count;
  }

  private int slotsHitAgain(int words) {
    int count = 0;
    for (int at = 0; at < words; at++) {
      count += Long.bitCount(filter[at] >>> Integer.SIZE);
    }
    return count;
  }

  /** Numbers the candidates' groups, or returns false if so many slots are too few. */
  private boolean number(long[] hashes, int slots) {
    if (table.length < slots) {
      table = new int[slots];
      heads = new int[slots / 2];
      groups = new long[slots / 2 * WIDTH];
    }
    Arrays.fill(table, 0, slots, 0);
    int shift = Long.numberOfLeadingZeros(slots - 1L);
    int count = 0;
    for (int i = 0; i < candidateCount; i++) {
      int position = candidates[i];
      long hash = hashes[position];
      int slot = (int) ((hash * MIXER) >>> shift);
      int number = table[slot] - 1;
      while (number >= 0 && groups[number * WIDTH + HASH] != hash) {
        slot = (slot + 1) & (slots - 1);
        number = table[slot] - 1;
      }
      if (number < 0) {
        if (count == slots / 2) {
          return false;
        }
        number = count++;
        table[slot] = count;
        groups[number * WIDTH + HASH] = hash;
        groups[number * WIDTH + SIZE_AND_SUMMARY] = 0;
      }
      int at = number * WIDTH + SIZE_AND_SUMMARY;
      groups[at] = (groups[at] + (1L << Integer.SIZE)) | summaries[position];
      heads[number] = position;
      numbers[i] = number;
    }
    numberCount = count;
    return true;
  }

  /** Leaves in the {@link #table}, which is of no more use, where each group starts. */
  private void describeHeads() {
    for (int number = 0, start = 0; number < numberCount; number++) {
      int head = heads[number];
      table[number] = start;
      start += size(number);
      sizes[head] = size(number);
      summaries[head] = (int) groups[number * WIDTH + SIZE_AND_SUMMARY];
      ends[head] = start;
    }
  }

  /** Returns how many positions a numbered group has. */
  int size(int number) {
    return (int) (groups[number * WIDTH + SIZE_AND_SUMMARY] >>> Integer.SIZE);
  }

  private void place() {
    for (int i = 0; i < candidateCount; i++) {
      grouped[table[numbers[i]]++] = candidates[i];
    }
  }

  long bytes() {
    return Integer.BYTES * (6L * sizes.length + table.length + heads.length)
        + Long.BYTES * ((long) filter.length + groups.length);
  }
}
