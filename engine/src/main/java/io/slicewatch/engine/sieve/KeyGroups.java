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

  /** Each word has 32 slots. Its low half says which were hit, and its high half which again. */
  private long[] filter = {};

  /** By hash, with linear probing: a group's number plus 1, or 0. It is at most half full. */
  private int[] table = {};

  private long[] groups = {};

  /** Returns the array in which to list the positions that are to be grouped, in rising order. */
  int[] start(long[] hashes) {
    if (sizes.length < hashes.length) {
      sizes = new int[hashes.length];
      ends = new int[hashes.length];
      grouped = new int[hashes.length];
      numbers = new int[hashes.length];
      candidates = new int[hashes.length];
      summaries = new int[hashes.length];
    }
    return candidates;
  }

  /** Groups so many positions that have been listed. Any other has a size of 0. */
  void group(MatchColumns matches, int listed, int[] summaryByEntrance) {
    Arrays.fill(sizes, 0, matches.size, 0);
    int words = 2 * Integer.highestOneBit(1 + listed / Integer.SIZE * SLOTS_PER_POSITION);
    filter = filter.length >= words ? filter : new long[words];
    Arrays.fill(filter, 0, words, 0);
    int shift = Long.numberOfLeadingZeros(words - 1L);
    fillFilter(matches.hashes, listed, shift);
    keepCandidates(matches, listed, shift, summaryByEntrance);
    // Nearly every slot that was hit again has one group or two.
    int slots = Integer.highestOneBit(1 + slotsHitAgain(words)) << 3;
    while (!number(matches.hashes, slots)) {
      slots *= 2;
    }
    describeHeads();
    place();
  }

  private void fillFilter(long[] hashes, int listed, int shift) {
    for (int i = 0; i < listed; i++) {
      long hash = hashes[candidates[i]];
      int at = (int) ((hash * MIXER) >>> shift);
      long bit = 1L << (hash & (Integer.SIZE - 1));
      long word = filter[at];
      filter[at] = word | bit | (word & bit) << Integer.SIZE;
    }
  }

  /** Takes each listed position for a group of its own, unless it is a candidate. */
  private void keepCandidates(
      MatchColumns matches, int listed, int shift, int[] summaryByEntrance) {
    long[] hashes = matches.hashes;
    int[] entrances = matches.entrances;
    int count = 0;
    for (int i = 0; i < listed; i++) {
      int position = candidates[i];
      long hash = hashes[position];
      int isCandidate =
          (int) (filter[(int) ((hash * MIXER) >>> shift)] >>> (hash | Integer.SIZE)) & 1;
      sizes[position] = 1 - isCandidate;
      summaries[position] = summaryByEntrance[entrances[position]];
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
