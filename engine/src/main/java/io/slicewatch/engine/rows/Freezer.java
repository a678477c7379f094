package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.memory.HashIndex;

/**
 * Has a table's indexes {@linkplain HashIndex#freeze freeze} the entries of rows that have gone to
 * disk, and thaw them when they are needed.
 */
final class Freezer {
  /**
   * A batch is at least one in this many of an index's entries. Each batch costs a pass over all of
   * them, and entries take five times the memory while they wait for theirs.
   */
  private static final int BATCH_SHARE = 24;

  private final Table table;
  private final RowStore store;

  /** The rows that have gone to disk since the last batch. */
  private int waitingRows;

  Freezer(Table table, RowStore store) {
    this.table = table;
    this.store = store;
  }

  /** Notes that some rows have gone to disk, and freezes a batch if there are enough. */
  void afterSpill(int rows, int minBatch) {
    waitingRows += rows;
    if (waitingRows >= batch(table.index, minBatch)) {
      waitingRows = 0;
      freeze(table.index, minBatch);
      for (PartialIndex partial : table.partials) {
        freeze(partial.index, minBatch);
      }
    }
  }

  /** Thaws the entry with this hash in one of the table's indexes, and returns its row or NONE. */
  int thaw(HashIndex index, int hash) {
    int ref = index.thaw(hash);
    if (ref != NONE) {
      store.thaws++;
      if (!store.pages.isCold(RowStore.pageOf(ref))) {
        store.wokenPage = RowStore.pageOf(ref);
      }
    }
    return ref;
  }

  /**
   * Thaws the entries of a page that is in use again, from its rows, or each would cost a read of
   * its own. No row may be half linked.
   */
  void thawPage(RowPage page) {
    BoundKeys keys = new BoundKeys();
    store.prefetch.fetchPage(page, store.pages.address(page.id));
    table.forEachRow(
        page,
        ref -> {
          long address = store.address(ref);
          table.loadKeys(address, keys);
          table.index.thaw(keys.hash, ref);
          for (PartialIndex partial : table.partials) {
            if (partial.startsPlainList(address)) {
              partial.index.thaw(keys.hash(partial.mask), ref);
            }
          }
        });
  }

  /** Some rows may have come back since they were counted, so half a batch will do. */
  private void freeze(HashIndex index, int minBatch) {
    index.freeze(this::isColdRow, Math.ceilDiv(batch(index, minBatch), 2), store.pages);
    store.prefetch.mayMeetFrozen |= index.hasFrozen();
  }

  private boolean isColdRow(int value) {
    return !RowStore.isTag(value) && store.pages.isCold(RowStore.pageOf(value));
  }

  private static int batch(HashIndex index, int minBatch) {
    return Math.max(minBatch, index.size() / BATCH_SHARE);
  }
}
