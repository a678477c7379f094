package io.slicewatch.engine.rings;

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

  /** What {@link WideKeys} would have, if the events have such keys. */
  public final byte[][] wideKeys = new byte[MOST][];

  public final int[] wideKeysAt = new int[MOST];
  public final int[] wideKeyLengths = new int[MOST];
  public final int[] wideHashes = new int[MOST];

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
  private boolean withWideKeys;

  /** Whether a row that was found has wide keys, and they are not those that were given. */
  private final boolean[] hasOtherKeys = new boolean[MOST];

  /** The ring that got the last new row, and the length of that row's keys. */
  private @Nullable RowRing target;

  private int targetKeyLength;

  public RowRun(RingStore store) {
    this.store = store;
    this.index = store.index;
  }

  /** Looks up the first so many keys. */
  public void find(RuleFamily family, int keyCount) {
    find(family, keyCount, false);
  }

  /** Does the same, for keys that may come with wide ones. */
  public void find(RuleFamily family, int keyCount, boolean areWide) {
    withWideKeys = areWide;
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
    RowRing ring = page(i).ring;
    hasOtherKeys[i] = false;
    if (!(withWideKeys && ring.isWide && ring.familyId == family.id && storesWideKeys(i))) {
      compareOwnKey(family, i);
      hasOtherKeys[i] =
          pages[i] != null && page(i).ring.isWide && !(withWideKeys && storesWideKeys(i));
    }
  }

  private boolean storesWideKeys(int i) {
    return page(i).ring.stores(rows[i], wideKeys[i], wideKeysAt[i], wideKeyLengths[i]);
  }

  private void compareOwnKey(RuleFamily family, int i) {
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

  /** Returns false only if a key's row has a wide part, and other wide keys were given. */
  public boolean hasWideKeys(int i) {
    return pages[i] == null || !withWideKeys || !hasOtherKeys[i];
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
    RingPage page = pages[i];
    if (page != null && hasOtherKeys[i]) {
      keepStoredKeys(i);
    }
    long ofKeys = RowSums.hashes(hashes[i], wideHashes[i]);
    if (page == null) {
      refs[i] = append(i, ofKeys, row);
      added[addedCount++] = i;
      return;
    }
    int number = RingPages.numberOf(refs[i]);
    if (page.mayOverwrite(number, row)) {
      store.overwrite(page, rows[i], row.words, ofKeys);
      return;
    }
    store.end(page, number, ofKeys);
    if (row.shape.members == 0) {
      removed[removedCount++] = i;
    } else {
      Buckets.replace(slots[i], append(i, ofKeys, row));
    }
  }

  private void keepStoredKeys(int i) {
    WideKeys stored = store.readWideKeys(place(i), new WideKeys());
    wideKeys[i] = stored.bytes;
    wideKeysAt[i] = stored.at;
    wideKeyLengths[i] = stored.length;
    wideHashes[i] = stored.hash;
  }

  private int append(int i, long ofKeys, RowImage row) {
    boolean isWide = RowRing.isWide(row.shape);
    int length = isWide ? wideKeyLengths[i] : keyLengths[i];
    RowRing ring = target;
    RingPage page = ring == null ? null : ring.last;
    if (page == null
        || page.ring.shape.id != row.shape.id
        || length != targetKeyLength
        || page.ring.isFar != RowRing.hasFarStamps(row)
        || page.isFull()) {
      page = aim(i, length, row);
    }
    byte[] bytes = isWide ? wideKeys[i] : keys[i];
    return store.append(page, ofKeys, bytes, isWide ? wideKeysAt[i] : keysAt[i], length, row.words);
  }

  /** Picks the page for a row, and fetches the room that the first in a run is about to fill. */
  private RingPage aim(int i, int length, RowImage row) {
    RingPage page = store.lastPage(row, length);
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
    targetKeyLength = length;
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
