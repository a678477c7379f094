package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.rules.program.Line;

/**
 * Ends a run of rows whose timers do nothing else, as most do: they only bound how long a rule
 * remembers. Nobody can see the order of those, so they need not take turns with other pages' rows,
 * and their cache misses overlap.
 */
final class Expiry {
  private static final int MAX_ROWS = Slabs.BLOCK_BYTES / RowLayout.MIN_BYTES;

  private static final int FEW = 32;

  private final RowStore store;
  private final Row row = new Row();
  private final int[] offsets = new int[MAX_ROWS];
  private final int[] sizes = new int[MAX_ROWS];
  private final int[] hashes = new int[MAX_ROWS];
  private final BoundKeys keys = new BoundKeys();

  Expiry(RowStore store) {
    this.store = store;
  }

  /**
   * Ends what it can of the next rows of a sorted page, in a table that has no kin. Tells whether
   * that freed the page.
   */
  boolean endRows(RowPage page, long untilNs, Stepper stepper) {
    Table table = page.table;
    RowLayout layout = table.layout;
    long base = store.pages.address(page.id);
    if (page.lastDeadlineNs <= untilNs) {
      store.prefetch.fetchBlock(base);
    } else if (!page.warmed && untilNs - page.dueNs < (page.lastDeadlineNs - page.dueNs) / FEW) {
      // The rows will go a few at a time, too few to overlap their misses.
      page.warmed = true;
      store.prefetch.fetchPage(page, base);
    }
    int count = 0;
    int silentState = Line.DONE;
    for (int size; page.cursor < page.usedBytes; page.cursor += size) {
      long address = base + page.cursor;
      if (RowLayout.isEnded(address)) {
        size = layout.size(address);
        continue;
      }
      int state = RowLayout.state(address);
      if (layout.deadlineNs(address) > untilNs
          || (state != silentState && !stepper.endsSilently(table.run, state))) {
        break;
      }
      silentState = state;
      table.loadKeys(address, keys);
      store.prefetch.add(table.index, keys.hash, layout);
      size = layout.size(address, keys.length);
      offsets[count] = page.cursor;
      sizes[count] = size;
      hashes[count++] = keys.hash;
    }
    store.prefetch.fetchBuckets();
    boolean all = count == store.pages.count(page.id);
    for (int i = 0; i < count; i++) {
      long address = base + offsets[i];
      table.shelves.beforeTimer(page);
      table.readHead(address, row);
      table.removeUnlinked(RowStore.ref(page.id, offsets[i]), address, hashes[i], sizes[i], row);
    }
    return all;
  }
}
