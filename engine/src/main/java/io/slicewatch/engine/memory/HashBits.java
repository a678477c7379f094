package io.slicewatch.engine.memory;

/** A bit for each of some hashes. About one absent hash in 50 has one too. */
public final class HashBits {
  /** With more, the bits would not stay in the cache. */
  static final int MOST_HASHES = 1 << 14;

  private static final int BITS_PER_HASH = 32;
  private static final int LEAST_WORDS = 256;

  private final long[] words;
  private int added;

  public HashBits(int hashes) {
    this.words = new long[Math.max(LEAST_WORDS, 2 * Integer.highestOneBit(hashes))];
  }

  public void add(int hash) {
    words[word(hash)] |= bit(hash);
    added++;
  }

  boolean isCrowded() {
    return added > words.length * (Long.SIZE / BITS_PER_HASH);
  }

  public boolean mayHave(int hash) {
    return (words[word(hash)] & bit(hash)) != 0;
  }

  private int word(int hash) {
    return hash >>> 14 & (words.length - 1);
  }

  /** It leaves out the lowest byte, which an index does not keep exactly. */
  private static long bit(int hash) {
    return 1L << (hash >>> 8);
  }
}
