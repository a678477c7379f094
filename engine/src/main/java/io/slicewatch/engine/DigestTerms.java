package io.slicewatch.engine;

/**
 * What one instance adds to its rule's digest: a weight, for its keys and variables, times a
 * factor, for its state and deadline.
 *
 * <p>The weight is linear in each variable, and the factor in the deadline. So a few sums stand for
 * any number of instances, wherever those are stored.
 */
public final class DigestTerms {
  /** Multiplies the hash of the variables after each has been added to it. */
  public static final long MIX = 0xD6E8_FEB8_6659_FD93L;

  private DigestTerms() {}

  public static long weight(int keysHash, long variablesHash) {
    return (2L * keysHash + 1) * (2 * variablesHash + 1);
  }

  public static long factor(int state, long deadlineNs) {
    return 2 * deadlineNs + 1 + state * 0x9E37_79B9_7F4A_7C16L;
  }
}
