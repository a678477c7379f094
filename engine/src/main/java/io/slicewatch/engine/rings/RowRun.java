package io.slicewatch.engine.rings;

import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import org.jspecify.annotations.Nullable;

/**
 * Finds and replaces the rows of a few hundred different keys of one family, as {@link RingStore}
 * does for one. Each link of their look-ups is a short loop of its own, so that the processor
 * overlaps the cache misses, and nothing is worked out twice.
 *
 * <p>Fill the keys, {@link #find}, {@link #read} and {@link #put} any of them, and {@link #finish}.
 * Nothing else may change the store in between. Make a new one often: storing a reference in an old
 * array costs the collector a fence.
 */
public final class RowRun {
  public static final int MOST = 256;

  public final long[] hashes = new long[MOST];
  public final byte[][] keys = new byte[MOST][];
  public final int[] keysAt = new int[MOST];
  public final int[] keyLengths = new int[MOST];

  private final RingStore store;
  private final HashIndex index;
  private final @Nullable RingPage[] pages = new RingPage[MOST];
  private final int[] refs = new int[MOST];
  private final long[] rows = new long[MOST];

  /** A key's home bucket, and then its slot or 0. */
  private final long[] slots = new long[MOST];

  private final long[] lines = new long[2 * MOST + 1];
  private final long[] loaded = new long[2 * MOST + 1];

  /** The keys whose entries are to go, and to come. Either would move the others' slots. */
  private final int[] removed = new int[MOST];

  private final int[] added = new int[MOST];
  private int removedCount;
  private int addedCount;
  private int count;

  /** The ring that got the last new row, and the length of that row's keys. */
  private @Nullable RowRing target;

  private int targetKeyLength;

  public RowRun(RingStore store) {
    this.store = store;
    this.index = store.index;
  }

  /** Looks up the first so many keys. */
  public void find(RuleFamily family, int keyCount) {
    count = keyCount;
    target = null;
    for (int i = 0; i < keyCount; i++) {
      slots[i] = index.home(RingStore.indexHash(hashes[i]));
    }
    load(slots, keyCount);
    int others = 0;
    for (int i = 0; i < keyCount; i++) {
      int hash = RingStore.indexHash(hashes[i]);
      lines[others] = Buckets.other(slots[i], hash);
      others += Buckets.oneIfOtherIsNeeded(loaded[i], hash);
    }
    load(lines, others);
    int found = 0;
    for (int i = 0; i < keyCount; i++) {
      slots[i] = Buckets.find(slots[i], RingStore.indexHash(hashes[i]));
      pages[i] = null;
      added[found] = i;
      found += (int) (-slots[i] >>> 63);
    }
    fetchRows(added, found);
    for (int k = 0; k < found; k++) {
      compare(family, added[k]);
    }
  }

  private void fetchRows(int[] found, int foundCount) {
    int end = 0;
    for (int k = 0; k < foundCount; k++) {
      int i = found[k];
      long first = locate(i, Buckets.value(slots[i]));
      long last = first + page(i).rowBytes - 1;
      lines[end++] = first;
      lines[end] = last;
      end += (int) (-((first ^ last) & -Memory.LINE_BYTES) >>> 63);
    }
    load(lines, end);
  }

  private long locate(int i, int ref) {
    RingPage page = store.pages.of(ref);
    refs[i] = ref;
    pages[i] = page;
    rows[i] = page.address(RingPages.numberOf(ref));
    return rows[i];
  }

  @SuppressWarnings("NullAway")
  private RingPage page(int i) {
    return pages[i];
  }

  private void load(long[] from, int lineCount) {
    long[] into = loaded;
    for (int i = 0; i < lineCount; i++) {
      into[i] = Memory.getByte(from[i]);
    }
  }

  /** Makes sure that the first row with a key's hash is that key's. */
  private void compare(RuleFamily family, int i) {
    if (!page(i).ring.hasKey(rows[i], family, keys[i], keysAt[i], keyLengths[i])) {
      int ref = (int) store.find(hashes[i], family, keys[i], keysAt[i], keyLengths[i]);
      pages[i] = null;
      if (ref != 0) {
        locate(i, ref);
        slots[i] = index.slot(RingStore.indexHash(hashes[i]), ref);
      }
    }
  }

  /** Returns the members that have a part in a key's row. Some may have expired. */
  public long members(int i) {
    RingPage page = pages[i];
    return page == null ? 0 : page.ring.shape.members;
  }

  /** Returns the {@linkplain RingStore place} that a key's row had when it was found. */
  public long place(int i) {
    return pages[i] == null ? RingStore.NONE : Integer.toUnsignedLong(refs[i]);
  }

  /** Reads a row that was found. */
  public void read(int i, RowImage into) {
    RowRing ring = page(i).ring;
    into.shape = ring.shape;
    ring.read(rows[i], into.words);
  }

  /** Does what {@link RingStore#put} does, once for a key. */
  public void put(int i, RowImage row) {
    long weight = DigestTerms.weight((int) hashes[i], 0);
    RingPage page = pages[i];
    if (page == null) {
      refs[i] = append(i, weight, row);
      added[addedCount++] = i;
      return;
    }
    int number = RingPages.numberOf(refs[i]);
    if (page.mayOverwrite(number, row)) {
      store.overwrite(page, rows[i], row.words, weight);
      return;
    }
    store.end(page, number, weight);
    if (row.shape.members == 0) {
      removed[removedCount++] = i;
    } else {
      Buckets.replace(slots[i], append(i, weight, row));
    }
  }

  private int append(int i, long weight, RowImage row) {
    RowRing ring = target;
    RingPage page = ring == null ? null : ring.last;
    if (page == null
        || page.ring.shape.id != row.shape.id
        || keyLengths[i] != targetKeyLength
        || page.ring.isWide != RowRing.needsWidth(row)
        || page.isFull()) {
      page = aim(i, row);
    }
    return store.append(page, weight, keys[i], keysAt[i], keyLengths[i], row.words);
  }

  /** Picks the page for a row, and fetches the room that the first in a run is about to fill. */
  private RingPage aim(int i, RowImage row) {
    RingPage page = store.lastPage(row, keyLengths[i]);
    if (target == null || page.count == 0) {
      long end = page.address(Math.min(page.capacity, page.count + count - i));
      int lineCount = 0;
      for (long line = page.address(page.count); line < end && lineCount < lines.length; ) {
        lines[lineCount++] = line;
        line += Memory.LINE_BYTES;
      }
      load(lines, lineCount);
    }
    target = page.ring;
    targetKeyLength = keyLengths[i];
    return page;
  }

  /** Brings the index up to date. */
  public void finish() {
    for (int k = 0; k < removedCount; k++) {
      index.removeInPlace(slots[removed[k]], RingStore.indexHash(hashes[removed[k]]));
    }
    index.resizeAfter(removedCount);
    for (int k = 0; k < addedCount; k++) {
      index.add(RingStore.indexHash(hashes[added[k]]), refs[added[k]]);
    }
    removedCount = 0;
    addedCount = 0;
    store.forgetFound();
  }
}
