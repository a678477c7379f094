package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Slabs;

/**
 * Brings into the cache what some steps are about to need.
 *
 * <p>A step follows a chain of cache misses: an index slot, the page table, the row, and then the
 * page table and the links of its neighbours. One after another each costs 150 ns or more. Java has
 * no prefetch, but the processor overlaps the loads of a tight loop that do not depend on each
 * other, and then each costs about 10 ns. So this takes a few hundred chains one link at a time.
 * Nothing found is kept: the steps look again, now in the cache, and see each other's changes.
 */
final class Prefetch {
  static final int CAPACITY = 256;

  private static final int LINE_BYTES = 64;
  private static final int LAST_IN_BLOCK = Slabs.BLOCK_BYTES - 1;

  private final RowStore store;
  private final BoundKeys keys = new BoundKeys();
  private final HashIndex[] indexes = new HashIndex[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private final Table[] tables = new Table[CAPACITY];
  private final int[] refs = new int[CAPACITY];
  private final long[] addresses = new long[CAPACITY];
  private final int[] neighbours = new int[CAPACITY];
  private final int[] linkOffsets = new int[CAPACITY];
  private int lookups;
  private int neighbourCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  Prefetch(RowStore store) {
    this.store = store;
  }

  boolean isFull() {
    return lookups == CAPACITY;
  }

  /** Adds a look-up in one of a table's indexes, unless there is no room. */
  void add(Table table, HashIndex index, int hash) {
    if (lookups < CAPACITY && !index.isEmpty()) {
      tables[lookups] = table;
      indexes[lookups] = index;
      hashes[lookups++] = hash;
    }
  }

  /** Fetches the look-ups' slots, the rows that they name, and those rows' neighbours. */
  void fetchLookups() {
    fetchSlots();
    int rows = 0;
    for (int i = 0; i < lookups; i++) {
      long slot = HashIndex.search(addresses[i], hashes[i]);
      int ref = slot == 0 ? NONE : HashIndex.value(slot);
      if (ref != NONE && !RowStore.isTag(ref)) {
        tables[rows] = tables[i];
        refs[rows++] = ref;
      }
    }
    lookups = 0;
    fetchRows(rows);
    for (int i = 0; i < rows; i++) {
      if (addresses[i] != 0) {
        addNeighbours(tables[i], addresses[i]);
      }
    }
    fetchNeighbours();
  }

  /** Fetches what it takes to change some of the listed rows. Returns the index after the last. */
  int fetchListed(Table table, IntStack listed, int from) {
    int rows = Math.min(listed.size() - from, CAPACITY / 2);
    for (int i = 0; i < rows; i++) {
      tables[i] = table;
      refs[i] = listed.get(from + i);
    }
    fetchRows(rows);
    for (int i = 0; i < rows; i++) {
      if (addresses[i] != 0) {
        addRow(table, addresses[i]);
      }
    }
    finishRows();
    return from + rows;
  }

  /** Fetches a page, and what it takes to change its rows. */
  void fetchPage(RowPage page, long base) {
    fetchBlock(base);
    RowLayout layout = page.table.layout;
    for (long row = base; row < base + page.usedBytes; row += layout.size(row)) {
      if (!RowLayout.isEnded(row)) {
        addRow(page.table, row);
      }
    }
    finishRows();
  }

  /** Fetches the first block's worth of a page. */
  void fetchBlock(long base) {
    long sum = 0;
    for (int offset = 0; offset < Slabs.BLOCK_BYTES; offset += LINE_BYTES) {
      sum += Memory.getByte(base + offset);
    }
    touched += sum;
  }

  private void addRow(Table table, long row) {
    table.loadKeys(row, keys);
    add(table, table.index, keys.hash(table.mask));
    for (Kin kin : table.kins) {
      if (kin.previous(row) == NONE) {
        add(table, kin.index, keys.hash(kin.mask));
      }
    }
    addNeighbours(table, row);
  }

  private void finishRows() {
    fetchSlots();
    lookups = 0;
    fetchNeighbours();
  }

  /** A search often runs on into the next cache line, so that is fetched too. */
  private void fetchSlots() {
    for (int i = 0; i < lookups; i++) {
      addresses[i] = indexes[i].home(hashes[i]);
    }
    long sum = 0;
    for (int i = 0; i < lookups; i++) {
      long home = addresses[i];
      long further = (home & ~LAST_IN_BLOCK) | ((home + LINE_BYTES - 1) & LAST_IN_BLOCK);
      sum += Memory.getByte(home) + Memory.getByte(further);
    }
    touched += sum;
  }

  /** Leaves each row's address in {@code addresses}, or 0 for one that is cold. */
  private void fetchRows(int rows) {
    for (int i = 0; i < rows; i++) {
      addresses[i] = store.addressIfNear(refs[i]);
    }
    long sum = 0;
    for (int i = 0; i < rows; i++) {
      long row = addresses[i];
      if (row != 0) {
        long last = Math.min(row + tables[i].layout.usualBytes - 1, row | LAST_IN_BLOCK);
        sum += Memory.getByte(row) + Memory.getByte((row + last) >>> 1) + Memory.getByte(last);
      }
    }
    touched += sum;
  }

  private void addNeighbours(Table table, long row) {
    for (Kin kin : table.kins) {
      addNeighbour(kin, kin.previous(row));
      addNeighbour(kin, kin.next(row));
    }
  }

  private void addNeighbour(Kin kin, int ref) {
    if (ref != NONE && neighbourCount < CAPACITY) {
      linkOffsets[neighbourCount] = kin.linkOffset;
      neighbours[neighbourCount++] = ref;
    }
  }

  private void fetchNeighbours() {
    for (int i = 0; i < neighbourCount; i++) {
      addresses[i] = store.addressIfNear(neighbours[i]);
    }
    long sum = 0;
    for (int i = 0; i < neighbourCount; i++) {
      if (addresses[i] != 0) {
        sum += Memory.getLong(addresses[i] + linkOffsets[i]);
      }
    }
    touched += sum;
    neighbourCount = 0;
  }
}
