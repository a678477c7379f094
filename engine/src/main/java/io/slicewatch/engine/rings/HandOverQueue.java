package io.slicewatch.engine.rings;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Hands over rows that were found by reading pages. They wait here until there are enough for the
 * cache misses in both tiers' indexes to overlap.
 */
final class HandOverQueue {
  private static final int MOST = 128;

  private final RingStore store;
  private final RowKey key = new RowKey();
  private final int[] refs = new int[MOST];
  private final long[] hashes = new long[MOST];
  private final int[] ownHashes = new int[MOST];
  private final int[] wideHashes = new int[MOST];
  private long members;
  private int count;
  private int rowsLeft;

  HandOverQueue(RingStore store) {
    this.store = store;
  }

  /** Adds a row. All up to the next {@link #flush} must be of one ring, for the same members. */
  void add(RingPage page, int number, long some) {
    RowRing ring = page.ring;
    key.load(ring, page.address(number));
    hashes[count] = key.rowHash(ring, store.program);
    long both = key.digestHashes(ring, store.program, hashes[count]);
    ownHashes[count] = RowSums.hash(both, false);
    wideHashes[count] = RowSums.hash(both, true);
    refs[count++] = RingPages.ref(page, number);
    members = some;
    if (count == MOST) {
      flush();
    }
  }

  void flush() {
    if (count == 0) {
      return;
    }
    store.fetcher.fetchBuckets(hashes, count);
    Arrays.stream(store.pages.of(refs[0]).ring.parts)
        .filter(part -> (part.bit & members) != 0)
        .forEach(
            part -> store.engineRows.fetch(part.rule, part.isWide ? wideHashes : ownHashes, count));
    for (int i = 0; i < count; i++) {
      store.handOver(hashes[i], Integer.toUnsignedLong(refs[i]), members);
    }
    count = 0;
  }

  /**
   * Hands over a rule's due instances, but for those that stay. Returns false after {@code
   * mostRows}.
   */
  boolean handOverDue(
      int rule,
      long afterNs,
      long untilNs,
      IntPredicate states,
      ExpiryFilter<RingPart> stays,
      int mostRows) {
    store.recallDue(rule, untilNs, Integer.MAX_VALUE);
    rowsLeft = mostRows;
    for (RingPart part : store.partsOf(rule)) {
      if (part.ring.rows > 0 && part.hasTimer() && states.test(part.part.state())) {
        boolean isDone =
            part.forEachDue(
                afterNs,
                untilNs,
                (page, number) ->
                    stays.test(part, page.address(number))
                        || handOverIfAllowed(page, number, part.bit));
        flush();
        if (!isDone) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean handOverIfAllowed(RingPage page, int number, long members) {
    if (rowsLeft-- <= 0) {
      return false;
    }
    add(page, number, members);
    return true;
  }
}
