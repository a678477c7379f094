package io.slicewatch.engine.rows;

import io.slicewatch.engine.GapHooks;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.races.Races;
import java.util.BitSet;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an engine within its part of a {@link MemoryBudget} by sending idle pages to disk.
 *
 * <p>Every few seconds of event time it notes which pages nobody has asked for, and it spills
 * those, the longer idle first. The textbook clock, whose hand turns as fast as pages are needed,
 * collapses here: each page that comes back turns the hand, until it laps the busy pages too. So
 * with no idle page the engine stays over its part, and the others make up for it with their idle
 * pages. Busy pages go only when the whole budget is tight.
 *
 * <p>A {@link Freezer} sends the rows' index entries after them. Their hashes stay in memory, so a
 * new key costs no read unless its 32-bit hash is taken. Call this only while no address of a row
 * is held; refs stay good.
 */
final class Spiller {
  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(3);

  /** How many pages may go for each one that comes, and in a pause between blocks. */
  private static final int PAGES_IN_STEP = 16;

  private static final int PAGES_IN_PAUSE = 1024;

  private final RowStore store;

  /** Pages that nobody asked for in the last period, and in the last two. */
  private final BitSet idle = new BitSet();

  private final BitSet longIdle = new BitSet();
  private @Nullable MemoryBudget budget;
  private Runnable packRaces = () -> {};
  private Runnable packDoubt = () -> {};
  private long reportedStateBytes;
  private long reportedResidentBytes;
  private long reportedHeapBytes;
  private long reportedUnsavedBytes;
  private long periodEndNs = Long.MIN_VALUE;
  private int pagesSeen;
  private int hand;

  Spiller(RowStore store) {
    this.store = store;
  }

  void join(MemoryBudget shared, Races keeper, GapHooks gaps) {
    packDoubt = gaps::relieve;
    budget = shared;
    packRaces = () -> keeper.relieve(shared);
  }

  /** Costs one comparison unless the number of pages in memory has changed. */
  void relieve() {
    if (store.pages.residentPages() != pagesSeen) {
      spill(PAGES_IN_STEP, false);
    }
  }

  /** While rows are being restored nothing is known about their use, so any page may go. */
  void relieveInRestore() {
    spill(PAGES_IN_STEP, true);
  }

  /** Does the same after a piece of what races or gaps keep. */
  void relieveAfterEntries() {
    packRaces.run();
    spillInPause(true);
  }

  /** Sends some pages to disk while memory is full, without waiting to find them idle. */
  void spillIfFull(Collection<Integer> pages) {
    if (budget == null) {
      return;
    }
    report(budget);
    for (int page : pages) {
      if (budget.isFull() && store.pageIfLive(page) != null && !store.pages.isCold(page)) {
        store.spill(page, budget.minFrozenBatch());
        report(budget);
      }
    }
  }

  /** Also follows time, and a budget that other engines have tightened. */
  void relieveInPause(long nowNs) {
    packRaces.run();
    if (budget != null && nowNs >= periodEndNs && budget.isNearlyFull()) {
      periodEndNs = nowNs + PERIOD_NS;
      longIdle.clear();
      longIdle.or(idle);
      store.pages.takeUntouched(idle);
      longIdle.and(idle);
    }
    spillInPause(false);
  }

  /** Doubt is dearer to bring back than rows are, so it goes only if they did not make room. */
  private void spillInPause(boolean anyPage) {
    spill(PAGES_IN_PAUSE, anyPage);
    if (budget != null && budget.isFull()) {
      packDoubt.run();
      report(budget);
    }
  }

  boolean isLargePart(long engines) {
    return budget != null && budget.isLargePart(reportedStateBytes, reportedHeapBytes, engines);
  }

  void leave() {
    if (budget != null) {
      budget.add(-reportedStateBytes, -reportedResidentBytes);
      budget.addHeap(-reportedHeapBytes);
      budget.addUnsaved(-reportedUnsavedBytes);
    }
  }

  private void spill(int maxPages, boolean anyPage) {
    if (budget != null) {
      report(budget);
      long allowance = budget.allowance(reportedStateBytes);
      store.isShort = allowance != Long.MAX_VALUE;
      for (int left = maxPages; left > 0; left--) {
        boolean isOverItsPart = residentBytes() > allowance;
        if (!isOverItsPart && !budget.isFull()) {
          break;
        }
        int page = takeIdle(longIdle);
        page = page > 0 ? page : takeIdle(idle);
        boolean mayTakeBusy = isOverItsPart && (anyPage || budget.isTight());
        if (page <= 0 && mayTakeBusy && store.pages.residentPages() > 0) {
          hand = store.pages.nextResident(hand);
          page = hand;
        }
        if (page <= 0 || !store.spill(page, budget.minFrozenBatch())) {
          break;
        }
        report(budget);
      }
    }
    pagesSeen = store.pages.residentPages();
  }

  /** Takes the highest, because a bit set finds that at once. */
  private int takeIdle(BitSet pages) {
    for (int page = pages.length() - 1; page > 0; page = pages.length() - 1) {
      pages.clear(page);
      if (store.pages.isUntouched(page)) {
        return page;
      }
    }
    return 0;
  }

  private void report(MemoryBudget shared) {
    long residentBytes = residentBytes();
    long stateBytes = residentBytes + store.pages.coldBytes();
    shared.add(stateBytes - reportedStateBytes, residentBytes - reportedResidentBytes);
    long heapBytes = store.heapBytes();
    if (heapBytes != reportedHeapBytes) {
      shared.addHeap(heapBytes - reportedHeapBytes);
      reportedHeapBytes = heapBytes;
    }
    long unsavedBytes = store.unsavedBytes.getAsLong();
    if (unsavedBytes != reportedUnsavedBytes) {
      shared.addUnsaved(unsavedBytes - reportedUnsavedBytes);
      reportedUnsavedBytes = unsavedBytes;
    }
    reportedStateBytes = stateBytes;
    reportedResidentBytes = residentBytes;
    if (store.thaws > 0) {
      shared.addThaws(store.thaws);
      store.thaws = 0;
    }
  }

  private long residentBytes() {
    return store.slabs.usedBytes() + store.otherBytes();
  }
}
