package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.rules.program.Line;

/**
 * Ends, in bulk, rows whose timer does nothing but end the instance. Most timers are like that:
 * they only bound how long a rule remembers. No verdict depends on their order, so they need not
 * take turns with other pages' rows, and their cache misses overlap.
 */
final class Expiry {
  private static final int MAX_ROWS = Slabs.BLOCK_BYTES / RowLayout.MIN_BYTES;
  private static final int FEW = 32;

  private final RowStore store;
  private final int[] offsets = new int[MAX_ROWS];
  private final int[] hashes = new int[MAX_ROWS];
  private final BoundKeys keys = new BoundKeys();

  Expiry(RowStore store) {
    this.store = store;
  }

  /**
   * Ends what it can of the next rows of a sorted page, in a table that has no partial index. Tells
   * whether that freed the page.
   */
  boolean endRows(RowPage page, long untilNs, Stepper stepper) {
    Table table = page.table;
    long base = store.pages.address(page.id);
    if (page.lastDeadlineNs <= untilNs) {
      store.prefetch.fetchBlock(base);
    } else if (!page.warmed && untilNs - page.dueNs < (page.lastDeadlineNs - page.dueNs) / FEW) {
      // The rows will go a few at a time, too few to overlap their misses.
      page.warmed = true;
      store.prefetch.fetchPage(page, base);
    }
    int count = uncount(page, base, untilNs, stepper);
    if (count == 0) {
      return false;
    }
    for (int i = 0; i < count; i++) {
      store.prefetch.add(table.index, hashes[i], Prefetch.NO_ROW);
    }
    store.prefetch.fetchLookups();
    for (int i = 0; i < count; i++) {
      table.index.remove(hashes[i], RowStore.ref(page.id, offsets[i]));
    }
    store.beforeChange(page.id);
    for (int i = 0; i < count && count < store.pages.count(page.id); i++) {
      RowLayout.markEnded(base + offsets[i]);
    }
    return table.shelves.expire(page, count);
  }

  /** Lists the rows to end, takes them out of the table's counts, and returns how many they are. */
  private int uncount(RowPage page, long base, long untilNs, Stepper stepper) {
    Table table = page.table;
    RowLayout layout = table.layout;
    int count = 0;
    int silentState = Line.DONE;
    int at = page.cursor;
    for (; at < page.usedBytes; at += page.sizeOf(base + at)) {
      long address = base + at;
      if (RowLayout.isEnded(address)) {
        continue;
      }
      int state = RowLayout.state(address);
      long deadlineNs = layout.deadlineNs(address);
      if (deadlineNs > untilNs
          || (state != silentState && !stepper.endsSilently(table.run, state))) {
        break;
      }
      silentState = state;
      table.loadKeys(address, keys);
      long weight = layout.weight(address, keys.hash);
      table.count(state, -1, -weight * Row.digestFactor(state, deadlineNs));
      offsets[count] = at;
      hashes[count++] = keys.hash;
    }
    page.cursor = at;
    return count;
  }
}
