package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rings.RingAgeScan.COST_OF_DISK;
import static io.slicewatch.engine.rings.RingAgeScan.COST_OF_OFFER;
import static io.slicewatch.engine.rings.RingAgeScan.COST_OF_PAGE;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.rings.RingAgeScan;
import io.slicewatch.rules.program.Line;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Shows a filter the instances of some ages, a slice at a time, while the engine goes on between
 * the slices. It changes no row, and brings none back from disk.
 *
 * <p>Rows move between pages, and between the engine and its rings. So a page that gains a row is
 * read again, and the scan ends only when no page is unread. It has then shown every instance that
 * was in one state from the scan's start to its end. See journal/open-instances.md.
 */
public final class AgeScan implements AutoCloseable {
  private static final int MOST_DOUBLINGS = 16;

  private final RowEngine engine;
  private final RowStore store;
  private final AgeFilter filter;
  private final BitSet unread;
  private final @Nullable RingAgeScan rings;
  private final BoundKeys keys = new BoundKeys();

  // Where the present round goes on, in the rings' pages and then in the engine's.
  private int nextRingPage;
  private int nextPage;

  /** Slices double with each round, or a scan might never gain on the pages that are written. */
  private int rounds;

  AgeScan(RowEngine engine, RowStore store, AgeFilter filter) {
    this.engine = engine;
    this.store = store;
    this.filter = filter;
    this.unread = store.pages.inUse();
    this.rings = store.rings == null ? null : new RingAgeScan(store.rings, filter);
    store.unreadByScan.add(unread);
  }

  /** Does the work of reading about so many rows, and tells whether the scan has ended. */
  public boolean proceed(int rows) {
    engine.requireOpen();
    for (long left = (long) rows << Math.min(rounds, MOST_DOUBLINGS); left > 0; ) {
      int ringPage = rings == null ? -1 : rings.unread.nextSetBit(nextRingPage);
      int page = unread.nextSetBit(nextPage);
      if (rings != null && rings.hasTiles()) {
        left -= rings.readTiles();
      } else if (rings != null && ringPage >= 0) {
        rings.unread.clear(ringPage);
        nextRingPage = ringPage + 1;
        left -= rings.read(ringPage);
      } else if (page >= 0) {
        unread.clear(page);
        nextPage = page + 1;
        left -= read(store.pageIfLive(page));
      } else if (unread.isEmpty() && (rings == null || rings.unread.isEmpty())) {
        return true;
      } else {
        nextRingPage = 0;
        nextPage = 0;
        rounds++;
      }
    }
    return false;
  }

  private int read(@Nullable RowPage page) {
    if (page == null || !filter.wants(page.table.run.index) || !mayHaveAny(page)) {
      return COST_OF_PAGE;
    }
    Table table = page.table;
    int cost = COST_OF_PAGE + 2 * page.rows + (store.pages.isCold(page.id) ? COST_OF_DISK : 0);
    long base = store.pages.peek(page.id);
    for (long row = base; row < base + page.usedBytes; row += page.sizeOf(row)) {
      if (RowLayout.isEnded(row)) {
        continue;
      }
      Group group = table.movedGroup(row);
      int state = group == null ? RowLayout.state(row) : group.move.state;
      long sinceNs = group == null ? RowLayout.sinceNs(row) : group.move.enteredNs;
      if (state != Line.DONE
          && sinceNs <= filter.latestNs(table.run.index, state)
          && sinceNs >= filter.earliestNs()) {
        table.loadKeys(row, keys);
        filter.offer(table.run.index, state, sinceNs, keys.toBinding(table.mask));
        cost += COST_OF_OFFER;
      }
    }
    return cost;
  }

  /**
   * A row's state and time of entry may change in place, but then its deadline stays as it was. On
   * disk they change only if a parent moves its children.
   */
  private boolean mayHaveAny(RowPage page) {
    Table table = page.table;
    long earliestNs = Math.max(filter.earliestNs(), table.shelves.earliestEntryNs(page));
    boolean needsTimer = Shelves.hasDeadlines(page) && table.movedPartial == null;
    int states = -1;
    if (store.pages.isCold(page.id) && table.movedPartial == null) {
      states = page.greatestSinceNs < earliestNs ? 0 : page.states;
      earliestNs = Math.max(earliestNs, page.leastSinceNs);
    }
    for (int state = 0; state < table.run.rule.stateCount(); state++) {
      long latestNs = filter.latestNs(table.run.index, state);
      if (table.countByState[state] > 0
          && (states & 1 << state) != 0
          && latestNs != AgeFilter.NONE
          && latestNs >= earliestNs
          && (!needsTimer || table.run.timerLines[state] != null)) {
        return true;
      }
    }
    return false;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Two scans may have the same pages left.
  public void close() {
    store.unreadByScan.removeIf(pages -> pages == unread);
    if (rings != null) {
      rings.close();
    }
  }
}
