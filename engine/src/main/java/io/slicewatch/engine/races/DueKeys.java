package io.slicewatch.engine.races;

import java.util.Arrays;

/** The hashes of the instances that are due in a stretch, to be held against its events' keys. */
final class DueKeys {
  private int[] hashes = new int[64];
  private int count;

  void clear() {
    count = 0;
  }

  int count() {
    return count;
  }

  void add(int hash) {
    hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count);
    hashes[count++] = hash;
  }

  /**
   * Returns a filter that passes each of these hashes that a link has too, and hardly any other.
   */
  HashFilter sharedWith(KeyLinks links) {
    HashFilter due = new HashFilter(hashes, count, 16);
    int[] shared = new int[16];
    int sharedCount = 0;
    for (int link = 0; link < links.count; link++) {
      if (due.mayHave(links.hashes[link])) {
        shared = sharedCount < shared.length ? shared : Arrays.copyOf(shared, 2 * sharedCount);
        shared[sharedCount++] = links.hashes[link];
      }
    }
    return new HashFilter(shared, sharedCount, 256);
  }

  /** Whether the block has a chain for any of the hashes between two counts. */
  boolean anyChained(int from, int to, HashFilter shared, KeyChains chains) {
    for (int i = from; i < to; i++) {
      if (shared.mayHave(hashes[i]) && chains.last(hashes[i]) != KeyChains.NONE) {
        return true;
      }
    }
    return false;
  }
}
