package io.slicewatch.engine.rows;

import io.slicewatch.engine.RuleStats;
import java.util.List;
import java.util.stream.LongStream;

/** Counts and samples rows by their pages, so that the cost is a small part of reading them. */
final class Census {
  private static final long[] AGES_NS =
      RuleStats.AGES.stream().mapToLong(age -> age.toNanos()).toArray();

  private Census() {}

  static RuleStats stats(RuleRun run, long nowNs) {
    long[] byAge = new long[AGES_NS.length + 1];
    for (Table table : run.tables) {
      table.shelves.forEach(page -> {
        int ageClass = 0;
        while (ageClass < AGES_NS.length
            && nowNs > page.openedNs
            && nowNs - page.openedNs >= AGES_NS[ageClass]) {
          ageClass++;
        }
        byAge[ageClass] += table.store.pages.count(page.id);
      });
    }
    return new RuleStats(run.index, run.matches, run.countByState(), byAge);
  }

  /** Returns the first positions of rows at even steps through the pages, in unsigned order. */
  static long[] sampleRows(List<RuleRun> runs, RowStore store, int count) {
    long stride = Math.max(1, store.liveRows / Math.max(1, count));
    LongStream.Builder flipped = LongStream.builder();
    BoundKeys keys = new BoundKeys();
    long[] rowsToSkip = {stride / 2};
    for (RuleRun run : runs) {
      for (Table table : run.tables) {
        table.shelves.forEach(page -> {
          int live = store.pages.count(page.id);
          for (; rowsToSkip[0] < live; rowsToSkip[0] += stride) {
            table.loadKeys(liveRow(store, page, (int) rowsToSkip[0]), keys);
            flipped.add(run.rule.layout().firstPosition(table.mask, keys.hashes) ^ Long.MIN_VALUE);
          }
          rowsToSkip[0] -= live;
        });
      }
    }
    return flipped.build().sorted().map(position -> position ^ Long.MIN_VALUE).toArray();
  }

  private static long liveRow(RowStore store, RowPage page, int ordinal) {
    long address = store.pages.peek(page.id);
    for (int left = ordinal; ; address += page.table.layout.size(address)) {
      if (!RowLayout.isEnded(address) && left-- == 0) {
        return address;
      }
    }
  }
}
