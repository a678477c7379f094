package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import org.jspecify.annotations.Nullable;

/**
 * Brings into the cache what some steps are about to need.
 *
 * <p>A step follows a chain of cache misses: an index bucket, the page table, the row, and then the
 * page table and the links of its neighbours. One after another each costs 130 ns or more. Java has
 * no prefetch, but the processor overlaps the loads of a loop that does nothing else, and then each
 * costs about 7 ns. So this takes a few hundred chains one link at a time.
 *
 * <p>The row that it finds for a step is kept as a {@linkplain #hint hint}, which the step must
 * check, because earlier steps may have changed things.
 */
final class Prefetch {
  /** How many steps to fetch for at a time. */
  static final int STEPS = 192;

  private static final int CAPACITY = 4 * STEPS;
  private static final int LINE_BYTES = 64;
  private static final int LAST_IN_BLOCK = Slabs.BLOCK_BYTES - 1;
  private static final int MAX_ROW_LINES = 6;

  private final Pages pages;
  private final BoundKeys keys = new BoundKeys();
  private final int[] hints = new int[CAPACITY];

  /** For each look-up: its home bucket and its hash. Then for some rows: address and ref. */
  private final long[] addresses = new long[CAPACITY];

  private final int[] values = new int[CAPACITY];

  /** For each of those, what to fetch of the row: its size, links and links' end, in 16 bits. */
  private final long[] shapes = new long[CAPACITY];

  private final long[] lines = new long[CAPACITY * MAX_ROW_LINES];
  private final int[] neighbours = new int[CAPACITY + 1];
  private final int[] linkOffsets = new int[CAPACITY + 1];
  private int lookups;
  private int neighbourCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  Prefetch(Pages pages) {
    this.pages = pages;
  }

  /** Reserves the first look-ups, for {@link #setStep}. */
  void startSteps(int steps) {
    lookups = steps;
  }

  /** Sets the look-up of a step's own row, which has no table if its event is at no level. */
  void setStep(int step, @Nullable Table table, int hash) {
    values[step] = hash;
    if (table == null) {
      addresses[step] = HashIndex.emptyHome(hash);
    } else {
      addresses[step] = table.index.home(hash);
      shapes[step] = table.layout.shape;
    }
  }

  /** Adds a look-up, unless there is no room. The index must not change until it is fetched. */
  void add(HashIndex index, int hash, RowLayout layout) {
    if (lookups < CAPACITY) {
      addresses[lookups] = index.home(hash);
      shapes[lookups] = (char) layout.shape;
      values[lookups++] = hash;
    }
  }

  /** Returns the row that had a step's hash when it was fetched, or NONE. */
  int hint(int step) {
    return hints[step];
  }

  /** Fetches the look-ups' buckets, the rows that they name, and the neighbours of steps' rows. */
  void fetchLookups() {
    int count = lookups;
    fetchBuckets();
    int rows = 0;
    for (int i = 0; i < count; i++) {
      int ref = Buckets.anyValue(addresses[i], values[i]);
      hints[i] = ref;
      values[rows] = ref;
      shapes[rows] = shapes[i];
      rows += RowStore.oneIfRow(ref);
    }
    int linked = fetchRows(rows, true);
    for (int i = 0; i < linked; i++) {
      addNeighbours(addresses[i], shapes[i]);
    }
    fetchNeighbours();
  }

  /** Fetches the look-ups' buckets and nothing more. */
  void fetchBuckets() {
    int sum = 0;
    for (int i = 0; i < lookups; i++) {
      sum += Memory.getByte(addresses[i]) + Memory.getByte(Buckets.other(addresses[i], values[i]));
    }
    touched += sum;
    lookups = 0;
  }

  /** Fetches what it takes to change some of the listed rows. Returns the index after the last. */
  int fetchListed(Table table, IntStack listed, int from) {
    int rows = Math.min(listed.size() - from, STEPS);
    for (int i = 0; i < rows; i++) {
      values[i] = listed.get(from + i);
      shapes[i] = table.layout.shape;
    }
    fetchRows(rows, false);
    for (int i = 0; i < rows; i++) {
      int ref = listed.get(from + i);
      long page = pages.addressIfNear(RowStore.pageOf(ref));
      if (page != 0) {
        addRow(table, page + RowStore.offsetOf(ref));
      }
    }
    fetchBuckets();
    fetchNeighbours();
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
    fetchBuckets();
    fetchNeighbours();
  }

  /** Fetches the first block's worth of a page. */
  void fetchBlock(long base) {
    int sum = 0;
    for (int offset = 0; offset < Slabs.BLOCK_BYTES; offset += LINE_BYTES) {
      sum += Memory.getByte(base + offset);
    }
    touched += sum;
  }

  /** Packs what to fetch of a table's rows. */
  static long shape(int rowBytes, int linksOffset, int linksEnd) {
    return (long) linksEnd << 32 | (long) linksOffset << 16 | Math.min(rowBytes, LAST_IN_BLOCK);
  }

  private void addRow(Table table, long row) {
    table.loadKeys(row, keys);
    add(table.index, keys.hash, table.layout);
    for (Kin kin : table.kins) {
      if (kin.previous(row) == NONE) {
        add(kin.index, keys.hash(kin.mask), table.layout);
      }
    }
    addNeighbours(row, table.layout.shape);
  }

  /** Fetches the rows that are not cold, keeps those that have links, and returns how many do. */
  private int fetchRows(int rows, boolean areHints) {
    int linked = 0;
    int count = 0;
    for (int i = 0; i < rows; i++) {
      int id = RowStore.pageOf(values[i]);
      long page = areHints ? pages.note(id) : pages.addressIfNear(id);
      if (page != 0) {
        int offset = RowStore.offsetOf(values[i]);
        long shape = shapes[i];
        count = listLines(page, offset, Math.min(offset + (char) shape - 1, LAST_IN_BLOCK), count);
        addresses[linked] = page + offset;
        shapes[linked] = shape;
        linked += ((char) (shape >>> 16) - (int) (shape >>> 32)) >>> 31;
      }
    }
    touchLines(count);
    return linked;
  }

  private int listLines(long page, int first, int last, int count) {
    lines[count + 1] = page + last;
    lines[count] = page + first;
    int end = count + 2;
    for (int at = first + LINE_BYTES; at < last && end < count + MAX_ROW_LINES; at += LINE_BYTES) {
      lines[end++] = page + at;
    }
    return end;
  }

  private void touchLines(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.getByte(lines[i]);
    }
    touched += sum;
  }

  private void addNeighbours(long row, long shape) {
    for (int link = (char) (shape >>> 16); link != (int) (shape >>> 32); link += Kin.LINK_BYTES) {
      addNeighbour(Memory.getInt(row + link + Kin.PREVIOUS), link + Kin.NEXT);
      addNeighbour(Memory.getInt(row + link + Kin.NEXT), link + Kin.PREVIOUS);
    }
  }

  /** Whether a row has a neighbour cannot be predicted, so this counts it without a branch. */
  private void addNeighbour(int ref, int link) {
    linkOffsets[neighbourCount] = link;
    neighbours[neighbourCount] = ref;
    neighbourCount = Math.min(CAPACITY, neighbourCount + ((ref | -ref) >>> 31));
  }

  private void fetchNeighbours() {
    int count = 0;
    for (int i = 0; i < neighbourCount; i++) {
      long page = pages.addressIfNear(RowStore.pageOf(neighbours[i]));
      if (page != 0) {
        lines[count++] = page + RowStore.offsetOf(neighbours[i]) + linkOffsets[i];
      }
    }
    touchLines(count);
    neighbourCount = 0;
  }
}
