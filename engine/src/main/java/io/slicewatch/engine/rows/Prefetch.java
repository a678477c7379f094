package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;
import static java.util.Objects.requireNonNull;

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
 */
final class Prefetch {
  /** How many steps to fetch for at a time. */
  static final int STEPS = 192;

  private static final int CAPACITY = 3 * STEPS;
  private static final int LINE_BYTES = 64;
  private static final int LAST_IN_BLOCK = Slabs.BLOCK_BYTES - 1;

  /**
   * A look-up is three longs: its home bucket, its hash, and the {@link #shape} of its row. Once it
   * is fetched, the bucket gives way to a slot, and the ref found there is above the hash.
   */
  static final int LOOKUP = 3;

  private final Pages pages;
  private final BoundKeys keys = new BoundKeys();
  private final Hints hints;
  private final long[] lookups = new long[LOOKUP * CAPACITY];

  /** Pairs: a ref and its shape, and then that row's address and shape. */
  private final long[] rows = new long[2 * (STEPS + CAPACITY + 1)];

  /** The neighbours' refs, each above the offset of the link that will change. */
  private final long[] neighbours = new long[CAPACITY + 2];

  private int lookupCount;
  private int neighbourCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  /** Whether any of the engine's indexes has ever frozen entries. */
  boolean mayMeetFrozen;

  /** The steps that found nothing in the buckets of an index with frozen entries. */
  private final int[] unsureSteps = new int[STEPS];

  Prefetch(Pages pages, Hints hints) {
    this.pages = pages;
    this.hints = hints;
  }

  /** Fetches for some matches, and sets their hints, which are numbered from the first. */
  void fetchSteps(MatchedBlock matched, int from, int steps) {
    long[] into = hints.lookups;
    long[] matches = matched.matches.byRule;
    long[] cells = matched.events.cells;
    Plan[] plans = matched.plans;
    for (int step = 0; step < steps; step++) {
      long match = matches[from + step];
      Plan plan = plans[Matches.plan(match)];
      int hash = (int) cells[Matches.cell(match) + BoundKeys.HASH];
      Table table = plan.table;
      into[LOOKUP * step + 2] = table == null ? 0 : table.layout.shape;
      into[LOOKUP * step + 1] = hash;
      into[LOOKUP * step] =
          table == null ? HashIndex.emptyHome(hash) : table.index.homeForHint(hash);
      if (plan.lookups != null) {
        addOthers(plan.lookups, cells, Matches.record(match));
      }
    }
    hints.forgetAdded();
    fetchLookups(steps);
    if (mayMeetFrozen) {
      doubtFrozen(matched, from, steps);
    }
  }

  /** A hint of NONE says nothing of frozen entries, so this has the steps that meet one look. */
  private void doubtFrozen(MatchedBlock matched, int from, int steps) {
    int count = 0;
    for (int step = 0; step < steps; step++) {
      Table table = tableOf(matched, from + step);
      if (table != null && table.index.hasFrozen()) {
        unsureSteps[count] = step;
        count += 1 - RowStore.oneIfRow(hints.ref(step));
      }
    }
    touchFrozen(matched, from, count, false);
    touchFrozen(matched, from, count, true);
    for (int i = 0; i < count; i++) {
      Table table = requireNonNull(tableOf(matched, from + unsureSteps[i]));
      int hash = hints.hash(unsureSteps[i]);
      if (table.index.isFrozen(hash)) {
        hints.noteAdded(table, hash);
      }
    }
  }

