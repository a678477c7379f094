package io.slicewatch.engine.rings;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.MatchColumns;
import java.util.Arrays;

/**
 * Looks up the rows of a few hundred different keys. Each link of their look-ups is a short loop of
 * its own, so that the processor overlaps the cache misses. It goes by hashes alone: a {@link
 * RowGroup} compares the keys, and changes the rows.
 *
 * <p>Nothing else may change the store between {@link #find} and {@link #finish}.
 */
public final class RowRun {
  /**
   * By key, a number that is equal for those that may be in one group: their rows are in one ring,
   * are all claimed by a snapshot or not, and their keys have about one length.
   */
  public final long[] kinds = new long[MOST];

  // By key, its row or 0, and if it has one, its address and its slot in the index.
  final int[] refs = new int[MOST];
  final long[] rows = new long[MOST];
  final long[] slots = new long[MOST];

  // The keys whose entries are to go, and to come. Either would move the others' slots.
  final int[] removed = new int[MOST];
  final int[] added = new int[MOST + 1];
  int removedCount;
  int addedCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  private final RingStore store;
  private final HashIndex index;
  private final int[] hashes = new int[MOST];
  private final long[] heads = new long[MOST];
  private final long[] lines = new long[2 * MOST + 1];

  public RowRun(RingStore store) {
    this.store = store;
    this.index = store.index;
  }

  /** Looks up the keys of the first so many of some matches. A key is named by its index there. */
  public void find(MatchColumns matches, int[] positions, int count) {
    listHomes(matches.hashes, positions, count);
    loadHeads(count);
    load(listOthers(count));
    classify(matches, positions, count);
    int found = search(count);
    loadPages(added, found);
    load(locate(added, found));
  }

  private void listHomes(long[] rowHashes, int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      hashes[i] = RingStore.indexHash(rowHashes[positions[i]]);
    }
    index.homes(hashes, count, slots);
  }

  private void loadHeads(int count) {
    for (int i = 0; i < count; i++) {
      heads[i] = Memory.getLong(slots[i]);
    }
  }

  private int listOthers(int count) {
    int others = 0;
    for (int i = 0; i < count; i++) {
      lines[others] = Buckets.other(slots[i], hashes[i]);
      others += Buckets.oneIfOtherIsNeeded(heads[i], hashes[i]);
    }
    return others;
  }

  private void load(int lineCount) {
    long sum = 0;
    for (int i = 0; i < lineCount; i++) {
      sum += Memory.getByte(lines[i]);
    }
    touched = sum;
  }

  private void classify(MatchColumns matches, int[] positions, int count) {
    if (count > 0 && haveOneLength(matches, positions, count)) {
      Arrays.fill(kinds, 0, count, kind(matches, positions[0]));
      return;
    }
    for (int i = 0; i < count; i++) {
      kinds[i] = kind(matches, positions[i]);
    }
  }

  private static boolean haveOneLength(MatchColumns matches, int[] positions, int count) {
    int length = matches.keyLengths[positions[0]];
    int wideLength = matches.wideKeyLengths[positions[0]];
    int difference = 0;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      difference |= matches.keyLengths[position] ^ length;
      difference |= matches.wideKeyLengths[position] ^ wideLength;
    }
    return difference == 0;
  }

  private static long kind(MatchColumns matches, int position) {
    return (long) RowRing.keyBytesFor(matches.wideKeyLengths[position]) << Short.SIZE
        | RowRing.keyBytesFor(matches.keyLengths[position]);
  }

  /** Finds the slots, and lists the keys that have one. */
  private int search(int count) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      long slot = Buckets.find(slots[i], hashes[i]);
      slots[i] = slot;
      refs[i] = 0;
      added[found] = i;
      found += (int) (-slot >>> 63);
    }
    return found;
  }

  private void loadPages(int[] found, int foundCount) {
    long sum = 0;
    for (int k = 0; k < foundCount; k++) {
      int ref = Buckets.value(slots[found[k]]);
      RingPage page = store.pages.of(ref);
      refs[found[k]] = ref;
      sum += page.rowBytes + (page.isClaimed() ? 1 : 0);
    }
    touched = sum;
  }

  /** Finds some keys' rows, and lists their cache lines. */
  private int locate(int[] found, int foundCount) {
    int end = 0;
    for (int k = 0; k < foundCount; k++) {
      int i = found[k];
      int ref = refs[i];
      RingPage page = store.pages.of(ref);
      long first = page.address(RingPages.numberOf(ref));
      long last = first + page.rowBytes - 1;
      rows[i] = first;
      kinds[i] |= (long) page.kind(RingPages.numberOf(ref)) << Integer.SIZE;
      lines[end++] = first;
      lines[end] = last;
      end += (int) (-((first ^ last) & -Memory.LINE_BYTES) >>> 63);
    }
    return end;
  }

  /** Gives a key that has no wide keys another kind than those with any other label. */
  public void setApart(int key, char label) {
    kinds[key] ^= (long) label << Short.SIZE;
  }

  /** Brings the index up to date. */
  public void finish() {
    for (int k = 0; k < removedCount; k++) {
      index.removeInPlace(slots[removed[k]], hashes[removed[k]]);
    }
    index.resizeAfter(removedCount);
    for (int k = 0; k < addedCount; k++) {
      index.add(hashes[added[k]], refs[added[k]]);
    }
    removedCount = 0;
    addedCount = 0;
    store.forgetFound();
  }
}
