package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.Pages;
import io.slicewatch.rules.program.Timer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One table's pages, on {@linkplain Shelf shelves}: one for each state, on which deadlines only
 * rise; one for rows with no deadline; and one for deadlines that come out of order, as those do
 * that are inherited, computed or evacuated.
 *
 * <p>A page's label says which shelf it is on and whether it is known to be unsorted, so that
 * ending a row and filling its hole need nothing but the page table's entry, which is in the cache.
 */
final class Shelves {
  private static final int UNTIMED = 0;
  private static final int IRREGULAR = 1;
  private static final int FIRST_STATE = 2;
  private static final int REFILLED = 1 << 14;

  private final Table table;
  private final RowStore store;
  private final Pages pages;
  private final DueQueue timers;
  private final @Nullable Shelf[] shelves;
  private @Nullable RowPage oldest;
  private @Nullable RowPage newest;

  Shelves(Table table, RowStore store, DueQueue timers, int states) {
    this.table = table;
    this.store = store;
    this.pages = store.pages;
    this.timers = timers;
    this.shelves = new Shelf[FIRST_STATE + states];
  }

  /** Makes room for a row, starts its timer, and returns its ref. */
  int place(int size, int state, long deadlineNs) {
    int number = shelfFor(state, deadlineNs);
    Shelf shelf = shelf(number);
    int hole = number == IRREGULAR ? RowStore.NONE : shelf.takeHole(size, store);
    if (hole == RowStore.NONE || pages.isCold(RowStore.pageOf(hole))) {
      return append(number, size, deadlineNs);
    }
    // The page is already due no later than this row, whose deadline is the shelf's latest.
    int page = RowStore.pageOf(hole);
    if (!isRefilled(page)) {
      pages.setLabel(page, number | REFILLED);
      store.page(page).unsort();
    }
    store.beforeChange(page);
    store.gainedRow(page);
    pages.addToCount(page, 1);
    store.liveRows++;
    store.holes--;
    return hole;
  }

  /** Does the same for a row that is being evacuated, and so must not go to a hole. */
  int placeAtEnd(int size, int state, long deadlineNs) {
    return append(shelfFor(state, deadlineNs), size, deadlineNs);
  }

  /** Turns a row into a hole, which cancels its timer. */
  void end(int ref, long address, int size) {
    int page = RowStore.pageOf(ref);
    RowLayout.markEnded(address);
    store.liveRows--;
    store.holes++;
    int number = pages.label(page) & ~REFILLED;
    if (pages.addToCount(page, -1) == 0) {
      free(store.page(page));
    } else if (number != IRREGULAR && shelf(number).wantsHole()) {
      shelf(number).offerHole(ref, size, store.isShort);
    }
  }

  /** Counts out some rows of a page that silent timers have ended. Tells whether that frees it. */
  boolean expire(RowPage page, int rows) {
    shelf(page.shelf).penalize(rows);
    store.liveRows -= rows;
    store.holes += rows;
    if (pages.addToCount(page.id, -rows) > 0) {
      return false;
    }
    free(page);
    return true;
  }

  /** Notes that a timer is about to fire in a page, whose rows have been put in order. */
  void beforeTimer(RowPage page) {
    pages.setLabel(page.id, page.shelf);
    shelf(page.shelf).penalize(1);
  }

  /** Tells whether new rows have gone to the page's holes since its last timer. */
  boolean isRefilled(int page) {
    return (pages.label(page) & REFILLED) != 0;
  }

  static boolean hasDeadlines(RowPage page) {
    return page.shelf != UNTIMED;
  }

  /** Returns a time before which no row of a page entered its state. It reads no row. */
  long earliestEntryNs(RowPage page) {
    long durationNs =
        page.shelf < FIRST_STATE || !table.layout.hasFixedDeadlines()
            ? Timer.NEVER
            : table.run.rule.timer(page.shelf - FIRST_STATE).durationNs();
    return durationNs == Timer.NEVER || page.dueNs == Timer.NEVER || page.dueNs < 0
        ? Long.MIN_VALUE
        : page.dueNs - durationNs;
  }

  boolean isOpen(RowPage page) {
    return page.equals(shelf(page.shelf).open);
  }

  @Nullable RowPage oldest() {
    return oldest;
  }

  /** Visits the pages, oldest first. */
  void forEach(Consumer<RowPage> visitor) {
    for (RowPage page = oldest; page != null; page = page.next) {
      visitor.accept(page);
    }
  }

  void clear() {
    while (oldest != null) {
      int live = pages.count(oldest.id);
      store.beforeChange(oldest.id);
      store.liveRows -= live;
      store.holes += live;
      free(oldest);
    }
  }

  private int shelfFor(int state, long deadlineNs) {
    if (deadlineNs == Timer.NEVER) {
      return UNTIMED;
    }
    Shelf shelf = shelf(FIRST_STATE + state);
    if (deadlineNs < shelf.latestDeadlineNs) {
      return IRREGULAR;
    }
    shelf.latestDeadlineNs = deadlineNs;
    return FIRST_STATE + state;
  }

  private Shelf shelf(int number) {
    Shelf shelf = shelves[number];
    if (shelf == null) {
      shelf = new Shelf();
      shelves[number] = shelf;
    }
    return shelf;
  }

  private int append(int number, int size, long deadlineNs) {
    RowPage page = shelf(number).open;
    if (page == null || page.usedBytes + size > RowPage.CAPACITY_BYTES) {
      page = openPage(number, size);
    }
    if (deadlineNs < page.lastDeadlineNs || !page.sorted) {
      page.unsort();
    }
    page.lastDeadlineNs = deadlineNs;
    if (deadlineNs < page.dueNs) {
      timers.schedule(page, deadlineNs);
    }
    int ref = RowStore.ref(page.id, page.usedBytes);
    page.rowBytes = page.rows == 0 || page.rowBytes == size ? size : 0;
    page.usedBytes += size;
    page.rows++;
    store.gainedRow(page.id);
    pages.addToCount(page.id, 1);
    store.liveRows++;
    return ref;
  }

  private RowPage openPage(int number, int size) {
    RowPage page = store.newPage(table, number, size);
    pages.setLabel(page.id, number);
    page.previous = newest;
    page.next = null;
    if (newest == null) {
      oldest = page;
    } else {
      newest.next = page;
    }
    newest = page;
    shelf(number).open = page;
    return page;
  }

  private void free(RowPage page) {
    shelf(page.shelf).forget(page);
    if (page.previous == null) {
      oldest = page.next;
    } else {
      page.previous.next = page.next;
    }
    if (page.next == null) {
      newest = page.previous;
    } else {
      page.next.previous = page.previous;
    }
    timers.schedule(page, Timer.NEVER);
    store.holes -= page.rows;
    store.coldPositions.forget(page);
    pages.free(page.id);
  }
}
