package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;

/**
 * Brings into the cache what some steps are about to need. It only reads, and no step relies on it,
 * so it may guess wrong.
 *
 * <p>A step follows a chain of cache misses: an index bucket, the page table, the row, and then the
 * page table and the links of its neighbours. One after another each costs 130 ns or more. Java has
 * no prefetch, but the processor overlaps the loads of a loop that does nothing else, and then each
 * costs a tenth of that. So this takes a few hundred chains one link at a time. A second load from
 * a line that is on its way costs as much as the first, so each line is read once.
 */
final class Prefetch {
  /** How many steps to fetch for at a time. */
  static final int STEPS = 192;

  /** The {@link #shape} for a look-up that needs no row. */
  static final int NO_ROW = 0;

  private static final int CAPACITY = 3 * STEPS;
  private static final int RECENT = 512;
  private static final int LINE_BYTES = 64;
  private static final int LAST_IN_BLOCK = Slabs.BLOCK_BYTES - 1;
  private static final int MOST_LINES = 4 * CAPACITY;

  private final Pages pages;
  private final BoundKeys keys = new BoundKeys();

  /** For each look-up: its bucket, and its row's shape above its hash. */
  private final long[] buckets = new long[CAPACITY];

  private final long[] sought = new long[CAPACITY];

  /** For each row to fetch: its shape above its ref, and its address once that is known. */
  private final long[] rows = new long[CAPACITY + 2];

  private final long[] addresses = new long[CAPACITY + 2];

  /** The rows of which one link will change, each as its offset above the ref. */
  private final long[] neighbours = new long[CAPACITY + 2];

  private final long[] lines = new long[MOST_LINES + 2];
  private final long[] loaded = new long[MOST_LINES + 2];

  /** Marks of the last look-ups of steps. */
  private final int[] recent = new int[RECENT];

  private int lookupCount;
  private int neighbourCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  /** Whether any of the engine's indexes has ever frozen entries. */
  boolean mayMeetFrozen;

  Prefetch(Pages pages) {
    this.pages = pages;
  }

  /**
   * Packs what to fetch of a table's rows: their size, and where the links of their partial indexes
   * are.
   */
  static int shape(int rowBytes, int linksOffset, int partials) {
    return Math.min(partials, Byte.MAX_VALUE) << 24
        | Math.min(linksOffset, LAST_IN_BLOCK) << 12
        | Math.min(rowBytes, LAST_IN_BLOCK);
  }

  /** Returns a shape whose neighbours are not to be fetched. */
  static int withoutLinks(int shape) {
    return shape & LAST_IN_BLOCK;
  }

  /** Fetches for some matches. */
  void fetchSteps(MatchedBlock matched, int from, int steps) {
    long[] matches = matched.matches.byRule;
    long[] cells = matched.events.cells;
    RoutePlan[] plans = matched.plans;
    for (int step = from; step < from + steps; step++) {
      long match = matches[step];
      RoutePlan plan = plans[Matches.plan(match)];
      Table table = plan.table;
      if (table != null) {
        int hash = (int) cells[Matches.cell(match) + BoundKeys.HASH];
        addUnlessRecent(table.index, hash, table.layout.shape, 2 * Matches.plan(match));
      }
      for (RoutePlan.Lookup lookup = plan.lookups; lookup != null; lookup = lookup.next()) {
        int hash = (int) cells[Matches.record(match) + lookup.cell() + BoundKeys.HASH];
        int shape = lookup.layout().shape & lookup.shapeMask();
        addUnlessRecent(lookup.index(), hash, shape, 2 * Matches.plan(match) + 1);
      }
    }
    fetchLookups();
    if (mayMeetFrozen) {
      touchFrozen(matched, from, steps);
    }
  }

