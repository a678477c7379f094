package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashBits;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.program.ColumnFrame;

/**
 * Brings into the cache the buckets and rows that some look-ups are about to need. It only reads,
 * and may guess wrong.
 *
 * <p>The processor overlaps the cache misses of a loop that does nothing else, so this lists the
 * addresses of one link of every look-up's chain, and then loads them all.
 */
final class RingFetcher {
  static final int MOST = ColumnFrame.MOST;

  private final HashIndex index;
  private final RingPages pages;
  private final long[] buckets = new long[MOST + 1];
  private final int[] hashes = new int[MOST + 1];
  private final int[] refs = new int[MOST + 1];
  private final long[] lines = new long[2 * MOST + 1];
  private final long[] loaded = new long[2 * MOST + 1];
  private int lookups;

  RingFetcher(HashIndex index, RingPages pages) {
    this.index = index;
    this.pages = pages;
  }

  /** Fetches the buckets that may have, or get, the entries of up to {@link #MOST} rows. */
  void fetchBuckets(long[] rowHashes, int count) {
    for (int i = 0; i < count; i++) {
      buckets[i] = index.home(RingStore.indexHash(rowHashes[i]));
    }
    load(buckets, count);
    int others = 0;
    for (int i = 0; i < count; i++) {
      int hash = RingStore.indexHash(rowHashes[i]);
      lines[others] = Buckets.other(buckets[i], hash);
      others += Buckets.oneIfOtherIsNeeded(loaded[i], hash);
    }
    load(lines, others);
  }

  /** Fetches the buckets of any number of hashes, and their rows. */
  void fetch(long[] rowHashes, int from, int to) {
    for (int start = from; start < to; start += MOST) {
      lookups = Math.min(MOST, to - start);
      for (int i = 0; i < lookups; i++) {
        int hash = RingStore.indexHash(rowHashes[start + i]);
        hashes[i] = hash;
        buckets[i] = index.home(hash);
      }
      fetchRows(probe(probe(0)));
    }
  }

  /** Reads the look-ups' buckets and lists their rows. Those that need their other one remain. */
  private int probe(int start) {
    int count = lookups;
    load(buckets, count);
    int end = start;
    int again = 0;
    for (int i = 0; i < count; i++) {
      long bucket = buckets[i];
      int hash = hashes[i];
      int ref = Buckets.guess(bucket, loaded[i], hash);
      int isFound = (ref | -ref) >>> 31;
      refs[end] = ref;
      end += isFound;
      buckets[again] = Buckets.other(bucket, hash);
      hashes[again] = hash;
      again += Buckets.oneIfOtherIsNeeded(loaded[i], hash) & ~isFound;
    }
    lookups = again;
    return end;
  }

  private void fetchRows(int count) {
    int end = 0;
    for (int i = 0; i < count; i++) {
      RingPage page = pages.of(refs[i]);
      long first = page.address(RingPages.numberOf(refs[i]));
      long last = first + page.rowBytes - 1;
      lines[end++] = first & -Memory.LINE_BYTES;
      lines[end] = last & -Memory.LINE_BYTES;
      end += (int) (-((first ^ last) & -Memory.LINE_BYTES) >>> 63);
    }
    load(lines, end);
  }

  /** Marks the hashes that another index may have. */
  void mark(HashIndex other, int[] keyHashes, int count, int[] marks) {
    HashBits filter = other.filter();
    if (filter == null) {
      markInBuckets(other, keyHashes, count, marks);
      return;
    }
    for (int i = 0; i < count; i++) {
      if (filter.mayHave(keyHashes[i]) && other.mayHave(keyHashes[i])) {
        marks[i] |= ColumnFrame.ALONE;
      }
    }
  }

  private void markInBuckets(HashIndex other, int[] keyHashes, int count, int[] marks) {
    other.homes(keyHashes, count, buckets);
    load(buckets, count);
    for (int i = 0; i < count; i++) {
      marks[i] |= Buckets.find(buckets[i], keyHashes[i]) != 0 ? ColumnFrame.ALONE : 0;
    }
    if (other.hasFrozen()) {
      markFrozen(other, keyHashes, count, marks);
    }
  }

  private void markFrozen(HashIndex other, int[] keyHashes, int count, int[] marks) {
    for (int i = 0; i < count; i++) {
      loaded[i] = other.touchFrozen(keyHashes[i], false);
    }
    for (int i = 0; i < count; i++) {
      loaded[i] = other.touchFrozen(keyHashes[i], true);
    }
    for (int i = 0; i < count; i++) {
      marks[i] |= other.isFrozen(keyHashes[i]) ? ColumnFrame.ALONE : 0;
    }
  }

  private void load(long[] from, int count) {
    long[] into = loaded;
    for (int i = 0; i < count; i++) {
      into[i] = Memory.getLong(from[i]);
    }
  }
}
