package io.slicewatch.engine.races;

/** A set of well-mixed hashes that may claim to hold a few more: two bits for each, in one word. */
final class HashFilter {
  private final long[] words;
  private final long mixer;

  /**
   * Makes a filter of the first hashes of an array, with at least this many bits for each. Filters
   * that differ in that number mix hashes differently, so that they do not make the same mistakes.
   */
  HashFilter(int[] hashes, int count, int bitsEach) {
    mixer = 0x9E37_79B9_7F4A_7C15L * (2L * bitsEach + 1);
    long wanted = Math.clamp((long) count * bitsEach / Long.SIZE, 1, 1 << 20);
    words = new long[2 * (int) Long.highestOneBit(wanted)];
    for (int i = 0; i < count; i++) {
      long mixed = hashes[i] * mixer;
      words[word(mixed)] |= bits(mixed);
    }
  }

  boolean mayHave(int hash) {
    long mixed = hash * mixer;
    return (~words[word(mixed)] & bits(mixed)) == 0;
  }

  private int word(long mixed) {
    return (int) (mixed >>> 31) & (words.length - 1);
  }

  private static long bits(long mixed) {
    return 1L << (mixed >>> 58) | 1L << (mixed >>> 52);
  }
}
