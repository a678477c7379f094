package io.slicewatch.engine.rows;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Estimates how much of an engine's memory each rule takes. It visits every page. */
final class RuleWeights {
  /** What a row has in the index, if its page is in memory and if it is not. */
  private static final int INDEX_BYTES = 12;

  private static final int FROZEN_BYTES = 4;

  private RuleWeights() {}

  /** Returns the bytes, by rule. What is on disk counts only for what it leaves in memory. */
  static long[] of(RowEngine engine, RowStore store) {
    long[] bytes = new long[engine.program().rules().size()];
    for (int id = store.pages.nextInUse(0); id >= 0; id = store.pages.nextInUse(id + 1)) {
      RowPage page = store.pageIfLive(id);
      if (page != null) {
        long rows = store.pages.count(id);
        bytes[page.table.run.index] +=
            RowPage.HEAP_BYTES
                + (store.pages.isCold(id)
                    ? rows * FROZEN_BYTES
                    : rows * INDEX_BYTES + page.usedBytes);
      }
    }
    for (int rule = 0; store.rings != null && rule < bytes.length; rule++) {
      bytes[rule] += store.rings.reader().residentBytes(rule);
    }
    share(engine.gaps().bytes(), engine.gaps()::keys, bytes);
    share(engine.races().bytes(), engine.races()::keys, bytes);
    share(engine.windows().bytes(), engine.windows()::keys, bytes);
    share(engine.lookups().bytes(), engine.lookups()::keys, bytes);
    return bytes;
  }

  /** Divides memory that is counted for all rules together by how many keys each has in it. */
  private static void share(long sharedBytes, IntToLongFunction keysOfRule, long[] bytes) {
    long[] keys = IntStream.range(0, bytes.length).mapToLong(keysOfRule).toArray();
    double bytesEach = (double) sharedBytes / (double) Math.max(1, LongStream.of(keys).sum());
    for (int rule = 0; rule < bytes.length; rule++) {
      bytes[rule] += (long) (bytesEach * (double) keys[rule]);
    }
  }
}