  /** Fetches what tells whether a hash that is in no bucket is frozen. */
  private void touchFrozen(MatchedBlock matched, int from, int steps) {
    HashIndex[] indexes = new HashIndex[steps];
    int count = 0;
    for (int step = from; step < from + steps; step++) {
      long match = matched.matches.byRule[step];
      Table table = matched.plans[Matches.plan(match)].table;
      int hash = matched.hash(match);
      if (table != null && table.index.hasFrozen() && table.index.find(hash) == 0) {
        indexes[count] = table.index;
        sought[count++] = hash;
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += indexes[i].touchFrozen((int) sought[i], false);
    }
    for (int i = 0; i < count; i++) {
      sum += indexes[i].touchFrozen((int) sought[i], true);
    }
    touched += sum;
  }

  /**
   * Busy keys are often half of all look-ups, and what they need is in the cache already.
   *
   * @param asker tells apart the look-ups of one hash in different indexes
   */
  private void addUnlessRecent(HashIndex index, int hash, int shape, int asker) {
    int mark = (hash ^ shape) + asker;
    int difference = recent[mark & (RECENT - 1)] ^ mark;
    recent[mark & (RECENT - 1)] = mark;
    int before = lookupCount;
    add(index, hash, shape);
    lookupCount = Math.min(lookupCount, before + ((difference | -difference) >>> 31));
  }

  /** Adds a look-up, unless there is no room. The index must not change until it is fetched. */
  void add(HashIndex index, int hash, int shape) {
    int at = lookupCount;
    if (at < CAPACITY) {
      buckets[at] = index.home(hash);
      sought[at] = (long) shape << Integer.SIZE | Integer.toUnsignedLong(hash);
      lookupCount = at + 1;
    }
  }

  /** Fetches the look-ups' buckets, the rows that they name, and those rows' neighbours. */
  void fetchLookups() {
    int count = probe(probe(0));
    lookupCount = 0;
    if (count > 0) {
      listNeighbours(fetchRows(rows, count));
    }
    fetchNeighbours();
  }

  /**
   * Reads the look-ups' buckets, adds their rows to the list, and returns its new end. The look-ups
   * that need their other bucket remain.
   */
  private int probe(int start) {
    int count = lookupCount;
    load(buckets, count);
    int end = start;
    int again = 0;
    for (int i = 0; i < count; i++) {
      long bucket = buckets[i];
      long head = loaded[i];
      long wanted = sought[i];
      int hash = (int) wanted;
      int ref = Buckets.guess(bucket, head, hash);
      rows[end] = (wanted & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(ref);
      end += RowStore.oneIfRow(ref) & (-(int) (wanted >>> Integer.SIZE) >>> 31);
      buckets[again] = Buckets.other(bucket, hash);
      sought[again] = wanted;
      again += Buckets.oneIfOtherIsNeeded(head, hash) & (~(ref | -ref) >>> 31);
    }
    lookupCount = again;
    return end;
  }

  /** Fetches what it takes to change some of the listed rows. Returns the index after the last. */
  int fetchListed(Table table, IntStack listed, int from) {
    int count = Math.min(listed.size() - from, STEPS);
    for (int i = 0; i < count; i++) {
      rows[i] = row(table.layout.shape, listed.get(from + i));
    }
    int near = fetchRows(rows, count);
    for (int i = 0; i < near; i++) {
      addRow(table, addresses[i]);
    }
    fetchLookups();
    return from + count;
  }

  /** Fetches the places that some refs name, for rows of this size. */
  void fetchPlaces(int[] refs, int from, int to, int rowBytes) {
    for (int i = from; i < to; i++) {
      rows[i - from] = row(shape(rowBytes, 0, 0), refs[i]);
    }
    fetchRows(rows, to - from);
  }

  /** Fetches a page, and what it takes to change its rows. */
  void fetchPage(RowPage page, long base) {
    fetchBlock(base);
    for (long row = base; row < base + page.usedBytes; row += page.sizeOf(row)) {
      if (!RowLayout.isEnded(row)) {
        addRow(page.table, row);
      }
    }
    fetchLookups();
  }

  /** Fetches the first block's worth of a page. */
  void fetchBlock(long base) {
    int sum = 0;
    for (int offset = 0; offset < Slabs.BLOCK_BYTES; offset += LINE_BYTES) {
      sum += Memory.getByte(base + offset);
    }
    touched += sum;
  }

  private static long row(int shape, int ref) {
    return (long) shape << Integer.SIZE | Integer.toUnsignedLong(ref);
  }

  private void addRow(Table table, long row) {
    table.loadKeys(row, keys);
    add(table.index, keys.hash, NO_ROW);
    for (PartialIndex partial : table.partials) {
      if (partial.previous(row) == NONE) {
        add(partial.index, keys.hash(partial.mask), NO_ROW);
      }
    }
    addNeighbours(row, table.layout.shape);
  }

  /** Drops the cold rows of a list, fetches the others, and returns how many those are. */
  private int fetchRows(long[] list, int count) {
    int near = locate(list, count);
    int end = 0;
    for (int i = 0; i < near && end < MOST_LINES; i++) {
      long first = addresses[i];
      int bytes = withoutLinks((int) (list[i] >>> Integer.SIZE));
      long last = Math.min(first + bytes - 1, first | LAST_IN_BLOCK) & -LINE_BYTES;
      lines[end++] = last;
      for (long line = (first | (LINE_BYTES - 1)) + 1; line < last && end < MOST_LINES; ) {
        lines[end++] = line;
        line += LINE_BYTES;
      }
      lines[end] = first & -LINE_BYTES;
      end += (int) ((first - last) >>> 63);
    }
    load(lines, end);
    return near;
  }

  /** Drops the cold rows of a list, sets the others' addresses, and returns how many they are. */
  private int locate(long[] list, int count) {
    for (int i = 0; i < count; i++) {
      loaded[i] = pages.addressIfNear(RowStore.pageOf((int) list[i]));
    }
    int near = 0;
    for (int i = 0; i < count; i++) {
      if (loaded[i] != 0) {
        addresses[near] = loaded[i] + RowStore.offsetOf((int) list[i]);
        list[near++] = list[i];
      }
    }
    return near;
  }

  /** Any other work in this loop would leave fewer misses under way at once. */
  private void load(long[] from, int count) {
    long[] into = loaded;
    for (int i = 0; i < count; i++) {
      into[i] = Memory.getLong(from[i]);
    }
  }

  private void listNeighbours(int count) {
    for (int i = 0; i < count; i++) {
      addNeighbours(addresses[i], (int) (rows[i] >>> Integer.SIZE));
    }
  }

  private void addNeighbours(long row, int shape) {
    int link = (shape >>> 12) & LAST_IN_BLOCK;
    for (int partials = shape >>> 24; partials != 0; partials--, link += PartialIndex.LINK_BYTES) {
      addNeighbour(Memory.getInt(row + link + PartialIndex.PREVIOUS), link + PartialIndex.NEXT);
      addNeighbour(Memory.getInt(row + link + PartialIndex.NEXT), link + PartialIndex.PREVIOUS);
    }
  }

  /** Whether a row has a neighbour cannot be predicted, so this counts it without a branch. */
  private void addNeighbour(int ref, int link) {
    neighbours[neighbourCount] = row(link, ref);
    neighbourCount = Math.min(CAPACITY, neighbourCount + ((ref | -ref) >>> 31));
  }

  private void fetchNeighbours() {
    int near = locate(neighbours, neighbourCount);
    for (int i = 0; i < near; i++) {
      lines[i] = (addresses[i] + (neighbours[i] >>> Integer.SIZE)) & -LINE_BYTES;
    }
    load(lines, near);
    neighbourCount = 0;
  }
}
