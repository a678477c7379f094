package io.slicewatch.engine.races;

/** A set of well-mixed hashes that may claim to hold a few more: two bits for each, in one word. */
final class HashFilter {
  private final long[] words;

  /** Makes a filter of the first hashes of an array, with at least this many bits for each. */
  HashFilter(int[] hashes, int count, int bitsEach) {
    long wanted = Math.clamp((long) count * bitsEach / Long.SIZE, 1, 1 << 20);
    words = new long[2 * (int) Long.highestOneBit(wanted)];
    for (int i = 0; i < count; i++) {
      words[hashes[i] & (words.length - 1)] |= bits(hashes[i]);
    }
  }

  boolean mayHave(int hash) {
    return (~words[hash & (words.length - 1)] & bits(hash)) == 0;
  }

  private static long bits(int hash) {
    return 1L << (hash >>> 26) | 1L << (hash >>> 20);
  }
}
