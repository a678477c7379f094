package io.slicewatch.engine.rows;

import io.slicewatch.engine.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an engine within its part of a {@link MemoryBudget} by sending idle pages to the cold
 * store.
 *
 * <p>A hand goes round the pages in memory, and takes one that nobody has asked for since it last
 * came by. It moves only as fast as pages are needed, so busy pages stay. Indexes stay too, which
 * is what lets a new key cost no read unless its 32-bit hash is taken. Call this only while no
 * address of a row is held; refs stay good.
 */
final class Spiller {
  /** How many pages the hand may pass for each new one, and in a pause between blocks. */
  private static final int PAGES_IN_STEP = 64;

  private static final int PAGES_IN_PAUSE = 1024;

  private final RowStore store;
  private @Nullable MemoryBudget budget;
  private long reportedStateBytes;
  private long reportedResidentBytes;
  private int pagesSeen;
  private int hand;

  Spiller(RowStore store) {
    this.store = store;
  }

  void join(MemoryBudget shared) {
    budget = shared;
  }

  /** Costs one comparison unless the number of pages in memory has changed. */
  void relieve() {
    if (store.pages.residentPages() != pagesSeen) {
      spill(PAGES_IN_STEP);
    }
  }

  /** Also follows a budget that other engines have tightened. */
  void relieveInPause() {
    spill(PAGES_IN_PAUSE);
  }

  void leave() {
    if (budget != null) {
      budget.add(-reportedStateBytes, -reportedResidentBytes);
    }
  }

  private void spill(int maxPages) {
    if (budget != null) {
      report(budget);
      long allowance = budget.allowance(reportedStateBytes);
      int left = Math.min(maxPages, store.pages.residentPages());
      for (; left > 0 && residentBytes() > allowance; left--) {
        hand = store.pages.nextResident(hand);
        if (!store.pages.takeTouched(hand) && !store.spill(hand)) {
          break;
        }
      }
    }
    pagesSeen = store.pages.residentPages();
  }

  private void report(MemoryBudget shared) {
    long residentBytes = residentBytes();
    long stateBytes = residentBytes + store.pages.coldBytes();
    shared.add(stateBytes - reportedStateBytes, residentBytes - reportedResidentBytes);
    reportedStateBytes = stateBytes;
    reportedResidentBytes = residentBytes;
  }

  private long residentBytes() {
    return store.slabs.usedBytes() + store.otherBytes();
  }
}
