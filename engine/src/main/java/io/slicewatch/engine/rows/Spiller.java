package io.slicewatch.engine.rows;

/**
 * Keeps an engine under its memory limit by sending idle pages to the cold store.
 *
 * <p>A hand goes round the pages, and takes one that nobody has asked for since it last came by.
 * Indexes stay in memory, which is what lets a new key cost no read. If they alone pass the limit,
 * nothing is dropped: the engine is over it, and its owner must refuse more work.
 */
final class Spiller {
  /** The hand gives up on a call after this many pages that it could not take. */
  private static final int MAX_PASSED_OVER = 64;

  /** This much of the rows stays in memory whatever the limit, so that work goes on. */
  private static final int MIN_RESIDENT_PAGES = 8;

  private final RowStore store;
  private long limitBytes = Long.MAX_VALUE;
  private int hand;

  Spiller(RowStore store) {
    this.store = store;
  }

  void setLimit(long bytes) {
    limitBytes = bytes;
  }

  /** Call only while no address of a row is held. Refs stay good. */
  void relieve() {
    if (limitBytes != Long.MAX_VALUE) {
      spillWhileOver();
    }
  }

  private void spillWhileOver() {
    int passedOver = 0;
    while (store.slabs.usedBytes() + store.otherBytes() > limitBytes
        && store.pages.residentPages() > MIN_RESIDENT_PAGES
        && passedOver < MAX_PASSED_OVER) {
      hand = Math.max(0, store.pages.nextResident(hand + 1));
      if (hand == 0 || store.pages.takeTouched(hand)) {
        passedOver++;
      } else {
        store.pages.spill(hand);
      }
    }
  }
}
