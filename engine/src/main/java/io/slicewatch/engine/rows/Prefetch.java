package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Slabs;

/**
 * Brings into the cache what some steps are about to need.
 *
 * <p>A step follows a chain of cache misses: the event, an index bucket, the page table, the row,
 * and then the page table and the links of its neighbours. One after another each costs 150 ns or
 * more. Java has no prefetch, but the processor overlaps the loads of a tight loop that do not
 * depend on each other, and then each costs about 10 ns. So this takes a few hundred chains one
 * link at a time. Nothing found is kept: the steps look again, now in the cache, and see each
 * other's changes.
 */
final class Prefetch {
  /** How many steps to fetch for at a time. */
  static final int MATCHES = 192;

  private static final int CAPACITY = 2 * MATCHES;

  private static final int LINE_BYTES = 64;
  private static final int LAST_IN_BLOCK = Slabs.BLOCK_BYTES - 1;

  private final RowStore store;
  private final BoundKeys keys = new BoundKeys();
  private final long[] addresses = new long[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private final RowLayout[] layouts = new RowLayout[CAPACITY];
  private final int[] refs = new int[CAPACITY];
  private final int[] owners = new int[CAPACITY];
  private final int[] neighbours = new int[CAPACITY + 1];
  private final int[] linkOffsets = new int[CAPACITY + 1];

  private int lookups;
  private int neighbourCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  Prefetch(RowStore store) {
    this.store = store;
  }

  boolean hasRoom() {
    return lookups < CAPACITY - 16;
  }

  /** Adds a look-up, unless there is no room. The index must not change until it is fetched. */
  void add(HashIndex index, int hash, RowLayout layout) {
    if (lookups < CAPACITY && !index.isEmpty()) {
      addresses[lookups] = index.home(hash);
      layouts[lookups] = layout;
      hashes[lookups++] = hash;
    }
  }

  /** Fetches the start of some events, which sorting has left scattered. */
  void fetchEvents(EventBlock block, int from, int to) {
    long sum = 0;
    for (int event = from; event < to; event++) {
      sum += touch(block, event);
    }
    touched += sum;
  }

  /** Fetches the events of matches that have been sorted by rule. */
  void fetchMatches(EventBlock block, Matches matches, EventKeys eventKeys, int from, int to) {
    long sum = 0;
    for (int match = from; match < to; match++) {
      int event = matches.events[match];
      sum += block.timeNs(event) + block.source(event) + block.flags(event) + touch(block, event);
      sum += eventKeys.hash(matches.keyBases[match]);
    }
    touched += sum;
  }

  private static int touch(EventBlock block, int event) {
    byte[] bytes = block.bytes(event);
    int last = bytes.length - 1;
    int offset = block.offset(event);
    return last < 0 ? 0 : bytes[Math.min(offset, last)] + bytes[Math.min(offset + 40, last)];
  }

  /** Fetches the look-ups' buckets, the rows that they name, and those rows' neighbours. */
  void fetchLookups() {
    fetchBuckets();
    int rows = 0;
    for (int i = 0; i < lookups; i++) {
      int ref = Buckets.anyValue(addresses[i], hashes[i]);
      if (ref != NONE && !RowStore.isTag(ref)) {
        owners[rows] = i;
        refs[rows++] = ref;
      }
    }
    lookups = 0;
    fetchRows(rows);
    for (int i = 0; i < rows; i++) {
      if (addresses[i] != 0) {
        addNeighbours(layouts[owners[i]], addresses[i]);
      }
    }
    fetchNeighbours();
  }

  /** Fetches what it takes to change some of the listed rows. Returns the index after the last. */
  int fetchListed(Table table, IntStack listed, int from) {
    int rows = Math.min(listed.size() - from, CAPACITY / 4);
    layouts[0] = table.layout;
    for (int i = 0; i < rows; i++) {
      owners[i] = 0;
      refs[i] = listed.get(from + i);
    }
    fetchRows(rows);
    for (int i = 0; i < rows; i++) {
      long row = store.addressIfNear(refs[i]);
      if (row != 0) {
        addRow(table, row);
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
    add(table.index, keys.hash(table.mask), table.layout);
    for (Kin kin : table.kins) {
      if (kin.previous(row) == NONE) {
        add(kin.index, keys.hash(kin.mask), table.layout);
      }
    }
    addNeighbours(table.layout, row);
  }

  private void finishRows() {
    fetchBuckets();
    lookups = 0;
    fetchNeighbours();
  }

  private void fetchBuckets() {
    long sum = 0;
    for (int i = 0; i < lookups; i++) {
      sum += Memory.getByte(addresses[i]) + Memory.getByte(Buckets.other(addresses[i], hashes[i]));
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
        long last = Math.min(row + layouts[owners[i]].usualBytes - 1, row | LAST_IN_BLOCK);
        sum += Memory.getByte(row) + Memory.getByte((row + last) >>> 1) + Memory.getByte(last);
      }
    }
    touched += sum;
  }

  private void addNeighbours(RowLayout layout, long row) {
    for (int link = layout.linksOffset; link != layout.keysOffset; link += Kin.LINK_BYTES) {
      addNeighbour(Memory.getInt(row + link + Kin.PREVIOUS), link);
      addNeighbour(Memory.getInt(row + link + Kin.NEXT), link);
    }
  }

  /** Whether a row has a neighbour cannot be predicted, so this counts it without a branch. */
  private void addNeighbour(int ref, int link) {
    linkOffsets[neighbourCount] = link;
    neighbours[neighbourCount] = ref;
    neighbourCount = Math.min(CAPACITY, neighbourCount + ((ref | -ref) >>> 31));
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