  private void touchFrozen(MatchedBlock matched, int from, int count, boolean both) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Table table = requireNonNull(tableOf(matched, from + unsureSteps[i]));
      sum += table.index.touchFrozen(hints.hash(unsureSteps[i]), both);
    }
    touched += sum;
  }

  private static @Nullable Table tableOf(MatchedBlock matched, int match) {
    return matched.plans[Matches.plan(matched.matches.byRule[match])].table;
  }

  private void addOthers(Plan.Lookup first, long[] cells, int record) {
    for (Plan.Lookup lookup = first; lookup != null; lookup = lookup.next()) {
      add(lookup.index(), (int) cells[record + lookup.cell() + BoundKeys.HASH], lookup.layout());
    }
  }

  /** Adds a look-up, unless there is no room. The index must not change until it is fetched. */
  void add(HashIndex index, int hash, RowLayout layout) {
    if (lookupCount < CAPACITY) {
      int at = LOOKUP * lookupCount++;
      lookups[at + 2] = (char) layout.shape;
      lookups[at + 1] = hash;
      lookups[at] = index.home(hash);
    }
  }

  /** Fetches the look-ups' buckets and the rows that they name. */
  void fetchLookups() {
    fetchLookups(0);
  }

  private void fetchLookups(int steps) {
    touchBuckets(hints.lookups, steps);
    int others = lookupCount;
    fetchBuckets();
    int end = fetchRows(listRows(lookups, others, listRows(hints.lookups, steps, 0)), steps > 0);
    for (int i = 0; i < end; i += 2) {
      if (rows[i + 1] >>> 16 != 0) {
        addNeighbours(rows[i], rows[i + 1]);
      }
    }
    fetchNeighbours();
  }

  /** Fetches the look-ups' buckets and nothing more. */
  void fetchBuckets() {
    touchBuckets(lookups, lookupCount);
    lookupCount = 0;
  }

  private void touchBuckets(long[] all, int count) {
    int sum = 0;
    for (int at = 0; at < LOOKUP * count; at += LOOKUP) {
      long home = all[at];
      sum += Memory.getByte(home) + Memory.getByte(Buckets.other(home, (int) all[at + 1]));
    }
    touched += sum;
  }

  /** Adds the rows that look-ups name to the list, and returns its new end. */
  private int listRows(long[] all, int count, int start) {
    for (int at = 0; at < LOOKUP * count; at += LOOKUP) {
      int hash = (int) all[at + 1];
      long slot = Buckets.anySlot(all[at], hash);
      all[at] = slot;
      all[at + 1] = (long) Buckets.value(slot, hash) << Integer.SIZE | Integer.toUnsignedLong(hash);
    }
    long[] into = rows;
    int end = start;
    for (int at = 0; at < LOOKUP * count; at += LOOKUP) {
      int ref = (int) (all[at + 1] >>> Integer.SIZE);
      into[end + 1] = all[at + 2];
      into[end] = ref;
      end += 2 * RowStore.oneIfRow(ref);
    }
    return end;
  }

  /** Fetches what it takes to change some of the listed rows. Returns the index after the last. */
  int fetchListed(Table table, IntStack listed, int from) {
    int count = Math.min(listed.size() - from, STEPS);
    for (int i = 0; i < count; i++) {
      rows[2 * i] = listed.get(from + i);
      rows[2 * i + 1] = table.layout.shape;
    }
    int end = fetchRows(2 * count, false);
    for (int i = 0; i < end; i += 2) {
      addRow(table, rows[i]);
    }
    fetchBuckets();
    fetchNeighbours();
    return from + count;
  }

  /** Fetches the places that some refs name, for rows of this size. */
  void fetchPlaces(int[] refs, int from, int to, int rowBytes) {
    for (int i = from; i < to; i++) {
      rows[2 * (i - from)] = refs[i];
      rows[2 * (i - from) + 1] = shape(rowBytes, 0, 0);
    }
    fetchRows(2 * (to - from), false);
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
    touched += touchLines(base, Slabs.BLOCK_BYTES);
  }

  /** Packs what to fetch of a table's rows. */
  static long shape(int rowBytes, int linksOffset, int linksEnd) {
    long links = linksOffset == linksEnd ? 0 : (long) linksEnd << 32 | (long) linksOffset << 16;
    return links | Math.min(rowBytes, LAST_IN_BLOCK);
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

  /**
   * Turns the listed refs into addresses, leaves out cold rows, and fetches the others. Returns the
   * new end of the list.
   */
  private int fetchRows(int end, boolean areHints) {
    long[] all = rows;
    long sum = 0;
    for (int i = 0; i < end; i += 2) {
      sum += pages.addressIfNear(RowStore.pageOf((int) all[i]));
    }
    touched += sum;
    int near = 0;
    for (int i = 0; i < end; i += 2) {
      int ref = (int) all[i];
      int id = RowStore.pageOf(ref);
      long page = areHints ? pages.note(id) : pages.addressIfNear(id);
      if (page != 0) {
        all[near + 1] = all[i + 1];
        all[near] = page + RowStore.offsetOf(ref);
        near += 2;
      }
    }
    touchRows(near);
    return near;
  }

  /** Any other work in a loop like this would leave fewer misses under way at once. */
  private void touchRows(int end) {
    long[] all = rows;
    int sum = 0;
    for (int i = 0; i < end; i += 2) {
      long row = all[i];
      int last = Math.min((char) all[i + 1] - 1, ~(int) row & LAST_IN_BLOCK);
      sum += Memory.getByte(row) + Memory.getByte(row + (last >>> 1)) + Memory.getByte(row + last);
      if (last >= 2 * LINE_BYTES) {
        sum += touchLines(row, last);
      }
    }
    touched += sum;
  }

  private static int touchLines(long start, int bytes) {
    int sum = 0;
    for (int offset = 0; offset < bytes; offset += LINE_BYTES) {
      sum += Memory.getByte(start + offset);
    }
    return sum;
  }

  private void addNeighbours(long row, long shape) {
    for (int link = (char) (shape >>> 16); link != (int) (shape >>> 32); link += Kin.LINK_BYTES) {
      addNeighbour(Memory.getInt(row + link + Kin.PREVIOUS), link + Kin.NEXT);
      addNeighbour(Memory.getInt(row + link + Kin.NEXT), link + Kin.PREVIOUS);
    }
  }

  /** Whether a row has a neighbour cannot be predicted, so this counts it without a branch. */
  private void addNeighbour(int ref, int link) {
    neighbours[neighbourCount] = (long) ref << Integer.SIZE | link;
    neighbourCount = Math.min(CAPACITY, neighbourCount + ((ref | -ref) >>> 31));
  }

  private void fetchNeighbours() {
    long[] all = neighbours;
    int near = 0;
    for (int i = 0; i < neighbourCount; i++) {
      int ref = (int) (all[i] >>> Integer.SIZE);
      long page = pages.addressIfNear(RowStore.pageOf(ref));
      if (page != 0) {
        all[near++] = page + RowStore.offsetOf(ref) + (int) all[i];
      }
    }
    int sum = 0;
    for (int i = 0; i < near; i++) {
      sum += Memory.getByte(all[i]);
    }
    touched += sum;
    neighbourCount = 0;
  }
}
