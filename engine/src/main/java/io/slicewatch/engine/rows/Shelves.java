package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Timer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One table's pages. Each <em>shelf</em> has one page open for new rows: a shelf for each state, on
 * which deadlines only rise; one for rows with no deadline; and one for deadlines that come out of
 * order, as those do that are inherited, computed or evacuated.
 */
final class Shelves {
  private static final int UNTIMED = 0;
  private static final int IRREGULAR = 1;
  private static final int FIRST_STATE = 2;

  private final Table table;
  private final RowStore store;
  private final DueQueue timers;
  private final @Nullable RowPage[] open;
  private @Nullable RowPage oldest;
  private @Nullable RowPage newest;

  Shelves(Table table, RowStore store, DueQueue timers, int states) {
    this.table = table;
    this.store = store;
    this.timers = timers;
    this.open = new RowPage[FIRST_STATE + states];
  }

  /** Makes room for a row, starts its timer, and returns its ref. */
  int append(int size, int state, long deadlineNs, long openedNs) {
    int shelf = deadlineNs == Timer.NEVER ? UNTIMED : FIRST_STATE + state;
    RowPage page = open[shelf];
    if (page != null && deadlineNs < page.lastDeadlineNs) {
      shelf = IRREGULAR;
      page = open[shelf];
    }
    if (page == null || page.usedBytes + size > RowPage.CAPACITY_BYTES) {
      page = openPage(shelf, size, openedNs);
    }
    if (deadlineNs < page.lastDeadlineNs || !page.sorted) {
      page.sorted = false;
      page.order = null;
    }
    page.lastDeadlineNs = deadlineNs;
    if (deadlineNs < page.dueNs) {
      timers.schedule(page, deadlineNs);
    }
    int ref = RowStore.ref(page.id, page.usedBytes);
    page.usedBytes += size;
    page.rows++;
    store.pages.addToCount(page.id, 1);
    store.liveRows++;
    return ref;
  }

  /** Turns a row into a hole, which cancels its timer. */
  void end(int ref, long address) {
    RowLayout.markEnded(address);
    store.liveRows--;
    store.holes++;
    if (store.pages.addToCount(RowStore.pageOf(ref), -1) == 0) {
      free(store.page(RowStore.pageOf(ref)));
    }
  }

  boolean isOpen(RowPage page) {
    return page.equals(open[page.shelf]);
  }

  long oldestOpenedNs() {
    return oldest == null ? Long.MAX_VALUE : oldest.openedNs;
  }

  /** Visits the pages, oldest first. */
  void forEach(Consumer<RowPage> visitor) {
    for (RowPage page = oldest; page != null; page = page.next) {
      visitor.accept(page);
    }
  }

  void clear() {
    while (oldest != null) {
      int live = store.pages.count(oldest.id);
      store.beforeChange(oldest.id);
      store.liveRows -= live;
      store.holes += live;
      free(oldest);
    }
  }

  private RowPage openPage(int shelf, int size, long openedNs) {
    RowPage page = store.newPage(table, shelf, size);
    page.openedNs = openedNs;
    page.previous = newest;
    page.next = null;
    if (newest == null) {
      oldest = page;
    } else {
      newest.next = page;
    }
    newest = page;
    open[shelf] = page;
    return page;
  }

  private void free(RowPage page) {
    if (isOpen(page)) {
      open[page.shelf] = null;
    }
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
    store.pages.free(page.id);
  }
}
