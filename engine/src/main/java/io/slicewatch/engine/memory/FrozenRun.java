package io.slicewatch.engine.memory;

import java.util.Arrays;

/**
 * Hashes and their values, written once and in order to pages that go straight to disk. Only each
 * page's first hash stays in memory. Hashes are unsigned here, in longs.
 */
final class FrozenRun {
  private static final int PAGE_PAIRS = Slabs.BLOCK_BYTES / Long.BYTES;

  /** How many of its hashes are still in use. */
  int live;

  private final Pages pages;
  private int[] pageNumbers = new int[1];
  private long[] firstHashes = new long[1];
  private int pageCount;
  private int length;

  /** The page that is being written, or that {@link #nextValue} has come to. */
  private long[] pairs = new long[PAGE_PAIRS];

  private int cursor;

  FrozenRun(Pages pages) {
    this.pages = pages;
  }

  /** Adds a hash that is greater than all before it. */
  void append(long hash, int value) {
    pairs[length++ % PAGE_PAIRS] = Buckets.pair((int) hash, value);
    if (length % PAGE_PAIRS == 0) {
      writePage();
    }
  }

  /** Ends the writing. */
  void seal() {
    if (length % PAGE_PAIRS != 0) {
      Arrays.fill(pairs, length % PAGE_PAIRS, PAGE_PAIRS, Buckets.NOTHING);
      writePage();
    }
    pairs = new long[0];
    live = length;
  }

  /** Returns the value of a hash that is present, for the price of one read. */
  int value(long hash) {
    int found = Arrays.binarySearch(firstHashes, 0, pageCount, hash);
    long base = pages.peek(pageNumbers[found < 0 ? ~found - 1 : found]);
    for (long at = base; at < base + Slabs.BLOCK_BYTES; at += Long.BYTES) {
      long pair = Memory.getLong(at);
      if (pair >>> Integer.SIZE == hash) {
        return (int) pair;
      }
    }
    throw missing();
  }

  /** Does the same for hashes that are asked in order, and reads each page once. */
  int nextValue(long hash) {
    while (cursor < length) {
      if (cursor % PAGE_PAIRS == 0) {
        readPage(cursor / PAGE_PAIRS);
      }
      long pair = pairs[cursor++ % PAGE_PAIRS];
      if (pair >>> Integer.SIZE == hash) {
        return (int) pair;
      }
    }
    throw missing();
  }

  void free() {
    for (int i = 0; i < pageCount; i++) {
      pages.free(pageNumbers[i]);
    }
  }

  /** A page that the store has no room for stays in memory, as an idle page of rows would. */
  private void writePage() {
    if (pageCount == pageNumbers.length) {
      pageNumbers = Arrays.copyOf(pageNumbers, 2 * pageCount);
      firstHashes = Arrays.copyOf(firstHashes, 2 * pageCount);
    }
    int page = pages.allocate(Slabs.BLOCK_BYTES);
    long base = pages.address(page);
    for (int i = 0; i < PAGE_PAIRS; i++) {
      Memory.putLong(base + (long) i * Long.BYTES, pairs[i]);
    }
    pageNumbers[pageCount] = page;
    firstHashes[pageCount++] = pairs[0] >>> Integer.SIZE;
    pages.spill(page);
  }

  private void readPage(int index) {
    if (index == 0) {
      pairs = new long[PAGE_PAIRS];
    }
    long base = pages.peek(pageNumbers[index]);
    for (int i = 0; i < PAGE_PAIRS; i++) {
      pairs[i] = Memory.getLong(base + (long) i * Long.BYTES);
    }
  }

  private static IllegalStateException missing() {
    return new IllegalStateException("a hash is missing from its frozen run");
  }
}
