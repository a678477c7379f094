package io.slicewatch.engine.sieve;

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

  /** The heads of the groups that have several positions. */
  int[] several = {};

  int severalCount;

  /** The positions of those groups, one after another, and each in rising order. */
  int[] grouped = {};

  /** By head of such a group, where it ends in {@link #grouped}. */
  int[] ends = {};

  private int[] table = {};
  private int[] waiting = {};

  /** Groups the first so many hashes, but leaves each of some rising positions alone. */
  void group(long[] hashes, int size, IntList apart) {
    if (heads.length < hashes.length) {
      heads = new int[hashes.length];
      sizes = new int[hashes.length];
      ends = new int[hashes.length];
      grouped = new int[hashes.length];
      several = new int[hashes.length / 2 + 1];
      waiting = new int[hashes.length];
    }
    long factor = 0x9E37_79B9_7F4A_7C15L;
    for (int left = listAllBut(apart, size); left > 0; factor *= 0xD6E8_FEB8_6659_FD93L) {
      int shift = Long.numberOfLeadingZeros(Math.min(4L * left, size));
      table = table.length > -1L >>> shift ? table : new int[(int) (-1L >>> shift) + 1];
      write(hashes, left, factor, shift);
      left = readBack(hashes, left, factor, shift);
    }
    gather(size);
  }

  private int listAllBut(IntList apart, int size) {
    for (int passed = 0, from = 0; passed <= apart.size(); passed++) {
      int to = passed < apart.size() ? apart.get(passed) : size;
      for (int position = from; position < to; position++) {
        waiting[position - passed] = position;
      }
      if (to < size) {
        heads[to] = to;
      }
      from = to + 1;
    }
    return size - apart.size();
  }

  private void write(long[] hashes, int count, long factor, int shift) {
    for (int i = 0; i < count; i++) {
      int position = waiting[i];
      table[(int) ((hashes[position] * factor) >>> shift)] = position;
    }
  }

  private int readBack(long[] hashes, int count, long factor, int shift) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int position = waiting[i];
      long hash = hashes[position];
      int head = table[(int) ((hash * factor) >>> shift)];
      long difference = hashes[head] ^ hash;
      heads[position] = head;
      waiting[left] = position;
      left += (int) ((difference | -difference) >>> 63);
    }
    return left;
  }

  private void gather(int size) {
    Arrays.fill(sizes, 0, size, 0);
    int followers = count(size);
    listSeveral(size);
    for (int i = 0, start = 0; i < severalCount; i++) {
      int head = several[i];
      ends[head] = start;
      start += sizes[head];
    }
    place(waiting, followers);
    place(several, severalCount);
  }

  /** Counts each group, and lists the positions that are no heads. */
  private int count(int size) {
    int followers = 0;
    for (int position = 0; position < size; position++) {
      int head = heads[position];
      sizes[head]++;
      waiting[followers] = position;
      followers += (position - head) >>> 31;
    }
    return followers;
  }

  private void listSeveral(int size) {
    int count = 0;
    for (int position = 0; position < size; position++) {
      several[count] = position;
      count += (1 - sizes[position]) >>> 31;
    }
    severalCount = count;
  }

  private void place(int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      grouped[ends[heads[position]]++] = position;
    }
  }

  long bytes() {
    return Integer.BYTES * (6L * heads.length + table.length);
  }
}
