package io.slicewatch.engine.sieve;

import io.slicewatch.engine.paths.MatchColumns;
import java.util.Arrays;

/**
 * Groups the positions of a pass by their hashes. A group is named by its <em>head</em>, which is
 * the last of its positions.
 *
 * <p>A textbook hash table guesses a branch wrong for every third position. Here each position is
 * written to its slot, over whatever is there, and then reads its slot back. If the position that
 * it finds has its hash, that is its head. The few others try again with other slots.
 */
final class KeyGroups {
  /** By position, the head of its group. */
  int[] heads = {};

  /** By position, how many its group has, or 0 if it is no head. */
  int[] sizes = {};

  /** By head, the bits that its group's entrances have. */
  int[] summaries = {};

  /** The heads of the groups that have several positions. */
  int[] several = {};

  int severalCount;

  /** The positions of those groups, one after another, and each in rising order. */
  int[] grouped = {};

  /** By head of such a group, where it ends in {@link #grouped}. */
  int[] ends = {};

  private int[] table = {};
  private int[] listed = {};
  private int[] waiting = {};

  /** Returns the array in which to list the positions that are to be grouped, in rising order. */
  int[] start(long[] hashes) {
    if (heads.length < hashes.length) {
      heads = new int[hashes.length];
      sizes = new int[hashes.length];
      ends = new int[hashes.length];
      grouped = new int[hashes.length];
      several = new int[hashes.length / 2 + 1];
      waiting = new int[hashes.length];
      listed = new int[hashes.length];
      summaries = new int[hashes.length];
    }
    return listed;
  }

  /** Groups so many positions that have been listed. Any other has a size of 0. */
  void group(MatchColumns matches, int size, int[] summaryByEntrance) {
    long[] hashes = matches.hashes;
    Arrays.fill(sizes, 0, matches.size, 0);
    Arrays.fill(summaries, 0, matches.size, 0);
    for (int position = 0; position < matches.size; position++) {
      heads[position] = position;
    }
    int[] positions = listed;
    long factor = 0x9E37_79B9_7F4A_7C15L;
    for (int left = size; left > 0; factor *= 0xD6E8_FEB8_6659_FD93L) {
      int shift = Long.numberOfLeadingZeros(Math.min(4L * left, size));
      table = table.length > -1L >>> shift ? table : new int[(int) (-1L >>> shift) + 1];
      write(hashes, positions, left, factor, shift);
      left = readBack(hashes, positions, left, factor, shift);
      positions = waiting;
    }
    gather(count(size, matches.entrances, summaryByEntrance));
  }

  private void write(long[] hashes, int[] positions, int count, long factor, int shift) {
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      table[(int) ((hashes[position] * factor) >>> shift)] = position;
    }
  }

  private int readBack(long[] hashes, int[] positions, int count, long factor, int shift) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      long hash = hashes[position];
      int head = table[(int) ((hash * factor) >>> shift)];
      long difference = hashes[head] ^ hash;
      heads[position] = head;
      waiting[left] = position;
      left += (int) ((difference | -difference) >>> 63);
    }
    return left;
  }

  private void gather(int followers) {
    for (int i = 0, start = 0; i < severalCount; i++) {
      int head = several[i];
      ends[head] = start;
      start += sizes[head];
    }
    place(waiting, followers);
    place(several, severalCount);
  }

  /** Counts each group, and lists the positions that are no heads. */
  private int count(int size, int[] entrances, int[] summaryByEntrance) {
    int followers = 0;
    int groups = 0;
    for (int i = 0; i < size; i++) {
      int position = listed[i];
      int head = heads[position];
      int isFollower = (position - head) >>> 31;
      summaries[head] |= summaryByEntrance[entrances[position]];
      waiting[followers] = position;
      followers += isFollower;
      several[groups] = position;
      groups += (-sizes[head]++ >>> 31) & ~isFollower;
    }
    severalCount = groups;
    return followers;
  }

  private void place(int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      grouped[ends[heads[position]]++] = position;
    }
  }

  long bytes() {
    return Integer.BYTES * (8L * heads.length + table.length);
  }
}
